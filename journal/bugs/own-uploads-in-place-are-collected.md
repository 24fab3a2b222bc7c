# A source's own uploads, imported in place, were collected

Found by an independent test of imports. Uploaded files were imported again by their `s3://` address. After a drop, `gc`
deleted them.

**Cause.** The catalog tells an upload from a file in place only by the source's name.

**Fix.** The command refuses that import. Under another name the files are kept for good, as before.

**Test.** `gc_takes_the_uploads_of_replaced_and_dropped_sources_but_none_imported_in_place`. It fails on 0.2.0.

**Cost.** None.
