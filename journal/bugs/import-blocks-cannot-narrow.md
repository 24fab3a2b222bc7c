# `import --blocks` could only widen

Found by an independent test of imports. `--blocks` named the blocks of a sparse file, and a run still emptied a bundle
outside them.

**Cause.** Its ranges were added to what the files were guessed to cover.

**Fix.** They replace it. A file whose first or last row lies beyond them is refused, since runs would pass over those
rows.

**Test.** `blocks_that_are_named_replace_every_guess`. It fails on 0.2.0.

**Cost.** Whoever named only a hole must now name all blocks, or append.
