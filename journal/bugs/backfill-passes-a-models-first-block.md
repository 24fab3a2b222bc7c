# A backfill passed a model's first block

- **Found by:** An independent test of projects.
- **How it showed:** A file gained `--blocks 2000:`. After a backfill its table had earlier blocks, and every later apply was refused.
- **Cause:** An earlier run's claim on them stood, and only claims after the first block were compared.
- **Fix:** No claim may lie outside a file's `--blocks`, before its run or after.
- **Test:** `apply::ends::blocks_that_leave_out_an_earlier_claim_take_a_stage`.
- **Cost:** That edit takes a stage.
