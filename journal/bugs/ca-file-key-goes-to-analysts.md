# An authority's key went to analysts

- **Found by:** An independent test of the operator's tools.
- **How it showed:** A PEM file that also held the private key was copied whole into connection files.
- **Cause:** The file's text was copied, and not its certificates.
- **Fix:** Only the certificates are.
- **Test:** `http::an_expired_certificate_halts_and_an_authoritys_key_stays_in_its_file`. It was not run without the
  fix; the script that first showed the bug failed before, and passes now.
- **Cost:** None.
