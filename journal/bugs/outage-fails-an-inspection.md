# An outage failed a diff, a `--unique` key or a submit's check of hashes

**Found by:** Independent tests of the cluster under faults.

**How it showed:** After 90 s of failed reads a diff failed for good, and a submit exited 4.

**Cause:** Any failure of an inspection counted against the function.

**Fix:** An inspection says when the store is the cause. A review's bundle is then computed again and uses no retry, since its own
files may be what the store has lost. A recheck and a check of hashes ask again. So do the commands for an import, `verify`
and `publish`, which say why they wait.

**Test:** `an_outage_only_delays_a_diff`, `an_outage_only_delays_the_check_of_a_submits_hashes`,
`an_outage_only_delays_verify_an_import_a_publish_and_a_refusal`.

**Cost:** A submit waits for ten minutes at most, and the others until they are stopped.

**Tried:** The check of hashes first asked again without end, and kept its column's turn. An independent review showed that a
cancelled one then blocked every later submit.
