# A stalled `init` reset a live cluster

- **Found by:** An independent test of the operator's tools.
- **How it showed:** A second `init` finished the first's work. The first then woke, reset the state and replaced the
  settings.
- **Cause:** Both had one cluster ID, and nothing kept them apart.
- **Fix:** `init` locks its folder.
- **Test:** `isolation::a_second_init_is_refused_while_the_first_waits_for_its_store`. It fails with the fix switched
  off.
- **Cost:** The first must be ended before it is run again.
