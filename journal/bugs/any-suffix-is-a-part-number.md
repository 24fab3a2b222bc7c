# Any suffix counted as a part number

Found by an independent test of imports. A corrected `..._to_00000999_v2.parquet` was imported beside the old file.

**Cause.** Any text after a range kept two names from being compared.

**Fix.** Only `_part3`, `-00003` and their like do, and both files need one. Transactions are also compared by their
key.

**Test.** `two_names_for_one_range_are_refused_also_across_an_append`. On 0.2.0 it already fails at an earlier case than
this one.

**Cost.** Files of one range with other suffixes, such as one for each token, need `--allow-duplicates`.
