# When an upload is given up

Uploads that shared a full line [all passed their deadline together](bugs/saturated-store-times-out-uploads.md).

| Option | Verdict, by reasoning |
|---|---|
| Give up after 40 s in which the socket took nothing | Not enough. A socket takes a file of 500 KB at once, so twelve of them show nothing until their answers, 100 s later |
| Watch `object_store`'s client drop the pieces of a body | It holds all of them until the end |
| A longer fixed time | Some line is always slower, and a part at a hung address waits all of it |
| **40 s without progress, and then the time for what may be buffered** | Chosen. That is up to 4 MiB of each silent upload, at 64 KiB/s and for two minutes at most. It doubles, up to three times, after a miss. A lone hung upload gets only its own bytes' time |

Uploads have their own HTTP client for this, which also streams an import's files. One that only trickles ends after 20 minutes and a second for each 4 KiB.
