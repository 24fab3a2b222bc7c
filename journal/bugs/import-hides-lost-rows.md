# An import lost rows without naming them

What this says of imports is replaced by [An import keeps its rows](../import-keeps-its-rows.md).

**Found by:** An independent test of the known issues.

**How it showed:** An overwritten file lacked 400 blocks, and had more rows in others. A lost partition was hidden by a new one. Both were imported without `--replace`. And a refusal named only a lost end, though `--replace` then took a shard too.

**Cause:** Only the total of an unreadable file was compared, rows were matched only by `log_index`, and the check stopped at the first loss.

**Fix:** Each new census is compared with the last. The rows of a file whose name is gone are sought by key, or whole if other files stay. One refusal names all losses. Under a snapshot or manifest, counts suffice for files that are gone.

**Tests:** The first three of `imports/losses.rs`.

**Cost:** One more pass over such files. A corrected part without a key, under a new name beside parts that stay, needs `--replace`.
