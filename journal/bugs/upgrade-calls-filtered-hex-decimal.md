# An upgrade took some rows of bare hex for decimal text

**Found by:** An independent review of this release's fixes.

**How it showed:** A filtered copy had no letter, so its word `80...0` was read as 8e63.

**Cause:** The upgrade had begun to read targets again, and took any kind that it found.

**Fix:** Such a target gains no kind but `bare_hex`.

**Test:** `an_older_target_without_letters_is_not_taken_for_decimal`.

**Open:** The upgrade marks all runs of a target that has any bare hex, so mending only those bundles leaves the kind. No fix was tried:
`known_issue_an_older_target_is_no_bare_hex_once_its_hex_is_mended`.
