# A CSV's dates, digits and first characters were changed

Found by an independent test of imports.

**How it showed.** `--append --types day=dmy` after `mdy` left the earlier days swapped. `123456789012345680000` beside `1E+18` became a double, and any price was rounded into an earlier `float` column. U+FEFF was dropped from the start of each row, so a fake `USDT` matched the real one.

**Cause.** Both orders of dates counted as one type. A whole number's last zeros were not compared, and only doubles were tested. The mark was stripped for files that were joined, which their repeated header refuses anyway.

**Fix.** Such an append is refused. Each float must give back the digits that were written. The mark is only passed over to recognise a repeated header.

**Test.** The last two in `imports::lookups`.

**Cost.** None.
