# A commit that was held up trusted an old look at its file

- **Found by:** An independent test of the paged state.
- **How it showed:** A rollback's reading outlasted its request, the next tries were lost, and the store lost the file meanwhile. Half a minute later that file replaced sound rows, and the command exited 0.
- **Cause:** Only the looks made ahead of a commit had an age. One that a request had begun counted for an hour.
- **Fix:** There is one kind of look. A job's count for 2 s from the end of the last, and are then repeated. A slow one that turns out too old doubles that time for its job, or it could never commit at a slow pace.
- **Test:** `a_commit_that_is_held_up_does_not_rely_on_what_its_last_try_began`, `a_slow_file_is_found_even_if_its_commits_tries_are_a_minute_apart`.
- **Cost:** A file that takes over 5 s to read is read up to six times if its commit's tries are a minute apart.
