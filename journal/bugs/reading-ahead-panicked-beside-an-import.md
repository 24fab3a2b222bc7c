# Reading ahead panicked beside an import

**Found by** an independent test of the catalog's speed-ups, with the recorded load of pipelines.

**How it showed.** A catalog logged a panic: "the catalog's state lacks `in/<table>/covered/6`". The panic was caught and the rows were right, but it reads like damage, and the recorded loads fail on it.

**Cause.** The reads ahead of a request's commits have no snapshot. The cache of recent records takes a table's new version when its write is queued, and the version's other records are read from the durable state.
A changed function that reads two imports has their coverage read, and a missing record that another refers to was a panic.

**Fix.** A reader without a snapshot gets an error for such a record, as it does for other disagreements. The loop then reads it itself. For all other readers it is still a panic.

**Test.** `reading_ahead_gives_up_on_an_import_whose_new_version_is_not_durable_yet`.

**Cost.** None.
