# The 21 traps

Our study of other systems' commit designs lists 21 ways in which they lost or doubled data. This
page gives, for each, the test that would show it here, or the reason why it cannot occur.

Tests are named as `crate: test`; `cargo nextest run NAME` runs one. Those of `rebundle` use real
processes. "The simulator" is `sim: every_promise_holds_and_every_rare_path_is_taken`. It fails unless
the paths named in brackets were taken, so it cannot pass by never meeting the case.

One test that the study asks for does not exist: a real power cut (trap 20). The order of the
system calls that it would depend on is tested.

## Settling

**1. "Not found" taken as failure.** An ask that overtakes its commit is answered `open`, which
settles nothing.
- `rebundle: a_commit_delayed_past_an_ask_changes_nothing_when_it_arrives`
- `catalog-core: an_ask_that_overtakes_its_commit_is_open_and_settles_nothing`
- `sim: open_taken_as_failure_is_caught` switches the mistake on.

**2. Cleanup after an ambiguous error.** Only the catalog deletes, and only by its own records. No
error that the scheduler sees leads to a delete.
- `rebundle: gc_collects_what_was_replaced_but_not_what_is_unresolved`
- `catalog-core: an_outcome_that_is_not_durable_condemns_nothing`
- The simulator collects all the time, while replies to applied commits are lost or refused
  (`reply_dropped`, `request_refused`, `write_of_unknown_fate`), and judges each delete.

**3. Duplicate check outside the commit.** The recorded outcome is read in the swap's transaction.
- `catalog-core: copies_of_a_commit_that_race_make_one_swap_and_all_say_committed` holds both copies
  until each has passed the first look.
- The simulator releases held originals after a takeover (`request_outlived_its_scheduler`).

**4. Conflict with one's own retry.** A repeated commit gets the recorded outcome.
- The test of trap 3: three copies, three times `committed`.
- `rebundle: a_duplicated_commit_is_swapped_once`

**5. Fence checked before the recorded outcome.**
- `catalog-core: a_resend_is_still_committed_after_a_newer_run_took_the_bundle`
- `sim: run_order_checked_before_the_recorded_outcome_is_caught` switches the mistake on.

**6. ID changes on restart.** A job's ID is its run, bundle and generation, and is durable with its
manifest before any commit leaves.
- `scheduler-core: a_closed_connection_or_a_takeover_makes_sent_commits_unresolved`
- `sim: a_commit_sent_before_its_manifest_is_durable_is_caught`

**7. One ID, different data.**
- `catalog-core: another_manifest_under_a_known_id_is_rejected`
- `model: a_table_has_one_spelling`

**8. "Already exists" taken as success.** There is no such answer: a resend gets the job's outcome,
whichever that is.
- `catalog-core: only_a_recorded_failure_permits_a_successor` tries a successor of an open, a failed
  and a committed job.
- `scheduler-core: only_a_recorded_failure_starts_a_generation_and_generations_are_capped`

**9. Outcome forgotten.** Nothing deletes an outcome, not even the purge of its table.
- `catalog-core: an_outcome_outlasts_history_collection_and_restarts_which_read_none_of_it`. It has
  2,500 later commits, not 42,000: there is no window whose size could matter.
- `catalog-core: a_dropped_table_goes_after_the_retention_time_but_its_outcomes_stay`
- The simulator asks about every job again at the end, at least 40 days on.

## Stale writers

**10. Zombie attempts.** Workers cannot commit, and a task's ID has its scheduler's epoch in it.
- `scheduler-core: a_worker_that_wakes_after_its_lease_cannot_undo_a_newer_run`
- The simulator adds takeovers (`zombie_uploaded_under_newer_run`), and fails if an ID repeats.

**11. Late message hits the next transaction.** Every commit names its job and generation, and every
open its submit.
- `scheduler-core: late_lost_and_doubled_messages_change_nothing_twice`
- `catalog-core: a_late_copy_cannot_open_a_refused_run_but_a_new_submit_may_take_its_id`
- The simulator replays requests and replies up to 40 s late, to whichever process then has the role
  (`request_outlived_its_catalog`, `reply_outlived_its_scheduler`, `later_generation`).

**12. Worker death taken as commit failure.** The commit is the scheduler's, so a worker's death says
nothing about it. The scheduler's own death between commit and report is the test of trap 6, which
counts one lease.
- `rebundle: after_kill_9_of_the_whole_cluster_a_run_goes_on_and_redoes_no_committed_bundle`
- The simulator fails if a job is leased once its commit has been sent.

**13. Shared staging names.** A key holds the table, the job and the task, and no clock reading.
- The simulator fails if any key is written twice (`backup`, `jump_wall_clock`).
- `worker: every_attempt_starts_at_most_once_and_ends_exactly_once`

## The swap

**14. Empty output.**
- `rebundle: a_rerun_with_no_rows_empties_its_bundle_and_leaves_the_neighbours`
- `catalog-core: a_missing_file_fails_its_job_only_after_seconds_and_holds_up_no_other`

**15. Swap in several steps.** There is one step. A partition is one record that lists all its files,
written in one batch with the outcome.
- The simulator checks that after each batch, with crashes between any two
  (`committed_from_several_attempts`, `write_lost_in_crash`).
- `node: batches_apply_in_order_and_outlive_the_process`, for the real state store.

**16. Cleanup hits live work.**
- `catalog-core: without_grace_open_jobs_and_other_runs_keep_their_files`
- `catalog: gc_takes_garbage_and_spares_open_jobs_on_the_stand_in`, and `..._on_minio`, for unfinished
  multipart uploads.
- `sim: collecting_an_open_jobs_files_is_caught` switches the mistake on.

## The store

**17. GC reopens a log slot.**
- `node: paused_writer_acknowledges_nothing_after_takeover_and_compaction`, on the real SlateDB.

**18. Conditional PUT loses to itself.**
- `node: create_if_absent_knows_its_own_retry_and_retries_a_409`
- `node: lost_put_replies_lose_no_write_and_end_no_term`, for the state's log and the lease.

**19. 409 is not 412.**
- `node: create_if_absent_knows_its_own_retry_and_retries_a_409`

**20. Library defaults.** `object_store`'s local backend is not used. The stand-in syncs the file and
its folder before it answers (`crates/store/src/bucket.rs`).
- `rebundle: strace_shows_the_store_syncing_file_and_folder_before_each_answer` watches the real
  process's system calls, with each sync slowed, for a create, a replacement, a multipart upload and
  a delete. It fails without either sync.
- `columnar: a_slow_store_holds_a_writer_to_its_budget` measures the heap while uploads stall.

**21. Backpressure blocks control traffic.** Table data never passes through the worker's process or
its link. Each slot is a process with its own connections to the store.
- `engine: a_store_that_takes_nothing_suspends_the_function_and_is_no_hang`: the function stands
  still, and its reports go on.
- `engine: a_far_slower_member_is_unshared_and_the_rest_finish`, for runs that share a scan.
- `worker: endless_printing_does_not_flood_the_link`, for the one thing that does share the link.
