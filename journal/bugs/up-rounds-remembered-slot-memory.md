# `up` rounded a remembered size

- **Found by:** An independent test of the operator's tools.
- **How it showed:** `--slot-memory 1070MiB` came back as 1,024 MiB.
- **Cause:** It was saved as text with one decimal.
- **Fix:** It is saved in bytes.
- **Test:** `up::flags_override_the_environment_and_are_remembered_exactly`. It was not run without the fix; the script
  that first showed the bug failed before, and passes now.
- **Cost:** None.
