# A `--replace` by the same rows refused every table made before it

**Found by:** The black-box test, now and then.

**How it showed:** `base` was made from `events`, `events` was replaced, and a rerun of `derived` from `base` was refused for "fewer rows, or older ones". Each of that test's imports has the same rows under a new label.

**Cause:** Every `--replace` began a new line of censuses in each bundle whose files changed, and counts prove nothing across lines.

**Fix:** A `--replace` compares the sums of the old and new rows, and [keeps the line](../lines-across-a-replace.md) where they are equal, but for declared stamps.

**Tests:** `imports/incomplete/replaced.rs`. The oracle now demands such runs. A test of two forks pinned the refusal, and lost that step.

**Cost:** A `--replace` reads the old and new files of each bundle that keeps its counts. A lake's compaction still begins a line.
