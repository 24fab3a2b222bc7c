# The page's command lacked the run's options

**Found by:** An independent test of the web page.

**How it showed:** The command for a failed Python run had no `--from`, and was refused. Adding the earlier options, as
the page said to, widened it from 3 bundles to 30.

**Cause:** The page left the options to the user, and `--blocks` add up.

**Fix:** The command is whole: sources, ABI files, `--per-bundle`, `--evolve-schema`, the timeout and the table's
present name. Names that begin with `-` are written so that they are no options. If a source's name now means another
table, there is no command.

**Test:** `a_browser_gives_a_python_run_its_sources_and_keeps_to_its_blocks`.

**Cost:** None.
