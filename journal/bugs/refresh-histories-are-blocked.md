# Some generated refresh histories are blocked (open)

**Found by:** The oracle of refreshes, with `REBUNDLE_REFRESH_SEEDS=200:1800` on 7c88d767.

**How it showed:** 15 of 2,400 histories were blocked, and none had wrong rows.

**Cause:** 662, 684, 741 and 1579 have an unchanged table between. The others are undiagnosed. Counted from 1000000000: 134 and
171 were "made before blocks were retracted"; for 425, 622, 633, 823, 840, 869, 885 and 889 "nothing vouches"; the function of 786
"is unknown".

**Fix:** None was tried.

**Test:** Only the first kind has one.

**Cost:** None.
