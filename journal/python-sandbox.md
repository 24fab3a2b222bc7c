# Confining Python, and keeping its processes

A function must reach nothing but its input, on a worker that has the store's keys and may be root
or not. A dozen runs must also share a 512 MiB slot, where one interpreter takes 60 to 110 MiB.

## The sandbox (50cf909)

Landlock and a seccomp allowlist, applied between `fork` and `exec`. Bubblewrap was not built: it is
another program to install, and needs user namespaces, which distributions restrict.

- **An allowlist.** Landlock does not guard `chmod`, `utime` or extended attributes, and kernels keep
  adding spellings of those. Unlisted calls answer "not implemented", so libraries fall back.
- **Threads, but no processes.** That one rule settles leaving the process group, hiding from the
  memory watchdog and outliving a run. A slot is one core, so little is lost.
- **Landlock's first version is enough**, because seccomp forbids sockets, signals and truncation
  itself. A process may signal only its own ID, which is patched into the filter after the fork.
  Only a kernel with version 11 was tried, on x86-64.
- **Packages go into a plain folder.** A virtual environment's interpreter runs every `.pth` file
  when `uv` questions it, which would be an analyst's chosen code outside the sandbox.

numpy, Polars, pandas, DuckDB and asyncio ran under the first list. The tests run as root with a
pyenv virtual environment; conda's Python 3.13 as `nobody` was tried once.

## Keeping processes

Idle processes are frozen, and ended oldest first when the slot is three quarters full. That bounds
memory but not restarts. Twelve runs of 40 bundles on one slot, on a loaded machine:

| Design | Result |
|---|---|
| Runs take turns by the bundle (ca3e485) | the first run had not finished when the test gave up; the test took 206 s |
| A Python run keeps its slot until it is 5 s ahead (3561040) | 97 s |
| And pandas loads only on request (3eeff24, 6d386ae) | 37 s, with 12 processes started |

A fork server was considered and not built. It would hold an interpreter's memory in every slot, and
would help only runs with the same packages.

## Wrong guesses

- **That `uv` is small.** Compiling bytecode starts an interpreter for each core, and the first
  submit was killed for passing 512 MiB. It now gets two.
- **That a function which never names pandas never loads it.** `pc.equal(array, b"x")` does, if it is
  installed: from 63 to 113 MiB, and from 0.7 to 3.0 CPU seconds. Putting `None` in `sys.modules`
  crashed pyarrow's compiled import; an import hook works.
- **That a failing SQL join needed room to spill in.** It asked for 71.1 MB of a 69 MB share, so the
  pool was given a quarter more during a spill. It failed with the very same figure. That side had
  not spilled at all: its final sort joined batches and cut them again (b1e8179).
- **That flat once means flat.** The Python self-join peaked at 281 and 283 MiB at two sizes. On a
  later build, without pandas, it gave 241 and 368. See [flat-memory.md](flat-memory.md).

## Speed

Job C on 4 cores and 500 MB, in a development build on an overloaded machine: 5.9 s and 16.4 CPU
seconds from submit to settled, against 3.3 s and 11.8 for a Polars pool that was already started.
That missed the aim. [python-speed.md](python-speed.md) has what was done about it.
