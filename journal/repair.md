# Repairing a bundle after a column was added

`verify` prints a `redo` of the run that made each damaged file. Once `--evolve-schema` had added a column,
that run's function lacked it, and the `redo` was refused like any output with a missing column.

| Option | Finding |
|---|---|
| `redo` fills missing columns with null | A `redo` of the whole old run would erase the new column, without a word |
| The catalog allows it where no replaced bundle has the column | It would look at every bundle in the open, and a wider run that is still going could yet be superseded |
| **The request names the columns that may be missing** | Nothing is erased unless its name was typed |

Only the last was built (2c04f09). A run writes all the columns that its table had, so the ones that
its function lacks were null in the damaged files too, and `verify` names exactly those. The new files leave
them out, as older files do, so neither the catalog nor the writer changed.
