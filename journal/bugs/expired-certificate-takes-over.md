# A node with an expired certificate took over

- **Found by:** An independent test of the operator's tools.
- **How it showed:** Nobody could reach it, and the standby never got the role.
- **Cause:** Only the key was checked against the certificate.
- **Fix:** It halts at start. One that expires while it runs is not noticed.
- **Test:** `http::an_expired_certificate_halts_and_an_authoritys_key_stays_in_its_file`. It fails with the fix switched
  off.
- **Cost:** None.
