# An older join does not say which of its sources was sure

**Found by:** The fix for [a doubt that moves](doubt-moves-to-a-joins-other-source.md).

**How it showed:** Only in a test. 0.4.0 had joined a dense source with a sparse one. The dense one was imported with a short hole, its
earlier version expired, and some other source was sure of those blocks. The first rerun erased the table's rows there.

**Cause:** Earlier releases did not record each source's unsure blocks, and an import's own go with its version. 0.1.0 recorded no
version at all.

**Fix:** An input whose files are gone is [unknown](../censuses.md), and no unsure source replaces it.

**Test:** `an_unknown_input_gives_way_to_its_own_source_where_that_is_sure_or_to_one_that_vouches`.

**Cost:** A sparse source that was exported anew needs `import --blocks` once.
