# `query` could not compare two tables

**Found by:** An independent test of the edges of the commands.

**How it showed:** `a EXCEPT b` on two tables of six million logs ran out of the command's 4 GiB, with DataFusion's words and no hint.

**Cause:** Its hash joins cannot spill, and are charged for every buffer that a batch's views keep alive.

**Fix:** A query that runs out of memory starts again on the operators of a function's second try. It holds back its first 65,536 rows, since none can be taken back.
If memory runs out after those, the error says so and has a hint.

**Test:** `a_query_whose_join_does_not_fit_spills_on_its_second_try`, `a_query_starts_again_only_if_it_has_given_no_row`

**Cost:** The second try has one thread. A preview of a join, a sort or a total computes those first rows, though it shows a hundred.
