# MinIO lost parts of committed files

In two runs of the dozen on a MinIO of 24 machines, 3 of 39,256 committed files could not be read. `HEAD` gave the right
size and ETag, so the catalog had passed them. `GET` answered 503, or broke off at the same byte each time. All three were
multipart uploads, and MinIO's drives lacked one part of each. One had the metadata file of a part beside it, which a
completion removes, so a part had been written during or after it.

A late part was hedged: a second copy was sent, and the loser cancelled when the winner answered. The completion follows
at once. A script played our patterns against the same machines, with a part of 300 kB, and read each object back:

| Pattern | Uploads | Completions refused | Completed and unreadable |
|---|--:|--:|--:|
| One copy of everything | 1,550 | 0 | 0 |
| Two copies of the part at once, the loser cancelled | 15,457 | 2,607 | 0 |
| The part is cancelled at a random moment, and then sent again | 7,320 | 0 | 0 |
| Two copies of the completion | 7,711 | 0 | 0 |

That showed that copies spoil uploads, but not the silent loss, and it made a resent part look safe. An independent test
then forced the loss, by pausing MinIO's nodes in turns, with a hedged part and with a resent one. A second copy deletes
the part and then stores its own. It locks the object's erasure set, while the completion locks the first set, so the
completion can move the upload's folder in between.

| Option | Finding |
|---|---|
| Read each file back before its commit | Not built. It would add two thirds to the store's traffic |
| Send the copy under another part number | Not built. The two would never meet, but a completion would list parts with gaps |
| No early copy, and give a stalled part up before it is sent again | Not enough. A request that its sender has given up can still arrive |
| **Send a part or a completion once, and again only after the store itself has refused it** | Built |

A broken connection, a timeout, a gateway's 5xx or [a failure inside the store](bugs/part-is-sent-again-after-a-failed-write.md)
leaves a part's fate unknown. The upload is then aborted, never
completed, and the task is leased again without using a try. So such a fault costs the work since the task's last
result, and a stalled part is waited for 30 s and more, not 2 s.

**Amazon S3 says to send a part again**, and the rule above cost it a whole file for one 500: with every fifth part failing, a file of
over five parts was never stored. So a store whose latest success names it in `Server` as Amazon S3 or the stand-in gets a part again after
any fault. Both replace a part in one step. Any other name, or none, keeps MinIO's rule, since a gateway may hide a MinIO. An error's own
`Server` is not used, for the same reason. No part is ever hedged.
