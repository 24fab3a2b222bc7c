# Steering requests away from slow store machines

## The problem

On [104 slots](where-the-time-goes.md#on-104-slots), three of the store's twenty machines lost 52 to 63% of their CPU time to their hosts. They were 81 to 88% busy or
stolen, and the others about half. Yet they moved 80 to 91 MB/s each, against 88 to 112 for the rest. Any MinIO machine passes a request on to the two that hold
its object, and a client took a random address for each connection. So half of a slow machine's load was other machines' objects.

To see what steering could gain, curl ran for 22 s with 32 streams on each of 13 workers, once for each row:

| The store's name has | GB/s |
|---|--:|
| All twenty addresses | 1.66 |
| The seventeen that were not slow | 2.78 |

**Wrong guess:** that a ceiling can be measured in 8 s. That gave about 2.9 GB/s with all twenty, since the streams had not yet piled up on the slow machines.

## Options

| Option | |
|---|---|
| Leave it to a load balancer | Users who have one lose nothing. But it is one more hop for every byte, and it must not repeat a PUT |
| Close the connection of a late request | The HTTP client has no way to do so once the reply has come |
| A client and a score for every address | A slot makes too few requests to score 200, and would keep a connection to each |
| Share scores through the scheduler | More messages, and each worker's route to a machine may differ |
| **A few peers in each process, by least expected wait, with the slowest traded for the next address** | `s3/src/balance.rs` |

The score is a moving average of the time to a reply's head, times the requests under way, as in Finagle's peak EWMA. It cannot tell a slow gateway from a slow holder.
That only trades a good peer now and then, at the cost of a connection. A process that has many requests at once, as the catalog does, takes up to 64 peers.
A name with one address has one client, as before.

It does nothing for the bytes that a slow machine holds itself. [Machines that die](racing-uploads.md) needed more.

## Result

On [800 slots](where-the-time-goes.md#the-first-run-on-800-slots), the two slowest of 184 store machines received 41 MB/s, of which 39 went to their own disks. The mean was 110. No run without steering was timed on those machines.
