# One policy for the store

The store was modelled as up or down, and its errors were sorted in five places, some by substring.
A review played what else S3 does, through a proxy:

| The store | Cost |
|---|---|
| Refused one file for good | 37 attempts in 60 s, with no line in any log, and other runs nine times slower |
| Left one request unanswered | 30 s. On the catalog's log, no commit in that time |
| Took 50 HEADs a second | 12,544 refusals for 1,420 answers |

`rebundle_s3::ErrorKind` now sorts an error by remedy: missing, changed, refused, throttled or
transient. How often a 404 must be seen is still each caller's, since what follows from it differs.

## Stalls

| Option | Verdict |
|---|---|
| A timeout of 2 s | A store that takes 3 s would never answer. The client also repeats no conditional PUT after a timeout |
| A timeout that doubles | Works, but throws away an answer that is about to come |
| **Send a copy, and take the first answer** | Chosen. Every write was already [safe to arrive twice](late-requests.md) |

The wait is 2 s or three times the moving average, whichever is longer, so a store that is always slow
is soon asked only once. The client does not show how much of a body has left. So a large upload gets
time for its size at the measured rate, and only one has a copy out at a time.

A process may be busy or paused. A timer that fired after that
would take an unread reply for a stall, so the wait is counted in eight short sleeps.

A read that stalls half way is failed, and the client asks for the rest. It does that only within its
30 s for retries, so scans [resume by themselves](distant-store.md#late-requests).

Making data PUTs conditional had a cost that we did not foresee: the client then no longer repeats
them when a connection breaks. A test on MinIO showed it. The transport now marks that as repeatable.

## 503

A smaller window of requests does not help where refusals come back in a millisecond: one request at
a time is still a thousand a second. So each client keeps a gap between its requests. It grows by half
on a refusal, once for each round trip, and shrinks by a twentieth on any other answer. Against a mock
that takes 100 a second, 500 HEADs sent 128 at a time drew 261 refusals and took 5.0 s, the ideal.

## Refusals

A refused read or upload uses one of its bundle's retries, so a passing 403 costs little, and a lasting
one fails the bundle with the store's code. That includes expired keys: waiting would hide them, and
`resume` loses nothing. A refused lookup by the catalog leaves its job open and is logged, since it
says nothing about the file.

## Roles

`object_store` has the providers, and renews keys five minutes before they expire. Each slot asks for
its own, so no message carries keys to it. The errors of the service that gives out keys are wrapped:
its 404 would otherwise read as "the source file is gone".
