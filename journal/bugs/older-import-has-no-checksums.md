# A source of an earlier release has no checksums (open)

- **Found by:** A review of the fixes for damaged sources.
- **How it shows:** 0.1.0 or 0.2.0 imported a file without page checksums. A bit flips on the store's disk, and a run
  commits the wrong value.
- **Cause:** Those releases recorded no checksum that a reader of a few columns can use.
- **What was tried:** Importing the source again, without `--append`, records them. The catalog could do that itself
  after the upgrade, and check an upload against the digest in its key. That was not built: the first run would wait
  until all of the source had been read, and earlier damage to a file in place would be recorded as right.
- **Test:** `known_issues::data::damage_to_a_source_that_an_earlier_release_imported_is_not_committed`, which is expected
  to fail.
