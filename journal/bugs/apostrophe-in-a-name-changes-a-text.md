# An apostrophe in a dbt column's name changed a text

Found by an independent test of the clients.

**How it showed.** After `AS "it's"`, the text `'lake.shop.x'` became `'shop.x'`.

**Cause.** The search for catalogs passed over a quoted name only as part of a dotted one. Elsewhere its apostrophe began a text.

**Fix.** Every quoted name is passed over, as are texts with escapes or in dollars.

**Test.** `a_mark_inside_a_name_or_a_text_begins_nothing`, `an_apostrophe_in_a_columns_name_changes_no_text`.

**Cost.** None.
