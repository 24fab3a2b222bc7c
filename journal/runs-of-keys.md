# Twelve mixed models: a flat profile

## The problem

Twelve mixed models at once are the main job, and c8d73a50 led a pool of Polars processes by less than was aimed for.
These figures are of 16 bundles (6 in hex) on four cores of a busy machine, where one binary's CPU time varied by 20 to 40%.

| c8d73a50 | CPU s | The pool's | Lead |
|---|--:|--:|--:|
| `mixed`, binary | 13.3 to 13.8 | 29 | 2.1× |
| `mixed`, hex | 5.9 | 14.4 | 2.4× |
| `analysts`, binary | 16.6 to 18.5 | 28 | 1.6× |
| `realistic`, binary | 5.2 | 17 to 20 | 3.5× |
| `realistic`, hex | 2.65 | 9.1 | 3.4× |

On `mixed`, `perf` gave the scan 26% (8 of them decompression), the writer 23%, key tables 8%, expressions 7.5%, I/O 7%, the control plane 6%,
the digest 5%, gathers 3% and planning 2 to 4%. By estimate, a run moves 16 GB through memory. At the 8 to 11 GB/s that one core reached, that
floor is a fifth of the time.

## What was changed

No change was timed alone. Shares are of `perf`'s samples.

| Change | Showed as |
|---|---|
| `KeyTable` finds runs of equal keys first, then hashes and probes a tile of their heads | 10% to 8.5% of `analysts`. Still 8% of `mixed`: about 13 ns a run |
| Common casts on dense columns (`quick_cast`), and `unnest` in memory | 7.5% of `analysts` left the profile |
| The digest fetches ahead | 4.9% to 3.5% of `mixed` |
| A run's files share what they learn of a dictionary's size | Meant to spare writing a row group twice, which took 17% of `decoder_tokens`. Its join still adds 79% of CPU time, against 81% |
| Windows sort only their arguments; dense `CASE`, `substr`, `sum`, `min` and `max`; exact doubles in 128 bits; our own run-length encoder | Not told apart |

To cancel the noise, c8d73a50 and 7d868cef ran at the same time on the same six cores, with three slots each. CPU time after ÷ before, in three pairs:

| | Binary | Hex |
|---|--:|--:|
| `mixed` | 0.94 to 1.00 | 0.99 to 1.00 |
| `analysts` | 0.84 to 0.88 | |
| `realistic` | 0.93 to 0.95 | 0.93 to 1.02 |
| Two other dozens, written for this work | 0.87 to 0.95 | |

So the main job gained a few per cent, and hex about nothing.

## Wrong guesses

- **That recycling the writer's page buffers would spare clearing them.** Compression and clearing took 8.5% before and after, and the buffers
  escaped the writer's budget. Removed.
- **That key tables wait for memory.** Tiles hide that wait, yet their share of `mixed` stayed. What is left looks like mispredicted branches.

## What stands in the way

- Over a third of LZ4's samples wait on a load from bytes that it has just stored.
- A plan's properties are still derived at each rewrite, which planning's share did not justify changing.
- On 5 million rows, `minute_price` takes 1.9 CPU s against DuckDB's 1.4, of which about 0.4 records filters. `last_price` takes 3.6 against 6.8, and 60% of
  that is each slot folding the earlier prices for itself.
