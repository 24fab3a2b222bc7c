# The example succeeded for an undone run

Found by an independent test of the clients.

**How it showed.** `drive_run.py`, retried after a rollback, exited 0.

**Cause.** It never asked `GET /undone/{run}`.

**Fix.** It asks when it attaches to an ended run, and exits 1.

**Test.** `the_python_example_rides_out_a_takeover_and_is_safe_to_retry`.

**Cost.** One more request.
