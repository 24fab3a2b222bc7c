# A node with an expired certificate took over

- **Found by:** An independent test of the operator's tools.
- **How it showed:** Nobody could reach it, and the standby never got the role.
- **Cause:** Only the key was checked against the certificate.
- **Fix:** It halts at start. See also [one that expires later](expired-certificate-keeps-the-role.md).
- **Test:** `http::an_expired_certificate_halts_and_an_authoritys_key_stays_in_its_file`. It fails with the fix switched
  off.
- **Cost:** None.
