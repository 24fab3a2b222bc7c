# The copy of a request without a key acts later

**Found by:** An independent test of the clients.

**How it showed:** A submit, `resume` or `close` is refused, and a copy of it arrives once the reason has passed. The copy of a drop is
refused for what the first did. The copy of a withdrawal that names no `seq` takes a later submit of that ID.

**Cause:** In each row below, the server gets the same bytes in the same order from a proxy's copy and from a program that
follows the released documents. The two need opposite answers.

| The server sees | As a copy, the last must | As a new request, it must |
|---|---|---|
| A submit or resume, refused with 429 or 409. The obstacle goes. The same again | Do nothing | Act: the documents say to try later, with the same `seq` |
| A reservation, a cancel at revision 0, a reservation, the same cancel | Spare the second submit | Withdraw it: 0.2.0's documents settle an unknown submit so |
| A drop or restore that acts. The same again | Succeed | Get a 409, as a second program's with the same revision: it has not acted |

**What was tried:**

- [Recorded answers](../recorded-answers.md) mend it wherever there is a key.
- Using up the revision or reservation, or requiring a key or `seq`, gives the copy's answer to both.
- A token in the refusal, for the next try to quote, is a key that old programs do not send either.
- No default can change either. 0.7.0's documents say that without a key each copy is a new try, and that a withdrawal without `seq` takes every reservation.
- Time and connections tell nothing. A proxy can hold a copy for longer than a program waits, and pools its connections.

- Refusing every change without a key was built first. It stopped the released manual's own `curl` example, and every program that never repeats a request.

**Fix:** A change without a key is known by its address and the start of its body. Its refusal is recorded, as is a withdrawal without `seq`. The same bytes again are refused, with a hint at the key.

**Test:** The last two in `copies`, in the place of two tests of the known issue.

**Cost:** A program that repeats a refused request must send a key, or take a new reservation. A keyless refusal costs a write to the state.
