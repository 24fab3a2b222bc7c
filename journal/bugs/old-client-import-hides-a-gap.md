# An old command's import hid a gap

- **Found by:** An independent test of the operator's tools.
- **How it showed:** A 0.1.0 command imported a folder that lacked a file, and a run then erased those blocks.
- **Cause:** No request said which release sent it.
- **Fix:** Every link and request names its release, and both ends refuse another, or none. Plain HTTP callers name none
  either, so old commands are known by their first request: `GET /api/v1/node` with `Accept: */*` and no `User-Agent`.
  Changing that answer's shape would have broken monitors instead.
  Beside that, the catalog infers for itself which blocks are known, unless the caller passes `vouch`.
- **Test:** `releases::only_its_own_release_gets_a_link_or_finds_a_node`. It fails with the fix switched off.
  So does `an_http_import_is_unsure_of_what_its_files_do_not_vouch_for`.
- **Cost:** A program that asks for `/api/v1/node` with just those headers must add a `User-Agent`.
