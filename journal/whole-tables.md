# Tables that are read whole

Ten of 24 ordinary models join a token list, a factory's pools or prices, and all ten were refused. The code is
`crates/engine/src/sql/whole`. They are now right against DuckDB, on a new seed and under the standard faults.

Sides that fit have since moved to memory, and prices are [read by the period](flat-lookups.md).

## Where the other side lives

Five million tokens with a symbol take about 210 MB as tight Arrow columns with a hash table. A slot of 512 MiB has 138 MB for
all its operators, and may hold a dozen runs. Only the chosen option was built; the others' figures are estimates.

| Option | Judgement |
|---|---|
| DataFusion's hash join | Builds again for each call, and a row-wise function is called every few thousand rows |
| A hash table in each slot's memory | The fastest, but five million tokens do not fit |
| The same in a mapped file | The watchdog counts mapped pages, and a random probe faults in 64 KiB |
| A stage that writes the side to the store once | Saves each slot's build, but needs runs with stages, and their collection |
| A sorted file on scratch disk, with a cache of the keys that were looked for | Chosen |

The sort is the engine's own, which spills. Sorted keys serve equality, several matches and as-of joins with one structure. The
file is read with `pread`, so it stays in the kernel's cache and outside the slot's resident size.

The join is rewritten into a projection of a scalar function, a filter, and an `unnest` if a key has several rows. So the proof, the
class, routing and shared scans needed no new case. A `NOT IN` is three such probes: a match, a null in the list, and any row in it.

## Which table is read whole

The proof for bundles already treats constant rows rightly: they may be probed, and may not be kept. A table that is read whole is
such a constant. The footprints are only proposed, by following the output's block column down the plan, and the proof then
judges the result. A wrong proposal is a refusal, never wrong rows.

Whole tables are recorded beside a run's sources, not among them. The rules on gaps and erasure read the sources, and so pass
them over. So at first did those on chains, and pools from before a reorg went unnoticed. Now a run also records the imports behind
such tables, within its own bundles, which keeps the record as small as a source's. Refusing every join to a second chain would need no
record, but a bridge is just that join. Nothing says which columns a whole table gave, so an update that drops one and brings another chain's needs the option once.

A bundle records the marks of the whole table. So any new version makes every bundle stale, though most would come out the same.

## The same side in every slot

A spill changes the order of rows, so two slots could pick differently among ties, and one table would mix two answers.

| Option | Judgement |
|---|---|
| Store the side once, for the run | A repair outlasts that file, and a side that each bundle cuts down has none |
| Compare each slot's digest with the submit's | It finds the difference, and can only fail the run |
| Refuse a pick whose order is not proved unique | `row_number() ... ORDER BY updated_at` is ordinary work, and no key is declared |
| **Make the side a function of its tables' rows** | Chosen. Every sort breaks ties by all columns, and whatever minds order reads from a sort |

Such a side always has the frugal plan, whose groups come from a sort and never spill. Doubles are added a batch at a time, so those
batches are cut at fixed rows. Sides with only filters, joins, counts, exact sums and ranks keep their plan.
With the same rows in two orders, 11 of 12 test queries gave two answers before, and none does now.

## Prices

Past ten million rows, each bundle computes its own keys, skips row groups by their times, and indexes what is left. A call then has
a fixed cost, which the pacing of row-wise functions would answer with ever smaller calls. So such a function is not split.

For an as-of join, widening the window until every key has a price reads all history for each bundle, since most tokens have none. A
summary of each key's last time in each four hours costs one scan for each slot. The match is at the summary's time, or in the row's own period.

## Measurements

Four million rows in 20 bundles, on slots of 512 MiB, with the release build. The machine's load was 25 to 70 on 32 cores, so only
large ratios mean anything. The rows' tokens are log-uniform over six million. The first four answers were compared with DuckDB, row by row.

| Join, on four slots | Wall, s | Slots' time in tasks, s | Highest resident size so far, MB |
|---|--:|--:|--:|
| None | 0.2 | 0.4 | |
| 100,000 tokens | 1.1 | 3.3 | |
| Five million tokens | 7.4 | 5.5 | 275 |
| 994 million prices, by the minute | 9.7 | 37 | 300 |
| The same, as of the row's time | 81 | 316 | 300 |

The prices were sorted by time. Most of the last line is the summary, which each slot makes once. The wall time for five million tokens
has two builds of the index in a row, at the submit and in the slots.

| CPU seconds on two slots, in four runs | No join | 100,000 tokens | The same, with a Bloom filter |
|---|--:|--:|--:|
| A copy, in which 26% of rows have an unlisted token | 0.4 | 2.8 to 3.2 | 2.1 to 2.6 |
| The ERC-20 decoder, with 6% | 1.0 to 1.5 | 2.7 to 3.8 | 2.8 to 3.0 |

The aim was a quarter on top of the decoder, and this more than doubles it. By `perf`, about a fifth of all time is each slot's first search for each key, which a longer run would
spread thin. About as much is the cache's hash table and the copying of matched values, which it would not.

## Tuning

`bench/run totals` has bundles of 50,000 rows, with very many distinct keys in each. There the join to tokens added 170 to 390% to the decoder's CPU time.
Joins to pools and to prices by the minute took 9 to 16 times DuckDB's. By `perf`, there are two causes, and both remain:

- Each bundle notes, sorts, digests and stores every key that it looked for, so that a refresh can [spare it](sparing-bundles.md).
- The submit and every slot each sort and index the side. That is most of a join to two million prices.

The machine's load was over 250 on 32 cores, so a change of under a fifth may be noise.

| Change | Case | CPU seconds before | After | Kept |
|---|---|--:|--:|---|
| A small index is loaded whole, with a hash table, and sought keys have a quicker hash | The decoder with tokens, 1.15 million rows | 3.8, 4.4, 3.9 | 3.3, 3.9, 3.3 | Yes |
| A page is searched by halves | 2.3 million prices by the minute, one slot | 6.8, 7.5 | 6.8, 8.3 | Yes, though it showed no gain here |
| Sought keys are sorted by a prefix, and digested without allocating | The decoder with tokens | 3.9, 3.3 | 3.9, 3.5 | No: 1c78a3bf |
| The sort skips ties that are in order | The prices | 6.8, 8.3 | 6.5, 7.5 | No: 55b8c9ae |
| Prices are thinned to one for each key and period before the summary's aggregate | As of, 300 million prices, one slot | 32.9 | 28.5 | No: 1c78a3bf |

The guess that the summary's time went to its large hash table was wrong: it goes to decoding and hashing each row's address. It needs dividing among the slots, as a stage. That was not built.
