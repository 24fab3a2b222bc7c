# A doubled log in a busy block got in

Found by an independent test of imports. An export was restarted inside a block of 500 logs, and its last log was
imported twice.

**Cause.** Only the 64 lowest hashes of each block were compared.

**Fix.** Every row of overlapping blocks is ([import](../import.md#copies)).

**Test.** `a_restart_a_repeat_or_a_corrected_column_hides_no_copy`. It fails on 0.2.0.

**Cost.** The keys of overlapping files are read in full.
