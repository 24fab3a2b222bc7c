# Half written latest rows were totalled and published

- **Found by:** An independent test of refresh.
- **How it showed:** Keys were missing after a stopped run of a copy of latest rows, or a stopped refresh of a join to them. A total counted them so, and `publish` put such a table over a sound one.
- **Cause:** Only the refresh of a bundled copy was watched, and only for runs that read it whole.
- **Fix:** Any run counts, and a join that follows a total does too. `publish` asks the same question. A run of some blocks records the others that it found stale in a source whose rows move.
- **Test:** `refresh::moved`
- **Cost:** Each open follows its bundled sources back to their imports. Joins [came later](partial-run-of-a-join-or-rank-doubles-keys.md).
