# Replies that all came 40 s late were never heard

Found by an independent test of the core.

**How it showed.** The run never ended, though the catalog answered every request.

**Cause.** A control request goes again every 2.5 s, and only the last 16 were remembered.

**Fix.** Every second request is remembered twice as long, every fourth four times, and so on. A larger constant would
only have moved the limit, and a longer wait between tries would have slowed the recovery from a lost reply.

**Test.** `a_run_ends_however_late_every_reply_is`.

**Cost.** None.
