# A restore went back to overwritten files

Found by an independent test of imports. Files in the store were overwritten and imported again. `restore` exited 0, and
the source could not be read.

**Cause.** It registered the old listing without looking at its files.

**Fix.** The catalog first reads the footers of those that the current version does not list.

**Test.** `an_import_is_not_undone_if_its_earlier_files_are_gone`. It fails on 0.2.0.

**Cost.** One request for each such file.
