# Appending to the tip

## The problem

To add one file, the command and the catalog each decoded the source's whole listing, and so did every table's refresh. At 144,000 files an append took 16 to 21 s.

## The design

Rows can repeat only within their blocks, so most checks look no further than a new file's neighbours. A source of 256 files or more is therefore checked against
its *tip*: its last pages, and a few *witnesses* of the earlier files, in which the checks of names see what they would in all (`sources/src/tip.rs`).
The earlier pages never change, so their witnesses are worked out once and kept in memory. Only the tip's pages are written again.

Whatever reaches further back, and **every refusal**, is judged again on the whole source. So the tip can only say yes, and the messages are the same.
A refresh's run lists only the files from its first bundle on, unless it has stages.

At first every file with a range in its name was a witness: the range's last number read as that of a part, in a series of its own. Such a series cannot go on among later blocks, so it needs none.

Incremental forms of each check were considered. They would be a second copy of every rule.

## Figures

One file onto 1,000, with the store 25 ms away, made 248 requests where it had made 422. The time, 2.2 s, did not change: at this size it is round trips.
Onto 540,000 files, seven appends took 2.1 to 2.4 s, and a reorg of the last file 2.2 s. A refresh then took 1.1 s.
The first append after a takeover still reads every page, which took 7 and 12 s there.
Test: `an_append_to_the_tip_of_a_large_source_gives_what_one_import_of_all_does`.
