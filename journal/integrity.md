# Checksums, write-once files, and who can reach the state

A review put a proxy between the nodes and MinIO. One flipped bit in a data PUT committed three wrong
rows, and one in the catalog's log halted the next catalog. A PUT that was delivered twice under
SSE-KMS gave a committed file a new ETag, so reads and a rollback failed. A revoked analyst's signed
address still overwrote a live source. A worker's key could write the state.

## Which checksum

The comment in the client said that data files carry their own checksums. They did not.

CPU seconds for each GB, over 5 MiB in pieces of 128 KiB. The best of five, on a loaded machine.

| Checksum | Cost | Verdict |
|---|---|---|
| MD5, as `Content-MD5` | 1.89 | Every store knows it, but it would add a sixth to the dozen |
| SHA-256, as a header or a signed payload | 0.65 | 6% of the dozen |
| **CRC-64/NVME** | 0.023 | Chosen for uploads |
| **CRC-32** | 0.021 | Chosen for pages, as Parquet prescribes |
| XXH3 | 0.046 | Was there already, in the job's record. No store verifies it |

The client's own CRC-64/NVME covers every PUT and part with one setting. The store's refusal is a
400, which the client does not retry, so the transport turns it into an error that it does.

A store that does not know the algorithm ignores the header. So catalogs, schedulers and `init` send
one body that differs from its checksum, and halt if it is stored.

Page CRCs cover what the upload's checksum cannot: the way back, and the time at rest. The `parquet`
crate, which writes our nested columns, has no option for them, so its pages get new headers. Page
headers and the footer have no CRC in Parquet, so the catalog records the footer's. `verify` checks whole files.

Both run over compressed output. The dozen writes 7 GB in 76 CPU seconds, so together they add 0.3 s,
or 0.4%, and would add 1.2% to a path three times as fast. That is computed from the table, not
measured on a run. A page grows by up to 6 bytes. The stand-in spends another 0.023 s a GB.

## A late PUT under KMS

| Option | Verdict |
|---|---|
| Pin our own files by size and checksum, not ETag | S3 has no `If-Match` on a checksum, and ranged reads do not return one. Records would change too |
| **`If-None-Match: *`** | Chosen. No extra request, unless a PUT loses to its own copy; then one HEAD gets the ETag |

A multipart upload needs nothing: its ID can be completed once. The data bucket now depends on the
conditional PUT, so it is tested at start as the state's is.

## Signed addresses

| Option | Verdict |
|---|---|
| A shorter life | Leaves a window, and breaks slow uploads |
| No address for a file that is live | One given out before the import registered the file still works |
| A new key for every request | Unchanged files would be sent again, and the same hole stays open |
| **Sign `If-None-Match: *` and the checksum** | Chosen. The address can only create, and only that content |

Importing again used to repair a damaged upload by overwriting it. Now the file goes under the next
digest up, and later imports start at the place that the source lists. That needed no new record. A
version that lists the damaged file stays damaged.

An HTTP caller that names no checksum gets an address that binds none. The catalog cannot derive
one from the XXH3 in the key. Keys made of MD5 would allow that, but every source would be uploaded again.

## The state

Comparing settings cannot tell what a key may do: two keys can be one user's, and one bucket can have
a policy for each prefix. So `init` writes an object under `state/`, and tries to read and overwrite
it with the workers' and the analysts' keys.

A cluster that shares its state already only warns, and adds no analyst. Halting it would make the
upgrade wait for a new bucket, and would take nothing back. `allow_shared_state` turns all three off.

Under `up` the state bucket gets a new key, and the old one, which workers and the operator hold,
loses its right to it. No object moves.
