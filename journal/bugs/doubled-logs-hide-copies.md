# A repeated log hid a second extraction

Found by an independent test of imports. Two extractions of one range were imported side by side, if one held a log
twice.

**Cause.** One repeated key turned off the comparison by key, and rows had to be equally often in both files.

**Fix.** Keys that two files share are excused only if a like share of keys has different rows inside one file. Equal
rows of a log never are.

**Test.** `a_restart_a_repeat_or_a_corrected_column_hides_no_copy`. On 0.2.0 it already fails at an earlier case than
this one.

**Cost.** The keys of overlapping files are read in full.
