# The copy of a refused request acts later

This is open.

**Found by:** An independent test of the clients.

**How it shows:** A submit, `resume` or `close` is refused, and a copy of it arrives once the reason has passed. The copy of a `drop` or an
import is refused for what the first did. The copy of a withdrawal takes a later submit of that ID.

**Cause:** Nothing records a request's answer, and a withdrawal does not name its reservation.

**What was tried:** Each changing request carries a key, and the node stores its answer under that key before sending it. That is written
but not tested, and is in the history only, in the commit "Draft receipts for requests". The web page already sends such a key.

**Test:** `crates/rebundle/tests/cluster/known_issues/requests.rs`, expected to fail.
