# A denied file of a source held its run for ever

**Found by:** An independent test of recorded bugs.

**How it showed:** The store listed a file and answered 404 for it. The run never ended, and nothing named the file.

**Cause:** Every reader but the catalog took a lasting denial for an outage.

**Fix:** `rebundle_s3::get` asks for another object of the bucket before it gives up, and `ErrorKind::Denied` tells every reader
the result. The bundle fails, names the file and can be resumed.

**Test:** `a_source_file_that_stays_denied_fails_its_bundle_by_name_and_the_run_can_be_resumed`.

**Cost:** A denial of over 90 s needs a `resume`. If a source's bucket gives none of the file's neighbours, it is still an outage.
