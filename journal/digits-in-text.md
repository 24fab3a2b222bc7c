# Digits in text are decimal only where that is known

## The problem

`to_uint256(right(output, 2))` of `0x…12` gave twelve, and a run committed it. Text of under 8 digits was taken for decimal unless its
column had been *seen* to hold bare hex. That was inferred from values, at each import and by a background pass over old tables. It could
not see a piece of hex, a column whose hex had no letter yet, or rows that a rollback brought back. `hex_arms.rs` then added a column to
unions to undo the false refusals of that inference.

## The rule

Several digits without `0x` are decimal in a constant, in text that SQL made from a number, and in a column that `declare --decimal` names.
Anywhere else `to_uint256` and comparisons with numbers fail on them. A plain `CAST` still reads digits as all SQL does, but is refused at
submit for a piece of what is known to be hex.

- **The declaration is kept twice.** `Declarations.decimal` is the user's word. A column has the kind `decimal_text` only in a version whose
  files were all checked. So a `restore` to a version from before the declaration cannot make unchecked text decimal, and the next import
  then checks every file.
- **It makes no version.** Whatever could be read before is read alike afterwards, since the check refuses the one form that would differ:
  digits that are padded to a word. So nothing becomes stale. For the same reason, only `uint256` and `int256` still tell two tables with
  equal digests apart.
- **Hex is marked by a column's first values, not its least and greatest.** Footers may lack those, and an empty string or one `n/a` would
  hide the hex. A mark only refuses, so a sample may set it: half of the first batch that has values. It lasts while any earlier file is kept,
  and covers lists of text, as `topics` are.
- **`bare_hex` now means a piece of hex**, so that a stored `right(output, 2)` is still refused in a cast. Old records mean the same.
- **`'+' || x` takes `-5` and the empty text.** Otherwise the hint would be of no use for signed amounts that Python wrote.
- **Beside constants, digits pass where both bases give one answer.** Failing them all stopped `value_string > 1000000000000000000` even for
  30 ether, which is above it in either base.

## Weighed

| Option | Why not |
|---|---|
| Fail only beside 256-bit numbers, and let `x > 15` pass | Text is never compared with a word directly, so the rule would be empty. And `x > 15` on bare hex, which 0.7.0 failed, would be wrong again |
| Refuse the cast of any piece of text | It refuses `CAST(substr(day, 1, 4) AS INT)` |
| Mark old imports in the background | That is the pass which had to go. They get their mark with their next files |

## Pieces of text that nothing marked

The first rule let `CAST(right(data, 2) AS BIGINT)` give twelve wherever `data` had no mark: in Python's output, in old imports, and in hex
without `0x`. It permitted on the absence of a mark. Now a piece is cast only once its digits are shown not to come out of hex.

Typing remembers each cut, through columns, groups and subqueries. A cut whose digits reach a cast is made twice as the function runs: in the
text, and in a twin whose hex has other digits. If a number differs between the two, it came out of hex, and the bundle fails with the hints of
`to_uint256`. A mark now only moves that refusal to the submit. Pieces of declared columns, of numbers and of times need no check, nor does a
split at punctuation. A piece that a table stores cannot be checked later, so it is marked `cut_text`, and a cast reads it as `to_uint256` does.

| Option | Why not |
|---|---|
| Fail if the whole text looks like hex | It misses `tx 0x0012`. Failing on any hex inside it stops the log index of `0xab12cd-12` |
| Look for the piece's digits inside the hex | A hash holds any given two digits about one time in five |
| Know where each function cuts | A rule for each of twenty functions, and none for regular expressions |
| Check each call of `replace(replace(...))` alone | Every check triples its operand. So calls in a row count as one cut |

**What no program can tell.** A whole `12` is decimal because the user cast it: it may be a byte that Python, an extractor or an earlier release
cut and stored. Under eight digits between separators are taken alike, since `10:12` is a time and also two bytes. The price on the other side
is that `left('20241001', 4)` needs `'+' ||` or a declaration, because `right('00000012', 2)` is the same shape.

## Tests

`imports::digits` types the hinted command, and `spellings` has the tables of pieces and forms. Gone are the tests of the inference: six in
`imports::meanings`, seven in `evolution` and two in `rechecks`, four of them known issues. Three tests that read bare digits now put `+` before them. One in
`refresh::replays` expected twelve to be committed and later to become stale, and now expects it never to be committed.
