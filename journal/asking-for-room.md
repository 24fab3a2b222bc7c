# Asking a slot for room

## The problem

What cannot spill should fail with its cause, and not get its slot killed. The pool learns of memory only after it has been taken, and never of a copy.
[Fixed caps](slot-memory.md#what-cannot-spill) had been tried twice. The tight ones refused what had always fitted, and the loose ones let slots die.

## The choice

Before a step of 4 MiB or more, its owner says how many more bytes it will touch. The slot compares its resident size and those with 93% of its limit. If they do not fit, it returns
its freed pages and looks again. So the same rule serves a window, a list and a Parquet page, whatever else the slot holds.

| Option | Why not |
|---|---|
| Caps by a share of the slot | A slot's other holdings range from 100 to over 300 MiB. No one cap suits both |
| An allocator that refuses | In Rust a refused allocation ends the process |
| Letting the thread that watches memory stop the function | It cannot interrupt one call, which may touch gigabytes |
| Wrapping DataFusion's accumulators, as distinct values were | A wrapper does not know when the values that it gave have been let go of, or that one is about to be copied to every row |

**Wrong guesses.** A group was first checked whenever it grew. The sort below it still held memory then, so a `string_agg` that had always fitted was refused. It is now checked where the group ends.
A list's own size was first believed, but it counts a whole buffer for each slice of it, so a frame of 300 rows seemed to take gigabytes.

A hash table's doubling is foreseen from its last: it comes at twice the entries, and takes four times the last growth.

For large pages, to decompress one whole and keep it on scratch would have needed no code for each codec. But it leaves the peak of one page, which is twice its size.

## What it leaves

Near the limit, the outcome depends on what else the slot holds, as a kill did. The slot's Python processes are not counted. Inspections do not ask.
