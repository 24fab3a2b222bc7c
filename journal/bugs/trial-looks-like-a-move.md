# A trial that shares the original's notes looks like a move

No fix is possible for this part. These two tests in `crates/node/tests/node/places.rs` make the same calls in the same order:
stop the cluster, copy its buckets, start on the copy with the same `notes_dir`, revoke an analyst, and start on the first buckets again.

| Test | The operator meant | The last start must |
|---|---|---|
| `a_return_to_the_store_that_a_cluster_has_left_halts_and_revives_no_token` | A move, and then an old settings file by mistake | Halt, or it serves a revoked analyst and loses confirmed changes |
| `known_issue_a_trial_that_shares_the_notes_and_makes_a_change_halts_the_original` | A trial | Serve |

That node has the same settings, notes and buckets in both, so it does the same in both. It halts, which `accept_older_state` ends.

The pair does not cover [a trial in which nothing was changed](tried-backup-halts-the-original.md), which is mended, nor
[a trial whose `catalogs` name the original's](trial-started-again-closes-runs.md).
