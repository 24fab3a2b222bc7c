# Bytes and digits with two readings

What this says of text is replaced by [digits-in-text.md](digits-in-text.md).

## The problem

32 bytes can be a hash, an unsigned number or a signed one, and 64 digits can be decimal or hex. Two guesses decided. A word counted as
negative [above a threshold of -2^208](bugs/untyped-words-sort-as-bytes.md), and digits counted as hex
[if their batch had other hex](bugs/bare-hex-read-as-decimal.md). So a filter could change a value's reading. Widths were guessed too:
a quantity of fewer than 32 bytes became null, or negative if it had its top bit.

## Options

| Option | |
|---|---|
| Better thresholds | Two files with other meanings can have the same bytes, so some value is always misread |
| Refuse every untyped order and all 64 digits | Refuses `ORDER BY transaction_hash`, and [ordinary amounts](bugs/first-row-of-64-digits-fails.md) |
| **Record what a column holds, and fail only where the readings differ** | Chosen |

## The design

A column's kind is `uint256`, `int256`, `bytes`, `decimal_text` or [`bare_hex`](bugs/short-hex-among-hex-is-decimal.md). SQL knows the kinds of what it makes, and its target keeps them.

- Signed and unsigned order differ exactly when both values of the top bit meet. An untyped order fails then, and constants count.
- An import reads each text column until a value rules it out, which for most is the first. A column is decimal if it has nothing but
  decimal numbers, and a shorter one than 64 digits. An append to such a column reads only the new files.
- After an upgrade, workers read the text columns of older tables in the same way, once. No new run waits for that, so until then
  it can [misread bare hex](bugs/upgraded-copy-lacks-bare-hex.md). An unfinished one does, before its [rows are checked](meaning-changes.md). It pinned its sources without
  kinds, so no resume would help. It takes those of each source that has not changed since.
- A short quantity is read at any width. Its top bit is a sign only if its width is known, and otherwise a signed reading fails.

A kind is no part of what a file holds, so a new one marks no bundle as changed.

## Costs

- `ORDER BY pool_id` on an imported column needs `hex(pool_id)`.
- An import reads its columns of decimal text whole.
- Text that Python wrote, and imported text inside lists or structs, has no kind. Nor has an older target's, once an undo or an older
  run has put rows into it. There, a number of exactly 64 digits needs `'+' || x`.
- One guess stays, as a [stated assumption](../docs/concepts/promises.md#assumptions): a column that is named as a chain's hash holds no numbers.
