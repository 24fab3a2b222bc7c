# `verify` passed damage during a rerun

- **Found by:** An independent test of the operator's tools.
- **How it showed:** It read a damaged file while a rerun committed, and exited 0.
- **Cause:** It dropped the damage of each bundle whose job had changed, though a new job can keep the files.
- **Fix:** It asks whether the table still holds the file.
- **Test:** `unchanged::verify_reports_a_damaged_file_that_gets_another_job_meanwhile`. Its first form failed with the
  fix switched off, but also about every second time with it: it could damage the rerun's discarded twin of the file.
  The present form uploads no twin, and fails without the fix.
- **Cost:** None.
- **The script that showed it** holds the command's own read of the file. Workers now make that read, so the test holds theirs.
