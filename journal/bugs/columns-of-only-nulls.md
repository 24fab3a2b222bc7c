# A column of only nulls refused its export

A writer that infers types makes such a column text or a double. When other files held integers, the import was refused, and no option took it.

| Option | Why not |
|---|---|
| Treat every column of only nulls as absent | It would change the types of imports that pass today, and leave none where no file has a value |
| Have the scan skip such a column by its footer | A wrong count would then lose values without a word. The scan already casts only nulls to any type, and fails on a value |
| **Drop the guessed type only where it clashes** | Chosen. Nothing that was accepted changes |

The usual case is an append: a fee appears after a fork, and the source has called it text until then. So on a clash the earlier files' footers are read, and
their type gives way if all count only nulls.

A nested column's count of nulls includes its empty lists, so it proves nothing, and such a column is still refused.
