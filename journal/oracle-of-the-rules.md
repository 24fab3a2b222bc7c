# The oracle judges the stated rules

## The problem

The old judge excused whatever the old guards could not see, with a dozen special cases that followed those guards. It could not tell a broken rule from an unsafe one.

## The design

| Part | Asks |
|---|---|
| `judge/replacing.rs`, `judge/imports.rs` | Rules 1 and 2, from their text. Where that leaves room, there is what the product *may* do and what it *must* |
| `judge/losses.rs` | Whether a free replacement cost a row of the true chain. It mends each export as far as no assumption covers it, and traces the function again |
| `player.rs` | Types each `declare` and `restore` that a refusal prints, and tries again. A hint that changes nothing is a violation |

A judge of the rules alone would pass an unsafe rule, and one of the truth alone could demand no run. The losses below keep the rule, and only the second part sees them.

Seeds under 100,000,000 keep their steps, since tests name some. Later ones add declarations, placeholders, overlapping appends, `--from-block`, and datasets with columns of their own.
No history has `--chain` or `--keep-from`. `script/cases.rs` has 39 cases of rules 1 and 2.

## Excuses that remain

- The user's word is true: a declaration, a range in a name, `--blocks`, `--allow-missing-shards`, and what `--replace`, `--from-block` or `restore` took from an import.
- An export is whole when a bundle first reads it.
- An update does not answer for what its own table lacked, nor for that table's lag.
- An import behind a table may count as the one that is declared to replace it. No success is demanded then, nor after a retraction in that bundle or an earlier one, nor where sources end apart.
- A run may leave a bundle that a retraction has emptied, and may cut where any of its imports' rows end.
- The refresh oracle keeps `is_cut_off` and `has_lost_its_claim`. They excuse a blocked refresh, and never a row.

## What it found

| Seeds | Finding | State |
|---|---|---|
| 61, 382, 100000047 | For an update, the hint `declare X --replaces X` lifted nothing | Fixed |
| 101002655, 101002781, 101003461 | An overlapping append was refused if both exports had a file with the same bytes | Fixed |
| 102000107, 102000689, 102005373 | **A loss.** A count of parts makes an export complete, though its extractor left a hole of 8 blocks, which is too short to be unsure. It is no second export either, as the first stays behind the table | [Fixed](bugs/count-of-parts-vouches-for-a-hole.md) |
| 102003697, 102004250, 102007140 | **A loss.** One source has taken a `--from-block`, and the run moves another to a short export. Retracted blocks are not compared | Open |
| 102008170 | **A loss.** A table is filtered, and then becomes a copy of a spoilt export that has every filtered row. A table below, last made before the filter, reruns freely | Open, no test |
| 102008179 | An edit filters the very rows that it read before. By reading, the judge wrongly blames an older version behind them | Open |
| 102006376, 102006551, 102006849, 102006877, 102007550, 102007649 | A useless hint, a failed repair, a bundle left out and three refusals | Not examined |
| 101001520 | A retraction's rows are missed two tables on. By reading, the user's word covers it, and the judge is wrong | Open |
| 101001753, 102000063 | Other overlapping appends are refused | Open, not traced |
| 101003023, 101003968, 102002684, 102003999 | Refusals that the rule does not seem to name, each with a hint. The first two ask `--complete` of files with ranges in their names | Open |
| 102001568 | A run leaves a retracted bundle as it was, where another source was cut by `--replace` | Open |

The second loss would end if retracted blocks were excused only while no import comes. There was no time to run the tests that this reaches.
30,000 histories have not held on these rules. The last batch was stopped after about 8,200 seeds from 102,000,000, with 18 violations, of which 8 are lost rows. A history costs about 0.12 s of CPU.
