# A failed switch printed no status

- **Found by:** An independent test of programs that call the commands.
- **How it showed:** When a model failed in the catch-up of `publish --stage`, the Python client raised a bare `Error`.
- **Cause:** The client picks its exception by what `--json` printed, and a switch printed only when it was done.
- **Fix:** It prints its status before exit 1.
- **Test:** `apply::exits::a_switch_whose_model_fails_prints_its_status`.
- **Cost:** None.
