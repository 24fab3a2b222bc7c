"""Times the dozen where the store is the limit, and while workers and leaders come and go.

Each case starts its own cluster, on a stand-in whose rates are capped, so it needs few cores. Another
user makes a small run every half second. Every bundle of all twelve tables is checked.
"""

import argparse
import contextlib
import os
import re
import shutil
import signal
import subprocess
import tempfile
import threading
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import psutil
from deployment import (
    HTTP,
    MB,
    ROLES,
    Deployment,
    Options,
    Refused,
    free_url,
    port_of,
    repeating,
    report,
    timed,
    until,
)
from main import Chain
from work import RELEASE, WORKS, A, Job

DOZEN = WORKS["dozen"]
BACKENDS, SLOWER = 16, 10
WATCHED = {
    "busy_slots": ("busy_slots", 1),
    "wanted_slots": ("wanted_slots", 1),
    "window_mb": ("store_window_bytes", MB),
    "committed": ('bundles{state="committed"}', 1),
}


class Trial(Deployment):
    def start_store(self) -> None:
        super().start_store()
        if self.options.state_apart:
            self.move_the_state()

    def move_the_state(self) -> None:
        url, stores = free_url(), self.dir / "stores.toml"
        settings = (self.dir / "store.toml").read_text().partition("[emulation]")[0]
        settings = settings.replace(str(self.dir / "store"), str(self.dir / "state"))
        settings = settings.replace(f":{port_of(self.store)}", f":{port_of(url)}")
        (self.dir / "state.toml").write_text(settings)
        command = [self.options.binary, "store", "--config", self.dir / "state.toml"]
        self.nodes["state"] = subprocess.Popen(command, stderr=subprocess.DEVNULL)
        until(lambda: HTTP.open(f"{url}/_/metrics"))
        data, state = stores.read_text().split("[state_store]")
        stores.write_text(f"{data}[state_store]{state.replace(self.store, url)}")

    def fill(self, bundles: int | None = None, rows: int | None = None) -> None:
        size = (
            f"--bundles {bundles or self.options.bundles} --mean-rows {rows or self.options.rows}"
        )
        shape = ["--seed", str(self.options.seed), *size.split()]
        self.chain = Chain(self.options.tools, self.dir / "chain", shape)
        with self.uncapped():
            self.call("import", "logs", self.chain.generate())
            shutil.rmtree(self.dir / "chain")
            self.wait_for_upkeep()

    @contextlib.contextmanager
    def uncapped(self) -> Iterator[None]:
        settings = self.dir / "store.toml"
        capped = settings.read_text()

        def restart(text: str) -> None:
            settings.write_text(text)
            self.kill("store")
            self.start("store")
            until(self.small_run)

        restart(capped.partition("[emulation]")[0])
        yield
        restart(capped)

    def wait_for_upkeep(self) -> None:
        sent = -MB
        while (now := self.metric("store_sent_bytes_total")) > sent + MB:
            sent = now
            time.sleep(2)

    def dozen(self, name: str, meanwhile: Callable[[], object] = lambda: None) -> float:
        def run(job: Job) -> dict[str, float]:
            run = self.run(job.file.read_text(), f"{name}_{job.name}", "--detach")["run"]
            return dict(self.call("wait", run)["work"])

        def run_all() -> list[dict[str, float]]:
            with ThreadPoolExecutor(len(DOZEN) + 1) as pool:
                trouble = pool.submit(meanwhile)
                works = list(pool.map(run, DOZEN))
                trouble.result()
                return works

        def look() -> list[float]:
            with contextlib.suppress(OSError, Refused):
                text = self.get(f"{self.urls[self.active('scheduler')]}/metrics").decode()
                found = dict(re.findall(r"\nrebundle_(\S+) (\S+)", text))
                return [float(found.get(metric, 0)) / unit for metric, unit in WATCHED.values()]
            return [0] * len(WATCHED)

        slow = self.metric("store_first_backend_bytes_total")
        with repeating(look, 0.5) as looks:
            works = self.measure(name, run_all)
        self.spent["slow"] = (self.metric("store_first_backend_bytes_total") - slow) / MB
        self.spent["read"] = sum(it["bytes_read"] for it in works or []) / MB
        report(f"{name}.workers_read", self.spent["read"], "MB")
        report(f"{name}.redone", sum(it["redone_ms"] for it in works or []) / 1000, "slot s")
        metrics = self.get(f"{self.urls[self.active('scheduler')]}/metrics").decode()
        for path, count in re.findall(r'path="(split|backup|shared_task)"} (\d+)', metrics):
            report(f"{name}.{path}", int(count), "since the scheduler began")
        for figure, values in zip(WATCHED, zip(*looks, strict=True), strict=True):
            report(f"{name}.{figure}", " ".join(f"{it:.0f}" for it in values[::4]), "every 2 s")
        return self.seconds

    def verify(self, *names: str) -> dict[str, float]:
        """Returns the MB of each dozen's files."""
        sizes, out = {}, self.dir / "out"
        with self.uncapped():
            for name in names:
                for job in DOZEN:
                    self.call("export", f"{name}_{job.name}", out / job.name)
                report(f"{name}.rows_right", self.chain.check(DOZEN, out, exact=True))
                sizes[name] = sum(it.stat().st_size for it in out.rglob("*.parquet")) / MB
                shutil.rmtree(out)
        return sizes

    def discard(self, name: str) -> None:
        for job in DOZEN:
            self.call("drop", f"{name}_{job.name}")
        self.call("gc")

    def start_all(self, names: list[str]) -> None:
        for name in names:
            self.start(name)

    def forget_caches(self) -> None:
        self.kill(*self.workers)
        self.start_all(self.workers)
        until(lambda: self.metric("workers") == len(self.workers) and self.small_run())


def saturated(options: Options) -> None:
    """The whole store is capped. A second dozen then reads the workers' caches."""
    with Trial(options, total_megabytes_per_second=options.store_total) as trial:
        trial.fill()
        seconds, cold = trial.dozen("cold"), dict(trial.spent)
        trial.dozen("warm")
        report("warm.of_the_cold_reads", trial.spent["store_sent"] / cold["store_sent"])
        useful = min(cold["read"], cold["store_sent"]) + trial.verify("cold", "warm")["cold"]
        report("cold.useful_of_the_ceiling", useful / seconds / options.store_total)


def backend(options: Options) -> None:
    """One backend of sixteen is ten times slower."""
    rate = options.backend_rate
    layout = {"backends": BACKENDS, "slow_backend_factor": SLOWER}
    with Trial(options, (), total_megabytes_per_second=BACKENDS * rate, **layout) as trial:
        trial.fill()
        seconds = trial.dozen("backend")
        report("backend.carried_by_the_slow_one", trial.spent["slow"], "MB")
        report("backend.times_its_bytes", seconds / (trial.spent["slow"] * SLOWER / rate))
        trial.verify("backend")


def connections(options: Options) -> None:
    """Each connection carries 1 MB/s, and the store any number of them."""
    with Trial(options, megabytes_per_second=1) as trial:
        trial.fill()
        trial.dozen("connections")
        trial.verify("connections")


@contextlib.contextmanager
def bound_by_slots(options: Options, **size: int) -> Iterator[tuple[Trial, float]]:
    """Slots wait for their connections, so a busy machine hardly shows. Gives a calm dozen's time."""
    with Trial(options, megabytes_per_second=options.connection_rate) as trial:
        trial.fill(**size)
        calm = trial.dozen("calm")
        trial.forget_caches()
        yield trial, calm


def troubled(trial: Trial, name: str, calm: float, trouble: Callable[[], object]) -> None:
    def at_peak() -> None:
        time.sleep(calm / 3)
        trouble()

    report(f"{name}.times_calm", trial.dozen(name, at_peak) / calm)
    trial.verify(name)


def leaders(options: Options) -> None:
    """A tenth of the workers and both leaders are lost. They fall silent, as on a power cut."""
    with bound_by_slots(options) as (trial, calm):

        def freeze() -> None:
            for name in [*trial.workers[::10], *map(trial.active, ROLES)]:
                signal_all(trial, name, signal.SIGSTOP)

        troubled(trial, "leaders", calm, freeze)


def fleet(options: Options) -> None:
    """Half of the workers are lost, and in another dozen the half that is left is doubled."""
    with bound_by_slots(options) as (trial, calm):
        half = trial.workers[::2]
        # At best these take 1.67 and 1.17 times as long.
        troubled(trial, "halved", calm, lambda: trial.kill(*half))
        trial.forget_caches()
        trial.kill(*half)
        troubled(trial, "doubled", calm, lambda: trial.start_all(half))


def signal_all(trial: Trial, name: str, number: int) -> None:
    node = psutil.Process(trial.nodes[name].pid)
    for process in [node, *node.children()]:
        with contextlib.suppress(psutil.Error):
            process.send_signal(number)


def gray(options: Options) -> None:
    """On bundles of 100 MB, one worker runs for a fiftieth of each half second."""
    with bound_by_slots(options, bundles=options.large_bundles, rows=1_800_000) as (trial, calm):

        def stutter() -> None:
            signal_all(trial, trial.workers[0], signal.SIGSTOP)
            time.sleep(0.49)
            signal_all(trial, trial.workers[0], signal.SIGCONT)

        with repeating(stutter, 0.01):
            report("gray.times_calm", trial.dozen("gray") / calm)
        trial.verify("gray")


def weights(options: Options) -> None:
    """An urgent fix beside three users' reruns, by a user of weight 1 and by one of weight 20."""
    os.environ["REBUNDLE_SCHEDULER__WEIGHTS__URGENT"] = "20"
    os.environ["REBUNDLE_SCHEDULER__SHARE_SCANS"] = "false"
    with Trial(options, megabytes_per_second=options.connection_rate) as trial:
        trial.fill()
        others, sql = ["u1", "u2", "u3"], A.file.read_text()
        for user in ["urgent", "plain", *others]:
            trial.call("user", "add", user, "--write", "*", "--out", trial.dir / f"{user}.json")

        def fix(user: str, table: str) -> float:
            return timed(lambda: trial.run(sql, table, user=user))

        def load(user: str, ended: threading.Event) -> None:
            while not ended.is_set():
                trial.run(sql, f"load_{user}", "--rewrite", user=user)

        fix("plain", "first")
        report("weights.alone", fix("plain", "alone"), "s")
        with ThreadPoolExecutor(len(others)) as pool:
            ended = threading.Event()
            loads = [pool.submit(load, user, ended) for user in others]
            time.sleep(3)
            try:
                for user in ("plain", "urgent"):
                    report(f"weights.{user}", fix(user, user), "s")
            finally:
                ended.set()
            for it in loads:
                it.result()
        trial.check("weights", "urgent", trial.digest("alone"))
    del (
        os.environ["REBUNDLE_SCHEDULER__WEIGHTS__URGENT"],
        os.environ["REBUNDLE_SCHEDULER__SHARE_SCANS"],
    )


def main() -> None:
    cases = {it.__name__: it for it in (saturated, backend, connections, leaders, fleet, gray)}
    cases["weights"] = weights
    parser = argparse.ArgumentParser(
        prog="bench/run limits",
        description=__doc__,
        epilog="\n".join(f"{name:<13}{case.__doc__}" for name, case in cases.items()),
        formatter_class=argparse.RawDescriptionHelpFormatter,
    )
    add = parser.add_argument
    add("cases", nargs="+", choices=cases)
    add("--bundles", type=int, default=200)
    add("--rows", type=int, default=40_000, help="logs in a bundle, on average")
    add("--large-bundles", type=int, default=12, help="gray: its bundles")
    add("--seed", type=int, default=1, help="of the chain")
    add("--workers", type=int, default=10)
    add("--slots", type=int, default=3, help="of each worker")
    add("--store-total", type=int, default=25, help="saturated: the store's MB a second")
    add("--backend-rate", type=int, default=20, help="backend: a sound one's MB a second")
    add("--connection-rate", type=int, default=1, help="leaders and on: MB a second")
    add("--state-apart", action="store_true", help="keep the state on a store without a cap")
    add("--binary", type=Path, default=RELEASE / "rebundle", help="the rebundle to time")
    add("--tools", type=Path, default=RELEASE, help="holds the generator and checker to use")
    add("--scratch", type=Path, default=Path("/dev/shm"), help="a tmpfs")
    parser.set_defaults(store_delay_ms=0, limit=600)
    options = parser.parse_args()
    tempfile.tempdir = str(options.scratch)
    os.environ["REBUNDLE_WORKER__SLOTS"] = str(options.slots)
    os.environ["REBUNDLE_WORKER__CACHE_SIZE"] = "1GiB"
    for name in options.cases:
        cases[name](options)


if __name__ == "__main__":
    main()
