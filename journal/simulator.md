# The simulator

## The problem

The promises break in interleavings that need three or four things at once: a late request, a
takeover and a collection, say. On real processes each takeover costs seconds, and a failure does not
come back on demand. Each core's own tests choose their interleavings by hand, so they hold only the
cases that their author thought of.

## What was chosen (c44ca12)

`testing/sim` runs the real `Catalog`, `Scheduler` and `WorkerState` in one thread and in virtual
time. A seed chooses settings, two to seven runs and their users' later deeds, and the faults. After
8 to 40 s the faults end. Then every run must end, and in half the seeds every run that can be
resumed must reach `done`. Then the clocks move on by 40 days: every run must close, and the
background sweeps alone must leave no garbage.

```sh
cargo run -p rebundle-sim -- run --seeds 100000 --threads 8
cargo run -p rebundle-sim -- replay 923
```

**A file states its rows.** It holds its attempt, its function, its input files and its span. At each
swap the oracle works out the pinned input by itself and demands every output row exactly once.

**The oracle believes only the catalog's durable writes.** From the outcomes in each batch it derives
what each bundle must hold, and compares that with the partitions in the same batch. Messages are
checked as they leave, and deletes as they happen. So a commit sent too early fails at once, and does
not need the crash that would have made it harmful. Five of the seven sabotages fail on seed 0.

**Each kind of fault is off in many seeds and heavy in some.** With 90% of uploads bad, a bundle uses
up its eight generations. No even mix would get there.

**Sabotage is a dev-dependency's feature.** `cargo build --release --unit-graph` shows no unit with
it, for the workspace or for `-p rebundle`. With `--all-targets` it is compiled in, as in tests,
and a test catalog can [play one](black-box-test.md#findings-on-a6a9898).

Not built: running the real servers under a simulated runtime. That would cover more code, but
SlateDB, the sockets and the slot processes would all have to be made deterministic first.

## What it does not cover

- The servers' own code. Links, the state store, the submit path, the collector's loop and the slot
  are models here. For users' reads, rule 9 rests on the server confirming its term, which the model
  assumes; it is checked here only for the catalog's replies to the scheduler.
- Runs with several sources, multipart uploads, Iceberg metadata, and a store that goes back in time.
- Scale: a seed has at most four workers, and one in 200 has 1,200 bundles. The rest have at most 40.

Of the rare paths that the cores and the simulator count, the 600 seeds of the test take all but
`commit_after_close`. Rule 7 makes that one unreachable, and the test fails if it is ever taken.

They took `gave_way_to_small_run` only twice, since it needs the scenario with 1,200 bundles. Making that
scenario likelier would have replaced other seeds' scenarios. So a second test picks the next 30 seeds
that have it, which take the path 27 times in 9 s of CPU, and requires 20.

## Bugs found

None broke P1 to P5. Each seed is that of the commit before the fix; a change to any core changes
what a seed does, so each bug is kept as a reduced test that failed before its fix.

| Seed | Fix | What happened | Test |
|---|---|---|---|
| 20547, and 5 more in 20,000 | 5070ab3 | **Runs that never end.** A backup copied all the jobs of a shared task, even those marked to go alone. With a function that hangs or kills its slot, each attempt was backed up before it died. No attempt was ever alone, so nobody was blamed, and the healthy runs hung too. | `jobs_that_must_go_alone_are_not_put_together_again_by_a_backup` |
| 18725 | 4efc4c3 | **A healthy function failed as hung.** The worker charged a slot up to a second for each of its own late ticks. Two clock jumps in a row used up a timeout of 2 s. | `many_short_pauses_of_the_worker_add_up_to_no_hang` |
| 923 | 4c69c6e | **Reported results redone after a takeover.** A job's next generation was leased before its record was durable. The successor still had the failed generation, so it acknowledged the new results and threw them away. | `a_takeover_wastes_no_work_on_the_next_generation` |

## The long run

At 3ec17a5, seeds 0 to 99,999 broke nothing. They took 644 s on 8 threads of a heavily shared
machine, and 32 ms of CPU a seed in the dev profile. Together they had 501 million events, 2.2 million
commits, 506,000 takeovers, 911,000 splits, 39,000 backups and 117,000 submits refused for load. The
rarest of the 125 paths taken was `gave_way_to_small_run`, 461 times.

## Five seeds that broke rule 4

At a6a9898, each had a job that failed though its files were sound. A trace of every 404 and late copy showed that the
oracle was wrong each time. It asked what the bucket held at the write, and now asks what the catalog's lookups were told.

| Seed | Last true 404 | A late copy made the file | The failure was durable |
|---|---|---|---|
| 5002882 | 14,912 ms | 15,000 | 15,043 |
| 5008435 | 9,563 | 9,683 | 9,851 |
| 5009862 | 10,978 | 11,000 | 11,082 |
| 5010396 | 20,306, between two false ones | 21,341 | 22,964 |

In 5008434 a rollback failed on false 404s, a newer run swapped in the same write, and the oracle looked at that run's files.

A test plays such a scenario with one roll of the dice after another until it takes the same path, so it outlives changes
to the cores. Landing late copies just after a 404 was tried instead, and made the path no likelier: most landed too soon.

**Those rolls found a fault of the product**, twice in 800, that 20,000 fresh seeds had not. A late rollback ended done and left
its run's rows. A newer rollback held the bundle, and a third, newer still, covered it and was trusted to put it right.
But that one had already passed the bundle. Now only one that is open and has yet to decide is trusted, and otherwise the
job is a conflict: `a_late_rollback_is_left_only_to_a_newer_one_that_has_yet_to_reach_its_bundle`.

**Seeds 5,000,000 to 5,029,999 then had one violation**, 5028727, which a6a9898 has too. A healthy function failed as hung.
Its task was uploading for 3 s, while short ones ran in its slot. The worker charged it for each gap between two of those, and
never cleared the count, since the pulses named the later tasks. The gaps added up to its timeout of 2 s. Now any new pulse of a
slot clears the count of its uploads, and the seed passes: `the_gaps_between_later_tasks_add_up_to_no_hang_of_an_upload`.

## A million seeds

At 4bb0bde, seeds 7,000,000 to 7,999,999 had **nine violations: one of the system's and eight of the oracle's**. None
was a wrong row. They took 8 minutes on 13 VMs of 8 cores, at 37 ms of CPU a seed in the dev profile, and had 5.8 billion
events, 23 million commits and 5.2 million takeovers. Of 162 paths they took all but `commit_after_close`; the rarest
was `restore_failed_beside_newer_swap`, three times.

**The system: 7947428 was not quiet 30 minutes after its faults ended.** It was slow, not stuck. A limit of 20 requests a
minute had taken the gap between the scheduler's requests past 9 s. The gap eases by 1% with each prompt answer and
never with time, so at the deadline it was still 2.5 s. A pause would have cleared it, but users had sent one run ID's
submits 192 times, and each try is served in full, with two requests, even if its caller has left. The server does that
too. Not mended: the gap should also ease with time, and a try that nobody waits for could be dropped before its turn.

**The oracle** takes the jobs of one write in the order of their runs. That is right for swaps, but the catalog rules
in the order of the request, and a job that swaps nothing can come anywhere. Each trace shows a right ruling:

| Seeds | In one request, on one bundle | With the oracle of 4cf3cfd |
|---|---|---|
| 7024153, 7286719 | A rollback is truly conflicted, and a newer run commits | Pass |
| 7071879, 7535815, 7555628, 7558058, 7634611 | A rollback is truly conflicted, and then a run older than it commits | Still fail |
| 7242945 | A rollback commits, a newer run commits, and then an older run is superseded | Still fails |

Not mended: the oracle needs the order of the rulings. A seed stops at its first violation, so the rest of these
seeds' scenarios went unchecked.

## What a seed costs

At a6a9898 it was 79 ms of CPU in the dev profile, on a loaded machine. The oracle scanned a run's jobs once for each of its
bundles, and without that it was 47 ms. Reading only the needed fields of a job's record gave 44 ms, with mimalloc as allocator. With the
cores and the simulator optimised, but not `model` and `worker`, it was 40 ms at a load of 67. The cores' own steps are now
45% of that, and the dearest check, which reads every table, 9%.

## Can the checks fail?

The first 500 seeds found nothing wrong with the system, which could as well have meant weak checks.
So besides the seven sabotages, 21 mistakes were edited into the cores by hand, one at a time, at
15e72b9.

| Mistake | Seeds that failed | First broke |
|---|---|---|
| Opens on a table in reverse order | 29 of 100 | rule 1 |
| Close sent before `closing` is durable | 34 of 100 | rule 7 |
| Result acknowledged before it is durable | 87 of 100 | rule 3 |
| A cancelled run ends with sealed jobs | 14 of 100 | P2 |
| Admission off by one | 6 of 100 | P5 |
| A refused run leaves a record | 23 of 100 | P5 |
| Sealing with a gap | 24 of 100 | P1 |
| A staged file's size and ETag not compared | 24 of 100 | P1 |
| One 404 fails a job | 19 of 100 | rule 4 |
| Expiry ignores pins | 19 of 100 | rule 8 |
| Expiry ignores the retention time | 6 of 100 | rule 8 |
| A purge ignores readers | 5 of 100 | an assertion |
| A rollback adds no reference | 5 of 100 | an assertion |
| Publishing does not fence the replaced table | 1 of 100 | P3 |
| An area is swept only once | 5 of 600 | no garbage |
| A source is read while it is rewritten | 4 of 600 | P1 |
| A source's writer ends during the check | 1 of 600 | P1 |
| Cancel answered before it is durable | 1 of 600 | rule 7 |
| An outcome is shown before the scheduler has stored it | 5 of 3,000 | not noted |
| A refused open is not recorded | 1 of 3,000 | not noted |
| The worker blames a shared slot's death on its functions | 0 of 3,000 | |

The last changes nothing: the scheduler, too, counts no failure in a shared task. The early outcome was
seldom seen because users looked only at random moments. They now also look at each reply from the
catalog and at each takeover (feff092), and 4 of 100 seeds notice it, as a breach of P4. The unrecorded
refusal remains beyond the test's 600 seeds, and has a test of its own in `catalog-core`.

## Wrong guesses

- **That a few thousand clean seeds meant a clean system.** Seeds 0 to 8,000 and 10,000 to 20,000
  never met the runs that never end. The next 6,000 met them six times.
- **That a woken, deposed scheduler could acknowledge its successor's results** (seed 2052). It did so
  in the simulator, and a fix for the core was the plan. But the real handshake carries the state
  version that the worker has seen, and ends that scheduler's term. The model lacked it (15e72b9).
- **That a run still going after 30 minutes was stuck** (seeds 2595, 3133). The scenario had made a
  hot bundle that took a slow worker 10 to 20 minutes. A bundle's cost is now capped.
- **That the faults end when the storm does** (seed 161). An outage of the bucket that began late
  in it outlasted the final collection, and was reported as garbage left.
- **That answers are ordered as they are checked** (seed 23095). A status read after a step was checked
  before an answer that the same step had made earlier, so `done` seemed to turn back into `running`.
