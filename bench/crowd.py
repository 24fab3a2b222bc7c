"""Tests the whole crowd: many users' reruns, a follower and a publish, through a takeover of each leader.

It does that twice, and the second time every user has a web page open. It fails unless every table's rows
are right, every exit code is true, no slot is killed, each leader stays within its cores and 4 GiB, and
commits keep their rate beside the pages. The nodes have their default settings.
"""

import argparse
import contextlib
import hashlib
import json
import os
import shutil
import signal
import sys
import time
from collections.abc import Callable, Iterable
from concurrent.futures import Future, ThreadPoolExecutor
from dataclasses import dataclass
from functools import partial
from pathlib import Path

import pages
import psutil
import pyarrow as pa
import pyarrow.parquet as pq
from deployment import (
    HTTP,
    ROLES,
    Deployment,
    Options,
    Refused,
    T,
    first_group,
    free_url,
    port_of,
    repeating,
    report,
    timed,
    until,
)
from work import RELEASE

LEADER_CORES, LEADER_BYTES = 4, 4 << 30
BUNDLES_PER_FILE = 100
# Each rerun keeps the blocks that leave its own remainder, and so has rows in one bundle of so many.
REMAINDERS = 100
TIP_BLOCKS, TIP_SECONDS = 250, 5
# The share of the reruns' bundles that is committed when each leader is killed.
KILLED_AT = {"scheduler": 0.4, "catalog": 0.6}
FOR_LOAD, UNKNOWN = 3, 4


@dataclass(frozen=True)
class Model:
    table: str
    remainder: int
    version: int

    def sql(self) -> str:
        kept = f"block_number % {REMAINDERS} = {self.remainder}"
        return f"SELECT block_number, v + {self.version} AS v FROM logs WHERE {kept}"


@dataclass
class Rates:
    """Of the reruns, in bundles a second."""

    before_takeovers: float
    overall: float


class Crowd(Deployment):
    def __init__(self, options: Options) -> None:
        super().__init__(options)
        self.failures: list[str] = []
        # Those that have a row, which is one of each bundle in history.
        self.blocks = [1000 * it + it % REMAINDERS for it in range(options.bundles)]
        self.end = self.history_end = 1000 * options.bundles
        self.probes: dict[str, str] = {}
        self.all_cores = sorted(os.sched_getaffinity(0))
        # With fewer, the pages' clients take the leaders' cores, and the rates mean little.
        if len(self.all_cores) >= 4 * LEADER_CORES:
            os.sched_setaffinity(0, self.all_cores[LEADER_CORES:-LEADER_CORES])

    def require(self, holds: object, failure: str) -> None:
        if not holds:
            self.failures.append(failure)
            report("FAILED", failure)

    def command(self, name: str, config: Path | None) -> list[str | Path]:
        command, role = super().command(name, config), name.split("-")[0]
        if role == "worker":
            return [
                *command,
                "--listen",
                self.probes.setdefault(name, free_url())[len("http://") :],
            ]
        if role not in ROLES:
            return command
        cores = (
            self.all_cores[-LEADER_CORES:] if role == "catalog" else self.all_cores[:LEADER_CORES]
        )
        return ["taskset", "--cpu-list", ",".join(map(str, cores)), *command]

    def write(self, start: int, end: int, blocks: list[int]) -> None:
        columns = {
            "block_number": pa.array(blocks, pa.int64()),
            "block_hash": [hashlib.sha256(b"%d" % it).digest() for it in blocks],
            "log_index": [0] * len(blocks),
            "v": [1] * len(blocks),
        }
        pq.write_table(pa.table(columns), draft := self.dir / "draft")
        draft.rename(self.dir / "logs" / f"logs__{start:09}_to_{end - 1:09}.parquet")

    def grow(self) -> None:
        blocks = list(range(self.end, self.end + TIP_BLOCKS))
        self.write(self.end, self.end + TIP_BLOCKS, blocks)
        self.blocks += blocks
        self.end += TIP_BLOCKS

    def set_up(self) -> None:
        (self.dir / "logs").mkdir()
        for first in range(0, self.options.bundles, BUNDLES_PER_FILE):
            blocks = self.blocks[first : first + BUNDLES_PER_FILE]
            self.write(1000 * first, 1000 * (first + len(blocks)), blocks)
        self.grow()
        self.call("import", "logs", self.dir / "logs")
        self.users = [f"user{it}" for it in range(self.options.users)]
        for user in self.users:
            self.call("user", "add", user, "--write", "*", "--out", self.dir / f"{user}.json")
        each(self.rerun, [*self.models(0), Model("live", 0, 0)])
        follow = [
            "import",
            "logs",
            str(self.dir / "logs"),
            "--follow",
            "--refresh",
            "--every",
            "1s",
        ]
        self.spawn(
            "follower", [self.options.binary, "--cluster", self.dir / "cluster.json", *follow]
        )

    def models(self, version: int) -> list[Model]:
        return [Model(f"t{it}", it % REMAINDERS, version) for it in range(self.options.tables)]

    def has_rows(self, model: Model, end: int) -> bool:
        """Whether its table has just the right ones before that block."""
        sums = "count(*) AS n, sum(block_number) AS blocks, sum(v) AS v"
        query = f"SELECT {sums} FROM {model.table} WHERE block_number < {end}"
        (found,) = until(lambda: self.call("query", query), self.options.limit, 1)
        own = [it for it in self.blocks if it < end and it % REMAINDERS == model.remainder]
        right = [len(own), sum(own), len(own) * (1 + model.version)]
        return [int(found.get(it) or 0) for it in ("n", "blocks", "v")] == right

    def rerun(self, model: Model) -> float:
        """Returns when its command ended."""
        run, user = f"v{model.version}-{model.table}", self.users[model.remainder % len(self.users)]
        try:
            status = self.run(model.sql(), model.table, "--id", run, user=user)
            is_done = status["counts"]["committed"] >= self.options.bundles
            self.require(is_done and status["state"] == "done", f"{run} exited 0 too soon")
        except Refused as refusal:
            self.require(False, f"`run` of {run}: {refusal}")
        return time.monotonic()

    def publish(self, new: Model) -> None:
        """A refusal for load or an unknown outcome is tried again, once the table shows that it may be."""
        published = Model("live", new.remainder, new.version)
        while True:
            try:
                self.call("publish", new.table, "--as", "live", user=self.users[-1])
            except Refused as refusal:
                report("publish.tried", str(refusal))
                has_acted = self.has_rows(published, self.history_end)
                self.require(
                    refusal.exit_code == UNKNOWN or not has_acted, "a refused publish acted"
                )
                is_passing = refusal.exit_code in (FOR_LOAD, UNKNOWN)
                self.require(is_passing, f"`publish`: {refusal}")
                if is_passing and not has_acted:
                    continue
            else:
                self.require(
                    self.has_rows(published, self.history_end), "`publish` exited 0 in vain"
                )
            return

    def committed(self, version: int) -> int:
        """The bundles of history that the reruns have committed."""
        url = f"{self.urls[self.active('scheduler')]}/api/v1/runs?newest=0"
        runs = {it["run"]: it["counts"]["committed"] for it in json.loads(self.get(url))}
        ids = [f"v{version}-{it.table}" for it in self.models(version)]
        return sum(
            self.options.bundles if work.done() else runs.get(run, 0)
            for run, work in zip(ids, self.reruns, strict=True)
        )

    def take_over(self, role: str) -> None:
        old = self.active(role)
        self.require(self.nodes[old].poll() is None, f"{old} has ended")
        self.kill(old)
        self.active(role)
        self.start(old)

    def leaders_bytes(self) -> list[int]:
        """For each role, the most that one of its nodes holds, with its children."""

        def held(name: str) -> int:
            with contextlib.suppress(psutil.Error):
                return sum(it.memory_info().rss for it in self.processes(name))
            return 0

        return [max(held(f"{role}-1"), held(f"{role}-2")) for role in ROLES]

    def open_pages(self, version: int) -> list[pages.Page]:
        names = dict.fromkeys([self.active("scheduler"), "scheduler-1", "scheduler-2"])
        ports = [port_of(self.urls[it]) for it in names]

        def page(number: int, user: str) -> pages.Page:
            token = json.loads((self.dir / f"{user}.json").read_text())["token"]
            tab, table = pages.TABS[number % len(pages.TABS)], f"t{number % self.options.tables}"
            return pages.Page(token, tab, f"v{version}-{table}" if tab == "run" else table, ports)

        return [page(number, user) for number, user in enumerate(self.users)]

    def round(self, name: str, version: int, has_pages: bool) -> Rates:
        models, successor = self.models(version), Model(f"next{version}", 0, version)
        self.rerun(successor)
        self.check_tables([*self.models(version - 1), successor])
        total = len(models) * self.options.bundles
        with (
            repeating(self.grow, TIP_SECONDS),
            repeating(self.leaders_bytes, 0.5) as memory,
            pages.opened(
                self.open_pages(version) if has_pages else [], self.dir / "open"
            ) as answers,
            ThreadPoolExecutor(len(models) + 1) as pool,
        ):
            before, began, reached = self.counters(), time.monotonic(), []
            self.reruns: list[Future[float]] = [pool.submit(self.rerun, it) for it in models]
            publishing = pool.submit(timed, lambda: self.publish(successor))
            for role, share in KILLED_AT.items():
                done = until(self.has_committed(version, share * total), self.options.limit, 0.5)
                reached.append(done / (time.monotonic() - began))
                if len(reached) == 1:
                    self.report_costs(f"{name}.before_takeovers", before, time.monotonic() - began)
                report(f"{name}.{role}_killed_at", done / total, "of the bundles")
                report(f"{name}.{role}_takeover", timed(partial(self.take_over, role)), "s")
            rates = Rates(reached[0], total / (max(it.result() for it in self.reruns) - began))
            report(f"{name}.publish", publishing.result(), "s")
        report(f"{name}.rate_before_takeovers", rates.before_takeovers, "bundles/s")
        report(f"{name}.rate", rates.overall, "bundles/s")
        for role, sizes in zip(ROLES, zip(*memory, strict=True), strict=True):
            report(f"{name}.{role}_peak", max(sizes) >> 20, "MiB")
            self.require(max(sizes) <= LEADER_BYTES, f"a {role} took over 4 GiB")
        for route in sorted({route for route, _ in answers}):
            counts = (
                f"{status}: {n}" for (it, status), n in sorted(answers.items()) if it == route
            )
            report(f"{name}.GET /{route}", ", ".join(counts))
        catch_up = partial(self.check_tables, [*models, Model("live", 0, version)])
        report(f"{name}.caught_up", timed(catch_up), "s")
        return rates

    def report_costs(self, name: str, before: dict[tuple[str, str], float], seconds: float) -> None:
        report(f"{name}.time", seconds, "s")
        for (figure, unit), after in self.counters().items():
            report(f"{name}.{figure}", after - before[figure, unit], unit)

    def has_committed(self, version: int, bundles: float) -> Callable[[], int | None]:
        return lambda: done if (done := self.committed(version)) >= bundles else None

    def check_tables(self, models: list[Model]) -> None:
        """Once the follower has brought every table to the chain's end."""

        def has_caught_up() -> bool:
            assert self.nodes["follower"].poll() is None, (self.dir / "follower.log").read_text()
            (tip,) = self.call("query", "SELECT max(block_number) + 1 AS e FROM logs")
            states = json.loads(self.get(f"{self.urls[self.active('scheduler')]}/api/v1/freshness"))
            return tip["e"] == self.end and all(it["state"] == "fresh" for it in states)

        self.grow()
        until(has_caught_up, self.options.limit, 1)
        verdicts = each(lambda it: self.has_rows(it, self.end), models, at_once=8)
        for model, is_right in zip(models, verdicts, strict=True):
            self.require(is_right, f"{model.table} is fresh, and its rows are wrong")

    def check_nodes(self) -> None:
        for name, url in self.probes.items():
            metrics = HTTP.open(f"{url}/metrics", timeout=60).read().decode()
            restarts = first_group(r"\nrebundle_worker_slot_restarts_total (\d+)", metrics)
            self.require(restarts == "0", f"{name} has replaced {restarts} slots")
        for name, node in self.nodes.items():
            self.require(node.poll() is None, f"{name} has ended")
            self.require(
                "panicked" not in (self.dir / f"{name}.log").read_text(), f"{name} panicked"
            )


def each(work: Callable[[Model], T], models: Iterable[Model], at_once: int = 200) -> list[T]:
    with ThreadPoolExecutor(at_once) as pool:
        return list(pool.map(work, models))


def arguments() -> Options:
    parser = argparse.ArgumentParser(
        prog="bench/run crowd",
        description=__doc__,
        formatter_class=argparse.ArgumentDefaultsHelpFormatter,
    )
    add = parser.add_argument
    add("--users", type=int, default=300, help="each has a page open, on one tab after another")
    add("--tables", type=int, default=100, help="each is rerun")
    add("--bundles", type=int, default=42_000, help="of each table")
    add("--workers", type=int, default=2)
    add("--slots", type=int, default=8, help="of each worker")
    add("--kept-rate", type=float, default=0.8, help="the least share of the rate without pages")
    add("--store-delay-ms", type=int, default=0, help="added to every request to the store")
    add("--limit", type=int, default=1800, help="seconds after which a command is given up")
    add("--binary", type=Path, default=RELEASE / "rebundle", help="the rebundle to test")
    add("--logs", type=Path, metavar="FOLDER", help="keep the nodes' logs there")
    return parser.parse_args()


def main() -> None:
    options = arguments()
    os.environ["REBUNDLE_WORKER__SLOTS"] = str(options.slots)
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(130))
    with Crowd(options) as crowd:
        if options.logs:
            crowd.callback(shutil.copytree, crowd.dir, options.logs, ignore=all_but_logs)
        crowd.set_up()
        calm, crowded = crowd.round("calm", 1, False), crowd.round("crowded", 2, True)
        crowd.check_nodes()
        for figure, rate in vars(crowded).items():
            report(f"kept_rate.{figure}", kept := rate / vars(calm)[figure])
            crowd.require(kept >= options.kept_rate, f"beside the pages, commits kept {kept:.0%}")
    sys.exit("\n".join(crowd.failures) or None)


def all_but_logs(_: str, names: list[str]) -> list[str]:
    return [it for it in names if not it.endswith(".log")]


if __name__ == "__main__":
    main()
