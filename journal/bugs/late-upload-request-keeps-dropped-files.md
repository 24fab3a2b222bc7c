# A late request for uploads kept a dropped source's files

Found by an independent test of the operator's tools. A copy of `POST /uploads` arrived after the import, and `gc` left
the files for seven days after a drop.

**Cause.** The copy passed for a new import, and only a new version ended its hold.

**Fix.** The command sends its import's revision, and a request that has been overtaken takes no hold. Ending every hold
at a drop was tried too, but an import may rightly begin before one.

**Test.** `a_late_request_for_places_holds_no_file_of_a_dropped_source`. Seen to fail with the fix switched off.

**Cost.** An HTTP caller's late copy still holds files for seven days, unless it gives `revision`.
