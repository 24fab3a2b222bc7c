# Joins, groups and windows of one step

Four in five real models join. With every scan a [route](routes.md) and every task advancing by [steps](steps.md), the rows above a
leaf still became views, were cut to 8,192 rows, compacted, and passed through DataFusion's hash join. That join gathers both sides,
builds its table again for each run, and leaves a block's time to be computed for every row.

## Options

| Option | Finding |
|---|---|
| One new operator inside DataFusion's plan, and a logical rule that sinks expressions | Not built. The plan's types say views, so every node between would need retyping. A sunk expression can fail on a row that the join drops, so a second plan is needed anyway |
| Lazy columns: values and indices, computed on whichever is shorter | Not built. Every evaluator would have to know them |
| Merge on the order of the files | An earlier prototype saved 3%, and missed repeated keys |
| **A tree for one step, in memory, with the operators that spill behind it** | Chosen |

The tree has leaves, maps, unions, joins, groups and windows. Any other node, such as a full join, `unnest` or a sort, is DataFusion's
operator over its inputs' rows, so one such node does not cost the rest of the plan its gain.

**Any error means "do this step the other way".** That covers lack of memory, a collision of hashes, and an expression that failed on
a row which a later join drops. So the tree never decides that a bundle fails, and needs no spilling. Both read the same routes.
The price is two implementations of join, group and window. A test requires equal rows from both, and the generated queries reach both.

- **Sinking is not a rewrite.** Each node is asked for expressions. A join passes them on to a join below it, and otherwise computes them
  before or after it gathers, whichever has fewer rows in this step. A fixed choice is wrong both ways: `hex(t.from)` under 500 NFT
  transfers wants to be late, and under 20,000 token transfers early.
- **Three things never sink:** a branch of `CASE`, anything but a field on the nullable side of an outer join, and the guard on the order of
  untyped words. That guard remembers what it has seen, so a dropped row would fail the second try too.
- **Runs share a join's table** if its keys are the same buffers, which they are when both read a route's columns unchanged.
- **`DISTINCT` in an aggregate** is a filter that a second table of keys gives, so DataFusion's plain accumulators serve.

## Its own gain

The mixed dozen on 4 bundles and 4 cores, at 71be36ff, against the same build with the tree left out. They took turns five times on a
machine at a load of 20 to 50, and every row was checked. CPU time includes the submits and each slot's planning.

| Form | CPU s without | With | Wall s without | With |
|---|--:|--:|---|---|
| Binary | 4.0 | 2.9 | 1.82, 1.46, 1.89, 1.77, 2.10 | 1.29, 1.13, 1.35, 1.55, 1.55 |
| Hex | 5.1 | 4.2 | 1.68, 2.69, 1.96, 1.83, 2.17 | 1.84, 1.80, 2.19, 1.54, 1.85 |

The output was 3% larger with it, for a cause that we did not find. Sharing tables and sinking were not timed by themselves.

## What is left

Samples of the slots' computing threads on that binary work, at ccd92b01 and under load, by the symbols' names:

| Part | % |
|---|--:|
| The kernel, mostly zeroing fresh pages | 19 |
| Allocating, and copying memory | 20 |
| Decompressing and decoding | 15 |
| Writer and digest | 11 |
| Planning | 8 |
| Arrow's and DataFusion's kernels | 9 |
| The tree's own code, with hashing and gathering | 3 |
| Inlined loops and the rest | 15 |

So little is left in the joins themselves. Hex keys are still hashed and gathered as text, at twice their width.

## Wrong guess

DataFusion's hash of several columns ignores a null, so `(null, 1)` and `(1, null)` collided in every step, and each such step fell back.
The test that demands the tree's own answer caught it. A null now mixes in its column's place.
