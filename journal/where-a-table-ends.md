# Where a table begins and ends

## The problem

A `UNION ALL` of Ethereum and Base was refused as a gap, since every source had to cover every block to write. The only way on, `--skip-gaps`, dropped the higher
chain's later rows. A rerun was refused whenever one source lagged, though a refresh of the same function stopped at the lowest end. And raw data could
not be removed without a gap or a retraction. Two scripts showed the first, and reading the code the rest.

The submit, the refresh's plan and the oracle's driver each had their own arithmetic for ends. They now call `lineage::ends`, and a refresh's pass carries the spans that its plan found,
so a plan cannot ask for bundles that its run then reads differently.

## Unions: what was weighed

| Option | Why not, or why |
|---|---|
| Pad every arm of any union | A short export of one chain would pass as an empty arm. Only known different chains prove that heights cannot be compared |
| Group sources by chain alone | Two tables that each hold several chains cannot be cut by chain. An import without an ID, joined inside one arm, would hold back all arms |
| Use the flow's `bases` and `meetings` | They leave out the right side of a `LEFT JOIN`, and they come with the check, after the bundles have been chosen |
| Keep the plan's tree of unions and joins | Pairing arms across joins grows too fast, and it still cannot see a union in a table below |
| **Joined sources from the plan, then parted by chain** | One partition of the sources, from the question that already plans the SQL. It covers joins of unions, and tables with several chains |

My first guess was to tie arms of one chain to their lowest end, also beside another chain. That drops rows of a source that is whole, and it has no meaning for arms with several chains.
Each arm now ends by itself, which is what one query over the tables would give.

The table's coverage no longer protects an arm: Base reaches 5,000 whether or not Ethereum's rows are still there. A rerun that adds a lagging join would have erased them, with every import complete.
So each input records its span, and an arm that would end before the table's unretracted rows of it is a gap. The same record makes a bundle stale when only the span has moved.

I first meant to note an ended arm in `Provenance::voids`. Those excuse a source's lack of blocks, so a union that was rolled back would have taken rows from the tables below. `unread` is apart for that reason.

Comparing all hashes of two chains reads 4 KB a bundle on each side, at every plan. The first block that both have a hash for decides as much, since a hash covers all earlier blocks.
Nothing is compared while all sources begin and end together, or have one ID.

A first run cuts an arm at its lowest source, though a first run without a union is refused there. No `--blocks` could express that cut, and a refresh goes on from it.
Sources of an arm that begin apart stay a gap, since nothing mends that by itself.

## Pruning

- Cutting a file that reaches across the block needs a worker or the command to copy it. Keeping only whole groups of files would prune nothing of daily files, which never end at a bundle.
  So such a file stays, and the declaration keeps runs from its earlier rows. For that reason the block can only rise.
- "Never due again" is unsafe in a union: a lower chain's new rows would fall in bundles that cannot be made again, and every refresh would exit 0 without them. That pruning is refused,
  and so is a rerun that adds such a chain.
- It is planned beside the catalog's loop, as an import is, since it looks at every file and at every table's recipes.

## Tests

`cluster/refresh/ends.rs` and `pruning.rs` are new.

The moves in `refresh/claims.rs`, and the update of a union in `retractions/unions.rs`, now declare what rule 1 asks for, and one of each asserts the refusal without it.

A union of 500 imports of 20 chains, with 30 columns, took 67 s to run and 71 s to rerun, in a debug build on a machine with a load of 180. Its total did not end within 90 s there.
Neither has been timed in a release build.
