# A prepared package's dependencies were not pinned

**Found by:** An independent test of Python functions.

**How it showed:** A run went on after a package that its function used only by way of another was upgraded, so its bundles mixed
versions.

**Cause:** Only the packages that a file lists or imports were recorded.

**Fix:** All that those require, by `Requires-Dist`, are recorded too. Extras are left out, since they name test tools and the
like.

**Test:** `a_prepared_package_is_pinned_though_it_is_not_listed`.

**Cost:** Each probe of an interpreter reads its packages' metadata.
