# `gc` missed unfinished uploads

- **Found by:** An independent test of the store.
- **How it showed:** A worker died in an upload through one MinIO node, and `gc` through another never aborted it. It
  also kept a second, unfinished upload of a key that was committed.
- **Cause:** Asked for all uploads, MinIO lists those that the answering node remembers, and the catalog does not know a
  lost attempt's keys. An upload was judged as the file of its key was.
- **Fix:** A worker stores an empty `.begun` object before each multipart upload. Collection lists the uploads of each
  such key, aborts them once the job has an outcome, and then deletes the mark.
- **Test:** `gc_aborts_an_upload_that_the_store_lists_only_by_its_key_even_if_that_key_was_committed` and
  `a_jobs_upload_in_parts_leaves_a_mark_for_collection`.
  The first was seen to fail without the fix.
- **Cost:** A PUT, a listing and a delete for each file that goes in parts. Uploads that an earlier release left have no
  mark, and wait for the store to expire them.
