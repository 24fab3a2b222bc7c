# A file that was lost or damaged while its commit waited in line was swapped in

- **Found by:** An independent test of the journal's open cases.
- **How it showed:** Behind a choked catalog, a run committed files that the store had lost seconds before, and a rollback put back damaged ones. Both exited 0, and the table could not be read.
- **Cause:** Files were looked at when their job was sealed. A lookup then counted for 25 s, and a reading for 15.
- **Fix:** A backlog [waits before its looks](../looking-late.md), which count for 5 s. While the catalog's turns are far apart, it looks for itself.
- **Test:** `a_backlogs_new_files_are_looked_up_once_as_their_turn_nears`, `a_backlogs_kept_files_are_read_as_their_turn_nears_and_renewed_just_before_it`, `a_catalog_whose_turns_are_far_apart_looks_for_itself`.
- **Cost:** Up to 1.5% of a choked dozen's rate. A gap of up to 7 s remains.
