# A staged file that is listed but denied blocked its job for good

Seen at f5b7d2e7 [on 800 slots](../scale.md#what-f5b7d2e7-did-on-800-slots).

An overloaded MinIO left one uploaded file on both of its drives and in listings, but answered 404 to HEAD and GET. Its bundle stayed unresolved for 15 minutes, through a
takeover of the catalog and a restart of the store. `cancel` did not end the run, `status` said "waiting for the catalog", and the cause is logged only at debug level.
Seconds after the file was removed from the drives, the job failed and the run could end.

`rebundle_s3::get` takes the denial of a listed object for an outage. The catalog saw `Sighting::StoreError`, which `judge_file` leaves unchecked without limit.

**Fix:** After 30 s of such denials, a job's own new file counts as damaged, and the bundle is redone. A file that is kept or put back is still waited for,
since it cannot be made again.

**Test:** `a_new_file_that_stays_denied_but_listed_is_made_again`.
