# An inherited struct was decoded as an address

**Found by:** An independent test of connectors.

**How it showed:** A run ended with none of 1,000 events.

**Cause:** A name was sought in its contract and then in the file, passing over the contract's bases.

**Fix:** Bases that the file declares are searched first, at any depth, also for `Contract.Type`.

**Test:** `an_inherited_type_shadows_one_that_is_outside_any_contract`

**Cost:** None.
