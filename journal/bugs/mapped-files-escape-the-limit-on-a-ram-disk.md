# Mapped files escaped the scratch limit on a RAM disk

**Found by:** The fix for [mapped files](mapped-files-escape-scratch-limit.md), which left it open.

**How it showed:** A function filled files through mappings, kept one page of each mapped, and deleted them. It held 48 MiB
under a limit of 32.

**Cause:** On a RAM disk, Linux counts no bytes that are written through a mapping, and only a privileged process may measure
such a file.

**Fix:** Each new page takes a page fault, which Linux does count. On a RAM disk, a process that holds such a file is also
charged a page for each of its faults.

**Test:** `filling_hidden_files_through_mappings_on_a_ram_disk`, which was an expected failure before.

**Cost:** Faults on ordinary memory count too, for as long as such a file is held. A RAM disk that is mounted with huge pages
takes fewer faults, so that its files are charged too little.
