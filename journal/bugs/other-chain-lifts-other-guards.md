# `--allow-other-chain` let a short export or a stale copy in

**Found by:** An independent test of the losses that the journal had left open.

**How it showed:** An edit added Base to a table of Ethereum, and read an export of Ethereum that lacked a shard. The only hint was that option, which erased a quarter of Ethereum's rows. With it, a table also moved to a copy from before a `--replace`, and lost half of its rows.

**Cause:** The rule freed every bundle in which an allowed chain came or went, and the hint left out all other reasons. The option also compared a stale source by its counts in every block.

**Fix:** The check of chains records which imports come or go in which bundles. The rule leaves just those out, judges the others as ever, and names every reason. Counts alone decide only in the blocks that a reorg has changed.

**Tests:** `imports/chains/option.rs`, and `a_source_with_values_that_its_import_has_corrected_is_refused_with_any_option`.

**Cost:** Such a run may now need a declaration too. An import that shows no chain is never left out, so give it `declare --chain`.
