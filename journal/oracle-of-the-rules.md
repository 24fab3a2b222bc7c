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

- The user's word is true: a declaration, a range in a name, `--blocks`, `--allow-missing-shards`, what `--replace`, `--from-block` or `restore` took from an import, and what `publish --allow-shrink` took from a source.
- An export is whole when a bundle first reads it.
- An update does not answer for what its own table lacked, nor for that table's lag.
- An import behind a table may count as the one that is declared to replace it. No success is demanded then, nor after a retraction in that bundle or an earlier one, nor where sources end apart.
- A source that is stale may be refused after a `--replace` or `restore` of its import, whatever its rows are.
- A run may leave a bundle that a retraction has emptied, and may cut where any of its imports' rows end.
- A source does not answer for a move that came after an edit, its own or one above it. `judge/moves.rs` states that as the product does.
- The refresh oracle keeps `is_cut_off` and `has_lost_its_claim`. They excuse a blocked refresh, and never a row.

## What it found

| Seeds | Finding | State |
|---|---|---|
| 61, 382, 100000047 | For an update, the hint `declare X --replaces X` lifted nothing | Fixed |
| 101002655, 101002781, 101003461 | An overlapping append was refused if both exports had a file with the same bytes | Fixed |
| 102000107, 102000689, 102005373 | **A loss.** A count of parts makes an export complete, though its extractor left a hole of 8 blocks, which is too short to be unsure. It is no second export either, as the first stays behind the table | [Fixed](bugs/count-of-parts-vouches-for-a-hole.md) |
| 102003697, 102004250, 102007140 | **A loss.** One source has taken a `--from-block`, and the run moves another to a short export. Retracted blocks are not compared | Fixed |
| 102008170 | **A loss.** A table is filtered, and then becomes a copy of a spoilt export that has every filtered row. A table below, last made before the filter, reruns freely | Fixed |
| 102008179 | An edit filters the very rows that it read before. By reading, the judge wrongly blames an older version behind them | The judge's. Corrected |
| 102006376, 102006551, 102006849, 102006877, 102007550, 102007649 | A useless hint, a failed repair, a bundle left out and three refusals | Not examined |
| 101001520 | A retraction's rows are missed two tables on. By reading, the user's word covers it, and the judge is wrong | Open |
| 101001753, 102000063 | Other overlapping appends are refused | Open, not traced |
| 101003023, 101003968, 102002684, 102003999 | Refusals that the rule does not seem to name, each with a hint. The first two ask `--complete` of files with ranges in their names | Open |
| 102001568 | A run leaves a retracted bundle as it was, where another source was cut by `--replace` | Open |

## 30,000 histories

The first full batch, from seed 130,000,000 on c8d73a50, had 53 violations. Six were lost rows, and ten wrong rows.

| Seeds, less 130,000,000 | Finding | State |
|---|---|---|
| 12419 | **A loss.** An export with placeholders was copied, dropped, and replaced by a sound one with equal counts. The stale copy passed for the replacement | Fixed. Counts speak only for versions of one import, which rule 2 makes hold each other's rows |
| 19287 | **A loss.** An import had given up a bundle, and so was no old import there. Its second export came in uncompared | Fixed |
| 15165 | An overlapping append lacked its last part, and the others had only old blocks. With them went the sign of that part, and it exited 0 | Fixed |
| 2780, 8911 and two more | A repair pins several versions of a source, and ended them all with the shortest | Fixed. Each step ends its own input, which the stand-in worker had never done |
| 144, 2261 and eleven more | A block that one source lacks and another is unsure of made the first incomplete | Fixed |
| 10409, 12975, and 110002091 | Wrong rows in process only. The driver lacked the catalog's refusal to pass over a retracted file | The driver has it, and the judge knows when a file is passed over |
| 3043, 8892 and six more; 12719 and three more | A run removed later bundles that had only retracted rows. The judge did not know that rule | Corrected. It demands that every arm was retracted |
| 4337, 7548 and others | Refusals after a move that followed an edit. The judge had counted edits instead | Corrected |
| 4888, 7814 and others | A source had fewer rows than the import that its own is declared to replace | The judge's. Corrected |
| 18574 | The judge found a replacement not free | It holds since the fix for 19287 |
| 23426 | An update read a run's rows and kept none, so a redo applied nothing twice | The judge's. Corrected |
| 24887, 27019 | An edit on the same two inputs, and an end that only a file's name shows | The judge's. Corrected |
| 3297, 4553, 20072, 10073, 13025 | Refusals after an overlapping append, of a sparse import or inside an earlier overlap | Open, among the known issues. Each has a hint that lifts it |
| 23285 | One dataset is declared to replace another. The product compares their counts, and the judge cannot | Open in the judge |

A second batch, from 131,000,000, had those fixes, and was stopped after about 24,000 seeds. It had 18 violations, of which five were lost rows.

| Seeds, less 131,000,000 | Finding | State |
|---|---|---|
| 3995 | **A loss.** One arm of a union was unsure of blocks in which the other had rows. Once it ended before them, a rerun cut both, since the table counted as unsure there too | Fixed. A table has the blocks that its files have rows in |
| 10868 | **A loss.** A table moved to a stale copy, whose missing rows were excused as retracted | Fixed. That excuses only a source which the bundle had followed |
| 11454 | **A loss.** Shards without a row in some bundle were complete there, since nothing was left to vouch for | Fixed |
| 13645 | **A loss.** The recorded imports and the present ones each showed a second export, and each excused the other's | Fixed |
| 22811 | **A loss.** An update was cut to the end of a source, in blocks that the table was unsure of | It holds since the fix for 3995 |
| 480, 7217; 996, 2080, 4184, 23437; 10495 | Refusals after overlapping appends, and a resumed run with a lost file | Open, among the known issues. Only the first of each kind was read |
| 3724 and five more | An append of retracted files is refused, as rule 2 says. The judge called it plain | The judge knows that now |

So 30,000 histories have not yet held on one build. Each batch has found a new kind of loss in about 6,000 seeds.

## A third batch

On 4d5eada0, the 30,000 seeds from 140,000,000 had 14 violations. Each now has a test.

| Seeds, less 140,000,000 | Finding | State |
|---|---|---|
| 11800, 20567 | **A loss.** A copy with placeholders outlived its import's `--replace` or reorg, and passed for up to date by its counts. Written by hand, the same loss took four commands, also after a `restore` or a lake's update | Fixed. [Counts speak only along a line](replacing-a-bundle.md#counts-speak-only-along-a-line) |
| 26983 | **A loss.** An edit turned the union of a stale copy and its import into their join. The judge had an excuse for just that, which an append happened to defeat | Fixed. The excuse is gone, which showed that 130024887 was a loss too |
| 7495 | **A loss.** A stopped run on an export with a hole was freed by a later declaration, though the import had filled the hole | Fixed |
| 23623 | The judge guessed the block at which a run was cut, and took the lowest that fits its rows | The judge's. It takes the highest, and judges the rows before that like any |
| 1182, 7538, 28776 | After a reorg of one source, a rerun ended with another that was short anyway, and removed the table's last bundle. Without the reorg that is a gap | Fixed. It is a gap with the reorg too |
| 3563 | A stale source behind an import that is declared to replace another was refused | The judge knows that rule now |
| 3634, 23301, 25930 | A sparse import's overlapping append had an empty file, or the same bytes under a longer name, and lost what its names vouched for | Fixed |
| 5341, 22075 | An overlap was compared without those files of its export that are passed over | Fixed |

A trial by hand then found one more of the first kind. `--from-block N --replace` corrected values under the same hashes and counts, so neither a fork nor a count showed that an earlier copy was stale,
and a move onto it lost 200 values. Such an import now begins a new line in the bundles that it retracts. No generated history had shown it.

New seeds from 150,000,000 were played while those were mended, each on the build of its time.

| Seeds, less 150,000,000 | Finding | State |
|---|---|---|
| 9585 | **A loss.** A source with a skipped bundle was read as empty there, since an import behind it had had a reorg and the table had another arm's rows. But no source carried that arm | Fixed. It is a gap |
| 4799, 5913, 6419 | More overlapping appends | They hold since the fixes above |
| 4007 | A `--from-block` whose files have neither rows nor ranges ends its source there | The judge's. Corrected |
| 9558, 34963, 43088 | The judge had excused the refusal of any retracted file. Once it demanded that an append pass over one, it demanded that of parts too | The judge's. A file that is called a part counts as a shard |
| 41329 | Nor does an append pass over a file if the source is unsure of a quiet stretch in its blocks | The judge's. Corrected |
| 24052 | A run removed a bundle whose only rows were retracted, while another arm had none | The judge's. Corrected |
| 25596 | A source moved to an equal export, and followed its `--replace`. That is the user's word | The judge's. Corrected |
| 30963 | A table followed a source that had lost rows by `publish --allow-shrink`. So is that | The judge's. Corrected |

Of the 27 seeds that the earlier tables leave open or unexamined, 25 held by then. In 130010073 an overlapping append spanned a hole without rows, which is fixed.
In 102006376 the player resumed a run whose hint asks for a new one.

## Open

No seed is known to fail. On the guards of 1e42cb45, the 30,000 new seeds from 170,000,000 have no violation. That is no proof: 44,000 on the three builds before showed one loss and eight mistakes of the judge, and an hour by hand found a loss that none had.

- A fix is refused while a source is stale after a `--replace`, `restore` or lake's compaction, even if the rows are the same. `refresh` lifts that.
- A run that was opened on a declared import is not judged again when that import gains rows. The declaration was false then, but the judge would count it as a loss.
- No history has a lake, `--chain`, `--keep-from` or `--allow-other-chain`. With that option, a stale source is judged by its counts alone.

## Two excuses, checked

| Excuse | Finding | Now |
|---|---|---|
| The same sole input | It held for any number of imports, though only one import makes an edit free. And it hid those cases from the count of excused losses | It needed one import, and was counted. It still hid a loss, and is gone |
| More than one edit since | Too wide and too narrow. Two edits excused a refusal with no move after them, and one edit before a move did not, if the move kept its text | The order of edits and moves is followed |
