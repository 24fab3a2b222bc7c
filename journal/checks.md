# Checks and diffs

Runs that doubled every row, or nulled a column, all committed. A fix could be previewed only through a staging table and an `EXCEPT`.
[Checks](../docs/concepts/runs.md#checks) may cost a tenth of a decoder's time. Only the chosen options were built.

## Where a key is checked

A condition needs one row, so each task tries it on its output. A key needs the whole bundle, which may be split among slots.

| Option | Judgement |
|---|---|
| Never split a bundle that has a key | A hot bundle would take one slot for the whole run, and lose its checkpoints |
| Wrap the SQL in a `GROUP BY` | Python has no SQL, and a decoder would no longer be row-wise |
| Read every bundle's files again | Each commit would wait for an inspection |
| Send the keys' hashes to the scheduler | Eight bytes for each row, through its loop |
| **Each task proves its own piece, and an inspection decides what is left** | Chosen |

A task keeps 64 bits of each key's hash. A repeat, a collision or too many rows only withholds its proof, so its memory is bounded and it never fails
a sound bundle. The inspection uses 128 bits. If the key has the block, it compares only the blocks that two pieces share, and is skipped if there are none.

A key without the block is accepted only where the plan shows a hash of the row's own bundle, and the [index of hashes](hash-keys.md) finds none in two.
Trusting a column's name would have served Python too, but a function can put anything there.

## What a table keeps

The checks are worked out from its standing, done runs. A list on the table would have needed a rule for each kind of undo. Only a publish stores
one, since the replaced table's history goes with it.

## A diff

| Option | Judgement |
|---|---|
| A staging table and a query | Every row passes through the analyst's machine, and a lost client leaves a table |
| Each task reads the held rows | A piece of a bundle does not know which of them are its own |
| **An ordinary run, whose jobs end in an inspection and not a commit** | Chosen. Stages, splits, Python and takeovers needed no new case |

Equal [digests](unchanged-bundles.md) settle a bundle unread. The diff's target is a table that never exists, and it pins the real one as a source.
Had it been a writer of the real one, every guard would have had to leave it out, and another run could have taken the field IDs that it made up.

That shortcut for unchanged bundles first settled them where nothing looked for the run's end, so a diff that changed nothing hung.

## Cost

The ERC-20 example on 40 generated bundles, of which one hot bundle has half of the 7.6 million logs and is split. A release build on 4 slots, at a load of 40 to 85 on 32 cores.

| More CPU of the workers than with no checks (2.3 s) | Nine runs in turn, seed 1 | Nine, seed 7 | By profile, seed 7 |
|---|--:|--:|--:|
| `--unique block_number,log_index` | 11% | 1% | 6% |
| Two conditions | -2% | 4% | 3% |
| That key and both conditions | 2% | 11% | |
| `--unique transaction_hash,log_index`, once indexed | 8% | 19% | 16% |
| A diff that changes nothing | -22% | | |
| A diff that changes every bundle | 162% | | |

The first column is `bench/run checks`, and the first two are medians of ratios. The load moves them by about as much as they measure. So the last compares
`perf` samples of two runs each, scaled so that the decoder's own 15 hottest functions agree.

A key with a hash misses the target here. Any two pieces may share such a key, so all of the hot bundle is read again, into a set that is far larger than the cache.

An inspection that lacked memory read its files once for each share of the hashes, which took quadratic time. It now [spills them](bugs/comparing-rows-takes-quadratic-time.md).
