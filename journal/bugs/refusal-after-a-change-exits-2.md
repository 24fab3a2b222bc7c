# A refusal exited 2 after a seed or a stage had changed

- **Found by:** A review of the exit codes.
- **How it showed:** `apply` replaced its seeds, and exited 2 when a model was refused. `publish --stage` did so when a guard refused it after its catch-up had run. Exit 2 says that nothing has changed.
- **Cause:** Each took its code from the last refusal alone. Models are checked against the seeds' columns, and the guards judge the stage as it is caught up, so neither refusal can come first.
- **Fix:** Both then exit 1, and say what has changed. A seed with the same files is no change. No seed is imported if the file of a selected model has a fault.
- **Test:** `a_refusal_exits_2_only_if_no_seed_has_changed` and `a_switch_that_is_refused_after_its_catch_up_exits_1`.
- **Cost:** Two more reads of each seed's list of files. The Python client raises `Error` or `ApplyFailed` there, and not `Refused`.
