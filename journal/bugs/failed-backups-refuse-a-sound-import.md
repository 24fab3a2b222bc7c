# Failed backups refused a sound import

**Found by:** An independent test of the backups of inspections, before they were released.

**How it showed:** One worker was examining an import's files, slowly. Its backups were killed on three others, and the import
exited 3, although its first attempt had never failed.

**Cause:** The third failure of a question closed it, and stopped the attempts that still ran. A failed backup is followed at once
by the next, so a late question visited every bad worker.

**Fix:** A failure decides nothing while another attempt runs. After the third there are no more backups, since attempts that
overlap would keep a deadly question alive for ever.

**Test:** `no_number_of_failed_backups_stops_the_first_attempt` and `a_deadly_question_is_refused_though_its_attempts_overlap`.

**Cost:** A deadly question is refused only when its last attempt has died.
