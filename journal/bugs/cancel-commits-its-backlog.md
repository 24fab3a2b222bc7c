# A cancelled run went on committing for half a minute

**Found by** a review of [the longer backlog](../every-turn.md).

**It showed** behind a choked catalog, where slots get 30 s ahead. A cancel waited for all of those jobs, and up to 90,000 more bundles were overwritten meanwhile.

**Cause.** Every sealed job was taken to need an outcome. Only one that may have been sent does.

**Fix.** A cancel withholds the jobs that this scheduler has sealed and never sent. They become pending in the write that ends the run. A resume or a takeover before that finds them still sealed, and sends them.

| Not chosen | Why |
|---|---|
| Send a cancelled run's jobs first | It gains nothing if all the backlog is that run's, and overwrites as much |
| Unseal them at the cancel | A resume of a run that is still in memory would have to rebuild its scan, digests and stages |
| End the run with them sealed | A resume could not hold them back for the shrink guard |

**Tests.** `a_cancel_commits_no_backlog_and_a_resume_makes_it_again`, `a_resume_or_a_takeover_before_a_cancelled_run_has_ended_keeps_its_backlog`, and the simulator, which must reach `CommitWithheld`.

**Cost.** A resume computes those bundles again. A backlog that was inherited in a takeover may have been sent, so a cancel still waits for that.
