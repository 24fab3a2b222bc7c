# A second dozen, on logs like mainnet's

**Problem.** The first dozen has one shape: one static event, with binary and double outputs, over
our own generator's files. We tuned to it. It ran at 2.5 times Polars, while decoders as analysts write
them ran at 1.5 to 1.8 times, and several alone were slower than Polars.

## The logs

| Option | Verdict |
|---|---|
| Real logs | The sample at hand has 51 blocks. Repeating it would flatter every dictionary and cache |
| Extend `rebundle generate` | It shares our Parquet writer's habits, and must be compiled |
| numpy, written by Polars and pyarrow | **Chosen.** The files come from analysts' own writers. A bundle takes about 5 CPU seconds in all three forms |

Logs are made as transactions, so that a swap's amounts and addresses repeat in its transfers. The
shares and skews were fitted by hand to 17,096 logs of mainnet blocks 18,426,253 to 18,426,303. Here is
the same number of logs from seed 2, both written by Polars with zstd:

| | Mainnet | Generated | First attempt |
|---|--:|--:|--:|
| ERC-20 transfers | 7,430 | 7,781 | 7,731 |
| Distinct `topic0` | 618 | 657 | 916 |
| Distinct contracts | 1,873 | 2,376 | 3,973 |
| Logs of the two busiest contracts | 3,208, 1,370 | 3,042, 1,131 | 3,010, 1,195 |
| Distinct transactions | 4,837 | 5,778 | 6,161 |
| Distinct `topic1` | 3,969 | 4,934 | 6,177 |
| Distinct `data` | 11,636 | 12,270 | 12,017 |
| Bytes of `data`: mean, median, 99th percentile | 69, 32, 608 | 74, 32, 864 | 70, 32, 800 |
| File bytes for each log | 48.8 | 51.6 | 58.2 |

The first attempt guessed too little skew. The logs still repeat a little less than real ones. The
sample says nothing of how values repeat over 1,000 blocks, so that is Zipf's law extended. There are no
hot bundles, which the first dozen covers. A few logs in ten thousand carry a known topic in the wrong shape.

## The peer

Variants took turns in one single-threaded process on one bundle. These are CPU milliseconds for all
twelve, the best of three, on a loaded machine. Two variants that ran the same code differed by 12%.

| Variant | LZ4 | Hex |
|---|--:|--:|
| Streaming, with `cache()` under each union | 1,181 | 1,875 |
| **A union's logs filtered and collected once** | 993 | 1,660 |
| The in-memory engine | 1,119 | 1,932 |
| `parallel="prefiltered"` | 1,052 | 1,893 |
| `parallel="none"` | 1,413 | 2,562 |
| Only `topic0` pushed into the scan | 1,088 | 1,879 |
| Hex text sliced as binary | | 1,901 |

Collecting about halves the two unions, and was kept. After it, these were all within the noise:
`concat_str` or `format` for the `0x`, encoding only distinct contracts or runs of hashes,
`str.to_integer` on hex, and printing a whole column at once. So was leaving out numbers beyond 128
bits, so the fall back to Python's integers does not handicap the peer.

The peer has two advantages. It does not check that a value is in its type's range, and it does
`weth_flows` in one pass where the SQL has a union.

## The check

| Option | Verdict |
|---|---|
| Answers from the generator, as for the first dozen | Each new set would have to change the generator |
| A third version of each decoder, row by row in Python | Not built: it is more for a set's author to write, and two independent versions must already agree |
| The peer's functions, run once in memory | **Chosen.** They share no code with rebundle |

The peer's own timed runs are thus held only to its functions, and those to rebundle's rows. Sorting and
comparing 25 million rows after every timing would be slow, so the check compares a count and a sum of
row hashes for each decoder. It does not see which file holds a row. In a trial it caught a dropped row, a
repeated one, a null or a shuffle in each column, swapped names, a changed type, and the last bit of one
double. On the mainnet sample, the twelve SQL files and their Polars functions gave the same 14,202 rows.

The SQL keeps to what aba2809 accepts, so that it can be the baseline. It therefore tests a 256-bit number
through `uint256_to_double` or `uint256_to_decimal`, where today one would write `e.value > 0`.

## Models that join

**Problem.** Four in five real models join, and every set read logs alone. The held-out decoders had also been profiled.

| Choice | Why |
|---|---|
| Transactions, traces and blocks are derived from the logs | Joins then match as they do on a real chain. On a bundle of 80,408 logs, 42,570 transactions and 151,860 traces, no row lacked its transaction, and gas and `subtraces` added up. Only the logs were fitted to real data |
| One bundle in 16 is three times as large; 1% of blocks are empty and 0.5% ten times as full | Even sizes hide the cost of a last, long task. The logs of a seed therefore differ from those of older figures |
| The chain and the answers are cached, under a hash of the code that made them | Timing four bundles took 14.6 s cold and 7.5 s cached, on a busy machine |
| The fused peer collects each shared source's named columns once | For three bundles it took 3.4 CPU s, against 4.2 for `collect_all` and 4.1 unfused (medians of three). Its tasks are twelve times as long, so on few bundles its wall time is the worse |

The sets were written by a model, from the docs. The Polars versions assume what an analyst who knew the data would: that
files are in order, and that traded amounts fit 128 bits. Both favour the peer.
