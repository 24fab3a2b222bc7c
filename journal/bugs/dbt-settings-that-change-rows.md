# dbt models were applied without the settings that change their rows

Found by independent tests of dbt projects.

**How it showed.** `apply` exited 0 in each case.

- An `is_incremental()` branch replaced all of a table's history, after a plain `dbt compile` or under `full_refresh: false`.
- A microbatch model lost its `begin` and its batches.
- `ethereum.raw.logs` and `base.raw.logs` became one table, so one chain was stored twice.
- Behind an ephemeral model's `WITH`, a model lost its `-- rebundle:` options.

Keys under `delete+insert` failed sound models, and no hint for a surrogate key could be followed.

**Cause.** The reader took three settings from the manifest, and knew a branch only by the model's own name in it.

**Fix.** It follows the manifest's macros to `is_incremental`, and reads the flags in the `run_results.json` of the same invocation, `--empty` and `--sample` too. It compares the
catalogs of the names that the compiled SQL really uses. Options are read behind the injected `WITH`, and refused behind other code. A model's own `--unique` stands for a key that it widens.

Options are not read from `raw_code`: there a `config()` call precedes them, and they may hold Jinja. Without `run_results.json` the apply only warns, since the manual never asked for that file.
A surrogate key without a comment stays refused, so the finder's script for it still faults. The test below types the hint in its place.

**Test.** `apply::dbt_settings`, on manifests that dbt wrote.

**Cost.** A project that was compiled without the flag is refused even if its tables did not exist in dbt's warehouse.
