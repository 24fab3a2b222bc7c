# A column of only nulls refused its export

A writer that infers types makes such a column text or a double. When other files held integers, the import was refused, and no option took it.

| Option | Why not |
|---|---|
| Treat every column of only nulls as absent | It would change the types of imports that pass today, and leave none where no file has a value |
| Have the scan skip such a column by its footer | A wrong count would then lose values without a word. The scan already casts only nulls to any type, and fails on a value |
| **Drop the guessed type only where it clashes** | Chosen. Nothing that was accepted changes |

## Still refused

- **An append that brings the first values,** as when a fee appears after a fork. A draft that read the earlier files' footers, and dropped their type if all counted only nulls, was
  built and taken out again: the import was still refused with the same message, since `sources/src/listed.rs` merges the columns once more for the catalog. That merge needs the same proof.
- **Text beside bytes.** Text says that other files' bytes are text too, so it is not counted as a clash. It should be, where the bytes have values.
- **A nested column.** Its count of nulls includes its empty lists, so it proves nothing.
