# A run was released before a failed bundle had been compared

- **Found by:** An independent test of the known issues.
- **How it showed:** The other bundles committed. After a resume the comparison failed, and the table stayed mixed.
- **Cause:** A trial ended once no finished bundle was left to try.
- **Fix:** A run stops with its results held back if a watched bundle has failed.
- **Tests:** `a_run_commits_nothing_while_a_bundle_that_is_to_be_compared_has_failed`.
- **Cost:** Its sound bundles wait for the resume.
