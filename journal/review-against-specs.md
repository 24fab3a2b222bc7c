# Review against the specs

## The problem

Our tests share our beliefs about what S3, `object_store`, SlateDB, DataFusion and Iceberg do. So
the code was read beside their sources, and about 150 queries were run on a cluster and on DuckDB
1.5.5, a bundle at a time, over the same files: unsorted, unaligned, with nulls, NaN and a column
that one file lacks. That comparison was a throwaway script; its findings are now the tests in
`crates/engine/tests/slot/exactness.rs`.

## Wrong rows, committed without a word

All came from DataFusion's defaults. None came from our splitting, pruning, reader or writer.

| SQL | Gave | Now | Commit |
|---|---|---|---|
| `gas * price`, unsigned `a - b`, `sum(value)` | A number that had wrapped around | Fails the bundle, with a hint | 4159a7a |
| `SELECT * FROM z LEFT JOIN a USING (k)` | The `k` of the side whose name sorts first, so nulls | Refused | 4159a7a |
| `RIGHT` or `FULL JOIN` with `USING` | The left side's key, so nulls | Refused | 4159a7a |
| `EXCEPT ALL`, `INTERSECT ALL` | 56,469 rows for 60,691, and 6,531 for 2,309 | Refused | 4159a7a |
| A whole number of over 64 bits | The nearest double | Refused | 4159a7a |
| Bytes against text in `<`, `BETWEEN`, `nullif`, `IN (SELECT ...)`, `USING` | The text's UTF-8, so no match | Refused | 4159a7a |
| `amount >= 1.1` or `= 1e20` on a decimal | False for that very amount | Right | 2b14a97 |
| `value / 10^18` | A division by 24: `^` was XOR | Refused | 4a94011 |
| `length(data)`; text in a `CASE` that gives bytes | UTF-8 characters; the text's bytes | Refused | 4a94011 |

Sums are taken in a wider type and cast back, so no result changed its type. The cost of that, and
of checked operators, was not measured. DataFusion's `parse_float_as_decimal` was not used for
`1.1`: it would make `price / 1e9` a decimal division, which cuts digits.

## Other faults

| Fault | Fix | Commit |
|---|---|---|
| reqwest's read timeout counts the time to send the body, so a part that took over 30 s failed every time | An upload gets a second more for each 64 KiB | b99014e |
| The marker of a folder `logs.parquet/` is listed without its slash, and refused the import as a cut file | Passed over | 26e5fe8 |
| A standby retried a damaged manifest or log for ever | It halts after ten tries. One is too few: SlateDB calls a passing 404 bad data too | d81b049 |
| With `up`, an analyst's key could read the state and the tokens' hashes | A bucket of their own | a5901e2 |
| Iceberg's Spark reader throws on `DELTA_BYTE_ARRAY` (apache/iceberg#7162) | A table property turns its vectorized path off. Not tried on Spark | 94a3b42 |

## Read, and found sound

- **S3.** `object_store` retries 409 on both kinds of conditional PUT, and 503. A repeated
  completion that gets 404 only releases the attempt. Parts are equal, 5 to 16 MiB, and at most
  10,000. ETags are only compared with the store's own for the same object, never computed. No lone
  404 settles a job or deletes a file. Listings of objects and of uploads are paged.
- **SlateDB.** Each of the ten known traps has its guard, but for unbounded retries, which are
  chosen: an outage delays. A gap in the log fails the open, and is not skipped.
- **Rule 9.** The catalog confirms its term before it takes a snapshot, and the scheduler before any
  answer leaves. The collector does not, and need not, since garbage stays garbage.
- **Collection, publish, drop, rollback.** Drop is allowed once a run has settled every bundle,
  before its close arrives. That is safe, because the purge waits for the close.
- **ABI decoding**, read against the encoding rules, and **Iceberg** metadata and routes.
- Five joins of 1.5 by 1.2 million rows in a 160 MiB slot (left, right, full, anti and mark, each
  with a filter) matched DuckDB.

## A second pass, and Spark

The first pass left out signed uploads, errors about regions, odd keys, and any reader on the JVM.

| Fault | Fix | Commit |
|---|---|---|
| S3 answers a wrong region with 301 or 400, and a node or `init` waited for ever | It halts. Tested on a mock of those two answers | 566558a |
| A signed upload had no deadline, so an import hung on a store that went silent | A minute, and a second for each 4 KiB. Tested since ed0da6d | 0929341 |
| `object_store` fails a whole listing on a key such as `a//b`, which an import called an outage | A refusal that names the key. Tested since ed0da6d | b84256a |

Spark 3.5.10 with Iceberg 1.10.2 read a local cluster's tables through the REST catalog and
`S3FileIO`. It was given three tables of 15,000 to 297,000 rows, with every type but `time`. Each had
the same rows as pyarrow read from its export, and so had 82 filters, which use the files'
dictionaries and statistics. `min` and `max` of the block column, an added column, an empty table, tags,
travel by time and seven metadata tables worked too. Nothing needed a fix. The rows and filters were
checked again on the writer of a37a6ef, whose chunks mix dictionary and delta pages.

- With vectorization forced on, it does throw on `DELTA_BYTE_ARRAY`, so the table property is needed.
- It cannot open a table with a `time` column at all, even to read another column.
- The jars were not Apache's own bundles. The runtime came from the PyPI package
  `snowpark-connect-deps-iceberg`, which leaves out the HTTP client, so httpclient5 5.3 was put back
  under its shaded name. The AWS SDK was 2.29. That is why the check is not among the tests.

## Wrong guesses

- That a 409 on SlateDB's fence could leave a gap for the old writer to fill. The client retries it,
  and the replay would fail on the gap.
- That a rollback could overtake a newer run that is still going. The scheduler refuses it.
- That the risk in SQL lay in our own classing and page-level code. It lay in what we inherited.

## What remains

- Nothing has run on Amazon S3. Session tokens were tested on MinIO's, and an expired one only on a mock,
  at start. Nothing renews them, and there are no roles.
- `<<` dropped the bits that it shifted out, and in that 160 MiB slot an `EXCEPT` and a pair of
  windows failed for memory. Both were [mended later](odd-queries.md).
