# A staged file that is listed but denied blocks its job for good

Open, with no test yet. Seen at f5b7d2e7 [on 800 slots](../scale.md#what-f5b7d2e7-did-on-800-slots).

An overloaded MinIO left one uploaded file on both of its drives and in listings, but answered 404 to HEAD and GET. Its bundle stayed unresolved for 15 minutes, through a
takeover of the catalog and a restart of the store. `cancel` did not end the run, `status` said "waiting for the catalog", and the cause is logged only at debug level.
Seconds after the file was removed from the drives, the job failed and the run could end.

`rebundle_s3::get` takes the denial of a listed object for an outage. The catalog sees `Sighting::StoreError`, which `judge_file` leaves unchecked without limit.

Proposed, not built: give this denial a sighting of its own, and count it as a miss for a staged file, so that the bundle is redone. Unlike a committed file, it can be made again.
