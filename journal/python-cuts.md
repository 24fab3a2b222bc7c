# Telling whether a `transform` minds its cuts

A `transform` is split anywhere, so one that groups or numbers its rows commits rows that depend on
timing. Nothing proves that Python code is row-wise, so the check at submit tests it. The code is
`crates/engine/src/python/{trials,cuts,recut,digest}.rs`, and [python.md](../docs/python.md#the-check-at-submit)
lists what it cannot see.

## How the first check was found wanting

Twenty dependent functions and twenty honest ones, in pyarrow, Polars and pandas, were each given to
a dry run six ways. The sources were 400,000 generated logs and 17,096 from mainnet. The filters
passed all transfers, a contract with a log in 500, or one with 3 or 13 logs in all.

| Check | Dependent, accepted, of 120 | Honest, refused, of 120 |
|---|---|---|
| The sample whole, and in 17 consecutive pieces (e3131cf) | 59 | 16 |
| **With all that follows** | 2 | 0 |

Leaving out the generated transfers, the first check let 18 of 100 real runs of the dependent ones
commit other rows than one call on the whole bundle gives. Now one does. It numbers transactions in a
dict, and no sampled batch has two of them.

| What was missed | Why | Now |
|---|---|---|
| Groups by transaction or block, behind a filter | 16 cuts seldom fall inside one of a few short groups | Rows are dealt out in turn, which parts neighbours |
| Anything behind a filter that passes one row or none | Nothing to compare | The check reads on, and gives many copies of one wanted row |
| The top 100 or 1,000 | The sample had fewer | The same copies |
| `first.setdefault(key, value)` | The pieces came after the whole, and got its answers | Once, they go to a newly loaded function, last piece first |

The honest ones were refused for how a library typed a batch (the scale of decimals, integers that
become floats beside a null), or for the last bit of a matrix product. So values are compared as they
would be stored, and 32-bit floats by a sum with a tolerance. Rounding those as doubles are rounded
would not do: with so few bits to spare, some of 8,192 values always cross a boundary.

The price is in the search. These are medians of 17 honest functions' dry runs on the generated logs,
in development builds, taken in turn on a machine with a load average of about 100 on 32 cores:

| The filter passes | Before, s | After, s |
|---|---|---|
| All transfers | 0.29 | 0.35 |
| A log in 500 | 0.23 | 0.78 |
| 13 logs | 0.24 | 0.57 |

Wrong guess: that loading the file again is harmless. The old module lived until the new one was
made, so a function with a table of 160 MiB was ended for its memory, and accepted untried.

## Options left

- **Exact copies of the row.** They would refuse a function that explodes its rows and groups them
  back by `(block_number, log_index)`, which is right on any real source. So the copies differ in
  whatever columns are keys in the sample.
- **Comparing during the run**, where all rows are seen. Not built: some bundles would have been
  committed by the time that another showed the fault.
- **Looking for `group_by` and the like in the text.** Not built: the same names serve for lists
  within a row, and for tables that are made at import.
