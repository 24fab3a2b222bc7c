# 0.2.0's `--raw-bytes` is not carried over

**Found by:** An independent test of the operator's tools.

**How it showed:** A column of bytes that all look like hex text was imported by 0.2.0 with `--raw-bytes`. A new import
without it read the column as text, though the changelog said that it carries over.

**Cause:** 0.2.0 did not record the option.

**Fix:** None is possible: its records are the same as for a column of hex text that it misread as bytes, which a new import
must mend. The changelog's step is to give the option once more.

**Test:** None.

**Cost:** None.
