# A follower took a fork that came back for a late copy

**Found by:** The developer of the follower, by reading it.

**How it showed:** The chain went back to its first fork, and the exporter wrote those blocks into a new folder. The follower passed over them, and appended the next ones to the second fork.

**Cause:** Any file with only retracted hashes was a late copy, as long as the other fork's file was still there. The hint also began at the file, though the forks may part earlier.

**Fix:** [That now needs evidence](../following-a-folder.md#what-times-may-decide). Otherwise the follower waits, and its hint begins where the forks part.

**Tests:** `following/forks.rs`. The generated exporters now also go back beside their old files.

**Cost:** A late copy of the source's last blocks makes the follower wait, unless the next file overlaps.
