# A short tip erased its bundle

Found by an independent test of imports. A dense source got 20 more blocks with `--append`. A run erased the target's
other 980.

**Cause.** Twenty rows were too few to judge by, so the rest of the bundle was unsure, and runs took unsure blocks for
empty ones.

**Fix.** Unsure blocks never replace rows. A small append is also judged by the kept rows around it.

**Test.** `a_short_tip_erases_nothing_nor_does_a_table_made_from_a_patch`. It fails on 0.2.0.

**Cost.** A small append reads the block column of up to 32 neighbouring files.
