# The S3 stand-in

## The problem

Every promise rests on the store: a conditional PUT has one winner, and what was acknowledged survives a power cut. Local clusters and tests need such a store without installing anything. The measurements made before this project found none among the small servers:

| Option | 32 racing creates | Syncs before it answers |
|---|---|---|
| `s3s-fs` 0.14.1 | several winners in 299 of 300 rounds | nothing |
| MinIO 2025-01-20 | one winner | the file, not its directory |
| SeaweedFS 4.18 | two winners in 1 of 200 rounds on four nodes | nothing |
| Garage 2.2.0 | ignores the header | nothing by default |

So the stand-in is our own backend on `s3s` (0b9d989). MinIO is the independent check: one contract suite runs against both.

## Layout

| Option | Why not, or why |
|---|---|
| Keys as paths, metadata in a second file | Not built. Two renames are not atomic, each job would cost two new directories and their syncs, and keys would need escaping. |
| One file for each key, replaced by rename | Not built. Between the rename and the directory's sync, a reader would see a version that a power cut can take back. SlateDB decides who is fenced from such reads. |
| **One file for each version, and an index in memory** | Content and description share a file, named by a serial number. The index names it only after both syncs. HEAD and LIST never touch the disk, which matters because the catalog HEADs every staged file. |

The price is a start that reads every file's trailer, and memory for every key. Both grow with the number of objects, which suits a stand-in and would not suit a store.

All versions of a key share one of 16 folders. That is what lets a delete, with one directory sync, also make the earlier removal of an older version durable. Otherwise a power cut could bring the older one back.

Parts of an unfinished multipart upload are not durable: a restart forgets the upload, and the worker's attempt is leased again. A repeated completion succeeds, as it does on S3, because `object_store` resends one whose reply was lost.

## Testing the syncs (86a43f5)

Restarting the server cannot show a missing fsync, since the kernel still has the data. A seam in the code would test the seam. So the test runs the real process under `strace`, slows each sync, and requires write, sync, rename, folder sync and answer in that order. With each of the three syncs taken out in turn, it failed each time.

## Why 42,000 bundles took three minutes (023afbb)

The guess was the two syncs of each PUT. The same commands were timed side by side on ext4 (mounted with `discard`) and on a RAM disk, with a development build at a load average of 100 to 220:

| Seconds | Import | Run | Export | Deleting the folder | The store's system time |
|---|---|---|---|---|---|
| Disk | 80 | 160 | 17 | 216 | 54 |
| RAM disk | 83 | 167 | 14 | 3 | 20 |

The commands waited for a core, and the syncs did not show. What the disk cost was the deletion of over 126,000 small files at the end. The test now uses a RAM disk if one has room, and an upload takes two requests and not three (b84256a). The whole test then took 51 s, at a load of about 100.
