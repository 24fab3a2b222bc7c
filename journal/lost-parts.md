# MinIO lost parts of committed files

In two runs of the dozen at cba192c, 3 of 39,256 committed files could not be read. `HEAD` gave the right size and ETag, so the catalog
had passed them. `GET` answered 503, or broke off at the same byte each time. All three were multipart uploads, and MinIO's drives lacked
one part of each. One had the metadata file of a part beside it, which a completion removes, so a part had been written during or after it.

A late part was hedged: a second copy was sent, and the loser cancelled when the winner answered. The completion follows at once.
A script played each of our patterns against the same 24 machines, with a part of 300 kB, and read each object back:

| Pattern | Uploads | Completions refused | Completed and unreadable |
|---|--:|--:|--:|
| One copy of everything | 1,550 | 0 | 0 |
| Two copies of the part at once, the loser cancelled | 15,457 | 2,607 | 0 |
| The part is cancelled at a random moment, and then sent again | 7,320 | 0 | 0 |
| Two copies of the completion | 7,711 | 0 | 0 |
| Two copies of a PUT that creates an object | 10,385 | 5 PUTs failed | 0 |

So overlapping copies of a part do spoil an upload on MinIO, and the other patterns do not. The script did not reproduce the silent case.
We infer that it is the same deletion, just after the completion has checked its parts.

| Option | |
|---|---|
| Read each file back before its commit | Not built. It would add two thirds to the store's traffic |
| Send the copy under another part number | Not built. The two would never meet, but a completion would list parts with gaps |
| **No early copy of a part, and a stalled one is given up before it is sent again** | Chosen. A late part now costs 2 s or more, which was not measured on a distant store |

One dozen with workers of this change, on 88 slots and not a release build, took 75.8 s. The drives had every part of its 3,161 multipart
files, and the 8,700 bundles that there was time to check were right. At one or two losses a run that is weak evidence. MinIO also logged one
completion that lacked a part, perhaps a completion's losing copy. A part that is sent again can in principle still meet the first.

Two tests in `hedging.rs` changed with the behaviour: a late part now gets one request, not two, and the test for SSE-KMS, which
that covers, gave way to one of a stalled part.
