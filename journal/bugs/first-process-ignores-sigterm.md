# A node ignored SIGTERM as a container's first process

- **Cause:** Linux gives process 1 no signal for which it has no handler. Most commands have none, and rely on being ended.
- **Fix:** As process 1, the program runs itself again as a child, passes signals on, and reaps orphans. A handler in each
  command would have missed the next command, and left functions' orphans as zombies.
- **Test:** `every_node_ends_on_sigterm_as_a_containers_first_process`.
