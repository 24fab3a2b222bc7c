# A mirror kept a restored stage

- **Found by:** An independent test of clients and other engines.
- **How it showed:** For up to ten minutes after `restore --stage`, Glue and a REST catalog served the undone rows.
- **Cause:** The mirrors were woken by the kind of a command's answer, and a switch has another.
- **Fix:** Every transaction that writes a name wakes them.
- **Test:** `stages::every_switch_says_that_names_have_changed`.
- **Cost:** None.
