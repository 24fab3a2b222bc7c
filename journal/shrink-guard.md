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

## The rows before

The catalog counts them in the open, by reading the range's partitions. That count can be too low, if
an older run is still filling the table, so the scheduler adds what older runs commit. It can be too
high, if a newer run takes most of the range, so a run is refused only after a second count.

A run with failed bundles that has made too few rows keeps the others held back, and can be resumed.
Releasing them would let the resumed run empty the rest unguarded. A refused run is closed at once,
since resuming would make the same rows, and it would stand in the way of `drop` and `publish`.
