# A count of parts vouches for a hole

Found by the oracle, at seeds 102000107, 102000689 and 102005373. An extractor left out 8 blocks, too few to be unsure, and
wrote `part-00000-of-00005` and so on. The count made the import complete, so a fix that brought it in was not compared.

**Cause.** The rule took "no file is missing" for "no row is missing". A count, a manifest and a lake's snapshot all list files, and
none says which blocks the extractor was asked for. "The blocks that have rows" looked safe, but a hole has no rows, so it was never asked about.

**Fix.** Only a range in a name, `--blocks` or `declare --complete` makes an import complete. Counts still refuse missing shards.
The oracle's judge no longer takes a count for the user's word. The price is one `declare` for each such import.

| Considered | Why not |
|---|---|
| Take a count where no block of the bundle is empty | A hole can also be some of a block's rows, and the count says no more of that |
| Migrate the stamps that counts earned | Runs, retractions and surveys all hold copies. A new name for the stamp does the same: the old one now means "ask the census" |
| Keep what `--replace` carried over from `--blocks` | It was stored in the same field as the counts, and rested on equal numbers of rows, which is a guess |
