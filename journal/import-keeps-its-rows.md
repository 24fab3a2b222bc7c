# An import keeps its rows

## The problem

A second version of an import was judged by counts and keys, and any other difference was taken for a correction. So an export with 999999 for half
of a column was imported with exit 0, and the next refresh emptied half of a filtered table. `--from-block` compared only nulls, and of an overwritten
file only its bundle's count of them. To tell corrections from lost shards, `losses.rs` and `turnover.rs` guessed from folders, series of names and
columns that "lasted": 620 lines, beside 500 that looked for placeholders.

## The rule

A new version holds every old row, in the old columns but for declared stamps. A correction is the user's word: `--replace`.

| Step | Reads | Decides |
|---|---|---|
| Sums of the files that go and come, by bundle | Each file once, on any workers | Equal sums end it. That is every longer, compacted or reordered export |
| A search, row by row | Only bundles whose sums differ | Fuller exports, and the blocks and columns that a refusal names |
| Recorded sums | The new version's files of those bundles | Where an old file cannot be read |

## Choices

**0.7.0's sums were not kept, though the plan was to.** They tied each value to its row's key, so two rows with one key could exchange values. Their
hashes also took `0xAB` for `0xab`, which a filter does not. Neither is a proof. The new sum is of whole rows. The price is one `--replace` for a file
that an earlier release imported and that is overwritten afterwards. Keeping both would have kept a second way to hash and to key for that one import.

**A stamp is usually declared after the first refusal,** when the old file is gone. A whole-row sum cannot give a column up afterwards. So columns that
may be stamps are summed apart, each value with the rest of its row. They must still be equal until they are declared, so the guess permits nothing.
Weighed: a sum for each column of the row without it, which frees one column but not Airbyte's three; and sums of all pairs of columns, which grow
with the square. A stamp with an unusual name and no time type needs one `--replace` beside its declaration.

**The sums of single blocks validate themselves.** They are one record, which each import overwrites, so a `restore` leaves it out of date. It is used
only for a bundle whose blocks add up to that bundle's census. That needs no version number, and no work at a restore.

**Sums for each file** would spare reading the files that stay. Unsorted shards would need one for each file and bundle, so they are by bundle.

**The command compares only indexes before it uploads.** Comparing all columns would download the whole old version to a laptop for each new export.
Leaving it all to workers was tried first, and broke the promise that a short export uploads nothing.

**An overlapping append is cut only after it was refused as a copy,** so other appends pay nothing. Treating it as `--from-block` at the source's end
was weighed and dropped: that also retracts the bundles that an earlier `--replace` lost. The copy records its original (`Origin::cut_from`). Without
that, the next append of the same folder would meet the original again, and after a retraction would bring its orphans back.

**A retracted file** was passed over once any file touched the blocks between the reorg and its end. So after a retraction from 1500 and an append of
1500:2000, the file of 2000:3000 was left out with exit 0. Now the source must be sure of all that file's blocks.

**Files of 0.2.0.** No record says that a file is of that release once 0.3.0 to 0.6.0 have given it checksums. A census that an upgrade took does show that
its bundle is from before 0.6.0, so those files in place are marked, and compared with their ETags. Marking all files would have read every source of 0.7.0 again.

## Tests

`imports/kept_rows.rs` has the cases, each for an upload and for a file that is overwritten in place.

- Changed to expect a refusal, since corrections now need `--replace`: four in `losses.rs`, three in `shares.rs`, and
  `a_refresh_follows_all_of_a_file_that_was_overwritten_in_place`, which goes on with `--replace`.
- Removed, since they pinned when a correction passed unasked: `a_partition_that_has_all_files_is_no_share`,
  `known_issue_a_sources_partition_may_be_corrected_under_a_drawn_name`, and the overwritten file that gains rows in its last block.
- Removed or given hashes, since `--from-block` now excuses a block whose hash is unknown: `nulls_count_beside_constant_columns_...`, and the halves without
  hashes of three tests of nulls. 0.7.0 refused those by a guess, which also refused true forks.
- Known issues that are ordinary tests now: the nulls of orphaned blocks, a fork that differs only by nulls, and damage that an upgrade recorded as sound.

## A reorg's files that lack a block before the fork

An independent test gave `--from-block 1900` files that forked at 1950 and lacked block 1910. They were taken, and that block's rows were lost, though
block 1911 had kept its hash: any orphan had ended the check of emptied blocks. It now holds up to the last block that keeps its hash before the first
orphan. Test: `a_reorg_may_empty_only_blocks_after_the_last_that_keeps_its_hash`.

That still trusted a range in a name to say that a block was empty, saw no bundle that was gone altogether, and gave up on sources of several chains.
A name is a claim about one export, and a hash is a proof about the chain, so the rule now asks only hashes (`commands/unforked.rs`): each chain is unforked
up to the last hash that it keeps before its first orphan. Files that stay count, and so does a block that the next one names as its parent.

Between that block and the first orphan, nothing shows where the fork is. Refusing there was weighed and dropped: in a contract's logs, a reorg
that moves the only transaction to the next block is the usual kind, and a daily `--from-block` of the last 64 blocks would stop at each. The user's
`N` covers those blocks. The price of the rule is one `--replace` to remove an orphan that left no trace in any hash.
Test: `a_block_before_the_fork_keeps_its_rows_whatever_a_name_says`.

The oracle then found sound work refused: a `--from-block` that was too late, and a deeper one that only empties blocks. The later blocks keep their hashes, since they are
of the new fork already. So no proof crosses the block at which an earlier `--from-block` began. Test: `a_deeper_reorg_that_only_empties_blocks_is_no_repeat`.
