# An append dropped a lookup's rows

**Found by:** An independent test of imports and reorgs.

**How it showed:** A job wrote each day's new tokens to one key in the store, and appended it. That exited 0, and yesterday's tokens were gone.

**Cause:** The overwritten file took the old one's place, and only the totals were compared.

**Fix:** An append to a lookup is refused if any of its files would go.

**Tests:** `an_append_to_a_lookup_takes_no_overwritten_file`.

**Cost:** A file that grows in place is imported without `--append`.
