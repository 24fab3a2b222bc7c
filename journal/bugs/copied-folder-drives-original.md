# A copied folder drove the original cluster

- **Found by:** An independent test of the operator's tools.
- **How it showed:** A command that named a copy of a stopped `up` folder dropped a table of the original.
- **Cause:** `cluster.json` outlasts `up`, with ports and a token that the original uses again.
- **Fix:** A folder's connection file and nodes' settings count only while an `up` holds a lock there, which it takes
  after removing the old file.
- **Test:** `up::a_copy_of_the_folder_does_not_reach_the_original`. It fails with the fix switched off.
- **Cost:** None. A file that was copied out of the folder still names whoever has those ports.
