# An append turned a column's bytes into text

**Found by:** An independent test of imports, as a lead.

**How it showed:** A file with a text column was appended to a source whose column held small words. The words then read as text, with
exit 0. One import of a text file and a binary one of hex text was refused or not by the order of their names.

**Cause:** A binary column could become text if its values were valid UTF-8. And only the first file's type decided whether hex
text was looked for.

**Fix:** The catalog refuses to make a column text while a kept file has other bytes than hex text in it. Any binary file has the
column's values looked at, so an import and an append agree.

**Test:** `text_joins_hex_text_in_any_order_but_never_turns_bytes_into_text`. Without the fix it fails at the order of names. The
changed words were seen on 0.3.0.

**Cost:** That append reads the kept files' footers, and the column where they do not tell.
