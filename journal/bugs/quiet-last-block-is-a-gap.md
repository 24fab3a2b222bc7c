# A quiet last block was a gap

Found by an independent test of imports. A day's last block had no logs, and the join with its blocks was refused.

**Cause.** A source reached past its rows by four times the longest quiet stretch, which was zero.

**Fix.** It reaches four blocks further, unless it has one row for each block and no `log_index`.

**Test.** `a_day_whose_first_and_last_blocks_have_no_logs_joins_its_blocks`. It fails on 0.2.0.

**Cost.** `table` shows up to four more blocks at each end of such a source.
