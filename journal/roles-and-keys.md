# Roles and keys

**Problem.** Reading the client against AWS's documents showed that STS gives 400 for errors that pass, which halted a
node. Each client in each slot also fetched its own keys, so a fleet that started would cause such errors. Nothing here
has run on AWS; [the docs](../docs/guides/amazon-s3.md) say what has run on mocks.

## How slots get keys

| Option | Requests for keys | Verdict |
|---|---|---|
| Each client asks | One for each slot and bucket, and each check and inspection | The fault |
| The worker sends keys when they change | One | `object_store` does not say when they expire, so the worker would have to poll, also when idle |
| The worker serves them on a loopback port | One | Any local process could ask |
| **A slot asks over its pipe** | One | Chosen. A slot keeps them for 10 s, and no longer inherits `AWS_*` |

An inspection for an analyst is lent only the analysts' role, never the keys that assume it.

**What failed.** At first a request fetched keys itself, under a lock. The check of a bucket's identity sets one read aside
after 3 s and starts another, which then waited for that lock for ever. A mock that throttled for more than 3 s showed it.
The fetch now runs in a task of its own.

## MD5

SeaweedFS stores an upload whose CRC-64/NVME is wrong, and refuses one whose `Content-MD5` is. Sending both always would need
no setting, but would cost every store the [slower hash](integrity.md). So `init` tries the CRC, and records MD5 if the
store ignores it. Nodes try the recorded one at each start.

## Sources elsewhere

Following a 301 would find a region, but not a role or who pays, and an analyst could then choose where workers send signed
requests. So the operator lists each bucket. The list holds no secret, since direct analysts get a copy.
