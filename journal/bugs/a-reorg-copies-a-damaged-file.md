# A reorg copied a damaged file

**Found by:** An independent test of earlier leads.

**How it showed:** `--from-block` gave a flipped bit new checksums, and a refresh replaced right values by it.

**Cause:** The earlier rows were copied by key and ETag alone.

**Fix:** The file must have its recorded checksums. An unverified one needs a proof or `declare --intact`, as for a run.

**Test:** `a_damaged_file_is_not_copied_whatever_the_options`.

**Cost:** A reorg reads the file that spans it once more.
