# Flat lookups, and prices by the period

## The problem

Past ten million prices a function lost its routes, its shared scan and its splits, and every bundle planned, sorted and indexed its own prices after opening every
file: 46 GB for a table of 108 MiB. Below that, each slot sorted the whole side for each run. And most of a join to 100,000 tokens was its memo, which boxed, sorted,
searched again and stored each key. `bench/run totals` and `perf` showed all three.

## One table

Keys are numbered by a hash table, and rows lie in the order of key and time, in dense columns. A key's times are searched by halves, which serves equal times,
as-of joins and plain keys alike. Runs share a table if their sides are equal but for names. A side that does not fit still gets the sorted index on disk.

A memo holds the 32-bit hashes of the keys that were sought, and one range of times. Its seal adds up the digests of all rows under those hashes. A collision can only
have a bundle computed. A bitmap of 2^20 buckets was rejected by arithmetic: 20,000 keys touch 2% of them, so 100 new tokens would spare one bundle in eight.

## How a probe gets its prices

| Option | Judgement |
|---|---|
| A stage that writes the side to the store in order, once | Every refresh of one bundle would pay for all prices |
| Bind the join anew for each step | The keys are computed twice, by the joins beneath too, and planning is a fixed cost |
| A miss fails the call, which is repeated | Output has been written by then, and DataFusion's operators cannot resume |
| **The probe waits, while other threads read** | Chosen. The function stays row-wise, so nothing else knows of it |

Those threads have their own connections and memory. A pooled connection is driven by the thread that opened it, and the task's scan holds credits, so
sharing either with the thread that waits would deadlock. The wait counts as the store's: no hang, and no cost of the function's rows.

Files are skipped by their bounds. Recording those at import would have left out older imports, and tables that runs wrote. They are kept beside the table as a sealed cache instead, by each file's
fingerprint, so an append costs its own footers, once for all slots. A file without statistics is read once for them.

## How much to read

The first design read periods of 270,000 rows. A bundle needed 114,000, and its neighbours went to other slots, so each of three slots read all prices. Now periods are about 8,000
rows, or a sixteenth of a row group, and a probe reads ahead as far as earlier bundles went. Probes whose times are scattered would read the table for each batch, so a part that such probes have
had read eight times is indexed on disk and kept.

An as-of join also probes an *opening*: each key's last row before the part. It is folded from the nearest earlier one.

## Not done

- Each slot folds its own openings, so it reads all earlier prices once, also for a refresh of one bundle. Keeping them in the store as a chain would not divide a first run's work, since each needs the one before. They need a tree.
- A side that fits is built by each slot. That is 10 ms for 100,000 tokens, and not worth sharing. One on disk is built by each slot for each run, as before.
- Between half a million and ten million prices, memos were exact and are now by file. A single file that is replaced spares nothing.
