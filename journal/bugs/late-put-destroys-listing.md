# A source's list of files was lost or damaged

- **Found by:** Independent tests of the store and of the operator's tools.
- **How it showed:** In four ways. A late copy of its PUT destroyed it on MinIO, and runs on that source were refused.
  A flipped bit took a file out of it, and a run emptied that bundle. A copy that was no longer JSON held a run for
  ever. And a MinIO node that had just restarted denied it for longer than the scheduler waited, which failed the run.
- **Cause:** The list was an object with no checksum, which every catalog overwrote.
- **Fix:** There is no such object. The scheduler asks the catalog ([listings](../listings.md)).
- **Test:** `lost_files::a_run_needs_nothing_of_the_data_bucket_but_its_sources_files`. The first reproduction waits
  for the PUT, which is no longer sent, so this test replaces it. It also replaces
  a test of a lost listing: that run must now succeed. A reviewer who did not make that change found it as strict: it
  requires that no such object is written, restarts every node, and compares the rows of an old run and a new one.
- **Cost:** A scheduler that takes over while no catalog is up hands out no work until one is.
