# A node whose certificate expired kept its role

- **Found by:** An independent test of the operator's tools.
- **How it showed:** Nobody could reach the active nodes, and standbys with valid certificates never took over.
- **Cause:** The dates were checked only at start.
- **Fix:** They are checked each second. The node then gives up its role, or its wait for it, and exits. Restarted, it takes
  a renewed certificate or halts.
- **Test:** `a_node_whose_certificate_expires_gives_up_its_role_or_its_wait_for_it`. It was not run without the fix.
- **Cost:** With no sound standby, runs stop at the expiry, though their links were still up.
