# Collection

## The problem

Deleting is the one thing that the catalog cannot take back. Three of the traps in our research are
cleanups that removed live data: after "not found", after an ambiguous error, and of another job's
pending uploads. Rollback adds a fourth: a file that was garbage a moment ago can become current.
And a paused worker may upload a file at any time after its job has ended.

## What was chosen (6c4a9a6, 8327785)

**A file is garbage only for a reason that cannot be undone.** Its job has an outcome that does not
list it; or its last reference has expired; or its table is purged. A judgement from any durable
snapshot, however old, is then true for ever. So there is no grace period and no lock, and a deposed
catalog that wakes up in the middle of a pass deletes nothing that it should not.

**Expiry is a transaction, and comes first.** Each swap appends what it replaced to the table's undo
log. Expiry cuts the head of that log, and stops at the oldest version that an unclosed run has
pinned. Opens go through the same loop, so one of the two sees the other.

**References are counted on the job that staged the files.** Rollback lets several versions share
files. A count can only rise by copying a reference that exists, so zero is final.
`histories.rs` checks this against a plain model over 200 seeded histories of runs and rollbacks:
every retained version keeps every file, and in the end nothing else is left.

**Areas are swept with a doubling wait.** A run's prefix is listed when something happens to it,
then after 5 minutes, 10, and so on, 15 times. In the test, 288 passes in the first day list a
finished run 9 times.

## Options

Only the chosen design was built. The cost of the first option is what `rebundle gc` costs.

| Option | Why not |
|---|---|
| List every table on every pass | Grows with history. With 25 ms to the store, judging 240,000 live files took 62 s |
| Delete by a queue of known files, with no listing | The catalog never hears of a losing attempt's files |
| Delete what is older than a grace period | A promise would rest on a clock |
| Mark from all retained versions, then sweep | Reads every partition of every table, and a rollback can revive a file between mark and sweep |

## Many tables (7780d4e)

With 170 tables, `rebundle gc` took 10 to 70 s in the black-box test. For each table in turn, a pass
confirmed its term, made about five requests for the Iceberg metadata, and reported each swept area
in a write of its own. A `gc` also waits for the pass before it. Now one snapshot serves all tables, 32
are checked at once, and up to 1,000 areas share a write.

With 170 tables of two bundles, 25 ms to the store and no faults, three runs side by side took 31 to 37 s
before and 1.3 to 1.7 s after, in a development build.

## Many files (d0beb52)

With 25 ms to the store, `gc` took 190 s for 240,000 replaced files. We suspected the listing and the
deletes, but timers on a run of 60,000 showed that the time went to reads of the state:

| Step | Seconds | Why | Change |
|---|---|---|---|
| Expiry | 23 | Three scans in each transaction of 1,000 versions, at about 50 ms each | One of them is made only in a table's last transaction |
| Judging | 16 | Listed files' records are neighbours, so the 256 reads in flight waited for the same few blocks | Reads start in bit-reversed order. That alone halved it |
| Listing and deleting | 4 and 3 | They took turns with judging | Three batches at once |
| Iceberg metadata | 3 | | None |

Alternating runs of `5000 2 25`, in a development build at a load average of 27 to 66, took 48.6, 53.1 and
54.0 s before, and 27.8, 30.1 and 30.0 s after. Expiry's other two scans remain, and commits wait behind
each transaction. Larger transactions would lengthen that wait, and caching what scans read would
fill the cache that commits need. Neither was tried.

## What it does not do

- A pin holds its version and all later ones, though a run needs only the one. That keeps the log a
  plain queue. A cancelled run therefore delays expiry on its sources until it is closed.
- What a worker uploads more than two months after its run ended is found only by `rebundle gc`.

## Files that `import` uploaded (015f066)

At first these were never deleted. Their keys were digests, so that an unchanged file is sent once,
and so a late delete could have hit a second upload of the same content.

Each now has a record with a count of references, and a key with a serial number. Retained versions
hold it, and so does the offer of a place to upload it to. At zero the record goes, and the same
content gets a new serial. An import that names a file with no record is refused, so the clock
decides only when an unfinished import is given up on, and never whether a table loses a file.

"It has no record" is not a reason that lasts: an old snapshot lacks every newer upload too. So a
key is garbage only if its serial had been given out in that snapshot. The test judges every listed
file against every earlier snapshot, over 200 seeded histories.

| Option, not built | Why not |
|---|---|
| A new folder for each import | Sends 42,000 files again to add one |
| Hold an offer for the retention time | With a short retention, a pass of the collector would fail an import under way |
| Let an import in place release the file as its owner does | Files imported in place are never deleted, so that hold is kept for good |

It costs a record written for each file when it is offered, imported and expired. That was not timed.
A source that imports its own uploads by their `s3://` address cannot be told from one that has just
uploaded them, and they are collected as usual.

## Unfinished uploads

`object_store` cannot list multipart uploads, but it can sign any query. So the collector signs a
`ListMultipartUploads` URL and reads the XML. It lists the whole bucket, with no prefix, and judges
each key like a file's. The same test passes on the stand-in and on MinIO.
