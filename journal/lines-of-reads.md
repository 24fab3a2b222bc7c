# Reads of the catalog's state wait in lines

**Problem.** [Open web pages](bugs/open-pages-stop-the-catalog.md) took all of the catalog's threads and memory. About a hundred places read the state for a request, and any of them could do the same.

**Choice.** A middleware puts each request in a line, by its caller and route. The line is a task-local, and the one function that starts a blocking read takes a place in it. The place is held only while that read runs, so a request that waits for workers holds none, and no holder waits for another. A line's reads share 63 helper threads. A read fails at its next record once its future is dropped.

The scheduler lets all who ask for `/freshness` join the next survey, never the one under way, so no answer is older than its question. It then rests twice as long as the survey took, up to 3 s.

None of the other options was built.

| Option | Why it lost |
|---|---|
| Pass the caller to each read | A new route could forget it, and most reads are several calls below the handler |
| One place for a whole request | An import or a publish waits for workers for minutes |
| One line for all | The daily job's small reads would wait behind 300 pages |
| Keep a survey for a second, as `/health` does | `table` just after a refresh could show the state before it |
| Lower the priority of pages' threads | They take locks that commits need |
