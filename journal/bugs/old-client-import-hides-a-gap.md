# The import of an old command hid a gap

Found by an independent test of the operator's tools. The command of 0.1.0 imported a folder that lacked a file, and a
run erased those blocks.

**Cause.** It sends whole bundles, and the catalog believed them.

**Fix.** Commands of another release are refused. Beside that, the catalog infers for itself which blocks are known,
unless the caller passes `vouch`.

**Test.** `an_http_import_is_unsure_of_what_its_files_do_not_vouch_for`. Seen to fail with the fix switched off.

**Cost.** None.
