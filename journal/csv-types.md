# A CSV's types, and a partition's zone: ask where the bytes leave it open

## The problem

One `"1,500"`, `+1.5`, `NaN` or 39-digit integer made a column text, and `max` went by the letters. So did Etherscan's `10/1/2024` and Dune's
`2024-10-01 00:00:00.000 UTC`. A list of words without a header lost its first row. A Delta partition's time was read as UTC. Each exited 0.
Earlier fixes had added guesses about quotes, decimal commas and recurring words, and each left the next case open.

## The rule

A column that would be text, though over half of its values look like numbers or times, is refused until `--types` names it. What looks like one is
a loose pattern, since it only asks. What `number`, `mdy` and `dmy` read is a strict one, and any other value is refused with its line.

| Question | Option | Finding |
|---|---|---|
| Dates with slashes | Take the order from a day over 12 | The first file may have none, and the next would be read otherwise. It only chooses the hint |
| Where is the choice kept? | In the type | A date does not say `mdy`, nor text that anyone chose it |
| | In each file's footer | Every import would read every footer, and `table` would not show it |
| | **In the column's record** | Chosen. A `restore` brings it back with the columns |
| An append to text | Judge the new values alone | One token named `404` would stop a daily job |
| | Never ask | 0.7.0's dates in text would stay misordered without a word |
| | **Judge old and new together** | Chosen. The old ones are read only if the new ones look like figures |
| Integers of over 38 digits | A wide decimal, unasked | Readers of the text would change their meaning, and 78 digits fit no decimal |
| What shows a header? | One value below a word, as in 0.7.0 | `ETH,native` above one address and many words passed |
| | **A column that is mostly values** | Chosen |

Rows of totals are looked for after the values are respelt. Before that, `Total,"2,500"` under `number` would have been added to the sum.

The hint offers only a choice that would succeed. Its first version offered `number` for `NaN` among 39-digit integers, which no type holds; a test
that types each hint found that. For a header alone it first offered `text`, which would have misordered the column's first numbers.

A file that has only a header now needs `--types` too, since it may be a list of one row.

## Delta's zones

A footer's zone decides, and otherwise `--partition-zone`. The log's `engineInfo` could tell delta-rs, which writes UTC, but a checkpoint drops it, and a
table may have several writers. The zone is not kept: each import names it.

## Other spellings

A generator wrote 68 variants of a token list, as people and spreadsheets save them. None was misread. Dates in other forms, and numbers with
marks or units, were refused with a command. Spaces beside the delimiter in a header are refused, as before.

## Tests

`imports/csv_types.rs` types each hint, and checks the order of the values. It replaces three tests of `imports/lookups.rs` that pinned the guesses about quotes,
commas and recurring words, and two known issues. Five others there gained a `--types`.
