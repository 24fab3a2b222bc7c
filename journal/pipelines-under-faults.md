# Pipelines under faults

The [black-box test](black-box-test.md) had no lookup, total, window, reorg or refresh. Its analysts wrote nothing, its clocks never
moved, and it ran only on the stand-in. Its workload and seed must stay as they are, so `testing/blackbox/src/pipeline` is a second
scenario under the same faults. It was written from the manual, without reading the product's code.

## How a read is judged

The first scenario labels each row with its run, and replays the commits. That does not carry over: a total mixes its inputs' labels,
and a refresh has no place in the order of runs.

| Option | Verdict |
|---|---|
| Compare only after the last refresh | A refresh mends most wrong states, and so hides them. It would have missed the rollback below |
| Ask `table` which inputs made each bundle | That trusts the records that are under test |
| Compute every answer that the commands' times allow | Chosen |

So each import and run is known only to have acted between its first try and its answer. A bundle must equal what plain Rust makes of
some versions that were current since the last successful refresh began. If no command has acted since, that leaves one answer. An undo
moves that time back to the refresh before the undone run, and allows absent bundles. Whole tables for every combination took minutes to
check once refreshes had failed for a while, so bundles are tried one by one, first by their first row.

## Promises and checks

| Promise | Check |
|---|---|
| P1, P6: one query's rows on pinned, whole tables, also with `SOURCE`, and after a cancel, new imports and a resume. No run reads a half-rewritten table. A table without blocks is never a mix | `one_querys_rows`, on every `query`, `export` and Iceberg scan |
| P3, P4, P5, and fresh reads: a run that is done shows at once and stays, and a refused one changes nothing | The same. Only commands that exited 0 count |
| P7: each bundle has its recipe's rows, whenever refreshes ran. Claims, updates, undos, added columns and retractions decide them | The same, after a refresh |
| P7: one version of each import, over all tables | `one_version_of_each_import`, where no other writer was at work |
| P8: a table's checks bind later runs | `exit_code` of a run that repeats keys or breaks a condition in every bundle, and the next reads |
| `--diff` counts what the run would change, and changes nothing | `diffs::check`, against the reads just before it |
| Only an undo takes a bundle back to earlier input | `no_earlier_input`, on the one table that reads only `logs` |
| `stale` lists every bundle that lacks its fresh rows | `stale_listed_all` |
| A refresh leaves nothing stale. A repair, a refused run or a clock makes nothing so | `nothing_is_due_twice` |
| Faults cost only time. A refresh waits for other writers, and finishes a cancelled one's work. An accepted run or undo never fails for one | `exit_code` |
| `verify` finds damage, and its commands give the same rows back | `exit_code`, and the next reads |
| An analyst writes only her tables, and nothing once she is revoked. Her recipes outlast her | The same |
| A restored state shows nothing that it forgot | The calls since the backup are left out of the record |

Not played: `--using`, `now()`, as-of joins, two chains, `publish`, `redo`, Iceberg and Delta imports, external catalogs, and tables large enough to spill.
P2 is left to the first scenario, which asks about jobs. The backup is restored before the faults begin. A run may be refused for any
cause while its inputs change, a read may then fail, and a rollback may always be refused. The store's clock, the monotonic clocks and the MinIO node that serves
requests are left alone.

## Findings

| Seed | Failure | Cause |
|---|---|---|
| 4 | After a rollback, a bundle had the rows of a retracted fork, though a refresh had removed it before the undone run | The product, since fixed. The check is unchanged |
| 4 | An analyst's reads and imports were refused, with a hint about expired keys | Her clock and the catalog's were each within 10 minutes of the store's, which is all that the manual asked, but over 15 apart. The product, since fixed: a catalog allows 30. The offsets had been cut to 440 s, and are 600 s again |
| 4 | A refresh seemed to leave two versions of an import | The scenario did not record the refresh that it starts before the backup. It now does |
| 4 | `--diff` of a function that changes no row never ended | The product, since fixed |

Seeds 1 (twice), 2, 7 and 14 on the stand-in, and 6, 9 and 12 on MinIO, found nothing in 9,894 calls under 602 faults, clock jumps included.
Of those, only 1, 12 and 14 had checks and diffs. CI's record is forged in 25 ways.

At b214ad31, with offsets of 600 s, seed 4 on the stand-in and seed 9 on MinIO found nothing in 2,363 calls under 169 faults.

## A failure in CI that a busy machine hides

At a664e414 this test failed once in CI, and its output was cut from the log. It passed 56 times of 56 on a loaded machine, where most teams got no further than their first round.
With priority over the load, as it has in CI, it failed 3 times of 33. Other seeds with 120 s of faults failed more often than not. A failed test's output is now repeated after the summary.

| Failure | Cause |
|---|---|
| A diff removed more rows than the checker expected. This was the only kind on CI's seed | The checker. It still held that a run leaves a bundle that was retracted whole, and a run now removes it. The counts must still be equal |
| A diff counted such a bundle as changed, though it had no rows | The product, since fixed |
| A refresh exited 1 as cancelled, though only another one was | The product, since fixed. [Refreshes that share their work](refresh-beside-a-rerun.md) were cancelled together, and the manual said so |

For the last, teaching the checker that rule would have been easiest, but 0.7.0 had no such rule, and a person's cancel would fail a scheduled job. Not handing over a refresh whose command still waits would have let
detached ones pile up to the limit of 100. So each is now cancelled alone, and the work stops with the last. The price is that stopping all takes one cancel for each.

**Wrong guesses:** that libfaketime's leftover files met a reused pid, and that a forgery depended on a run that may be refused.

With the first and the last mended, 15 seeds of 120 s showed only the second, once.
