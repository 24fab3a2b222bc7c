# A new command's append replaced an old cluster's source

- **Found by:** An independent test of the operator's tools.
- **How it showed:** `import --append` against a 0.1.0 catalog exited 0, and dropped the source's earlier files.
- **Cause:** The old catalog ignored `?append=true`, and the command never asked for its release.
- **Fix:** A node's status names its release. The client, and a scheduler that passes a request on, send nothing to a
  node of another.
- **Test:** `a_node_of_another_release_is_sent_nothing` in the client's `failover`. It fails with the fix switched off.
- **Cost:** Nodes and commands must be upgraded together.
