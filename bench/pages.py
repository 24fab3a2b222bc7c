"""Open web pages. They send what `crates/scheduler/web` sends, at the same pace."""

import asyncio
import contextlib
import json
import multiprocessing
import time
from collections import Counter
from collections.abc import Iterator
from concurrent.futures import ProcessPoolExecutor
from dataclasses import dataclass, field
from pathlib import Path

PAGES_PER_PROCESS = 100
ENDED = ("done", "failed", "cancelled")
RUNS_AT_ONCE = 50
PATIENCE, ASIDE_PATIENCE, COSTLY_PATIENCE, HEALTH_PATIENCE = 15, 4, 60, 5
KEPT_TIMES, LONGEST_PAUSE = 10, 30

# By route and status. The status is 0 without an answer in time.
Answers = Counter[tuple[str, int]]


@dataclass
class Page:
    token: str
    tab: str
    # The run or table that it shows, on a tab that shows one.
    subject: str
    # Of the schedulers. Its user goes to the next when the first does not answer.
    ports: list[int]
    answers: Answers = field(default_factory=Counter)
    costly_asks: dict[str, asyncio.Task[None]] = field(default_factory=dict)

    async def fetch(self, port: int, path: str) -> tuple[int, bytes]:
        reader, writer = await asyncio.open_connection("127.0.0.1", port)
        with contextlib.closing(writer):
            head = f"Host: page\r\nAuthorization: Bearer {self.token}\r\nConnection: close"
            writer.write(f"GET /api/v1/{path} HTTP/1.1\r\n{head}\r\n\r\n".encode())
            answer = await reader.read()
        return int(answer[9:12] or 0), answer.partition(b"\r\n\r\n")[2]

    async def get(self, path: str, patience: float = PATIENCE) -> bytes | None:
        port, status, body = self.ports[0], 0, b""
        try:
            status, body = await asyncio.wait_for(self.fetch(port, path), patience)
        except TimeoutError:
            pass
        except OSError:
            status = 503
        if status == 503 and path == "health":
            self.ports = sorted(self.ports, key=lambda it: it == port)
        self.answers[path.partition("?")[0].replace(self.subject, "*"), status] += 1
        return body if status == 200 else None

    async def costly(self, path: str) -> None:
        """The view is shown without such an answer, and keeps it for a while."""

        async def ask() -> None:
            began = time.monotonic()
            answer = await self.get(path, COSTLY_PATIENCE)
            took = time.monotonic() - began
            await asyncio.sleep(took * (KEPT_TIMES - 1) if answer else min(took, LONGEST_PAUSE))

        if path not in self.costly_asks or self.costly_asks[path].done():
            self.costly_asks[path] = asyncio.create_task(ask())

    async def runs(self) -> None:
        listed = json.loads(await self.get("runs?newest=200") or "[]")
        ended = [it["run"] for it in listed if it["state"] in ENDED]
        parts = [ended[at : at + RUNS_AT_ONCE] for at in range(0, len(ended), RUNS_AT_ONCE)]
        asks = (self.get(f"fates?runs={','.join(it)}", ASIDE_PATIENCE) for it in parts)
        await asyncio.gather(*asks)

    async def run(self) -> None:
        await asyncio.gather(
            *(self.get(f"runs/{self.subject}{it}") for it in ("", "/map", "/logs"))
        )

    async def tables(self) -> None:
        await asyncio.gather(self.get("tables"), self.costly("freshness"))

    async def table(self) -> None:
        own = f"tables/{self.subject}"
        await asyncio.gather(self.get(own), self.costly("freshness"), self.costly(f"{own}/stale"))

    async def refreshes(self) -> None:
        await self.get("refreshes")

    async def stages(self) -> None:
        await self.get("stages")

    async def cluster(self) -> None:
        await asyncio.gather(self.get("workers"), self.get("pressure"))

    async def stay_open(self, delay: float) -> None:
        async def watch_health() -> None:
            while True:
                await asyncio.sleep(2 if await self.get("health", HEALTH_PATIENCE) else 0.5)

        async def show() -> None:
            while True:
                await getattr(self, self.tab)()
                await asyncio.sleep(1)

        await asyncio.sleep(delay)
        await asyncio.gather(watch_health(), show())


TABS = ("runs", "run", "tables", "table", "refreshes", "stages", "cluster")


def keep_open(pages: list[Page], sign: Path) -> Answers:
    async def browse() -> None:
        async with asyncio.TaskGroup() as group:
            tabs = [group.create_task(it.stay_open(n / len(pages))) for n, it in enumerate(pages)]
            while sign.exists():
                await asyncio.sleep(0.1)
            for tab in tabs:
                tab.cancel()

    asyncio.run(browse())
    return sum((it.answers for it in pages), Counter())


@contextlib.contextmanager
def opened(pages: list[Page], sign: Path) -> Iterator[Answers]:
    """They stay open while the file `sign` is there. The answers are counted at the end."""
    parts = [pages[at : at + PAGES_PER_PROCESS] for at in range(0, len(pages), PAGES_PER_PROCESS)]
    answers: Answers = Counter()
    sign.touch()
    with ProcessPoolExecutor(len(parts) or 1, multiprocessing.get_context("spawn")) as pool:
        browsing = [pool.submit(keep_open, part, sign) for part in parts]
        try:
            yield answers
        finally:
            sign.unlink()
        for it in browsing:
            answers.update(it.result())
