# Consent to a shared state was asked for once

**Found by:** An independent test of the operator's tools.

**How it showed:** A cluster on one bucket was started without `allow_shared_state`. It only warned.

**Cause:** Only a cluster that had never had the consent halted.

**Fix:** A catalog or scheduler halts whenever other keys reach the state and its settings lack the consent, as the manual always
said. A cluster of two buckets never needs the setting, and `init --allow-shared-state` has always written it into every node's file.

**Test:** `a_state_that_is_open_to_workers_halts_once_consent_is_withdrawn`, and
`a_cluster_whose_state_is_in_the_data_bucket_halts_until_it_has_consent_again`. That replaces a test which required such a cluster to run.

**Cost:** A cluster that has run with the warning needs the setting.

**Tried:** At first only an absent setting halted, and `false` still warned.
