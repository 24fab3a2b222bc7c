# An export had the columns' old order

Found by an independent test of the clients.

**How it showed.** After an apply had moved two columns, a load of the export by position swapped them.

**Cause.** A file was written anew only if it lacked a column. A source's files were only compared with each other.

**Fix.** Any file whose names are not the table's, in its order, is written anew.

**Test.** The last two in `apply::columns`.

**Cost.** Such an export decodes and encodes those files.
