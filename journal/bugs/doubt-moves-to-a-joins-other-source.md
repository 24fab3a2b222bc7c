# A join lost rows where the doubt moved to another source

**Found by:** A review of the fix for joins with sparse sources, and an independent test of it.

**How it showed:** A table joined a dense source with one that was unsure of some blocks. Then the first was imported with a short
hole there. A rerun erased the table's rows in that hole, if the sparse source now vouched for them, or a third source did.

**Cause:** A run recorded that some source was sure of a block, and not which.

**Fix:** A run records each source's unsure blocks. Both the target and the sources are traced to their imports, and a doubt counts if
its import has other files there, and was sure or not read before. Refusing every doubt from other files would have stopped any join
whose sparse source was exported anew or appended to. For an earlier release's run, any version or survey with the same files tells.
[Where none is left](older-join-does-not-say-which-source-was-sure.md), the loss remains.

**Test:** `a_join_keeps_its_rows_where_the_doubt_has_moved_to_its_other_source`,
`a_join_of_three_keeps_its_rows_where_a_second_source_has_become_unsure` and
`a_join_follows_its_sparse_source_and_keeps_its_rows_when_the_doubt_moves_to_the_other`.
`a_join_runs_again_while_its_doubts_stay_with_its_sparse_source` holds the limit.

**Cost:** A sparse source that is new to such a join, also one that was dropped and imported again, needs `import --blocks`. Each commit
over such blocks reads the records of the runs behind its bundle, so a long chain of updates that join a sparse source slows down.
