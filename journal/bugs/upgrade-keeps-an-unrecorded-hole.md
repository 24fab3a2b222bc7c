# An upgrade kept a hole that 0.1.0 had not recorded

Found by an independent test of the operator's tools. 0.1.0 imported a folder that lacked a file inside a bundle. After
the upgrade, a run erased those blocks.

**Cause.** Its listings have only whole bundles, and unsure blocks ran as empty ones.

**Fix.** They are unsure between files, and unsure blocks never replace rows.

**Test.** `what_format_1_imported_is_not_trusted`. This case was not seen to fail without the fix, but the original
reproduction, which fails on 0.2.0, now passes.

**Cost.** A first rerun from another sparse source, with no ranges in its names, can be refused until `import --blocks`
vouches for it.
