# The web page

## Signing in

Every API needs a token, keys must never reach the page, and local use should need no extra step.

| Option | Finding |
|---|---|
| The token in the link or in the browser's storage | Not built. The operator's token would sit in a history file, and in the log of anyone who redirects `up`. |
| The token in an `HttpOnly` cookie | Not built. It would survive takeovers, but cookies ignore ports, so every other server on `127.0.0.1` would receive it. |
| Sessions in the scheduler's durable state | Not built. A session must yield the token for requests that are passed on to the catalog, and the store holds only hashes of tokens. |
| Sessions in memory, sent in a header (ea25b79) | The browser holds a value that can only look, cancel and resume. No cookie, so no forged requests from other sites. But a takeover signed everyone out, just when they might be watching. |
| **The same, with the token sealed inside the session** | AES-GCM, under a key made from the schedulers' token. Nothing is stored, so there is no table to bound, and any scheduler can open it. Whoever has that token also has the state store's keys, and could issue any token already. |

The link grew from 32 characters of session to 220. A browser keeps storage for each address, so the session alone would not have followed a takeover. The page learns the schedulers' addresses while it can, and links to them during an outage.

Clearing one address's storage is therefore no sign-out. [The scheduler records those](bugs/sign-out-does-not-hold.md), and nothing else of a session.

## Showing an outage

A trial with frozen processes found the page looking healthy with no catalog, and blaming the scheduler for a frozen store. All that it knew came from the active scheduler's memory, through requests that wait for the store.

| Option | Finding |
|---|---|
| The browser asks each node, as `rebundle nodes` does | Not built. It needs CORS on every node and a looser content policy, and only schedulers can open a session. |
| Infer it from the runs' waits | Not built. An idle cluster has no waits, and a standby is in none. |
| **`/health`: the scheduler asks the others** | It does not wait for the state, so it answers without the store and on a standby. One round of probes serves every page for a second. The page asks it apart from the views, whose requests hang in an outage. |

Without the store an analyst's token cannot be checked, so analysts get that refusal, which names the store, in place of the list of nodes.

"16609430h 29m left" came from dividing by a rate that fades exponentially. A rate now ends after 30 seconds without progress, for the command line too. The page says `stalled` only where it knows the cause, since one long bundle also makes no progress.

## The map

A status with all 42,000 bundles is several megabytes, and asks the catalog which were replaced. The page polls each second, so it reads `/map`, which has only ranges of equal state.

The guess was that this would be a handful of ranges. It is for a finished run. In the middle of one it is thousands, because the costliest bundles go first and so finish scattered over the chain. The screenshot of a 42,000-bundle run looked like noise, and one 3-pixel failed cell could not have been found in it without the ring that unresolved and failed bundles get.

The page is plain modules with no build step. Every string becomes a text node, and a Trusted Types policy makes the browser refuse any assignment of markup, so a later mistake fails instead of running.
