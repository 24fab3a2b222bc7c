# The trips around a run

## The problem

Of a small run's 33 serial trips to the store, 14 came after its last commit. [On 800 slots](where-the-time-goes.md#at-full-size), twelve runs
returned up to 14 s after the last upload. Each table had 42,000 files, and the slowest 1% of uploads took 17 times the typical one.

## Metadata

The trips are counted from the code, for a rerun.

| Change | Gain by itself |
|---|---|
| The writer takes no confirmed moment to learn that it has work | 1 trip |
| It asks for the generation that it remembers together with the listing and the hint, and confirms its term meanwhile | 2 trips. A new table also skips two reads that could only give 404, each with a listing to prove it |
| The last manifest list is read while the manifests are written | 1 trip |
| The hint is replaced on the ETag of that first listing | 1 trip |
| Whoever waited behind a write takes its result | 2 trips |
| A description of a table confirms the term once, and checks the remembered generation in one trip | 1 trip, or 2 if it did not have to wait |
| Each table has a lock of its own | Sixteen were shared, so twelve tables nearly always had a pair that wrote in turn, and a small table waited for a large one three times in four |
| Large tables no longer take turns until a reader asks | They begin at the commit. The bound on files in memory stays |
| 32 manifests of a table go at once, and a late one is [raced](racing-uploads.md) under another name | 3 rounds for 6. A copy leaves after 1 s, where a process used to send one at a time, after 2 s or more, to the same machines |

Five trips are left: the listing, the manifests, their list, the document and the hint. Each of the last four names only what the store has acknowledged.

Two things make this safe. A generation is never older than the last, because the term is confirmed after the last was written. So if the listing shows
any but the remembered one, it is confirmed again. And the hint never goes back, because its ETag is from a listing that had no later generation.

| Not chosen | Why |
|---|---|
| Keep the last document and list in memory | It saves one trip, but would build on files that the store may have lost |
| Write the list beside its manifests | A raced manifest changes its name |
| Race the document | Its name is its generation. A late one is still sent again under that name, and counts only if acknowledged |
| Write manifests during the run | Commits are scattered, so nearly all change in the last seconds |

## Snapshots

A snapshot of the state used to wait for the write in flight, and beside large runs there always is one. A submit takes about nine, one after another.
The writer now keeps the snapshot from before its group, and readers take that until the group is durable.
