# The Python client runs the binary

**Problem.** Installing took a Rust build, and a Python program had to copy `examples/drive_run.py`. That example was a second
implementation of reservations, idempotency keys and the check for undone runs. It twice lacked a rule that the command had
([one](bugs/copies-without-a-key-act-later.md), [the other](bugs/lost-run-is-done-over-http.md)), and copies got neither fix.

**Options.** Only the last was built, and none was timed.

| Option | For | Against |
|---|---|---|
| HTTP from Python | A small wheel for any system | The same rules a second time. Import and query run on the user's machine, so they would need the binary anyway |
| An extension module on the Rust crates | No process for a call; Arrow without a file | The wheel would hold the query engine twice, in the module and the binary. Following a run lives in the command, and would have to move |
| Running the binary with `--json` | One implementation; exit codes already say what a caller can do | A process for each call. A query's rows pass through a Parquet file |

**Choices within it.**

- Results are `TypedDict`s, so a new field of `--json` needs no change here.
- An empty list of `blocks` is refused. As flags it would vanish, and the run would overwrite every block.
- The package looks for the binary in its own record of installed files before the `PATH`, which in a notebook often lacks the environment.
- It is one top-level name, `rebundle`. The function runner's modules are compiled into the binary, and are not part of it.
- The tests import it from the checkout and give it the test binary. A wheel needs a release build, so `scripts/release` checks that.
