# Requests that arrive late

The black-box test found two faults of one kind. A request's first try was held up in the network,
arrived long after its retry, and undid later work: a revoked token came back (3c31f66), and an import
outlived a drop (eb7025b). So we went through every write, and asked what a copy of it does after any
later sequence of operations.

## What was wrong

The first seven failed as cluster tests (`late_requests.rs`) before 1061464 fixed them. The last two
are unit tests, which make `init`'s write a second time.

| Late | After | Did |
|---|---|---|
| `drop t` | Its repetition, and a run that made a new `t` | Dropped the new table |
| `drop t` | A run that wrote more of the same `t` | Dropped that run's rows |
| `publish draft --as live` | Its repetition, and a new `draft` | Published the next draft |
| `publish wrong --as live` | `publish right --as live` | Replaced the right table |
| `user revoke ada` | Its repetition, and `user add ada` | Revoked the new analyst |
| `user add ada` | Its repetition, and `user revoke ada` | Listed her again, with a token that nobody had |
| `faults --drop-reply 1` | Its retry, and `faults --clear` | Brought the faults back |
| `init`'s PUT of `tokens.json` | A token's replacement | Brought back the first tokens, and dropped all others |
| `init`'s PUT of a lease | A node's claim | Took the serial back, which halts the node |

Sending a request only once, as the client did for `drop`, `publish` and users, does not help: the
person repeats it.

## One guard

| Option | Verdict |
|---|---|
| The table's ID | Misses a run that wrote to the same table since. Needs a made-up ID for a free name, and two values for `publish` |
| ID and version, as imports had | Misses a table that is published away and back, and an import that changed nothing. Every commit raises the version, so a busy table could not be replaced |
| A key for each request, remembered | Stops a copy of a retry, but not a request that a person repeated under a new key |
| **One counter, and for each name its count at the last change** | Chosen. One number serves both names of a `publish`, and free names. Changes to other names refuse nothing |

Only the last was built. It is spelled `?revision=N`, as orders already were. A name's record is never
deleted, like a run's. Analysts are in one object that every node reads, so it keeps only the last
1,000 changes, and refuses an older revision.

- An edit that is refused, or changes nothing, raises the revision too. Otherwise a `drop` that was
  refused on its second try could still be carried out by its first.
- A copy that is too late raises nothing, or it would refuse the next honest request.
- The catalog is not told of a resume, so a run's end counts as well as its opening.

## Every write

"Read" means that the code was read and no test was added.

### HTTP

| Write | A late copy is stopped by | Checked |
|---|---|---|
| Submit, rollback | The run ID is never forgotten, so it attaches. A first try is [ordered by its reservation](submit-order.md) | Test |
| Cancel, resume, close | The run's revision. Closing is final | Test |
| Import, publish, drop | The names' revision | Test |
| `PUT /faults` | Their revision | Test |
| Add, revoke an analyst | The name's revision, checked again in each round of the conditional PUT | Test |
| `POST /uploads` | Nothing: it only holds files, for seven days at most | Read |
| `POST /gc` | Nothing: it does what the background pass would | Read |
| Sessions, dry runs | They store nothing | Read |

### Links

These were read, and the simulator drives them all.

| Message | A late copy is stopped by |
|---|---|
| Open | Its recorded answer, a refusal too, under the submit's ID |
| Commit | The job's recorded outcome, and the order of runs |
| Close | It is final, and an opened run's ID is never used again |
| Describe, ask | They change no table or job |
| Hello | A connection older than the worker's last is closed |
| Lease, split, revoke, results, endings | They are in order on one connection, and name a task whose ID never repeats |

### The store

| Write | A late copy is stopped by | Checked |
|---|---|---|
| `tokens.json`, by `user` and `token` | `If-Match`, and a serial that keeps an ETag from returning | Test |
| A lease's renewal or claim | The same | Read |
| `init`: tokens, leases | Created only if absent | Test |
| `init`: the bucket's identity | Created only if absent | Read |
| Probes | Their content means nothing | Read |
| SlateDB's log and manifests | Created only if absent. Fences are never deleted, and boundary files guard collected manifests | Read, in our settings only |
| SlateDB's tables and deletes | Names are never used again | Read, likewise |
| A worker's file, or multipart completion | Created only if absent, or by one upload ID. If it was collected, a later sweep takes it again | Test, of the PUT |
| An upload for `import` | Created only if absent | Test |
| Iceberg manifests and lists | A random name, written once | Read |
| `vN.metadata.json` | Created only if absent. One that returns after its delete is behind the hint | Read |
| `version-hint.text` | `If-Match`, on content that only rises | Read |
| Deleting an upload | The same content gets a new serial in its key | `catalog-core`'s `uploads.rs` |
| Deleting data files and listings; aborting multipart uploads | Garbage is so for a reason that cannot be undone | Read |
| Deleting Iceberg metadata | A generation reuses files only from the one before it | Read |

## What is left

- **A state that is restored from a backup** takes its revisions back with it.
- The black-box test strands `PUT` and `POST`, but not `DELETE`.
