# An export named a file for blocks that it lacked

- **Found by:** An independent test of programs that call the commands.
- **How it showed:** Beside a job that kept refreshing, about one export in forty gave its last file too long a range. An import of it then had a hole.
- **Cause:** The files and the coverage came from two requests, and so from two versions.
- **Fix:** `GET /tables/{table}/snapshot` gives both from one.
- **Test:** `tables::an_export_names_its_files_by_the_blocks_that_came_with_them`.
- **Cost:** None.
