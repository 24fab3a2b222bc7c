# `--little-endian` was forgotten

Found by an independent test of imports. A source was imported again without the option, and every amount read
backwards.

**Cause.** Only an append looked at the earlier columns.

**Fix.** The mark is carried if any old file stays, or ClickHouse wrote the new ones. Otherwise they may have been
converted, and the import asks.

**Test.** `byte_order_is_carried_to_the_next_version_or_asked_for`. It fails on 0.2.0.

**Cost.** None.
