# The web page misled about applies and stages

**Found by:** An independent test of 0.8.0's page in a browser. Each row has its test in `web/applying.rs`.

| How it showed | Cause | Fix |
|---|---|---|
| A line seemed to start at a card that it only passed behind | Lines ran straight across the columns between their ends | Each has a lane there, laid out like a card |
| A publish, and a table without a file, had no lines | An apply's status has only its models' inputs | The page takes the others from the tables' lineage |
| A failed staged model offered `run` and `rollback`, which exit 2 | The advice did not know stages | It offers the apply |
| A total of a half rewritten table offered a refresh that exits 1 | Only a run's open looked at what it reads whole | The survey gives that refusal, and the table shows as blocked |
| A stage stayed green after its publish had failed | Nothing led from a stage to its switches | Its apply names the last one, and the page shows that |
| A staged table's inputs named production's tables | They had the names that its function uses | They are named as in the stage while it lasts |
| A card lost the focus when its state changed | An element with another class was replaced | It is changed in place |
| A cancelled model showed as failed, a restore as "0 of 0", and the list counted an apply's tables otherwise than its page | Each was drawn as a refresh or a failure | The page asks about the run, and counts only models |
