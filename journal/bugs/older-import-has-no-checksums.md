# A source of an earlier release had no checksums

- **Found by:** A review of the fixes for damaged sources.
- **How it showed:** 0.1.0 or 0.2.0 imported a file without page checksums. A bit flipped on the store's disk, and a run
  committed the wrong value.
- **Cause:** Those releases recorded no checksum that a reader of a few columns can use.
- **Fix:** The catalog records them after the upgrade. It reads uploads before their first use, and compares each with
  the digest in its key. One that differs gets a checksum that it fails, until a sound copy is imported. Files in place
  are read in the background, since nothing could show their earlier damage.
- **Test:** `upgrades::damage_to_a_source_that_an_earlier_release_imported_is_not_committed`, with damage before and
  after the upgrade. It failed before the fix.
- **Cost:** The first use of an uploaded source waits until the catalog has read it twice. A run that begins before the
  background read has ended may not check files in place.
