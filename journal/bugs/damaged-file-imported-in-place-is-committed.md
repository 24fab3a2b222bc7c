# A file that was imported in place and then damaged was committed

- **Found by:** An independent test of imports, for uploads. Its fix left this case.
- **How it showed:** A bit flipped on the store's disk, in a file without page checksums. A run committed the wrong
  value.
- **Cause:** The import read only footers, and so recorded no checksum of the rest.
- **Fix:** It reads each new file whole. The catalog does so for a caller that gives no checksums. A later import keeps
  those of a file whose ETag is unchanged, since reading it again would record the damage. An ETag would not do instead:
  it is no checksum of a file in parts, nor of the ranges that a run reads.
- **Test:** `damage_to_a_file_that_was_imported_in_place_fails_its_bundle_until_it_is_mended`.
  Seen to fail without the fix.
- **Cost:** A first import in place reads every byte of the source, where it read footers. Runs read whole column chunks
  of it. A source of an earlier release has no checksums until it is imported again.
