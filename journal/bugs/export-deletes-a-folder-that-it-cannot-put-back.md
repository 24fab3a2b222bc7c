# An export deleted a folder that it could not put back

- **Found by:** A review of the change that set the folder aside.
- **How it showed:** If another export claimed the path while the folder was set aside, the folder went, with whatever else
  the user had put there.
- **Cause:** It lay in a temporary folder, which was always removed.
- **Fix:** It is kept, and the error says where.
- **Test:** `a_folder_that_cannot_be_put_back_is_kept_and_named`. It was not run without the fix.
- **Cost:** None.
