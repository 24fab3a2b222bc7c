# The upgrade refused an unchanged Trino project

Found by independent tests of clients and of upgrades, before the release.

**How it showed.** A model with `place - 1` over another's rank had the whole apply refused for its type. One with `CAST(place AS BIGINT)` was blocked in every refresh too.

**Cause.** With the mark `bigint`, arithmetic gives a `long` where 0.8.0 stored a decimal, and an apply compared types strictly. The cast had become no operation, so it gave the decimal.

**Fix.** The cast gives a `long`. A Trino model that is not known to have been edited keeps its table's exact types where only their digits before the point differ, as in a refresh.

**Test.** `a_written_cast_stores_a_marked_decimal_as_a_bigint`, `an_unchanged_trino_project_keeps_its_stored_types`.

**Cost.** Such a model is checked twice. A later edit of it needs a cast to the stored type, or a stage.
