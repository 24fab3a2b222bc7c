# An old worker joined an upgraded cluster

- **Found by:** An independent test of the operator's tools.
- **How it showed:** A 0.1.0 worker that was left running linked to the new scheduler, and committed rows by its own SQL
  rules.
- **Cause:** The format was checked only at start, and a handshake named no release.
- **Fix:** Every link and request names its release, and both ends refuse another, or none. A dialer waits and
  complains, since either end may be upgraded first.
- **Test:** `releases::only_its_own_release_gets_a_link_or_finds_a_node`, and
  `a_dialer_takes_no_link_from_a_node_that_names_no_release`. It fails with the fix switched off.
- **Cost:** Nodes and commands must be upgraded together.
- **The script that showed it** submits with no worker of the new release, and now waits for one to count 0.1.0's import.
