# Making the judges strict again

While 0.8.0 was made, twelve judges and fault tests were loosened to let a failing run pass. A review of that release numbered them J1 to J12.
Two rules guided their repair. An excuse must find its cause in the record, and not in an error's words. A judge works from the true chain, and does not repeat the product's rule.

A forgery below was a temporary change, unless the row says that it stays.

| | It excused | It demands now | How it was seen to fail |
|---|---|---|---|
| J1, the simulator | A stopped run, by the most rows that it ever had at stake, also in a replay of one write's swaps in a guessed order | An older run must have filled the range. A peak inside a write counts only for a run that has an outcome in that write | **Not shown, and open in part.** A write does not show the order of its swaps, so such a peak may still sum rows that never coexisted. A sound run that is stopped for a passing peak is still excused |
| J2, the oracle | Any refusal for a source from before a `--replace`, in all bundles. A resume follows its hints once | Only in bundles that the replacement changed, since [lines are by bundle](lines-across-a-replace.md) | **Open for resumes, and not tried.** One that no hint can lift still passes |
| J3, eviction | The test hoarded at load, so the watcher took no part | A second test: the first function lives when the second is about to grow, and the second's call returns only once that process has ended | Without the growth it fails |
| J4, late copies under KMS | A copy for a key that a race had given up, which can spoil nothing | Late copies must be for files that the import and the table have. Their ETags must stay | A committed file was written again with the same bytes |
| J5, the simulator | The words "the input lacks blocks", after any later version of the source | The bundle's holder in that write has imported blocks beyond the end of the job's input | With the excuse denied, six seeds fail, which CI now plays. None of its seeds had needed the excuse. **Open:** the excuses for a ceded bundle, and for one that a refresh has made from later input, are as they were |
| J6, refreshes beside a rerun | Older whole input in any table that came later by name | Only in a table that is made from the one left alone, by its recipes | **Not shown** |
| J7, the simulator | A worker's word for a file, for ever. Riders by the sum of two limits. A partition that a page had dropped | A commit is sent as seen within 5 s of that word. Runs that can share no scan number `max_active` at most. A page keeps every partition | With every word taken, seeds 39 and 104 fail. With no run able to ride, 50 and 89. With a partition hidden, 37 seeds of 100, against 1 before. **Open:** see below |
| J8, the promise checker | Words such as `retracted` or `ends at`, with no cause. Any refresh of the team | Each group of words needs its cause among the call's own tables and in its time: a reorg, an import, a writer, a refresh or a cancel | Two forgeries, which stay. Two records without faults pass. **Open:** `expired` needs only an earlier change, and a run that never ends counts as a writer for good |
| J9, the oracle | A value that any `publish --allow-shrink` or `--replace` took, in every later replacement below | The bundle had the row from the very table that the publish replaced, and reads its successor for the first time. After a `--replace`, a table between must have had the row from that import | **Not shown.** No sabotage of the catalog tells the two judges apart in 520 seeds |
| J10, the oracle | A total that was cut short, since its one row lies before the end. An empty arm, after any retraction of its import | Every row of the chain that the bundle had, up to the first retracted block, whichever end fits. A retraction must reach back to the removed bundle's first row | **Not shown**, likewise. **Open:** `judge/moves.rs` still repeats the product's rule, and no history has a lookup that shrinks |
| J11, the oracle | Any loss after a declaration, also one that a refusal had offered | An offered `--replaces` excuses no row of a block in which the new import then had fewer rows | With withheld declarations counted as offered, 5 seeds of 250 fail. **Open:** a false `--complete` and a false range in a name are still the user's word |
| J12, the black box | Its sources were declared to replace each other, so no move was compared | **Still open.** a4687d9b added a client that moves a table, and was taken out again. It failed one run of five: `check/shrinking.rs` takes a held-back run for a fault unless the shrink guard holds it, and a compared move is held back too. That judge has to learn of moves first | None |

## What they found

The scheduler counts a lookup's age from when the worker's answer reaches it. A variant of J7 counted from the lookup itself, and allowed 8 s. Seed 1272 then sends a commit as seen on a lookup that is 11 s old.
CI's 600 seeds pass that variant. By reading, an answer that waits on a cut link or for a paused process counts as new, so a file that is lost meanwhile would be swapped in.

Counting from the question would prove the age. It was not tried: a lookup that takes over 5 s would then never count, and old looks are repeated, so it needs a rule that ends those repeats.
