"""A store, standbys and workers as separate processes over loopback, and what they spend."""

import argparse
import asyncio
import contextlib
import json
import os
import random
import re
import secrets
import socket
import statistics
import subprocess
import tempfile
import threading
import time
import urllib.request
from collections.abc import Callable, Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any, Self, TypeVar

import psutil

SMALL_RUN_BUNDLES = 20
TINY_ROWS = 40
DISTANT_MS = 25
ROLES = ("scheduler", "catalog")
MB = 1e6
TRANSFERS = """
SELECT block_number, log_index, transaction_hash, address AS token,
       e.from AS sender, e.to AS recipient, e.value AS amount
FROM (SELECT *, decode_event('Transfer(address indexed from, address indexed to, uint256 value)',
                             topic0, topic1, topic2, topic3, data) AS e FROM {source})
WHERE e IS NOT NULL"""
DIGEST = "count(*) AS n, sum((block_number::BIGINT * 7919 + log_index) % 1000003) AS digest"

HTTP = urllib.request.build_opener(urllib.request.ProxyHandler({}))
FIGURES: dict[str, dict[str, Any]] = {}

T = TypeVar("T")
Options = argparse.Namespace
Digest = tuple[int, int]  # Rows, and a sum over their keys.
Hold = Callable[[bytes], float]  # The seconds for which a piece waits.


class Refused(Exception):
    """A command exited with an error, or was given up."""

    def __init__(self, cause: str, exit_code: int | None = None) -> None:
        super().__init__(cause)
        self.exit_code = exit_code


def report(name: str, value: object, unit: str = "") -> None:
    value = float(f"{value:.4g}") if isinstance(value, float) else value
    FIGURES[name] = {"value": value, "unit": unit}
    print(f"{name:<48} {value} {unit}".rstrip(), flush=True)


def until(condition: Callable[[], T | None], seconds: float = 300, pause: float = 0.05) -> T:
    deadline = time.monotonic() + seconds
    while time.monotonic() < deadline:
        with contextlib.suppress(OSError, Refused):
            if found := condition():
                return found
        time.sleep(pause)
    raise Refused(f"still waiting after {seconds} s")


def timed(action: Callable[[], object]) -> float:
    began = time.monotonic()
    action()
    return time.monotonic() - began


def free_url() -> str:
    """Below the ports that outgoing connections take, so that a killed node gets its own back."""
    for port in random.sample(range(20000, 32000), 100):
        with socket.socket() as probe, contextlib.suppress(OSError):
            probe.bind(("127.0.0.1", port))
            return f"http://127.0.0.1:{port}"
    raise OSError("no free port")


def first_group(pattern: str, text: str) -> str:
    if not (found := re.search(pattern, text)):
        raise Refused(f"nothing matches {pattern}")
    return found[1]


def port_of(url: str) -> int:
    return int(url.rsplit(":", 1)[1])


def toml(**keys: object) -> str:
    return "".join(f"{key} = {json.dumps(value)}\n" for key, value in keys.items())


@contextlib.contextmanager
def repeating(action: Callable[[], T], pause: float) -> Iterator[list[T]]:
    """Yields the list of what `action` has returned. It runs at least once."""
    results, ended = [], threading.Event()

    def loop() -> None:
        results.append(action())
        while not ended.wait(pause):
            results.append(action())

    with ThreadPoolExecutor(1) as pool:
        looping = pool.submit(loop)
        try:
            yield results
        finally:
            ended.set()
        looping.result()


class Proxy:
    """One role's way to the data bucket. It delays the requests whose line matches `slow`."""

    def __init__(self, store: str) -> None:
        self.url, self.store = free_url(), store
        self.slow: str | None = None
        self.delay = 0.0
        threading.Thread(target=lambda: asyncio.run(self.serve()), daemon=True).start()

    async def serve(self) -> None:
        server = await asyncio.start_server(self.join, "127.0.0.1", port_of(self.url), backlog=4096)
        await server.serve_forever()

    async def join(self, asked: asyncio.StreamReader, answer: asyncio.StreamWriter) -> None:
        with contextlib.suppress(OSError), contextlib.closing(answer):
            answered, ask = await asyncio.open_connection("127.0.0.1", port_of(self.store))
            await asyncio.gather(
                self.pipe(asked, ask, self.hold_request),
                self.pipe(answered, answer, lambda _: 0),
            )

    async def pipe(
        self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter, hold: Hold
    ) -> None:
        with contextlib.suppress(OSError), contextlib.closing(writer):
            while piece := await reader.read(1 << 18):
                if wait := hold(piece):
                    await asyncio.sleep(wait)
                writer.write(piece)
                await writer.drain()

    def hold_request(self, piece: bytes) -> float:
        line = piece[:1024].partition(b" HTTP/1")[0].decode(errors="replace")
        return self.delay if self.slow and re.match(self.slow, line) else 0


class Deployment(contextlib.ExitStack):
    """A store, two catalogs, two schedulers, and workers that each have a slot for each core."""

    init_flags: Sequence[str] = ()
    state_ms: int | None = None  # If set, the state has a store of its own, this far away.

    def __init__(self, options: Options, proxied: Sequence[str] = (), **emulation: int) -> None:
        super().__init__()
        self.options, self.proxied, self.emulation = options, proxied, emulation
        self.nodes: dict[str, subprocess.Popen[bytes]] = {}
        self.small_runs, self.seconds = 0, 0.0
        self.spent: dict[str, float] = {}

    def __enter__(self) -> Self:
        self.dir = Path(self.enter_context(tempfile.TemporaryDirectory(prefix="deployment-")))
        self.callback(lambda: self.kill(*reversed(list(self.nodes))))
        try:
            self.start_store()
            self.start_nodes()
            self.call("user", "add", "ada", "--write", "small_*", "--out", self.dir / "ada.json")
            self.call("import", "few", self.generate("few", SMALL_RUN_BUNDLES))
        except BaseException:
            self.close()
            raise
        return self

    def start_store(self) -> None:
        self.store = free_url()
        data, state, reader = (
            {"access_key": secrets.token_hex(16), "secret_key": secrets.token_hex(16)}
            for _ in range(3)
        )
        settings = toml(
            dir=str(self.dir / "store"),
            listen=self.store.removeprefix("http://"),
            buckets=["data"],
            private_bucket="state",
            delay=f"{self.options.store_delay_ms}ms",
            **data,
            **{f"private_{key}": value for key, value in state.items()},
            **{f"read_only_{key}": value for key, value in reader.items()},
        )
        (self.dir / "store.toml").write_text(f"{settings}[emulation]\n{toml(**self.emulation)}")
        place = {"endpoint": self.store, "region": "us-east-1"}
        state_place = place | {"endpoint": self.start_state_store(settings)}
        (self.dir / "stores.toml").write_text(
            f"[store]\n{toml(bucket='data', **place, **data)}"
            f"[state_store]\n{toml(bucket='state', **state_place, **state)}"
            f"[read_only_store]\n{toml(**reader)}"
        )
        self.start("store")
        until(lambda: HTTP.open(f"{self.store}/_/metrics"))

    def start_state_store(self, settings: str) -> str:
        """Returns where the state is."""
        if self.state_ms is None:
            return self.store
        url = free_url()
        own = toml(
            dir=str(self.dir / "state-store"),
            listen=url.removeprefix("http://"),
            delay=f"{self.state_ms}ms",
        )
        config = self.dir / "store-state.toml"
        config.write_text(own + re.sub("(?m)^(dir|listen|delay) = .*\n", "", settings))
        self.start("store-state", config)
        until(lambda: HTTP.open(f"{url}/_/metrics"))
        return url

    def move_store_away(self, delay_ms: int = DISTANT_MS, **emulation: float) -> None:
        settings = self.dir / "store.toml"
        head = settings.read_text().partition("[emulation]")[0]
        head = re.sub("delay = .*", f'delay = "{delay_ms}ms"', head)
        settings.write_text(f"{head}[emulation]\n{toml(**self.emulation, **emulation)}")
        self.kill("store")
        self.start("store")
        until(self.small_run)

    def start_nodes(self) -> None:
        self.proxies = {role: Proxy(self.store) for role in self.proxied}
        self.urls = {f"{role}-{n}": free_url() for role in ROLES for n in (1, 2)}
        flags = [f"--{name[:-2]}={url}" for name, url in self.urls.items()]
        flags += self.init_flags
        self.call("init", "--config", self.dir / "stores.toml", "--dir", self.dir, *flags)
        for role, proxy in self.proxies.items():
            settings = self.dir / f"{role}.toml"
            before, after = settings.read_text().split("[store]")
            settings.write_text(f"{before}[store]{after.replace(self.store, proxy.url, 1)}")
        self.connection = json.loads((self.dir / "cluster.json").read_text())
        self.workers = [f"worker-{n}" for n in range(self.options.workers)]
        for name in [*self.urls, *self.workers]:
            self.start(name)
        until(lambda: sum(it["role"] == "worker" for it in self.call("nodes")) == len(self.workers))

    def command(self, name: str, config: Path | None) -> list[str | Path]:
        role = name.split("-")[0]
        command = [self.options.binary, role, "--config", config or self.dir / f"{role}.toml"]
        if role in ROLES:
            command += ["--listen", self.urls[name].removeprefix("http://")]
        return command

    def start(self, name: str, config: Path | None = None) -> None:
        self.spawn(name, self.command(name, config))

    def spawn(self, name: str, command: list[str | Path]) -> None:
        environment = os.environ | {"TMPDIR": str(self.dir), "REBUNDLE_CATALOG__TESTING": "true"}
        with open(self.dir / f"{name}.log", "ab") as log:
            self.nodes[name] = subprocess.Popen(command, env=environment, stdout=log, stderr=log)

    def kill(self, *names: str) -> None:
        for name in names:
            self.nodes[name].kill()
            self.nodes[name].wait()

    def call(self, *arguments: str | Path, user: str = "cluster") -> Any:
        """Runs a command, and returns its JSON."""
        command = [self.options.binary, "--json", *arguments]
        environment = os.environ | {"REBUNDLE_CLUSTER": str(self.dir / f"{user}.json")}
        limit = self.options.limit
        try:
            done = subprocess.run(
                command, env=environment, capture_output=True, timeout=limit, check=False
            )
        except subprocess.TimeoutExpired:
            raise Refused(f"not done after {limit} s") from None
        if done.returncode:
            cause = done.stderr.decode().rpartition("error: ")[2]
            raise Refused(
                f"exit {done.returncode}: {' '.join(cause.split())[:300]}", done.returncode
            )
        return json.loads(done.stdout)

    def get(self, url: str) -> bytes:
        headers = {"Authorization": f"Bearer {self.connection['token']}"}
        return bytes(HTTP.open(urllib.request.Request(url, headers=headers), timeout=120).read())

    def active(self, role: str) -> str:
        def is_ready(name: str) -> bool:
            with contextlib.suppress(OSError):
                return bool(HTTP.open(f"{self.urls[name]}/ready", timeout=5))
            return False

        return until(lambda: next(filter(is_ready, [f"{role}-1", f"{role}-2"]), None))

    def metric(self, name: str) -> float:
        role = "catalog" if name.startswith("catalog_") else "scheduler"
        url = f"{self.store}/_" if name.startswith("store_") else self.urls[self.active(role)]
        return float(first_group(rf"\nrebundle_{name} (\S+)", self.get(f"{url}/metrics").decode()))

    def processes(self, role: str) -> list[psutil.Process]:
        """With their children, since a scheduler checks functions in those."""
        found = []
        for name, node in list(self.nodes.items()):
            with contextlib.suppress(psutil.Error):
                if name.startswith(role) and node.poll() is None:
                    found += [psutil.Process(node.pid), *psutil.Process(node.pid).children()]
        return found

    def cpu_seconds(self, role: str) -> float:
        total = 0.0
        for process in self.processes(role):
            with contextlib.suppress(psutil.Error):
                total += sum(process.cpu_times()[:4])
        return total

    def resident_mb(self, role: str) -> float:
        pids = [self.nodes[f"{role}-{n}"].pid for n in (1, 2)]
        return float(max(psutil.Process(pid).memory_info().rss for pid in pids)) / MB

    def state_mb(self) -> float:
        return until(
            lambda: sum(it.stat().st_size for it in self.dir.glob("*store/state/*/*")) / MB
        )

    def generate(self, name: str, bundles: int, first: int = 0, rows: int = TINY_ROWS) -> Path:
        shape = [f"--bundles={bundles}", f"--first-block={first * 1000}", f"--mean-rows={rows}"]
        return Path(self.call("generate", self.dir / name, *shape)["logs"])

    def run(self, sql: str, table: str, *flags: str, user: str = "cluster") -> Any:
        function = self.dir / f"{table}.sql"
        function.write_text(sql)
        return self.call("run", function, "--into", table, *flags, user=user)

    def small_run(self) -> float:
        """The seconds that another user waits for 20 bundles of her own source."""
        self.small_runs += 1
        sql, table = TRANSFERS.format(source="few"), f"small_{self.small_runs % 4}"
        return timed(lambda: self.run(sql, table, "--rewrite", user="ada"))

    def counters(self) -> dict[tuple[str, str], float]:
        return {
            **{(f"{it}_cpu", "s"): self.cpu_seconds(it) for it in (*ROLES, "worker", "store")},
            ("catalog_loop_busy", "s"): self.metric("catalog_busy_seconds_total"),
            ("scheduler_loop_busy", "s"): self.metric("scheduler_step_seconds_sum"),
            ("catalog_requests", ""): int(self.metric("catalog_requests_total")),
            ("store_requests", ""): int(self.metric("store_requests_total")),
            ("store_writes", ""): int(self.metric("store_writes_total")),
            ("store_sent", "MB"): self.metric("store_sent_bytes_total") / MB,
            ("store_received", "MB"): self.metric("store_received_bytes_total") / MB,
        }

    def measure(self, name: str, action: Callable[[], T]) -> T | None:
        """Reports what `action` costs the nodes and another user. Returns None if it is refused."""
        before, result = self.counters(), None
        with (
            repeating(lambda: [self.resident_mb(role) for role in ROLES], 0.1) as memory,
            repeating(lambda: timed(lambda: until(self.small_run)), 0.5) as waits,
        ):
            began = time.monotonic()
            try:
                result = action()
            except Refused as refusal:
                report(f"{name}.refused", str(refusal))
            self.seconds = time.monotonic() - began
        report(f"{name}.time", self.seconds, "s")
        for (figure, unit), after in self.counters().items():
            self.spent[figure] = after - before[figure, unit]
            report(f"{name}.{figure}", self.spent[figure], unit)
        for role, sizes in zip(ROLES, zip(*memory, strict=True), strict=True):
            report(f"{name}.{role}_peak", max(sizes), "MB")
        report(f"{name}.small_run_median", statistics.median(waits), "s")
        report(f"{name}.small_run_worst", max(waits), "s")
        return result

    def digest(self, table: str) -> Digest:
        (found,) = self.call("query", f"SELECT {DIGEST} FROM {table}")
        return found["n"], int(found.get("digest") or 0)

    def check(self, name: str, table: str, expected: Digest) -> None:
        found = self.digest(table)
        report(f"{name}.rows", "right" if found == expected else f"WRONG: {found}, not {expected}")
