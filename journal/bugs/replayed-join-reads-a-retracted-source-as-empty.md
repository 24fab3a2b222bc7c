# A replayed join outlived a reorg

**Found by:** An independent test of refresh.

**How it showed:** After one source was retracted, a refresh left nulls or empty blocks there, and exited 0.

**Cause:** A pass with updates had no flow, so each import counted as a union's arm.

**Fix:** The steps' arms, meetings and origins are composed. The rest of the flow stays unknown.

**Test:** `a_replayed_join_shortens_with_either_of_its_sources`.
