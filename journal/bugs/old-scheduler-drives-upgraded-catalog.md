# An old scheduler drove an upgraded catalog

- **Found by:** An independent test of the operator's tools.
- **How it showed:** A 0.1.0 scheduler linked to the new catalog, and a run with a typo emptied a table.
- **Cause:** A handshake named no release.
- **Fix:** Every link and request names its release, and both ends refuse another, or none.
- **Test:** `releases::only_its_own_release_gets_a_link_or_finds_a_node`. It fails with the fix switched off.
- **Cost:** Nodes and commands must be upgraded together.
