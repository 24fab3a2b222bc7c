# A restored data bucket was refused

- **Found by:** An independent test of the operator's tools.
- **How it showed:** Files came back with other ETags, and `query` and runs refused them all.
- **Cause:** A file was known only by its ETag.
- **Fix:** A target's file is named with its checksum, and an upload's key holds its digest. On a changed ETag a reader
  or the catalog reads the file, and takes the new ETag if the bytes are right. Rewriting the records was rejected,
  since jobs, versions and listings all hold ETags.
- **Test:** `reading::files_that_were_restored_under_other_etags_are_sound`. It fails with the fix switched off. It
  replaces one that expected `verify` to fail. A wrong ETag on a sound upload is no longer a lie, so `imports::listings`
  now gives a wrong checksum with it.
- **Cost:** Each process reads such a file once more, until it is rewritten. Sources imported in place must be imported
  again.
