# A table that passed through a dropped name blocks its readers (open)

- **Found by:** An independent review of refreshes.
- **How it showed:** `staging` was dropped. An unrelated table was made under that name and published, and then `staging` was made again. Its reader was blocked.
- **Cause:** The passer may be the reader's source, fixed and published, and the third table a draft.
- **Fix:** None is possible. Both stories are `drop staging`, `run` into it, `publish staging`, `run` into it, and `refresh`, on the same bytes. In one the reader is to take the third table. In the other that publishes a draft. Only the user knows, and says so with one `run`.
- **Test:** `a_reader_takes_no_draft_though_it_never_read_the_fix_that_was_published` and `known_issue_a_reader_takes_its_remade_source_though_another_table_had_the_name` call one function, and need opposite results.
