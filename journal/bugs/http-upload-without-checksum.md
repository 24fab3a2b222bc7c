# An upload without a checksum was never checked

- **Found by:** An independent test of imports.
- **How it showed:** An HTTP caller named none, a bit flipped on the way, and the wrong value was committed.
- **Cause:** The import never compared the object with the digest in its key.
- **Fix:** It does, for each upload that comes without the checksums of its columns. Requiring `checksums` was tried
  first, and broke programs that follow 0.2.0's manual.
- **Test:** `an_upload_without_a_checksum_is_imported_only_if_it_has_its_digest`. Only the first reproduction shows the
  bug itself without the fix, and it now passes.
- **Cost:** The catalog reads such a file twice, and its digest must be true.
