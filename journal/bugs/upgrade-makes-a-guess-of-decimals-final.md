# The upgrade made a guess of decimal text final

Found by an independent test of upgrades.

**How it showed.** A memo column had only had digits. After the upgrade to 0.8.0, the first append with a word was refused for good, and the hinted `restore` undid the import before.

**Cause.** The step to format 8 turned 0.7.0's guess into a declaration, which no edit had logged and none could undo.

**Fix.** A further step withdraws each declaration that the log of edits does not show. The column keeps its kind for as long as new files have only digits, as in 0.7.0.

**Test.** `a_column_that_format_7_took_for_decimal_is_so_until_it_gets_another_value`, and its twin for a user's declaration.

**Cost.** A user's declaration whose edit has left the log is withdrawn too. Another value is then imported, and the functions that read the column as decimal are refused.
