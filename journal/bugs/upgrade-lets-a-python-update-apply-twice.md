# An upgrade let a Python update apply twice

- **Found by:** An independent test of upgrades.
- **How it showed:** A mended file had finished a stopped update under 0.2.0. After the upgrade it was accepted on all blocks.
- **Cause:** Before 0.4.0, a Python run had no hash of its function alone. Only a redo looked up the digests that its text had then.
- **Fix:** An update does too.
- **Test:** `neither_part_of_a_stopped_update_is_repeated_under_a_later_digest` has the catalog's part. The lookup needs a build of 0.2.0, and was checked with the script that found the bug.
- **Cost:** A Python update lists the cluster's runs at its submit.
