# Access that ends with the token

Every analyst held `read_only_store`, from their connection file and from each Iceberg load. Revoking one
ended their runs, and left them every table. And the tokens live in the state bucket, so restoring a backup
brought back all that had been revoked since. The manual admitted both.

## Reads

The manuals of 0.1.0 and 0.2.0 have analysts paste `store`'s endpoint and keys into Trino, DuckDB and Spark. So whatever
replaced the key had to be an endpoint and a pair of keys that last.

| Option | Verdict |
|---|---|
| Replace the shared key at each revocation | S3 has no call for it, and all other analysts' files would break |
| Short-lived keys from STS | They last 15 minutes at least, not every store has it, and they cannot be pasted anywhere |
| Iceberg's remote signing | Every engine must implement it, and plain S3 clients cannot |
| An endpoint that redirects to signed addresses | Spares the catalog the bytes, but S3 clients need not follow such a redirect as it stands |
| **An endpoint that passes reads on** | Chosen, and the only one built. Any S3 client works unchanged |

Every catalog serves it, standbys too, on its usual port. `s3s` checks the signature, and the request goes on
to the store signed with `read_only_store`, so that key still says what analysts may read. A signature cannot
be checked against a hash, so an analyst's secret is derived from their token's hash, of which the access key
shows only half.

The cost is that those bytes cross a catalog, at 0.7 CPU seconds a GB, and compete with its commits. `user add --direct` keeps the old way
for an engine that reads too much, and analysts from before 0.3.0 count as such.

## Reads that pass the catalog by

So the gateway is now only for clients that can do no better.

| Option | Verdict |
|---|---|
| A 307 for everybody | Not built. A client that follows it keeps the first signature's `x-amz-` headers, or signs again with keys that the store does not know |
| **A 204 with a signed address, for a client that asks** | Chosen for our own commands. It costs a round trip to a catalog for each read |
| The same, with each file's address kept for a while | Not built. It saves those round trips, but a revoked export would go on |
| **Keys in the Iceberg load, for a reader that asks** | Chosen where the store has keys that end: an analyst's own under `up`, or a role's for 15 minutes, which is the least that STS gives |
| Iceberg's remote signing | Not built. It would serve Spark on a store without STS |

A read that the store refuses, or answers with 404, is asked of the catalog again. That keeps its confirmation of a 404, and serves an analyst who
cannot reach the store. `an_analysts_commands_and_iceberg_readers_take_no_byte_from_a_catalog` holds the counter at zero. The renewal of a role's keys
is tested over HTTP against a mock of STS, and with no Java reader.

## Backups

| Option | Verdict |
|---|---|
| Tell the operator to keep the tokens' objects | A restore is for when the bucket is lost |
| End every token when a restore is accepted | Every node and analyst would need a new file, in the middle of an outage |
| Keep the tokens in the data bucket | Workers could forge them |
| **Keep only the revocations there** | Chosen. They can only take rights away |

A revocation changes the tokens, and then writes an empty object under `revoked/`. A node lists those
whenever it reads tokens that it has not seen, and writes them back without the revoked ones. Its
[notes](restores.md#a-third-place) have them too.
