# An append doubled a file that was extracted again

Found by an independent test of imports. A file of transactions was corrected and appended. Both copies stayed.

**Cause.** An uploaded file's name was not kept, so only new names were compared.

**Fix.** The listing keeps each upload's name, and all names are compared. So are transactions, by their key.

**Test.** `two_names_for_one_range_are_refused_also_across_an_append`. It fails on 0.2.0.

**Cost.** A name for each upload. Those of earlier releases have none until they are imported again.
