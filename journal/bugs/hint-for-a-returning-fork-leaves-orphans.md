# The hint for a returning fork left orphans in the folder

**Found by:** History 70 of the generated histories of following.

**How it showed:** A fork came back among shards. The follower's hint, taken as it was given, was refused: "the files have rows of block 969 that the source lacks".

**Cause:** It imports the whole folder, and did not ask to move away the orphans of earlier reorgs. The test's operator hid that, by also deleting sound files, which the source still read.

**Fix:** The hint names all files with orphaned rows. The test's operator moves only what the hint names.

**Test:** Seed 70 of `a_followed_source_has_the_true_chain_whatever_its_exporter_does`.

**Cost:** None.
