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
| Deployments and node fixtures | `--allow-shared-state` | As before, but they do not run the default layout | The black-box test and `stale_nodes.rs` do, as does every test under `up`. The others still share one bucket |
| The rollback model, and the simulator's oracle | Rewritten for stacked rollbacks and reserved numbers | Yes. Each conflict and `superseded` needs its cause | Unchanged |
| The simulator's crowds | Slower functions, and a later last submit (7fe9d21) | The oracle is the same, but the workload was changed to keep the scene crowded | Both workloads run, with the same bound. In the earlier one, 23 of 30 long runs gave way, where 20 must |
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
| The simulator's `acknowledged` check | It excuses any result that overlaps a span that was ever only digested | No. That includes the later result, with files | [Mended](bugs/simulator-excused-early-acknowledgements.md) |
| The simulator's late copies | b6c1ca2 delivers those still pending as soon as the faults end | Not quite. None lands after a later sweep | [Mended](bugs/simulator-delivered-late-uploads-early.md) |
| `more_runs_than_slots_do_not_pre_empt_each_other` | Sharing is off | No longer tests the default | Both ways. Shared runs commit 28 to 32 bundles, not 12, so they have their own range, of the same quarter either side |
| The urgent run | Its runs cannot share | Its new companion does not require that nothing is redone | It does, and passes |
| Routed functions (bb2b926) | The case `hex(address) IN (...)` is gone | Yes in what is left. By hand, the case is exact | Unchanged |
| The oracle's `bytes(20)`, the crowds, P4 for digested spans | | Yes | Unchanged |

## The review of the changes since 0.2.0

By a reviewer who made none of them. It ends at 88aad9f.

| Test | Change | Now |
|---|---|---|
| The ordering of words | A case inside a map was gone | Restored |
| `lost_put_replies_lose_no_write_and_end_no_term` | It no longer resent any request | It resends those that replace an object |
| The lies of an HTTP listing | None gave a wrong ETag for a file in place | Restored |
| Python's work across blocks | Three cases were gone | Restored, under the rule of one block a call |
| Names that give no range | `logs_0_999.parquet` was in neither list | Added |
| A forgery of a `redo`, a removed scratch folder and a moved folder | Each depended on timing | Each waits for a state, or takes any `redo` |

It found five more that were weaker, which the next review took up:

| Test | What it no longer checked | Now |
|---|---|---|
| `a_dozen_runs_share_one_slot_...` | A slow leak: it runs 2 bundles, not 40 | `a_slot_keeps_nothing_of_the_bundles_that_it_has_served` allows 512 KiB for each of 40 bundles, less than would have ended the slot before |
| Links | That an oversized message closes one | `an_oversized_message_ends_the_link_at_either_end` |
| `unchanged.rs` | That `verify` names the run that kept a damaged file | Restored |
| The black-box checker | An unasked close of a run with only conflicts, and one extra version for each undo on a widened table | Both are now the product's rules. A run that is not done needs a conflict to close unasked, and an undo may add a version only once the widening run is being undone. No forgery shows either |
| Python's work across blocks | That four rare cases are refused with `BATCH_ROWS` | **Cannot be put back.** The probe with invented rows is gone, and `BATCH_ROWS` is the author's word that blocks are independent. Without it, those cases get one block a call, which is tested |

The simulator's `may_be_outgrown` follows what the catalog knows, so it is not wholly independent. Its marks are checked only on tables
of up to 40 bundles, and not against sources.

`a_worker_killed_in_mid_upload_...` required that no object lay under `data/` in mid-upload. An upload now begins with an empty mark there,
by which collection finds it. The test requires that this mark is the only object.

## The review of the changes since 88aad9f

By a reviewer who made none of them. It covered every line of a test that was removed or changed. Most changes only add cases or follow a rename.

| Test | Change | As strict? | Now |
|---|---|---|---|
| Endless checks leave a place | Two users with four checks each, for one with eight | No. A case had gone | Both |
| Nodes of other releases | A command that names no release gets 503, not 409 | Yes. It is exact, and a 409 made old commands say that nothing had changed | Unchanged |
| A window that cannot fit | `nth_value` for `ntile` | Yes. `ntile` now spills, and its rows are compared | Unchanged |
| The listing of a large import | Checksums are taken out before the comparison | Yes. It requires that they are there | Unchanged |
| Two columns named `fee` | The rollback opens earlier | Stricter. A later one must be refused too | Unchanged |
| A late drop after a restore | A `gc` before the needed files are noted | Yes. It only removes a second attempt's files | Unchanged |
| The black-box checker's revisions | They count from the run's first | Yes. The bounds are the same, and a revision still may not go back | Unchanged |
| The allowed rules | Four of the optimiser's are off | Yes. The snapshot follows the product | Unchanged |
| The simulator's outcomes | `Unverified` was only named | Its store never refused a lookup | It does, which found [a bug](bugs/one-404-after-refusals-fails-a-job.md) |

That reviewer changed these:

| Test | Change | Why it is as strict |
|---|---|---|
| A throttled client | [The whole count is taken on a virtual clock](bugs/throttle-test-counted-by-the-clock.md) | The bound is the same, and is also held over sockets once the rate is found |
| The simulator's shrink guard | Bundles that changed after an update read them count on neither side, as in the catalog | Such a bundle conflicts. A run must still make a tenth of the rows that it really replaces |
| The simulator's listings | They come from the catalog, not the bucket | One must last while a run reads it, as before, and now also equal its import |

One who did not make the change to the simulator's shrink guard has read it. The bound on the rows that a run really replaces is
stricter or the same, since fewer of its own rows count. Another check holds that an update replaces no crossed bundle. Two verdicts follow the new rule instead of
the old: an update may be refused where only crossed bundles would have had its rows, and may commit where only those had many.

The simulator checks that a refused edit writes nothing but its revision, that a refused submit never opens, and that no target is made without its
run. It also [tries late copies](simulator.md#late-copies-of-refused-requests).

### Changes for the recorded answers and the check of hashes

| Test | Change | As strict? |
|---|---|---|
| Five expected failures about copies of requests | They are plain tests, whose requests carry a key | Stricter with a key. A caller without one keeps the old rules, and those tests no longer show that |
| A submit whose first try is held up | Exit 3, where it was 4 | Yes. The late try must then not run, and another test requires exit 4 and its hints |
| A zero hash fails its bundle | Any hash in two bundles is refused at the submit | Yes, and for every hash |
| An undo goes back to repairs | Its last update has the first one's function | Yes. Any other is now refused there, which is tested |

### The last changes for 0.3.0

These were read, and not run, by the same reviewer.

| Test | Change | As strict? |
|---|---|---|
| The query generator's imports | They have `--allow-duplicates` | Yes for the answers, which DuckDB judges on the same rows. **But its sound sources were refused as copies**, and it no longer tries that guard |
| A signed address | An offer with no checksums is no longer refused | Yes, by the new rule. A new test requires that the import refuses a damaged upload of that kind |
| An update under its repair by an earlier release | Format 1, not format 2 | Yes, by the new rule. Under format 2 the rollback is now accepted, and a new test requires that |
| Both buckets go back | The expected failure also restores the nodes' notes | Yes. The earlier case is a plain test, and requires the halt |
| Damage to an older source, a purged original, a marker's pin, the slow pace, an analyst's read | Expected failures became plain tests | Yes. Each asserts the same outcome or more |
| Copies of requests without a key | Two of the five are expected failures again | The resume, the close and the drop have no test without a key |
| The writer's store | It reads zeros where it discarded a part | Yes. The writer now reads each part back, and a lost one has its own test |
| Two refusals of signatures | Their hints are longer | Yes |

`a_worker_tells_restarted_nodes_that_the_store_has_gone_back` failed once nodes kept notes: if those had caught up, they told of the loss before
the worker could, and asked for `accept_older_state`. The nodes now restart without their notes, and the halt must name another node as its witness.
A reviewer who did not make that change found it stricter, and free of races.

## Changes for 0.4.0

A reviewer who made none of these changes read those that have a verdict, and did not run them.

| Test | Change | As strict? |
|---|---|---|
| The way on from a half-repaired bundle | It is the command that `verify` prints, with `--into` | Yes. Both hints keep every option, and one must now name the table |
| The simulator's half-rewritten marks | None is required where an older run of the same update has changed the rows that the newer one read | Looser by that one case, and rightly: those rows have the change once. The oracle finds the case from its own history, and a core test requires that there is no mark |
| The simulator's targets without a run | A change to a target's columns needs an accepted run too | Stricter. A new target still needs a run in the same write |
| Which failures a full disk excuses | An error in other words than the system's is now excused too, on a full disk alone | Yes, by the new rule. The case of a `ValueError` on a full disk is reversed, since no words tell a mistake from a failed write. On a disk with room the failure must now stay unchanged, and an excuse must quote it. The old code would fail on SQLite's words |
| A second upgrade after going back | It must halt until it is accepted, where it had to go on unasked | Stricter. It requires the halt, then the same rows, from formats 2 and 3. The changelog has the step |
| A standby whose notes show a loss | The active node, the standby and a successor must halt, where the standby's start had to fail | Stricter. A failed start left the active node serving the older state |
| A scheduler beside an older catalog | The tokens are really in the old place, and a revocation is waiting | Stricter. It still forbids an early write to the new place, and requires that the revocation holds before and after the catalog's takeover |
| A file outside a copied `up` folder | The copy must have other ports, not other tokens | It requires another thing. With other ports, such a file cannot reach the copy, and the code rules those ports out. But the copy still takes the original's tokens at its own ports. A copy whose original has moved stays an expected failure |
| The simulator's rare paths | A rollback that conflicts may be found in up to 11,400 further seeds, whose promises are checked too. Most such rollbacks are now refused at their open, and 4 of 6,000 seeds had one. Every other path must still be in the first 600 | Yes for the promises: the same 600 seeds, and more. Looser for coverage: that one path may be 20 times as rare |
| A late rollback where its run's rows stay | It opens before the later rollbacks, since it is now refused after them. The assertions are the same | Yes. The same conflict is required, by the order that is still accepted |
| Uneven restores | Three expected failures became plain tests, one of them on real processes. A unit test of the rule for lost commits went with the clients' copies of that rule | The three are as strict, but that of the catalog alone now follows a new link, not a takeover. The deleted unit test had the edges of the count, with superseded bundles, and these tests do not |
| `*` over a `LEFT JOIN` with `USING` | It runs now, and `using.rs` checks its rows. The refused query also names the right side's key | Yes. The rows are required with and without a match, and the refusal is still tested |
| The bare key of `USING` in a subquery; two sums of different series | They were refused, and now require the right rows. A name that is truly unclear is still refused | Stricter. The rows were worked out by hand from the fixtures |
| The witness of `DecimalLiterals` | Another patch mends its query too, so it has a longer constant | Yes. It still differs without the patch, and the engine's tests compare a decimal with `>= 1.1` |
| A trial of a backup; a return to a former store | The first has its own notes, and with shared ones is an expected failure. The second was one, and now requires the halt | Looser for the trial, which is an expected failure again, and stricter for the return. The two have the same steps, so only one can pass |
| The simulator's undos that count | One that only yields counts too, as the docs say | Yes. The oracle was wrong by the docs, and each superseded job is still checked |
| Surveys, doubts and TLS chains | Expected failures became plain tests, and `Command::Doubt` has a new shape | Yes, or stricter. A source that is purged before its survey is a new expected failure |
| A run of an older release that shares no scan | It takes the present meaning from its constant | Yes. The assertions are the same |
| Missing shards and doubled rows | Four expected failures became plain tests, and the query generator imports without `--allow-duplicates` | Stricter. One refusal now names the missing folder |

An independent reader found `a_run_needs_nothing_of_the_data_bucket_but_its_sources_files` as strict as the script of a late write that destroyed a listing.

## Tables' history, in 0.5.0

| Test | Change | As strict? |
|---|---|---|
| What a purge leaves | The outline of the table's one run may stay, by its exact key | Yes for all else. Like the run's own record, it is meant to last |
| A plain copy's redo; a fix that was resumed under format 1 | As plain tests, their commits carry digests and task numbers, as real ones do | Stricter. The first also requires the refusal where the rows differ, and the second names the blocks |
| Two meanings; a purged table between; a join of format 3 | Expected failures became plain tests, for more formats and with sound cases | Stricter |
| `up` on a backup from before its tokens were replaced | It first halts on that backup, and must then have replaced no token | Stricter. The other steps are the same |

A reader who did not write them compared these with the tests before:

- The purge, two meanings, the purged table between and the join of format 3 are as the table says. The tests that moved out of `ancestry.rs` kept their assertions.
- The plain copy's test is not stricter, but narrower: the old one had no digests, and that case still fails. It is back as an expected failure.
- The resumed fix's test is narrower too, and the rest has its own expected failure.
- The test of a fix that arrives after a repair keeps its assertion, and adds the two commits in one request. It is stricter.
- The Python lock's test now requires the same answer for an update and for a copy, which is stricter. But it hands the catalog the function's other
  digests itself, and no test in the repository shows that the scheduler finds those of an earlier release. That change also stopped comparing a
  redo's own digest, which SQL needs. It is compared again, and has a test.
- The test of the half-repaired bundle's rollbacks was an expected failure. It now follows the hints until every update is rolled back.
## Risks and revocations, in 0.5.0

A reader who had not written them checked all but the last.

| Test | Change | As strict? |
|---|---|---|
| `forget_surveys` | It also removes the fields of format 5 from runs' records | Yes. It still removes every survey and `unseen`, and its records are those of 0.3.0 |
| `choose_among` | It works out the risks itself, which `choose` now gets from the catalog | The cases and their answers are the same. But they now check only what `choose` does with risks, and not the rule or `needs_risks`. The catalog's tests of risks check the rule, and those of erasures check both on real processes |
| Two tests of going back to format 2; two of the loss of the newest tokens; a restore of signed-out links | They moved to another file, or share a helper | Yes. The steps and assertions are the same |
| `up` on a backup from before its tokens were replaced | It halts once before the loss is accepted | Every earlier assertion stays, with two more. It no longer covers accepting the loss at the very first start |
| An update of a sparse join | With only the sparse source beside it, it must be refused, as in 0.4.0. With both sources it must run | That case is reversed, since it could erase a patch. The others are the same, and the submit's answer is checked too |

## Requests, in 0.5.0

| Test | Change | As strict? |
|---|---|---|
| The simulator's rare paths | All must be in the 600 seeds again. After the storm, some seeds cancel a queued rollback, update its table and resume it. 29 rollbacks then conflict, where none did | Stricter. Every seed's storm has the deeds and faults that it had |
| `no_run_order_check_is_caught` | It passes over seeds that break rule 4 first. The first other violation must still be of P3 | The same check must fire within the same seeds. Without the check of run order, an older run can meet the guard against shrinking, so the old test held only by its first seed's timing. An independent reader found that a wider change, to every `..._is_caught` test, was less strict, and asked for this one in its place |
| A request whose sender is revoked | It has an upload too | Stricter |
| A takeover of older buckets; one that halts on older tokens | Their fix hid a loss, and was undone. Where the latest buckets had to go on, they are expected failures. The halt is now required after any acknowledged change, with or without an HTTP request | Looser for the needless halt, which is a known issue again, and stricter for the loss |

An independent reader found the other two at least as strict as before.

An independent reader checked the last changes of 0.5.0 to the tests of half-repaired bundles, of takeovers of older buckets, of sparse joins and of
the simulator, and found each as strict as its promise needs. Nobody else has read these two, which followed fixes that were undone:

| Test | Change | As strict? |
|---|---|---|
| Two tests of sparse joins in `risks.rs`, both new in 0.5.0 | They no longer require that a copy is accepted over such a join | The same steps could erase rows, and 0.4.0 refused them. More refusals are required |
| The repair of an update after another function read its source | It is an expected failure | The fix gave wrong rows elsewhere |
