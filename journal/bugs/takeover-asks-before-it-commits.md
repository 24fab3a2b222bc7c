# After a takeover, each sealed job took two places in a request

**Found by** [the full-size run](../where-the-time-goes.md#when-both-leaders-fail), where 33,400 unresolved jobs settled at 1,400 a second, half of the choked catalog's limit.

**Cause.** A successor asked about every sealed job, heard `open` for nearly all, and then sent the commits. In virtual time that gave 1,416 a second, with 29,372 asks and 27,628 commits in 116 full requests.
Those commits also counted as sent again, so the catalog looked up every file itself.

**Fix.** The successor sends the commits at once, through the usual line and its looks. The catalog answers a commit that has an outcome with that outcome, so nothing is guessed: the job stays `unresolved` until then,
under the same ID and manifest. One that it rejects, as after a restore, is asked about as before.

**Test.** `a_backlog_that_is_taken_over_settles_at_the_catalogs_limit`.

**Cost.** A job that had committed is looked up once more, and its outcome is learnt in its turn.
