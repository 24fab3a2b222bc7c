# An update by address, or in Python, replaced the other chain's rows

**Found by:** The author of the check of positions, who listed it as left. An independent review found its false refusal.

**How it showed:** In a union of two chains, an upsert by block and address took the other chain's rows. So did one in Python, or
by way of a publish. Yet a price that one chain alone had given could not be corrected.

**Cause:** Any key but positions counted as telling chains apart, and so did an unknown key. The check asked who gave the rows,
and not the column.

**Fix:** A key tells them apart only with a chain, a network, a hash, or a constant that labels the arms. Only a column that the
other chain has fed is at stake.

**Test:** The last two tests of `imports/chains/updates.rs`.

**Cost:** A sound update of such a union from one of its chains needs `--allow-other-chain` if it is in Python or is staged in
another table, or if its chain's column has another name and comes from the files.
