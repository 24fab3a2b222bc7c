# A doubled block got in above a million rows

Found by an independent test of imports. Two shards of 1,200,000 logs both held one whole block.

**Cause.** Only a sample of blocks was compared.

**Fix.** All are, in passes of bounded memory.

**Test.** `one_doubled_log_among_millions_is_refused` and `a_copy_is_found_in_a_later_pass`. The first fails on 0.2.0.

**Cost.** The keys of overlapping files are read in full. Unsorted files are read once in each pass.
