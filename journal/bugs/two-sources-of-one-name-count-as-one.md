# Two sources that had one name counted as one

- **Found by:** An independent test of publishes and refreshes.
- **How it showed:** A staging name was used for two tables, and one text was run on each. The reader grew from the older, and a redo of the first run undid the second.
- **Cause:** Runs were compared by the names of their sources, but a replay follows their identities.
- **Fix:** Runs of one text are alike only while each name leads both to one table.
- **Test:** `runs_of_one_text_are_alike_only_if_its_name_leads_them_to_one_table`
