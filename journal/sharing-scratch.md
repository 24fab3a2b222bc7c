# Sharing the scratch disk

A slot was killed once its files were more than the disk had left. That keeps any number of slots from filling it, but
[blamed a function for its neighbours](bugs/neighbours-spills-fail-a-bundle.md). A rule must let sound tasks end, and still fail one that would fill the disk alone.

| Option | Verdict, by reasoning |
|---|---|
| Excuse whoever is killed while neighbours have files | The largest is always killed first. Copies of a function that spills without end would excuse each other for ever |
| Retry a suspect with the worker to itself, as for memory | It idles the other slots, and two workers on one disk still meet |
| Halve the worker's tasks at each such kill | It needs a rule for growing again, and the same gap between workers stays |
| **The smaller slots give way to the largest** | Chosen. The largest either ends or passes half of the whole room, so something is always decided. It keeps no state, and works across workers that share `worker.scratch` |

A task that gives way ends as its worker's fault, so that worker rests from the run, which holds new tasks back. A cache counts as room, since it shrinks within a second.
Slots under another `worker.scratch` on the same disk count as any other program's files.
