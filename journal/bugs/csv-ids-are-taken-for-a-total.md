# A CSV's row was taken for a total because its ID added up

Found by an independent test of the clients.

**How it showed.** `3,count,sum` below the rows 1 and 2 was refused. So was the token `SUM` with 18 decimals, below 6 and 12.

**Cause.** Beside a label, any column that added up showed a total, and small numbers often do by chance.

**Fix.** A column that is named as an ID, an index, a rank or decimals shows nothing, nor does a 3 after 1 and 2 to the left of the label. A real total still adds up its amounts.

Taking `SUM` from the labels lost: below symbols in capitals, a real total is spelt just so.

**Test.** `ids_and_decimals_that_add_up_by_chance_make_no_total`.

**Cost.** A row of totals passes if it adds up nothing but such columns.
