# A `StopIteration` inside a returned `map` cut a bundle short

**Found by:** An independent test of Python functions, as a lead.

**How it showed:** With `return map(f, logs)`, a `next(...)` in `f` that found nothing ended the output, with exit 0.

**Cause:** Python's `map`, `filter` and `itertools` pass the exception on, and it looks like their own end.

**Fix:** A true end has no traceback, or one from a `__next__`. Any other fails the bundle, as it would in a generator.

**What is left:** A `map` that the function itself reads, with `for` or `list`, or hands to a library, ends early as it
does in any Python program. Nothing of that reaches the runner.

**Test:** `mistakes_are_refused_at_submit_and_leave_nothing`, and `mapped` in
`every_kind_of_result_gives_the_same_rows_inside_the_sandbox`.

**Cost:** A function that raises it on purpose to end a `map` must `yield` instead.
