# Tables in a company's own catalog

Glue keeps one `metadata_location` for a table. One that was registered by hand showed its old rows after a rerun, and failed to load an hour later,
when that metadata was collected.

## Keeping what it names

| Option | Verdict |
|---|---|
| Store what the catalog names, and pin that version | Needs a record before each write and another after it, and still guesses after a lost reply or an edit there |
| Ask before expiry, and hold back the tables that are behind | A current document lists older snapshots too. They expire next, and the write that unlists them may fail |
| **Ask after expiry, and before any delete** | Stores nothing. An outage stops all collection, which costs only space |

Only the last was built. A pass lists the namespace there, confirms its own term, and corrects what differs. A failed create stops nothing, since an
absent entry names no file. Whole namespaces are chosen, and not tables, so that a new table needs no restart and a dropped one can be found.

Glue's update carries the `VersionId` that was read before the term was confirmed, so a deposed process's late update loses. Its delete, and REST's
`register`, have no such condition. A late one stands until the next pass. Replaced metadata is kept for an hour, and passes are ten minutes apart.

A REST commit is conditional, but has the server write metadata into our folder. Where `register` lacks `overwrite`, dropping and registering again
would work, but would lose the table's grants on every run. So that is an error.

`iceberg-catalog-glue` brings a second `iceberg` and the AWS SDK. Four calls, signed by `object_store`, are smaller.

moto accepts a stale `VersionId` and checks no signature, so neither is tested.

## Bounds for times

The writer takes them from its row groups' statistics, and they travel with the file's record, since the catalog reads no data file. Four columns
bound what that adds to each commit. Over 24 bundles, pyiceberg plans 2 files for one hour and 8 for one day.
