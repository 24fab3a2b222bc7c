# One binder for SQL's names

## The problem

DataFusion finds a column by its text, among inputs and outputs at once. Nine patches, in 1,294 lines, steered it by
disguising syntax. They ran before any table's columns were known, so each guessed which names could collide. Three fixes in a row
left another mix of brackets in which a key of `USING` [meant the wrong side](bugs/variants-of-sort-keys-and-bare-keys.md).

So the generator of queries got `merged_keys.py`, which mixes brackets, nested joins, aliases and clauses over tables whose keys
differ. It makes a quarter of the queries of each seed from 80,000.

## Options

| Option | |
|---|---|
| A tenth patch | It would guess too |
| Plan every `SELECT` ourselves | The planning of groups, windows and `unnest` is private to DataFusion, and has over 1,000 lines |
| Bind inside DataFusion's hook for tables | It has true schemas, but adds a subquery to each `SELECT`, and plans a `FROM` twice at each depth |
| **Bind the syntax against the tables' column names, and write it again** | Chosen. The others were not built |

## The design

`sql/src/bind` walks the query with the tables that each name can see.

- `USING` and `NATURAL` become `ON`, and `*` becomes one `t.*` for each table. DataFusion never sees a merged key.
- A bare name gets its table only where it could be mistaken. A subquery gets an alias only then, since that shows in the name of an
  output such as `sum(x)`. This is known only afterwards, so the walk is repeated until no further alias is needed.
- What a sort key reads of the inputs is planned as a hidden output, and the sort sees only columns. A pass over the plan then
  compares the planned keys with the planned outputs, and restores the usual shape. So `INT` equals `INTEGER`, and `sum(x)::TEXT` is not `sum(x)`.

A bare name in a sort expression that is both an input and a computed output is still refused. The binder could answer it, but
engines differ on which is meant.

That holds after `DISTINCT` too. It had counted as merging the input away, as a group does, but DuckDB sorts by the input of any one
of the equal rows. A bare name of both a table and an output is refused wherever a row could stand: DuckDB's `PARTITION BY t` makes a partition
of each whole row, which is seldom meant, and we had taken the output.

`cast_names.rs` stays. It keeps the names of two calls apart, and binds nothing.

## What it gave

| 1,500 generated queries, against DuckDB | Wrong before | After | Refused before | After |
|---|--:|--:|--:|--:|
| Without the new forms | 0 | 0 | 6.2% | 6.1% |
| A quarter of them on merged keys | 1 | 0 | 14.3% | 6.6% |

Another 3,000, all on merged keys, gave no wrong answer. Nor did 4,000 of all forms on new seeds, of which 5.4% were refused.
By then the generator had stopped naming one key twice in a `ROLLUP`, which DataFusion refuses.

The binder is no shorter than the eight patches that it replaced. Writing it showed three more wrong bindings: `HAVING` and `QUALIFY`
took an output for the input of a subquery without an alias, such a subquery's tables showed through it, and `DISTINCT ON (1)` could
mean another output.

## Wrong guesses

- The first version refused a sort key whenever its plan read a column with an output's name. That refused `ORDER BY t.x`, which is clear,
  and `ORDER BY sum(x)` beside `sum(x)::TEXT`. Only the syntax shows that a name was bare, so the hidden output's name carries that.
- A hidden output looked harmless, but `GROUP BY ALL` would group by it, and a position past the end would find it.
