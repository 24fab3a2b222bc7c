# Tests that 0.6.0 removed or changed

A test may be replaced only by one as strict. This is an independent review of the tests in `git diff 3973e37 8239ffcd`: 77 names are gone, and 161 tests changed under their names. Later changes were read up to 11bc80d0.

## Weaker or lost

| Test | What is gone | Verdict |
|---|---|---|
| The black box's mender | Its source is no longer imported again | A repair from other rows must now fail, so the old check was wrong. But no repair fails under random faults. `a_repair_from_a_changed_source_swaps_only_equal_rows_across_faults_and_takeovers` plays one fixed order of them |
| `a_copy_that_format_3_made_of_a_join_of_both_tables_is_known` | A sound copy is published though both tables between were purged | Accepted: no record shows what it read. The way on is now tested |
| `a_hole_is_traced_through_a_table_that_has_been_purged`, in format 1 | The exact hole, and a rerun over it | Accepted: the input is unknown. The refusal blames lost files, though none was lost |
| `known_issue_a_sound_table_whose_files_are_gone_replaces_the_rows_of_any_table` | The expected failure | Accepted: an unknown input vouches for nothing. The refusal is now asserted |
| The oracle's plain work | After seed 4902 failed, an update that looks like a short export may be refused | Accepted, and narrowed: it must still pass if its input vouches. No check for lost rows changed |

## The rule on dropped sources

A second independent reading, of 8d2b2ff1, 11bc80d0 and 368558ab. The last only adds a test.

| Test, or part of the oracle's judge | Change | Verdict |
|---|---|---|
| `no_run_erases_the_rows_that_an_update_has_patched_into_a_hole` | Two updates are refused at the submit as well | Stricter |
| `a_source_may_be_dropped_or_exchanged_…`, now `a_source_is_dropped_only_beside_one_that_vouches` | A drop that passed must be refused | Right: the old test let totals fall. But a rerun that exchanges an update's prices went with it. That is back, in `updates.rs` |
| `a_new_source_that_nothing_vouches_for_takes_no_rows_away` | Its imports got other column names | As strict on losses, weaker on sound work: the update that it accepted is now refused. That one is back, as an expected failure |
| `Version::replace` | `--replace` vouches only where it lowers a count | Stricter on losses, and demands fewer runs, as the manual does. It excuses the whole bundle, where the manual excuses only the span that changed |
| `plain::replacement` | A run from a version whose source has since gained rows need not pass | Follows the manual. The judge does not demand that refusal; `a_table_between_vouches_for_no_block_in_which_its_import_has_gained_rows` does |
| `plain::may_leave_out_a_patch` | A sound update may be refused | Weaker, and made after a seed failed. It hides no loss, but a real refusal, which is now a known issue. Remove it when that is fixed |

## Put back

- **Half-repaired bundles.** One test was deleted and one weakened. That hid two bugs, which are now fixed: the rollbacks named each other, and a hint lacked `--null-if-missing`.
- **The scenes of `risks.rs`.** Their replacements had left out formats 1, 3 and 4, and several scenes. `erasure/older_tables.rs` has them, with real counts.
- **SQL with a new meaning.** Only a fake worker showed that other rows stop a run. `substr(text, -2)` and `0x0` now do so on a real cluster. The test writes them into a stored run of format 1.
- **Smaller cases:** one fix that commits on both sides of a copy; the repair of a renamed update of format 1; an update's rollback and redo under a new meaning; `*` beside the right side's key. One check of refused blocks had accepted any that began with `1`.

Playing those scenes in format 1 found a loss. If a run is unfinished at the upgrade and its import cannot be counted, its first and last bundles count as having had no rows, so a hole may erase them.

## As strict, or rightly gone

- `one_whose_state_is_evicted_between_its_turns_leaves_without_rows` failed when the slot's watcher slept through a peak of one turn, which did no harm. Its functions now hoard as they load, where the slot looks at once.
- Time bounds became counts of polls and hedges, gates, or exact times on a virtual clock.
- Expected failures became ordinary tests, or assumptions in `docs/concepts/promises.md`.
- The lists of changed SQL, the order of repairs and going back to an old release went with their code.
- Imports got a worker. No other change was made to the bug scripts.
- The simulator keeps its seeds and limits. A fifth of them now take long reads, so their schedules differ.
- A migration's crash at each batch is tested over a map, and on a real store by the three `an_upgrade_that_is_killed_...`.
- The two tests of the advice on batches burn CPU time where they slept, since the advice goes by that. One gained a function that only waits, and gets no advice.
- `batches_are_whole_blocks_in_order_and_the_same_wherever_the_bundle_is_split` keeps its data and limits, and its slots are processes.

## With [the columns' imports](column-roles.md)

A second reader confirmed these, and that a run stopped by its output now exits 1 after some work, where it exited 2.

- An update that joins its table's old hole is now stopped by its output, and no longer at its submit. A rerun after a union is the other way round.
- Two scenes of `erasure/joins.rs` give a second source other columns or a vouch, since it would also displace an import from a column.
- The oracle no longer takes a rerun for plain work if an update had changed its values, nor an update that overwrites them from one of several imports.
  It now demands a filter after an enrichment, and an update from a second dataset with the same columns. Its new shape `Enrich` gives seeds other histories.
- After seeds 21001024 and 21002453, an update that adds an import's rows is no plain work if an earlier run took rows or values out of a table.
- Two tests moved a table to a named export with fewer rows and one column more or less, which is a loss and is now refused. In
  `each_way_of_vouching_lets_a_smaller_export_take_over` it has a renamed column, and in `another_dataset_of_the_first_chain_is_no_new_export_of_a_dropped_input` more rows.

## With [steps](steps.md), trials and the latest guards

Found by someone who wrote none of it, by reading. No fault test was removed or ignored. These are weaker, and still open:

| Test | Change |
|---|---|
| The simulator | It sends no trial of a run's output, and never makes a job count rows again. Only scripted tests cover those |
| The oracle's judge of losses | It has [two new excuses](oracle.md), both for blocks that the user vouched for. One excuses any row of a source that a new export replaced. It is stricter on what an update gave |
| The oracle's judge of plain work | A smaller export with ranges in its names and the same columns need no longer be accepted |
| `each_way_of_vouching...`, `inputs_that_name_no_chain...` | For that reason one has other columns, and the other passes `--blocks` |
| `large_tables`, `fairness` | The costliest bundle has 1,000 rows for 2, since light costs are rounded. The urgent run reads another table, since it would now share |

The simulator's rule on acknowledgements had let any stored result in the other unit excuse one. A rival must now have reached the scheduler
after the acknowledged task's lease. That holds within one unit too, where the first rule took any overlap. A second reader found it stricter for bundles.
A partial's result is excused once no bundle of its run is at work, in any generation.

The two tests of the state's scans store random bytes in place of ones, since blocks are now compressed. Their limits are the same.

The test that finds twin subqueries without their patch has another query, as the first one's are now read whole.

A Python file now runs in each task. So the tests in `templates.rs` count the templates that tasks were forked from, where they counted
loads, and the hook at a fork is in a package. The stand-in for an old DuckDB takes a real seed from the processor. The known issue of a small mapped
file is now a cluster test, since the remedy is in the slot. A second reader found that one count no longer showed that a library's imports
are in a template. `each_well_known_library_has_a_template_of_its_own` now does, for Polars and DuckDB.

`each_way_of_vouching_lets_a_smaller_export_take_over` lost its case of a range in a name. That case was a smaller export with a renamed
column, which is the very loss that is now refused. For the same reason the oracle's `may_be_a_partition` no longer asks for equal columns. It also covers an import that is read once more, where it covered only a new one.

## With [the comparison of values](surviving-values.md)

No one else has read these changes. [The oracle's page](oracle.md#after-values-were-compared) has those to its judge.

| Test | Change |
|---|---|
| Many of `erasure/` and `imports/incomplete/` | A refusal that came at the submit now comes from the trial, with exit code 1. The table must still be unchanged |
| `an_update_that_builds_on_its_tables_values...`, `an_update_may_add_another_dataset...` | **Weaker for plain work:** an update that adds an unvouched import to a total was accepted. It is now refused until that is vouched for |
| `no_run_erases_the_rows_that_an_update_has_patched...`, `an_update_reads_no_short_export...` | **Weaker for plain work:** to drop a patch after a mend, or to go back to an equal export, the function must now keep the values |
| `known_issue_a_fix_may_filter_by_joining_a_whole_export` | Its export had the other's counts, which now passes. It has other counts |
| `a_total_of_two_chains_keeps_both` | It vouches for the chain that stays before it drops the other, as a table with blocks must |
| The harness of `erasure/` | Its tables have the columns that its flows name. Its files have no values, and count as changed unless a test says otherwise |

## With [what a plan shows](surviving-values.md#what-a-plan-does-show)

| Test | Change |
|---|---|
| `an_update_may_read_any_export_if_its_values_stay...` | **Put back:** an update adds an unvouched import to a total, in three ways. They now come before its `coalesce` and `greatest`, after which an addition is still refused |
| `totals_without_blocks_drop_no_arm_of_their_union` | The refusal comes from the comparison, with exit code 1. It now also checks the total |
| `as_in_formats` | It also runs the migration `heirs`, which does what a purge did |

## Totals across bundles

| Test | Change |
|---|---|
| `a_total_across_blocks_needs_the_flag...` | It expected a refusal without `--per-bundle`. It now expects the one total, and is `a_total_is_of_each_bundle_only_with_the_flag...` |
| The judge of generated queries | The cluster may accept in stages what the driver runs with `--per-bundle`. Its rows must then be those of the whole tables |

## With [refresh](refresh.md)

- `an_append_does_not_continue_an_orphaned_block` expects `--from-block` in the hint, where it had `--replace`.
- `mistakes_are_explained_without_a_cluster` has `stale` among the similar commands.
- `a_total_of_two_chains_keeps_both` now vouches for its second chain, and passes `--allow-other-chain` to bring it in: a union read whole has the
  records of a join that loses values. `known_issue_a_total_may_gain_an_arm_of_a_union` keeps the old demand.
- Any writer of a table may now undo runs in it. `whoever_may_write_a_table_may_undo_runs_in_it_and_nobody_else` replaces
  `only_the_operator_restores_over_the_runs_of_others`, and the refusals of another user's undo in two other tests.
- Two tests of forks expect `--from-block` in a hint, in the place of `--replace`.
- `known_issue_a_refresh_follows_the_restore_of_an_append` demanded that a refresh drop blocks which nobody had retracted. Its successor,
  `blocks_that_a_restore_has_taken_stay_in_targets_until_they_are_retracted`, demands a refusal and a way on in one command.
- The simulator's rule that no run reads a table in the middle of another does not count a refresh's runs against a user's. No earlier scenario has any.
- `a_union_keeps_the_last_blocks_of_the_arm_that_was_not_retracted` replaces its known issue, and compares every row.

## A second reading

It covers the section on what a plan shows, that on refresh from its third entry, and the changes to the [pipelines' scenario](pipelines-under-faults.md#findings).

| Change | Verdict |
|---|---|
| A user's run may read a table that the simulator's refresh is writing | Accepted. Users' runs are promised never to wait for one, and each swap must keep its bundle's function. A refresh's own reads are not exempt. It would be too wide for totals, which that workload lacks |
| The simulator did not check a refreshed table's half-rewritten marks, and this page did not say so | **Put back.** The judge now gives a refresh no place in the order of runs. CI's seeds pass |
| Nor does it audit such a table's rollbacks | Accepted, as that workload has none. So no simulation undoes a refreshed table |
| The pipelines' clock offsets, cut to 440 s | **Put back** to 600 s. The manual had been narrowed to fit the failure. A catalog now allows what 0.5.0's manual did |
| The pipelines' record has the refresh from before the backup | Accepted. The restored state has it, and the same code judges it as any detached refresh |
| Any writer may undo runs | Accepted as a change of the promise, which the changelog gives. Someone who may not write is still refused, and the rows are compared |
| A refresh after the restore of an append is refused | Accepted. Only a retraction may shorten a table, and the way on is tested to its rows |
| A total's dropped arm fails with exit code 1 | Accepted. The refusal comes later, and the total is shown to be unchanged |
| A total needs `--allow-other-chain` to gain a second chain | Weaker, and still a known issue |
| The union's test, and the hints | As strict or stricter |

The job that retracts without files is no longer a known issue. Its test now checks the exit codes too.

## Still on the clock

- Most cluster tests give a sample 3 s. Three more that assert its rows now give it two minutes.
- The dozen reruns on MinIO must still be running at the last kill. Their pace leaves about four minutes.

The upgrade that is killed at each step timed out at 480 s once there were seven more migrations, since each step costs a takeover
of 9 s. It is now two tests, whose steps overlap and leave none out, with the same assertions and limits. More priority did not shorten a step enough.
An independent reading found that no upgrade was then killed both early and late, so a third test kills every third step throughout.

With `--panics`, the simulator lets a run's bundles fail after two panics. An independent reading found that it also counted shared
steps, and trusted the product's count. It now counts a run's own panics itself.

Two tests now expect a refusal where a job used to pass, and each former case is a known issue. In `incomplete/moves.rs`, a sum that mixes
in a stamp became two columns. In `retractions/losses.rs`, a fork of nothing but nulls needs `--replace`. An independent reading found both less strict.

## For 0.8.0

Read by someone who wrote none of it: `git diff a664e414 1e42cb45`, and the four tightenings of 70ec520d. No mistake was switched on to show a gap.
**None lets a loss or a wrong answer pass.** Those in bold let more needless refusals pass.

| Change | Verdict |
|---|---|
| 70ec520d: a removed bundle must be due no rows; a named end must lie past the last row; a slow store's lead-in is back | Stricter |
| 70ec520d: beside a rerun, only an untouched bundle may have an older whole input | Stricter, and since widened to the tables below such a bundle. Their own blocks must still be the newest. It goes by the order of names, and not by what a table reads. The manual gained a sentence to match |
| The oracle no longer excuses an edit on the same rows of one import | Stricter |
| It excuses rows that `--replace` or `publish --allow-shrink` took from a source | Accepted: that is the user's word, and the rule on replacing must still hold |
| It takes the last end that gives a table's rows; a retraction ends its source; an empty arm of a union counts as retracted | Accepted. Up to that end no row differs, and a removed bundle must still be due none |
| **A table from before a `--replace` or restore may be refused, whatever its counts** | Follows the manual, and is a known issue. `two_forks_are_a_gap...` now needs a refresh. After `--from-block --replace` the judge allows it in all bundles, where the manual and the product spare those below the reorg |
| An append must pass over a retracted file | Put back, except for `part` names and blocks that may look like a hole. The manual demands it only where the file is proven orphaned |
| **A resume follows its hints once** | It hides a refusal that asks for a declaration already made, which is a known issue |
| The refresh model retracts only bundles that an import has had | As strict: rows are still compared exactly |
| The simulator's ceded bundles | As strict. Older runs may have written in between, but the rerun must now have settled the bundle. Its crowd has transforms again |
| **The simulator's `may_be_outgrown`** | It lets a released run be stopped by its rows so far against the most that it had at stake. It never asked whether the whole run would lose nine tenths, and now excuses more. Its check of lost rows is unchanged |
| The black box's diffs count a retracted bundle as removed | As strict: counts must be equal, and a run now removes that bundle |
| The independent check: a cancel excuses only its own refresh, and every failure of a refresh is judged | Stricter |
| **The independent check: a refresh's gap, and a publish that lags** | The first held for ever after a cancelled refresh, and the second after any undo. Both now end with the next finished refresh |
| The eviction test in `backlog.rs` hoards at load | As strict: the first function has had a turn when the second loads. It no longer shows that the watcher evicts in mid-turn, and it never told eviction from another cause of `Unshared` |
| The proxy counts an upload's next key as its copy | As strict: only while the first is stalled, and only for the same file |
| `late_copies_of_uploads_spoil_no_file_under_kms` is unchanged, but uploads now race | A broken upload is still retried under its key. If the race wins, the late copy meets no committed file, and the test does not notice that. Its half on imports is as before |
| The held-up commit in `file_checks.rs` | Stricter: 2 s for 15, and by the product's own expiry |
| A swap of 10 rows became 11 in `shrinking.rs` | Accepted: a tenth is a shrink, and a new test has both sides |
| The cuts for a small run, and the hot bundle's order | Stricter |
