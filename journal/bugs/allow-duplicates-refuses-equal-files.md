# `--allow-duplicates` refused two equal files

Found by an independent test of imports. The refusal of two files with the same bytes named the flag, which was refused
too.

**Cause.** An upload is named by its content, so both got one key.

**Fix.** Each further copy is uploaded under a digest of its own.

**Test.** `two_equal_files_can_both_be_meant`. It fails on 0.2.0.

**Cost.** The content is stored twice.
