# Wide values that a file stores once killed the slot

**Found by:** An independent test of the data path.

**How it showed:** A file of 200 KB whose rows repeat 60 KB of code killed every slot. So did twenty neighbouring values of 16 MiB
in a struct.

**Cause:** A step of decoding was sized by encoded bytes, and had at least 16 rows.

**Fix:** It is also bounded by the longest entry of a dictionary, or the longest prefix. A nested column of over 96 MiB in a row
group is decoded row by row.

**Test:** `a_wide_entry_of_a_nested_dictionary_comes_in_small_batches`, and the two after it.

**Cost:** Such very large nested columns are read more slowly.
