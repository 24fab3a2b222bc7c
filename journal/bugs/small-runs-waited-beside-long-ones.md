# Small runs waited beside long ones

**Found by:** The main job on 800 slots, beside which one small run took 87 s. That run was not traced.

**How it showed:** In virtual time, 64 bundles took 18 s beside a store's queue. With one stalled task, 20 bundles took 81 s.

**Cause:** The small run's own window closed on a queue that others had made. And only idle slots ran second attempts, while a long run leaves none idle.

**Fix:** Small runs may have a quarter of all that is under way. Their second attempts go before a long run's work.

**Tests:** `a_small_run_gets_slots_and_room_while_pieces_fill_both` and `a_small_runs_stalled_task_is_backed_up_though_a_long_run_wants_every_slot`.

**Cost:** Long runs queue no task ahead while such an attempt finds no worker.
