# A column of only nulls refused its export

A writer that infers types makes such a column text or a double. When other files held integers, the import was refused, and no option took it.

| Option | Why not |
|---|---|
| Treat every column of only nulls as absent | It would change the types of imports that pass today, and leave none where no file has a value |
| Have the scan skip such a column by its footer | A wrong count would then lose values without a word. The scan already casts only nulls to any type, and fails on a value |
| **Drop the guessed type only where it clashes** | Chosen. Nothing that was accepted changes |

## An append that brings the first values

A fee may appear only after a fork. Three places merge or compare an append's columns: the draft, the catalog and the check of the listing. A first attempt changed only the draft, and was still refused.
Now all three take the new type where it clashes, by `guessed_types::overruled`. The draft and the check first read the earlier files' footers, which must count only nulls. The catalog reads no files, and relies on that check.
Only an append that would be refused pays for those footers.

Text of only nulls also gives way to bytes. The tests are in `imports::null_columns`.

## Still refused

A nested column. Its count of nulls includes its empty lists, so it proves nothing.
