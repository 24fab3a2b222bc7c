# A flipped join swapped a table's chain

**Found by:** An independent test of the losses that the journal had left open.

**How it showed:** `eth LEFT JOIN base` became `base LEFT JOIN eth`. Base's rows replaced Ethereum's, with exit 0.

**Cause:** A chain counted as kept if any import of it was read.

**Fix:** A chain also goes if an arm of the old rows was of it, and the plan now takes its rows only from other chains. A source that has made that change answers for the tables below.

**Tests:** `a_flipped_join_needs_the_option_once_and_not_again_below`.

**Cost:** A function of two chains has them checked a second time at its submit, once its plan is known. Python functions were [mended later](python-source-flips-a-join.md).
