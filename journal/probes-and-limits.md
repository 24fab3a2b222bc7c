# Probes and limits for Kubernetes

A StatefulSet waits for each pod to be ready. A standby's `/ready` is 503, so a rollout would stall, and `/health` passes before the
stores are checked, so it would stop the only sound node. This was read from the code; no pod has run.

| Question | Chosen | Rejected |
|---|---|---|
| Which probe | A new `/fit`: the start-up checks have passed, and both stores answer now | Changing `/ready`, which `up` and load balancers use to find the active node. A verdict from the start alone, which a cut-off standby would keep |
| A worker's port | `worker.listen`, off unless set, plain and without a token | `listen`, since a worker that shares a scheduler's settings would take its port. A token, since workers cannot read the tokens' hashes |
| Default slots | Two thirds of the memory limit | All of it: inspections take up to two processes for every four slots. With under eight slots they can take more than that third |
| The autoscaler's metric | Work that waits for slots, and unleased inspections | Pending bundles, which would add workers while the catalog is the limit, and none for an import |
| Validator | `kubernetes-validate`, whose wheel holds the schemas | An API server in CI, which needs etcd and two more downloads. It was run once, and found nothing more |
