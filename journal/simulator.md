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
though no server has a way to switch it on.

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

## Late copies of refused requests

Whenever a run opens or closes, or a name changes, the six newest refused edits and opens are sent again to a catalog whose writes
are thrown away. None may write a table. This draws no dice, so each seed keeps its history. Three mistakes were edited in:

| Mistake | Seeds that noticed |
|---|---|
| An edit's revision is not compared | 56 of 200 |
| A refused open is not recorded | 13 of 200 |
| A refused open keeps a field ID | 4 of 200 |

`Idempotency-Key` is the HTTP layer's, which is not simulated.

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
