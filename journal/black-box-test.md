# The black-box test

## The problem

The simulator drives the state machines, and so cannot see the servers, the client, SlateDB, the S3
client's retries or the engine. This test was written from the design and the manual, without
reading the other tests, to check what users see of all of them together.

## What was chosen (753abfb, b06401d, 865c4b8)

**No search for a linearisation.** Runs have sequence numbers, so a bundle's history can only be its
committed runs in that order. What is unknown is when each swap happened. Statuses, jobs and earlier
reads bound that from both sides, and a read must show a point inside the bounds.

**Versions tie the bundles together.** Each swap adds one to a table's version, so the points that a
read shows must add up to its version. That catches a mix of two versions, and a commit that was
applied twice, which the rows alone cannot show.

**Rows name their run and their input.** So one read shows a mix of runs, or of source versions. An
empty bundle names nobody, which is why `table`, with its list of writers, is read as well.

**A cut link holds bytes and delivers them later**, as TCP does. Dropping them would never make a
late request.

**The test goes on until it has seen its rare paths**: splits, backups, shared scans, queueing,
unresolved and superseded bundles. Backups need idle slots, and five minutes under load gave as few
as two. So one run now comes first, on an idle cluster with a worker whose store does not answer.

## The second check

The reader, the writer, the filters in scans and the window and sort operators were all replaced
after the first check, whose functions read three columns without nulls. A second list of promises
was drawn from the manual, again before reading any test.

**An oracle in Python, not more functions in Rust.** A Rust twin of each function would have covered a
dozen fixed queries. `testing/blackbox/oracle` makes them up, and DuckDB answers them with its
optimiser off. Its answers go into the record as digests, so all the older checks apply to them too.

**One set of rows, many layouts.** Each import of `logs` has other cuts, writers, encodings and
widths, so an answer holds whichever version a run pinned, and its rows still name that version.

By hand, once: time travel by tag, `version-hint.text`, `--evolve-schema`, `now()`, overflow, gaps,
a changed source file, `verify` on a flipped bit, UTF-16, permissions, the sandbox, token rotation,
and twelve ways of damaging the catalog's state. That found the faults below that say "by hand". A window, a sort
and a join over one bundle of 767,000 logs, in slots of 256 MiB, gave the same rows as DuckDB.

## The third check

A third list of promises, drawn up in the same way, showed what the record could not catch. 0d366dd
added tags, `version-hint.text`, manifests' bounds, analysts' tokens, `now()`, rollback within
retention, `replaced_by`, and all that a dropped table leaves behind.

**A read of the past is a read with an earlier window.** A tag must show every commit of its run, and
none that began after the run was seen done. So the same code explains it, version and all.

The record then could not show a failed job's successor, added columns, gaps, or why a `publish`,
`cancel` or `resume` was refused. The first three, and the refusals of `publish` and `drop`, were
tried by hand on a calm cluster, and held.

Seeds 601, 602 and 604 had been cut off after 250 s, and nothing hung. On a loaded machine the 40 calm
rounds took 111 to 192 s before the two minutes of faults. Settling took 7 to 13 s, and the audit 25
to 42 s. The report now gives those times.

## The fourth check

e373b43, 1e0f85f and 79943e3 added `close`, `--skip-gaps`, `--evolve-schema` and late `DELETE`s.
They found no fault in the product.

**A close is judged by the catalog.** `resumable` is only the scheduler's word. So a client asks
about an unfinished job, or drops the table, as soon as `close` returns. It also drops too early,
and races the close with a resume. A run that shows as closed needs a cause: a close, a rollback,
or enough time to expire.

**An added column carries part of the value.** The wider function writes `n - block` and `extra =
block`, and the record holds their sum, with null as 0. So every reader, Polars and pyiceberg
included, must see the column in new bundles and nothing in old ones, and no new check was needed.

## The fifth check

A new list of promises showed that `verify` had only ever seen sound tables, and that the record had no
`redo`, `query`, session, restore, failed job or name used twice. 0685dcc and 5fb7c79 added them.

**Damage is a call.** A client changes or deletes its own table's files, and writes that into the
record. So `verify` has one right answer, and its commands must cover just those bundles. A redo's rows
bear the first run's ID, which is in the function's text, but must name the source and `now()` of the redo.

**A name is not an identity.** The record says `again#7` where the cluster is told `again`. Each such
table has a span in which it may have had the name, and a shorter one in which it must have.

**A restore needs no check of its own.** The calls between a backup and its restore leave the record,
and every other check then holds the cluster to a history without them. Files that were collected
meanwhile count as damage. It comes before the faults, so the rest of the test runs on a restored state.
It takes about 10 s, so the forgeries are now checked side by side.

**A forgery found a hole in the checker.** An export with no rows passed, just after its run was done.
A commit was known only once a status had listed its bundle or a read had shown it, and `wait` lists
no bundles. Its counts now prove the commits. Until then, a stale first read after `wait` could have passed.

By hand, once: a deleted staged file, a restore across a drop, a publish and unresolved commits, a
data bucket with new ETags, a dry run, and a session after the schedulers' token was replaced. One
fault showed, in a rollback after a restore. Files written after a backup also stay in the store once it
is restored.

The record still cannot show temporary keys, a restore with runs at work, a rollback to files that
are gone, or a job that fails more than once.

## The sixth check

Format 2 brought new rules for order, shrinking, undoing and imports. 041ef7c and 732ff1d check them.

**A submit has its place by the time that its command ends,** in whatever way. So a run whose submit was
interrupted or exited 4 must be older than any that began afterwards, though nobody saw it accepted. To be
sure of a late one, a client reserves over HTTP and sends the `PUT` only after a fix, a cancel or a publish.

**A table of its own makes a rule exact.** On shared tables the rows before a run are unknown. The client
that shrinks fills a table first, so every refusal and both counts have one right answer. The client that
appends and restores ends its story at the first lost answer, since a `restore` cannot be repeated.

**What an undo leaves alone needs its own check.** The reads explain a table by its commits, so a rollback
that called every bundle `superseded` and changed nothing passed them.

By hand, twice: 0.1.0 was killed with four runs of 300 bundles half committed under faults. The upgrade was
killed eight times, three of them between its steps. Every job kept its ID and outcome, and resumes, rollbacks
and restores gave exact rows. 0.1.0 refused the folder after the first step.

Rereading the caveats found two faults, both mended: a late submit overwrote a `publish` and undid a `drop`,
and `min` of a stored `int256` gave the largest. The random faults found none. The one wrong count was the
oracle's: it took 19 zero bytes to match nothing, and they now mean the zero address.

The record still cannot show updates in place, stale marks, partial bundles, `publish` without
`--allow-shrink`, or a guarded run that races another.

## Lost files and large joins, by hand

At c4ac944, on a development build: `up` with two schedulers and two catalogs, under the standard
faults. Every call and answer was recorded. No check found a wrong row.

**Rollback.** Five tables of 1,200 bundles were each written twice, and 50 bundles a third time. Some
of the first run's files were then deleted, cut short or changed in one bit. The second run was rolled
back, and the rollback resumed twice, each time with half of those files back in the store.

| Tables | Damaged files in each | The active catalog and scheduler were killed |
|---|---|---|
| 3 | About 60 | Twice in the rollback, the second time with the store and both workers. Each resume had ended before its kill |
| 2 | About 600 | Twice in the rollback, and twice in each resume, which `--jobs-per-minute 2400` slowed |

Exports were taken throughout, each between two statuses. Every bundle held one run's exact rows: the
first's once `committed`, the second's while its file was damaged or it was `failed`, and the third's
if `superseded`. Each rollback failed on just the damaged bundles, ended done once all files were
back, and raised its table's version by exactly 1,150. `verify` passed after every step.

**Publish.** Three tables that had a missing or changed file were each published twice, and the active
catalog and scheduler killed. Four of the six commands were still at work then. All exited 2, and the
name kept its table and rows. After a `redo` of that bundle, each was published whole.

**A join and an aggregate**, both of class `never`, ran in slots of 192 MiB over two bundles of 3 million
rows, with null keys and a hot one. Each bundle's worker was killed twice, after it had begun to spill.
A left join to 2.5 million rows a bundle gave 8,120,100 rows, and a `GROUP BY` 3,081,036. Both equalled
DuckDB's, row for row, and no scratch file was left.

Two flaws showed at c4ac944. Neither touched a row.

- `ever_unresolved` counted a bundle again in each generation and after each takeover of the scheduler.
  So `status` gave "2,951 bundles" for a rollback of 1,200. Each job now records whether it was counted.
- Once a rollback's bundle has failed in all eight generations, `resume` still exits 0 but tries
  nothing. The run fails with the old cause, even if the file is back. A new `rollback` of the same run
  does put it back, and the failure now says so.

## On several machines

At d1f104d, on a development build: `rebundle store` as both stores, two schedulers and two catalogs
with TLS, three workers of two slots, and a client, each on its own virtual machine. Retention was
10 s, and the standard faults were on.

The twelve decoders rewrote their tables of 1,000 bundles again and again, from two generated chains
in turn, so that a lost commit would leave the other chain's rows. The client kept every outcome that
`status --bundles` showed, every 2 s. From the start, six nodes' clocks were 4 to 7 minutes fast or
slow, and each standby's was 9 minutes behind its active node's.

| Second | Fault | Runs at work | Commits seen so far |
|---|---|---|---|
| 20 | The store loses power, and with it all unsynced writes | 9 | 16,276 |
| 50 | The active catalog loses power | 9 | 33,852 |
| 75 | The active scheduler loses power | 2 | 50,146 |
| 100 | The active scheduler is cut off for 15 s | 12 | 68,333 |
| 130 | The active catalog and a worker are cut off for 15 s | 12 | 87,887 |
| 160 to 170 | The store's clock jumps 3 minutes on, and the active nodes' 8 and 9 back | 2 to 11 | 104,376 |
| 185 | The store loses power, and comes back with its clock 6 minutes earlier | 6 | 125,845 |
| 220 | No scheduler or catalog hears the store for 15 s | 12 | 143,291 |
| 270 | Every node loses power within 4 s, and starts again 8 s later | 5 | 167,061 |

All 195 runs ended done, and no node halted or panicked. 17,491 commits were unresolved at some time.
In the end `status` and the catalog gave each of the 195,000 jobs the outcome and rows first seen.
After every run, its table named only that run, and its version had risen by exactly 1,000. After
143 of them, each table's last included, `verify` and `corvid-check` passed too. The other 52 were
overwritten at once, to keep the cluster busy.

A trial at 1e0f85f, of 152 runs, also passed. But its last three faults fell while the client was
checking rows and nothing ran, which is why two tables were then rewritten without a pause.

## Faults found

| Fault | Found by | Fix | Kept as |
|---|---|---|---|
| A deposed scheduler panicked on its way out: its thread polled a timer while the runtime shut down. No data was at risk | Seed 2, three times in two minutes | d5e9732 | Any panic in a log fails the test |
| A submit exited 3, "nothing was started", and its run was accepted afterwards: the first try arrived after the second was refused. This broke P5 | Reading the client's retries, then a proxy that strands a request | 9a2763d | `a_refused_submit_never_runs_though_an_earlier_try_arrives_later` |
| A late copy of a repeated import undid a newer import. The next run read the old files, and was reported done | The same | fcefd6b | `a_late_copy_of_an_import_does_not_undo_a_newer_one` |
| After `token revoke-old`, `up` could not start again: `up.json` had the old token | By hand | `token new` updates it | `up_brings_a_cluster_back_after_its_tokens_were_replaced` |
| With SlateDB's manifest cut short, a node tried to take over for ever and did not halt | By hand | That error counts as damage | `a_manifest_that_is_cut_short_halts_a_standby` |
| Two windows over a bundle of 40,000 rows failed for memory, if one was a running `min` of a binary column | Seed 604, before any fault | 0978f48 | `set_operations_anti_joins_and_several_windows_spill` |
| A revoked token came back. Adding and revoking left the tokens' object with its old bytes, and so its old ETag, which a late copy of the first write matched | Seed 705 | 3c31f66 | `a_late_copy_of_the_write_that_added_an_analyst_does_not_undo_her_revocation` |
| A late import brought back a dropped source, or replaced a new one of its name, since versions start again after a drop | Looking for the last fault's like, then a proxy | eb7025b | `a_late_copy_of_an_import_does_not_replace_a_new_source_of_the_same_name` |
| A rollback put back files that were gone, and ended done, so a sound table became unreadable. A restore or a repair leaves such files | By hand | 38f0037 | `crates/rebundle/tests/cluster/lost_files.rs` |

The first fix for the submit gave exit 4 after any unanswered try at the same address. The test of
300 submits failed, rightly: a restarted scheduler cannot receive what was sent to its predecessor.
The client now remembers processes, not addresses.

SlateDB's manifest has no checksum. With one byte changed in it, the catalog panicked at start, where
it should have halted. Catching the panic was tried first, and a test that changed each byte in turn
then found one that made a standby wait for ever. Manifests now carry a checksum in their object's
metadata, and any changed byte halts the node. At first that was false of the compactor's own
manifest, which the test left out: SlateDB calls an empty one an invalid request, not bad data, so a
standby tried for ever. That error now counts as damage too.

CI's own seed later refused a valid submit with exit 2. Under faults its check took 8 s, and meanwhile
the source was imported again and the checked version collected. Nothing was left behind, but the user
had done nothing wrong. The scheduler now checks such a submit again, up to eight times in all. At first
it knew that one case by its message, and missed a rewrite that ends during the check and a sample that
is collected. All are now one kind of problem, `outdated`.

The checksum has since [moved into the manifest's own bytes](state-on-the-store.md#backups).

After `--evolve-schema`, the `redo` that `verify` suggested for an older bundle was refused, since that
function lacks the new columns. It now has `--null-if-missing`.

## Runs

| Code | Seeds | Faults went on for | Violations |
|---|---|---|---|
| b06401d | 11 to 14 | 20 minutes | 0 |
| With stranded requests, and the first fix for the submit | 21 to 26 | 36 minutes | 0 |
| With the final fix | 31, 32 | 12 minutes | 0 |
| 0d3bf52 | 201 to 206 | 30 minutes | 0 |
| With the oracle | 311 to 314 | 20 minutes | 4, all from the wrong check below |
| The same, with `--rounds 350 --bundles 8` | 321, 322 | A few seconds | 0 |
| bb621af, with the two fixes and that check corrected | 311, 312, 331 to 334 | 30 minutes | 0 |
| c723dce: 79,120 calls and 448 faults | 314, 401 to 406 | 35 minutes | 0 |
| c723dce, with that check [narrowed](changed-tests.md): 25,571 calls and 122 faults | 311, 312 | 10 minutes | 0 |
| d621b46, with the second fix for manifests: 57,101 calls and 275 faults | 501 to 504 | 20 minutes | 0 |
| 24b59d8 | 601, 602, 604 | 6 minutes | 2 in seed 604, both from the windows that failed |
| 24b59d8, with the third check's draft | 701 to 703 | 6 minutes | 23, all from its wrong check of `replaced_by` |
| 4c7c6f2 | 704, 705 | 4 minutes | 12 in seed 705: 8 from the revoked token, and 4 from its wrong check of rollbacks |
| 4c7c6f2, two of them with `--rounds 300 --bundles 8` | 706 to 708 | 6 minutes | 0 |
| c94dd7b | 709, 711, 712 | 12 minutes | 0 |
| 0978f48, with `--rounds 220 --bundles 8` | 714, 716, 718 | 1 minute | 0 |
| eb7025b, with all three fixes: 13,940 calls and 93 faults | 705, 721, 722 | 6 minutes | 0 |
| e373b43 | 801, 802 | 4 minutes | 0 |
| With a draft of 1e0f85f | 803 | 90 s | 12, all from its wrong count of versions. The record passes with that corrected |
| 1e0f85f | 805, 806 | 4 minutes | 0 |
| 79943e3 | 807, 809 | 4 minutes | 0 |
| d1f104d, side by side and once each: 42,418 calls and 304 faults | 604, 901 to 904 | 25 minutes | 0 |
| d1f104d, with `--rounds 40`, as when that seed failed | 604 | 1 minute | 0 |
| e3131cf, with the fifth check's draft | 1001 to 1003 | 2 minutes | 80. All that were shown came from its wrong check of sessions |
| The same, with that corrected: 51,389 calls and 253 faults | 1004 to 1008 | 21 minutes | 0 |
| a5388d0, with the fifth check: 26,815 calls and 205 faults | 1009 to 1011 | 15 minutes | 0 |
| 7d617cc, with a spoilt job too: 22,343 calls and 132 faults | 1012, 1013 | 10 minutes | 0 |
| 74351ba: 40,148 calls and 192 faults | 1014 to 1016 | 15 minutes | 0 |
| c4ac944, side by side and once each: 54,203 calls and 338 faults | 1101 to 1105 | 25 minutes | 0 |
| 647c184, side by side and once each: 56,183 calls and 254 faults | 1201 to 1204 | 20 minutes | 0 |
| 623e95c, before the sixth check | 1 | 1 minute | 38. All that were shown came from the oracle's constants of a wrong width |
| 6c7670d, with its draft | 1, 2001, 2002 | 4 minutes | 5, from two outdated checks: a run refused for shrinking is closed at once, and a conflict fails a sealed bundle. The records pass with those corrected |
| 7da76f0, side by side and once each: 17,794 calls and 167 faults | 2003 to 2006 | 13 minutes | 0 |
| 5bb52bb, the last two with reruns of equal rows: 11,398 calls and 83 faults | 2007 to 2010 | 6 minutes | 0 |

Seed 1 passed at 7da76f0, in 438 s at a load of about 100. At 5bb52bb and a load of 200 it twice met the
limit of 480 s, with no verdict.

The nine at c723dce ran side by side, once each. So did seeds 501 to 504, on a development build,
while the same machine compiled the project and ran its tests.

## Wrong guesses

- I expected the random faults to find the serious bugs. Twenty minutes of them passed on code that
  had both late-request faults. A cut link delays the retry along with the first try, so the two
  never changed places. It took a fault that breaks the connection and keeps the request.
- The first heavy SQL function nested 48 calls, and was refused as too deep. That was the test's
  mistake, and it now lists them side by side.
- I took 220 unused files in the takeover benchmark for results that a takeover had lost. In a
  second run, 91 bundles were uploaded twice under one scheduler, which also counted tasks taken
  back and losers revoked. For 22 more, the second upload came under a later scheduler, but no first
  upload was from the last 200 tasks of its term. Taking back a task that has just started wastes it.
- I expected at most `max_active` runs to show `running`, and seeds 311, 312 and 314 showed one more.
  Each time one had been cancelled: a queued run then shows `running` until its commits settle. It
  takes no place, so the check was wrong, and the manual now says what happens.
- The client that re-imports files first waited for a `gc` of its own. With 170 tables and faults, a
  `gc` took 10 to 70 s, so it imported about ten times in five minutes. It now runs beside the background
  collection, and each random function's table is dropped once it has been read.
- I required `replaced_by` of every overwritten bundle. It is null once `publish` has replaced the
  table, so it is now required only of tables that are left.
- I required a rollback to be accepted within retention, since the protocol listed no other refusal.
  It is also refused while another run is rewriting those blocks, and the manual now says so.
- I took a table's version to count only swaps. Adding columns raises it too, which the protocol now
  says. The checker counts exactly one for such a run.
- I required 401 for any request in a revoked analyst's session. One that would write gets 403, since
  no session may. Either refuses it, and its reads must still get 401.

## Not explained

In the benchmark's first run, a paused scheduler ended two seconds into its pause with nothing in
its log, and its exit code was not kept. The machine was shared, and was reusing process IDs within
minutes. It did not happen again, and the black-box test, which fails on any such exit, did not see it then.

It later saw one way for that to happen. In three runs side by side, the node that was paused died of
SIGHUP in the second in which the shell that had started them in the background exited. With the
shell kept alive, the same seeds passed. So `wait` for such runs.

## Takeover figures that were replaced

The first figures came from a development build at a load average over 90, with 9,000 and 20,000
bundles: 2.3 to 3.9 s and 2.5 to 3.2 s after a kill of the scheduler and the catalog, and 9.3 to 12.2 s
and 8.7 to 9.4 s after a pause. There 220 uploaded files went unused, probably from
[tasks that started as they were taken back](scheduling.md#tasks-that-start-as-they-are-taken-back). At full size on a quieter machine none did.

## Findings on a6a9898

Seeds 3001 to 3004 made 52,864 calls under 251 faults, and the simulator ran seeds 5,000,000 to 5,019,999. No row was
wrong, lost or doubled. All four black-box runs failed, as did five simulator seeds.

| Seeds | Failure | Cause |
|---|---|---|
| 3001 | One uploaded source file is never collected | The product. A stranded `POST /uploads` of an append arrived after the drop, and held its files for seven days |
| 3003 | A bundle has a second generation | The checker. A job that would keep its files lost a race and failed, as designed, but the checker allowed a successor only after spoilt files. It now allows one where the bundle had the run's rows, and an older run replaced them after the submit. `a_job_that_would_have_kept_its_files_may_fail_only_by_losing_a_race` plays that race, and three forgeries of it |
| 3002, 3004 | No violation, but a forged record is caught under another promise than the test expects | The checker named only a read's first wrong bundle. If the old table lacked that one, it looked stale. It now names each promise that a read breaks, and the forgery is unchanged |
| 5002882, 5008435, 5009862, 5010396 | A job failed, though its files are sound | Probably the oracle. The catalog found a file missing, and a late copy seems to have made it again before the oracle looked |
| 5008434 | A rollback failed, though its files are sound | The oracle. It failed on injected 404s, a newer run committed in the same write, and the oracle looked at that run's files |
