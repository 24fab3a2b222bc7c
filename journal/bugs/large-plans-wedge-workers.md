# Large plans closed every worker's link for ever

Found by an independent test of the limits.

**How it showed.** Sixteen runs shared a scan of a source with 24 MiB of column names. No run ended.

**Cause.** Each plan was encoded into the link's queue at once, and a link closed with 128 MiB waiting. The worker dialled
again, and was sent the same. A lease of over 64 MiB, with very many files, would have done likewise.

**Fix.** Messages wait as they are, so that all links share one plan, and each is encoded when the socket is ready for it.
A link closes when its peer takes nothing for a minute. The scheduler drops a request to the catalog while 32 wait, since
it asks again anyway. Columns have a limit too.

**Test.** `a_burst_of_large_messages_waits_its_turn` and `a_peer_that_takes_nothing_is_given_up`.

**Cost.** None measured.
