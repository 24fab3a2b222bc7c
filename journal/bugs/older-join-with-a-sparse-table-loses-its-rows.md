# A table that 0.2.0 joined with a sparse source can lose its rows (open)

**Found by:** An independent test of the fixes to upgrades.

**How it showed:** After an `import --replace` that lacked a small file, a rerun erased the table's rows there.

**Cause:** `traced` in `coverage.rs` counts such a table as empty wherever any of its sources was unsure.

**Fix:** None yet.

**Test:** None yet.

**Cost:** None.
