# Tests that were changed

A test that is changed along with the code can pass because it asks less. Each such change was read
again, apart from the work that made it. The repairs are in f7e4e6c.

| Test | Change | As strict? | Now |
|---|---|---|---|
| The dozen reads its source little more than once | A harder scene, and a bound of 1.45 for 1.3 (aa833c4) | No. The first scene was no longer checked | Both scenes, each with its own bound |
| An unknown limit is found | The mean of 100 looks for one look, and a limit of 100 for 150 (37926ca) | No. The mean is right, since the pace is a sawtooth from 0.5 to 1.9 times the limit, but a case had gone | 150 is back, and the mean must be within 25%, not 50% |
| Two tests of collection | Iceberg metadata left out of their listings (f1b3828) | No. Metadata that piled up would have passed | They require exactly one snapshot's four files |
| 300 submits | It raises the limit for one user to 300 | Yes. All 300 are one user, so at 128 the queue's 200 places would never fill. That limit has its own test | Unchanged |
| The black-box checker's job histories | It reports every broken promise, not the first (22160d4) | Yes. It finds all that it did | Unchanged |
| The black-box checker's reads | It excused any missing file during the faults | No. Collecting a retained file would have passed | Only a read that outlasted the retention time is excused, and a forgery shows it |
| The memory benchmark's Python join | It holds 2 MiB of its input, not a 128th (030388f) | Yes. Input, output and bounds are the same, and growth is now the system's alone | Unchanged |

## The second review

It covered every line of a test that was removed or changed between 972417f and c723dce. No test was
deleted or switched off.

| Test | Change | As strict? | Now |
|---|---|---|---|
| The black-box check of `max_active` | It stopped counting cancelled runs (b75ce6c) | No. A queued run that is cancelled does show `running` without a place, but every run that had ever been cancelled was excused, and the test resumes most of those | A resume ends the excuse, and a forgery shows it. A client cannot see whether a cancelled run had a place, so a test of the scheduler's core checks that |
| The simulator's collector | It expires a table until there is no more (e427857) | Yes. The real collector has that loop, and the oracle and its limit of four passes are the same. But the simulator now assumes the loop | `one_gc_expires_every_replaced_version_of_a_source` fails without the real one |
| Any changed byte in a manifest | It keeps the object's metadata, and requires a halt (c723dce) | Stricter than its draft, and decay does leave metadata alone. But it left out the compactor's manifest, which has the checksum too | It changes both, and stores each unchanged as a control. That found [a standby that never halted](black-box-test.md#faults-found) |
| A store that takes nothing | The shared proxy replaced its own (4134c3b) | Yes. But neither version required that the function was ever suspended | It does |
| The black-box test's random functions | Their tables are read, verified and dropped at once, not at the end (b75ce6c) | Nearly. Libraries read them only before the faults, and read the shared tables after | Unchanged |
| 42,000 bundles | On a RAM disk where there is room (023afbb) | Yes. Bundles, faults and assertions are the same | Unchanged |
| A function in UTF-16 is refused | Only without a byte-order mark (4b7c16a) | Yes. With one it is now read, and must equal the clean file | Unchanged |
| The writer's memory | Its body became a function, with four more inputs | Yes. The bound is the same | Unchanged |
| The wide benchmark's comparison of rows | Decimals and doubles are compared as integers (b155baa) | Yes, for today's queries, where only sums of integers have those types. It would hide a wrong fraction | Unchanged |

## The third review

Of the changes from aba2809 to 7da76f0. Most only add a flag that a new rule asks for, or follow a rename.

| Test | Change | As strict? | Now |
|---|---|---|---|
| The black-box checker's rollbacks | Any `superseded` bundle passed, and any conflict on a table that had a rollback | No. A rollback that did nothing passed | Each needs its cause, and has a forgery |
| The black-box clients | Every run, import and publish overrides its guard | No. No guard was exercised | Two new clients leave the flags out, but for `publish` |
| The oracle's questions | All have `--per-bundle` | Yes for rows. Their refusal is left to `cross_bundle.rs` | Unchanged |
| Deployments and node fixtures | `--allow-shared-state` | As before, but they do not run the default layout | Unchanged |
| The rollback model, and the simulator's oracle | Rewritten for stacked rollbacks and reserved numbers | Yes. Each conflict and `superseded` needs its cause | Unchanged |
| The simulator's crowds | Slower functions, and a later last submit (7fe9d21) | The oracle is the same, but the workload was changed to keep the scene crowded | Unchanged |
| A store that refuses a slot | The attempt fails, and is not released | Yes, and it requires the cause | Unchanged |
| Python's cuts | Work within a block is accepted, and state is not refused | Yes, by the new rule. Work across blocks is still refused, but no longer tried with one rare pair of rows | Unchanged |
| A batch's size in the oracle | One block may pass 16,384 rows | Yes. It also requires block order | Unchanged |
| `unhex('abc')` is null | It became `unhex(lower('abc'))` | Yes. The constant is now refused | Unchanged |
| An export's holes | The copy has the source's holes | Stricter | Unchanged |

## The review of a6a9898

Of the changes since 7da76f0, by a reviewer who made none of them.

| Test | Change | As strict? | Now |
|---|---|---|---|
| A burst of submits | 7fe9d21 let it read 1.3 times the source, not 1.25 | No | 1.25 again, and it passes |
| The simulator's `acknowledged` check | It excuses any result that overlaps a span that was ever only digested | No. That includes the later result, with files | Excused only if the scheduler heard of the digested span after leasing that task, and the results cover the input. A sabotage shows it |
| The simulator's late copies | b6c1ca2 delivers those still pending as soon as the faults end | Not quite. None lands after a later sweep | Each lands at its own time, and the last collection waits for them. In 600 seeds, 78 made a collected file again after the runs had expired |
| `more_runs_than_slots_do_not_pre_empt_each_other` | Sharing is off | No longer tests the default | Both ways. Shared runs commit 28 to 32 bundles, not 12, so they have their own range, of the same quarter either side |
| The urgent run | Its runs cannot share | Its new companion does not require that nothing is redone | It does, and passes |
| Routed functions (bb2b926) | The case `hex(address) IN (...)` is gone | Yes in what is left. By hand, the case is exact | Unchanged |
| The oracle's `bytes(20)`, the crowds, P4 for digested spans | | Yes | Unchanged |

## The review of efd0ee8

Of every test line removed or changed since 4119fee, by a reviewer who made none of them. No test was deleted or switched off.

| Test | Change | As strict? | Now |
|---|---|---|---|
| `row_groups_that_statistics_rule_out_are_not_read` | It compares with 33 bytes, not a word | No. An untyped word may be negative, so it rightly skips nothing, but its rows went unchecked too | The word is back, for its rows |
| `decimals_are_exact_or_null`, `a_scale_may_be_a_column` | They call the `try_` forms | Yes. The rows are the same, and the plain forms have their own edge cases | Unchanged |
| Routed functions | One query calls `try_uint256_to_decimal` | No. The plain form was no longer routed | One more query calls it |
| Routes equal a plain scan | More and narrower tests, nulls that pass, and an absent column, in the same 600 seeds | No. Fewer routes kept rows to compare | Each seed runs with the old tests too |
| `a_token_works_everywhere_...`, and the keys that an Iceberg load gives | An analyst's store is a catalog | No. Nothing required that the shared key is `read_only_store` | A direct analyst's must be |
| Temporary keys on MinIO | Its Iceberg reader is a direct analyst | Yes. That reads as before, and an ordinary analyst verifies too | Unchanged |
| `batches_are_whole_blocks_in_order_...`, `calls_stay_small_...`, `a_dry_run_says_when_there_was_nothing_to_compare` | The function sets `BATCH_ROWS` | Yes. They test large batches, which are [no longer the default](python-cuts.md#one-block-a-call). The first now requires that it got some | Unchanged |
| `tables_caches_and_helpers_are_no_state` | Its caches and its logger are gone | Yes, by the new rule. They count as state, and are tested as such | Unchanged |
| `a_run_takes_over_the_process_...` | `STATEFUL = False` | Yes. It still needs the spare process, untouched | Unchanged |
| `nothing_carries_from_one_call_of_transform_bundle_...` | With DuckDB it requires three processes | Yes. A case without it requires one | Unchanged |
| The black-box oracle's echo | It sets `BATCH_ROWS` and `STATEFUL` | Nearly. Its state is declared, not found, and two in three of its `transform_bundle` are declared stateful though they keep nothing | Unchanged, since that is the test's workload. `transforms.rs` tests how state is found |
| The black-box checker's generations | A lost race explains one failure ([seed 3003](black-box-test.md#findings-on-a6a9898)) | Looser by just what the product allows. It needs an older run that replaced the same rows after the submit, and three forgeries show that | Unchanged |
| The black-box checker's reads | It reports every promise that a read breaks | Yes. It finds all that it did | Unchanged |
| The black-box workload | Two more episodes before the faults, and two more required paths | Stricter. They draw from the seed, so seed 1 has other faults than it had | Unchanged |
| The simulator's rule 4 | A job may fail only if lookups since its commit found a file bad | Stricter. A file that was gone excused a failure without any lookup | Unchanged |
| The same, for a rollback | It is judged by the rows due before any newer run's swap in that write | Yes. It allows only states that the catalog could have seen | Unchanged |
| The simulator's `acknowledged`, and its late copies | The repairs of the last review | Stricter, both | Unchanged |
| The simulator's rare paths | Two are required of named scenarios, not of the 600 seeds | Yes. Both are new, and each scenario fails unless it takes its path | Unchanged |
| `more_runs_than_slots_do_not_pre_empt_each_other` | A second case, with sharing, allows 21 to 35 bundles | Yes. The old case has its 9 to 15, and both allow 5 to 3 between two runs. The 28 is observed, not derived | Unchanged |
| `columns_are_added_on_request_...` | The widening run commits first | Yes. The assertions are the same, and `evolution.rs` checks the time before | Unchanged |
| `a_run_that_gives_another_type_makes_a_table_forget` | The other type goes into a second bundle, and a rollback brings the first back | Yes. It required the fault. `evolution.rs` replaces every row | Unchanged |
| `catalog-core`'s uploads | Offers give the current revision | Yes. The servers' tests give none | Unchanged |
| The stored format's snapshots | Two optional fields, `lookups` | Yes. Older records still parse | Unchanged |
| `damaged_files_are_rewritten_...`, the tokens' directory, the uploader | A shared helper, and changed signatures | Yes | Unchanged |

## The review of ce9c3ad

Of every test line removed or changed since efd0ee8, by a reviewer who made none of them, and who read them but ran nothing.
No test was deleted or switched off. The repairs under "What would restore it" are not made yet.

| Test | Change | As strict? | What would restore it |
|---|---|---|---|
| Generated queries | Runs get [the positions that a scheduler gives](block-local-routes.md), and both kinds share a task (d058eed) | No. Block-local SQL over one source is no longer generated with block positions, which stored runs still have. Only fixed queries try those | Run each such query alone and split with `Blocks` too |
| `a_join_by_block_fits_on_sorted_unsorted_...` | None, but the product moved from under it (d058eed) | It no longer tested the default, row positions | Restored: it runs with both |
| The black-box checker's diffs | A diff of a run may also fail with "it is gone" (831d14a) | No. The manual allows it for replaced files, but the excuse covers the run's new files too. Its clock starts at the submit, so with no retention it always holds. Reads of the table still find a lost current file | It no longer excuses a file of the run itself, and two more forgeries have the new message. Nobody else has checked that yet |
| The black-box checker's held-back bundles | A `redo` may hold back as many bundles as can have a tenth of its rows. It could hold back none (ca12aff) | Looser, as the manual requires, and a little more: it may still hold some back after a commit. It may not be refused, no other run without the guard may hold any back, and a forgery holds back too many | Allow it only while none of its jobs is sealed |
| The simulator's rule 4 | A rollback's conflict is also judged at its own place in the write (4cf3cfd) | Looser by just one state, which the catalog could have seen. Only rows that cannot be had excuse it. But the test of seed 4162 does not require that path, so other timing would leave it idle | A rare path for a conflict that only its own place explains, and `assert_holds_on` |
| `every_promise_holds_and_every_rare_path_is_taken` | With [other pacing](pacing.md#short-runs-that-end-together), none of its 600 seeds had a restore that fails. `every_promise_holds_where_a_restore_fails` runs up to 11,400 more until one has (4bb0bde) | Yes. The 600 seeds are the same, every further one is judged, and the path must still be taken, though it may be rarer | |
| The simulator's functions | Half of the block-local ones count rows, by their salt (807f341) | Yes. No roll of the dice moves, both kinds remain, and a task of both is a required path. Block positions get half the runs that they had | |
| `split_output_equals_unsplit_...` | Each block-local query runs once more, with rows for positions (603351f) | Stricter. The old cases come first, so their cuts are the same | |
| `late_requests_are_copied_unless_they_may_replace_an_object` | A [late PUT](distant-store.md#late-requests) that creates an object must be sent twice, not once (8c79a65) | Yes, by the new rule. One that may replace an object must be sent once, and the budget still has room for a wrong copy | |
| The black-box checker's versions | A version is the number of swaps. A run that adds columns no longer adds one (701146f) | Stricter. It has no slack during such a submit, and forgeries of one more and one less are caught | |
| The black-box checker's unknown runs, its audit, and its required paths | They leave pipelines to their own checker (293ea14, 55adeb1) | Yes. The old workload has no such table, and keeps its draws and its eight paths | |
| The scheduler core's workers | Their store may have machines of bounded rate (6bad0e1) | Yes. Old tests have none, and so the same pace. That commit, b6e2371, ff7ba0a and 9d73eb6 otherwise only add tests | |
| `routes_equal_a_plain_scan_...` | Each seed runs with the wishes of 4119fee too, and 40 damaged files must be refused and 40 read, not 20 (840d848) | Stricter. Each file counts twice, so the bound is the same | |
| `catalog-core`'s `stale()` | It leaves out `OlderFunction` and `Missing` (4a61503) | Yes. Both are new, and rank below every old cause, so they hide none. They are left to `refresh.rs` and the black-box test | |
| `writers_names_give_their_numbers` | A Spark part's sibling keeps two groups of the job's ID, not one (840d848) | Yes. It is still an exact match, and a job's parts share the whole ID. The expectation had never matched the code | |
| `a_value_counts_the_same_among_others_...` | 999 values in two columns, not 9 in one (298552d) | Stricter | |
| `row_groups_that_statistics_rule_out_...`, routed functions | The repairs of the last review (a6da8f8) | Stricter. Only the added case need not skip | |
| The generator's oracle and store | Tables may be seen whole, and a read needs no range (70d6190, be43b54) | Yes. Without `--whole` the oracle is the same | |
| The benchmark of `stale` | It expects 22 ranges, after 23 and 34 (b6a4e08, 3ca80bb) | Yes. The count is exact: one function, and two causes in each of 11 tables | |
| The stored format's snapshots, a misspelt command's tip, new fields in harnesses | Optional fields, `blocks_by_row`, `stale` | Yes | |

### Why the oracle changed

A first draft of the test of a failing restore ran 12,000 seeds, and **seed 4162 broke rule 4**: a rollback's bundle was
"conflicted for no reason". The oracle was wrong. The rows that were due had been superseded, so the conflict was
true; a newer run then committed in the same write, and the oracle judged only after that.

### Why the checker changed

Seed 1 gave 23 violations after 3220dec, and the checker was wrong in all. Its record has none under the new rules.

- 22 were every read with a version of the three widened tables, each with the right rows and a version one too low. The protocol raises
  the version only at a commit, and the manual says that columns appear with the first. 0.1.0 did count the open, and the checker had kept that rule.
- One was hidden, since a report shows 20. A `redo` of two small bundles and a hot one held the small ones back, as any run without
  `--allow-shrink` must. No earlier record had looked at such a redo just then.

## Parts that are never out twice

Checked by a reader who did not write them.

| Test | Change | As strict? |
|---|---|---|
| `late_requests_are_copied_unless_…` | A late part must get one request, not two, since [a second can spoil the upload](lost-parts.md) | Yes. The count is exact |
| `a_part_is_not_copied_where_that_would_change_its_etag` | Removed. The test above now requires that of every part | Yes |
| The black box's diffs (6158aa4) | A missing file of the run's own is no longer excused | Stricter than 831d14a, and a forgery tests it |
