# A chain in a plain folder hides a missing shard (open)

**Found by:** An independent test of the fixes to imports.

**How it showed:** Raw logs lay in `ethereum/` and `optimism/` with no chain column, and one lacked its last shard. The
import passed, and a run erased rows.

**Cause:** `chain_in` knows only folders such as `chain=base/`, so the other chain's logs fill the holes.

**Fix:** None yet. An index that is in two folders shows that they are two chains.

**Test:** `known_issue_a_chain_in_a_plain_folder_does_not_hide_a_missing_shard`.

**Cost:** None.
