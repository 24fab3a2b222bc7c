# Tests that were changed

A test that is changed along with the code can pass because it asks less. Each such change was read
again, apart from the work that made it. The repairs are in f7e4e6c.

| Test | Change | As strict? | Now |
|---|---|---|---|
| The dozen reads its source little more than once | A harder scene, and a bound of 1.45 for 1.3 (aa833c4) | No. The first scene was no longer checked | Both scenes, each with its own bound |
| An unknown limit is found | The mean of 100 looks for one look, and a limit of 100 for 150 (37926ca) | No. The mean is right, since the pace is a sawtooth from 0.5 to 1.9 times the limit, but a case had gone | 150 is back, and the mean must be within 25%, not 50% |
| Two tests of collection | Iceberg metadata left out of their listings (f1b3828) | No. Metadata that piled up would have passed | They require exactly one snapshot's four files |
| 300 submits | It raises the limit for one user to 300 | Yes. All 300 are one user, so at 128 the queue's 200 places would never fill. That limit has its own test | Unchanged |
| The black-box checker's job histories | It reports every broken promise, not the first (22160d4) | Yes. It finds all that it did | Unchanged |
| The black-box checker's reads | It excused any missing file during the faults | No. Collecting a retained file would have passed | Only a read that outlasted the retention time is excused, and a forgery shows it |
| The memory benchmark's Python join | It holds 2 MiB of its input, not a 128th (030388f) | Yes. Input, output and bounds are the same, and growth is now the system's alone | Unchanged |
