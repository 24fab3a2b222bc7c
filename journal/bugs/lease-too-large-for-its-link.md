# A lease could be too large for its link

Found by reading the links' limits. It was not seen on a cluster.

**How it would show.** Each worker that is given the bundle loses its link, with all its other work, and the run never ends.

**Cause.** A lease lists every file of its bundle, in one message of at most 1 GiB. An import's body is bounded, but appends
add up, and a function reads up to 32 sources.

**Fix.** A submit or dry run is refused if the files of one of its bundles would take over 256 MiB in a lease. Sources are
pinned, so no later append can enlarge it.

**Test.** `only_a_bundle_whose_files_would_not_fit_a_lease_is_refused`, of the check alone.

**Cost.** Each check sorts its sources' block ranges. One bundle can read at most some hundred thousand files.
