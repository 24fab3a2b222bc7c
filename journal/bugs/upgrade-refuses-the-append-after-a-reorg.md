# After the upgrade, a folder with orphans could not be appended

**Found by:** An independent test of imports and reorgs.

**How it showed:** If 0.6.0 had retracted two files at once, each later append of their folder was refused.

**Cause:** That release did not record which files were partitions, and all were taken to be.

**Fix:** They count as such only if two ended together, or the source has shards or partitions in those blocks or the 1,000 before. Others are passed over once their blocks have rows, as in 0.6.0.

**Tests:** `an_earlier_releases_files_are_shards_only_where_something_shows_it`.
