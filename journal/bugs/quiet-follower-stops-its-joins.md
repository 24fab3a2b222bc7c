# A quiet follower stopped its joins for good

**Found by:** An independent review of the follower, before its release.

**How it showed:** After another import's reorg, a filtered exporter had nothing to write again. Its joins never went on. Where the follower did try to end the doubt, a refusal of that import made it exit 2.

**Cause:** Only a second file of the doubted blocks ended the doubt, by a `--from-block` that the source did not need.

**Fix:** [The exporter's next file ends it](../doubts.md#imports-with-hashes-where-they-are-quiet), in the same commit. Blocks that are written twice end it by an import of no files, whose refusal is only a remark.

**Tests:** `a_quiet_file_that_is_written_only_once_stops_its_joins_until_the_next_one`, which replaces a known issue's test.

**Cost:** Joins wait for one file. They rest on the exporter writing a reorg's rows again, as the follower's source does.
