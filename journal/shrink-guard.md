# The guard against shrinking

A decoder with a typo in its signature matches nothing. Its run emptied a whole table and exited 0.
Emptying some bundles is ordinary, so the rule is about the run: it fails if it would leave a tenth
or less of the rows in its range, and the table must then be as it was.

## What to hold back

| Option | Verdict |
|---|---|
| Refuse at the submit if the sample gives no rows | A selective decoder often has none in its sample, and a filter that keeps 5% has some |
| Commit, and roll back at the end | Readers see the emptied table meanwhile, and a cancel leaves it so |
| Hold every bundle until the end | The whole commit path, 173 s for the dozen, would come after the computing |
| Hold only bundles that each lose nine tenths | A leftover `where block_number < X` commits its few full bundles, so a refused run leaves a mixed table. It also needs every bundle's old count |
| **Hold what finishes while the run is in question: until it has made a tenth** | Chosen. One number from the catalog, and a refused run has committed nothing |

Only the last was built. A run into an empty range is never in question. An ordinary rerun is for its
first tenth, and the costliest bundles go first.

`the_guard_costs_a_rerun_of_the_dozen_no_time` reruns twelve tables of 2,000 bundles in virtual time,
under the standard faults. Three seeds took 165.5 s in all with the guard, and 165.8 s with
`allow_shrink`. It was not measured on real processes, or at 42,000 bundles. Where the catalog is the
limit from the first second, it stands idle while the first tenth is computed.

A held-back job is a working job whose results tile its input, which was a stored state already. So a
takeover, a cancel and a resume need only one more flag in the run's header. It is cleared in the
write that seals the first files.

## A large run

On 420,000 bundles, the first tenth [took 32 s](reruns.md#on-420000-bundles). No exact rule can be quicker: until a tenth is made, the rest may all be empty.

| Option | Verdict |
|---|---|
| Commit each bundle that keeps its rows | A leftover `where block_number < X` leaves a mixed table, as above |
| Judge by the first bundles to finish | They are the costliest or the earliest, and so just those that such a filter may keep |
| **Judge by 64 bundles that the catalog draws by their old rows** | Chosen, and the only one built |

Each draw gives a factor of 0.25 + 7.5 x, where x is the share of its rows that the bundle keeps. If the run keeps a tenth or less, however that is
spread, a factor's mean is at most 1. So their product reaches 2⁶⁴ with a probability of at most 2⁻⁶⁴. That is the price: the guard was exact.
A run that keeps all its rows passes after 39 draws. One that keeps under a quarter, or whose table has changed since its open, waits for its tenth.

In `large-table --bundles 42000 --workers 2`, on 6 cores of a heavily loaded machine, a rerun's first commit came after 4.0 and 3.4 s without it, and
after 0.63 s in one run with it. The builds also differ in other changes, and their first runs took 36, 31 and 21 s. The simulator's runs are too small to reach it.

## The rows before

At first the scheduler estimated them: the catalog's count at the open, plus what it had heard of older
runs' commits. I took that estimate to be never too low. It was, for an older run that had yet to commit
or whose replies were lost, and the guard was then lifted for good.

| Option | Verdict |
|---|---|
| A better estimate in the scheduler | It cannot know of a commit whose reply is lost |
| Wait until older runs have ended | One may be queued behind this run, or stopped for a week |
| Judge each swap alone | Emptying one bundle is ordinary |
| Every run asks the catalog before its first commit | Built first. It put a round trip before the first commit into an empty table, which has nothing to lose |
| **Ask unless the range is empty, and have the catalog judge each swap by the run's totals** | Chosen |

`Call::Release` carries the rows made, by bundle. The catalog leaves newer runs' bundles out of both sides,
and records the rest as promised. A swap conflicts if the run would then have replaced ten times the
greater of its promised and its committed rows. That can only happen where an older run commits after the
release, so the scheduler does not ask while one is at work there, unless it has nothing left to compute.

A promise stands though a newer run later takes the promised bundles, which leaves the table as if the run had committed at its release.

## An older run that resumes

A run that was released over an empty range, and then outgrown by an older one that resumed, was judged swap by swap. Over twelve bundles of
1,000 rows, a bad run emptied some and failed in others, and a sound one whose first bundles were sparse failed in some.

| Option | Verdict |
|---|---|
| Stop judging after the first swap | The outcome is that of one serial order, and the code shrinks. But rows that were reported committed would go with exit 0 |
| The older run waits for the newer one's end | The newer one may be stuck, or stopped for a week |
| **Hold the newer run's other jobs back, and release it again** | Chosen, and the only one built |

The second release counts what the run has swapped too, so it judges the run whole. If it would shrink, its other bundles fail and keep the older
run's rows. What it had committed stays, and replaced no more than its first release allowed. The older run starts only once the newer one's sealed
jobs have settled, since those can no longer be held back. A released run that is itself resumed is guarded again too, which costs one request.

The simulator's judge gained one permission for this, `may_be_refused_the_rest`: an older run has put rows in the range, and the run's rows are a
tenth or less of the most that it has had at stake. The catalog's test of this issue expected swaps to pass with no second release, which only the
first option gives. It now asks for that release, and a test of the scheduler plays both runs.

A run with failed bundles that has made too few rows keeps the others held back, and can be resumed.
Releasing them would let the resumed run empty the rest unguarded. A refused run is closed at once,
since resuming would make the same rows, and it would stand in the way of `drop` and `publish`.

## After a reorg

Rows that were made from retracted blocks do not count. But no record says which those are, and a total's row is made from many blocks.

| Option | Verdict |
|---|---|
| Take each retracted row to have made its bundle's average, rounded up | Built first. Ten retracted logs excused a total's only row, so a wrong lookup emptied it. A total that had really gone was refused |
| Have a worker count the old files by block | It says nothing of a total, whose block is just one of its rows' |
| **Ask what else has changed** | Chosen |

A run records its *ingredients*: a hash of each function, lookup version and import behind it, through all tables. An import keeps its hash through appends and
retractions. Where a retraction has reached a bundle and the ingredients are the same, only the chain can have taken rows away, so that loss is excused.
Otherwise only the censuses can excuse rows: all of a bundle with no input left, or one for each retracted row where there was one for each.

## An older run that commits after the release

The older run may start while the first release is on its way, or go on after a release that left nothing to hold back. The sealed jobs were then judged
one by one, against the rows promised for all of them. So a run that had promised 20 rows emptied one bundle of 100, and failed only at the next.

| Option | Verdict |
|---|---|
| Take sealed jobs back, and release again | A sealed job may be on its way to the catalog, so that changes the protocol |
| Refuse any swap that shrinks rows which the release did not count | A sound fix that follows a running one may empty a bundle |
| **Judge such a swap with all the rows that its run has yet to replace** | Chosen, and the only one built |

The guard records the table's version at each release, so no other swap reads anything more. Rows that a refresh has put there are left out: it adds a few
to a table whose rerun has promised barely a tenth. If the release came early, the catalog knows only part of the run's rows, and may refuse such a bundle of a sound run.
So the scheduler [takes no early release](bugs/early-release-stops-a-sound-run.md) that an older run has overtaken.
