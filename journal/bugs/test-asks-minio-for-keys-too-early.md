# A test asked MinIO for temporary keys too early

**Found by:** A full run of the tests on a busy machine.

**How it showed:** `temporary_keys_serve_nodes_slots_uploads_analysts_and_iceberg_readers` got a 400 for its first `AssumeRole`, under a
second after MinIO had started. No node had started yet.

**Cause:** The harness waited only until MinIO stored an object. Most likely its identity service was still starting; the
reply's body was not kept.

**Fix:** The harness waits until MinIO hands out keys.

**Test:** That test. The failure could not be forced.

**Cost:** None.
