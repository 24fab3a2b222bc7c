# Both buckets went back together

- **Found by:** The project's own list of assumptions.
- **How it showed:** With every node stopped, both buckets were put back to an earlier moment. The cluster started, and
  served the older rows.
- **Cause:** Nothing outside the buckets remembered the newer state.
- **Fix:** Each catalog and scheduler keeps [notes](../restores.md#a-third-place), and halts on a state that lacks them.
- **What is left:** The node that takes over has no notes of the lost time: it is a new machine, it was only a standby,
  or its disk went back too, as when a whole `up` folder is restored. If no node has them, every byte that the cluster can
  read equals that of one which was stopped at the earlier moment. That one must start, so no check can refuse this one.
- **Test:** `revocation::both_buckets_going_back_together_halts_and_revives_no_token`. The rest is a
  [stated assumption](../../docs/concepts/promises.md#assumptions).
- **Cost:** A small synced write each second in which the state changes. Restoring both buckets on purpose needs
  `accept_older_state`.
