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

## Advice comes from the scheduler

The page worked out its commands in JavaScript, from a few facts, and two of seven jobs failed in a real browser. It offered a refresh where `refresh --dry-run`
said "blocked", made up the paths of ABI files, and forgot `--dialect`. The scheduler now gives each table's state and each stopped run's steps, and the page, `table` and `status` only show them.

**A table's state** is its plan's. But a plan cannot know that a function will fail, or that the shrink guard will refuse. So a refresh that ends keeps, for each blocked table,
the cause and a digest of the functions and input versions that it tried. While the plan would try the same, the table is blocked. Afterwards it is stale, and the old cause is quoted.

**ABI files.** The scheduler has their text, and no path. A recorded path would be wrong on another machine or in another folder, so the command says `--abis-of RUN`.

**Later blocks.** The mend of a failed first run named only the failed bundles, so the broken function kept its claim on all later blocks. The first idea was to add
`--blocks END:`, but a range wholly outside the input is refused. The second began that range at the last bundle. It ran, and the next refresh then stopped to ask which
of the two functions was meant: only a run over all of a table takes its later blocks beyond doubt. So a run that had asked for later blocks is mended on all of its own, as is
one whose rows can move, such as a running total. Bundles that come out the same keep their files.

**The graph** of an apply is laid out by the page: a column for each level, sorted by the mean place of each card's inputs. A layout library would have been the page's
only dependency. Above 40 models it leaves out those with nothing to do.
