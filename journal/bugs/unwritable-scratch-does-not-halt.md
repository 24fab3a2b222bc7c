# An unwritable scratch folder did not halt

- **Found by:** An independent test of the operator's tools.
- **How it showed:** A worker exited 1 for ever, and a scheduler took over and checked no submit.
- **Cause:** The folder was only created and listed at start.
- **Fix:** A slot's folder is made there at start. The units allow `/var/lib/rebundle` for a scratch disk.
- **Test:** `settings::a_setting_that_cannot_work_halts_the_node`. It was not run without the fix; the script that first
  showed the bug failed before, and passes now.
- **Cost:** None.
- **The script that showed it** imports with a catalog alone, and now needs a scheduler and a worker for that.
