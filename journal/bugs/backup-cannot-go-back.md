# A backup was no way back from an upgrade

- **Found by:** An independent test of the operator's tools.
- **How it showed:** The documented backup was restored after an upgrade, and 0.1.0 halted on it.
- **Cause:** The upgrade raised the format in the data bucket too, which a backup does not cover.
- **Fix:** Only the state bucket's is raised. Old workers, which the data bucket's format kept out, are refused at their
  link.
- **Test:** `upgrades` checks both buckets' formats. The script that first showed it passes from 0.1.0 and from 0.2.0.
- **Cost:** None.
