"""Times the dozen on MinIO while its machines die, hang, come back or slow down. It needs root.

The machines are network namespaces, and `REBUNDLE_TEST_MINIO` names the program. Variables that begin
with `MINIO_CONN` are passed on to it. Every bundle of all twelve tables is checked.
"""

import argparse
import contextlib
import os
import signal
import tempfile
import time
from collections.abc import Callable, Iterator
from pathlib import Path

from deployment import repeating, toml
from limits import Trial
from store_machines import CLIENT, Machines, enter_a_private_network
from work import RELEASE

Fault = Callable[[Machines], contextlib.AbstractContextManager[None]]


class OnMinio(Trial):
    init_flags = ("--allow-plaintext", "--allow-shared-state")

    def start_store(self) -> None:
        (folder := self.dir / "store").mkdir()
        self.machines = self.enter_context(Machines(folder, self.options.machines))
        self.machines.start()
        self.store = self.machines.url
        place = {"endpoint": self.store, "region": "us-east-1", **self.machines.keys}
        (self.dir / "stores.toml").write_text(
            f"[store]\n{toml(bucket='data', **place)}[state_store]\n{toml(bucket='state', **place)}"
            f"[read_only_store]\n{toml(**self.machines.read_only_keys())}"
        )

    @contextlib.contextmanager
    def uncapped(self) -> Iterator[None]:
        self.machines.limit_all(None)
        yield
        self.machines.limit_all(self.options.megabits)

    def metric(self, name: str) -> float:
        return 0 if name.startswith("store_") else super().metric(name)


@contextlib.contextmanager
def calm(_: Machines) -> Iterator[None]:
    """No fault."""
    yield


def destroyed(machines: Machines) -> contextlib.AbstractContextManager[None]:
    """One machine falls silent for good, and its address stays in the name."""
    return machines.silent(0)


def unreachable(machines: Machines) -> contextlib.AbstractContextManager[None]:
    """The same, but only towards clients, so that MinIO itself has no reason to wait."""
    return machines.silent(0, towards=CLIENT)


@contextlib.contextmanager
def frozen(machines: Machines) -> Iterator[None]:
    """One machine takes connections, and answers nothing."""
    machines.servers[0].send_signal(signal.SIGSTOP)
    yield
    machines.servers[0].send_signal(signal.SIGCONT)


@contextlib.contextmanager
def restarted(machines: Machines) -> Iterator[None]:
    """One machine refuses connections for five seconds."""
    machines.kill(0)
    time.sleep(5)
    machines.launch(0)
    yield


@contextlib.contextmanager
def flapping(machines: Machines) -> Iterator[None]:
    """Each machine in turn is unreachable for three seconds."""
    turns = iter(range(10**6))

    def flap() -> None:
        with machines.silent(next(turns) % machines.count, towards=CLIENT):
            time.sleep(3)

    with repeating(flap, 0):
        yield


@contextlib.contextmanager
def slowed(machines: Machines) -> Iterator[None]:
    """For ten seconds, every machine carries 2 Mbit a second."""
    usual = machines.megabits
    machines.limit_all(2)
    time.sleep(10)
    machines.limit_all(usual)
    yield


def time_dozen(trial: OnMinio, name: str, fault: Fault) -> None:
    with contextlib.ExitStack() as faults:

        def at_peak() -> None:
            time.sleep(trial.options.after)
            faults.enter_context(fault(trial.machines))

        trial.dozen(name, at_peak)
    trial.machines.wait_for_all()
    trial.verify(name)
    trial.discard(name)


def main() -> None:
    faults: list[Fault] = [calm, destroyed, unreachable, frozen, restarted, flapping, slowed]
    cases = {it.__name__: it for it in faults}
    parser = argparse.ArgumentParser(
        description=__doc__,
        epilog="\n".join(f"{name:<13}{case.__doc__}" for name, case in cases.items()),
        formatter_class=argparse.RawDescriptionHelpFormatter,
    )
    add = parser.add_argument
    add("cases", nargs="+", choices=cases)
    add("--bundles", type=int, default=200)
    add("--rows", type=int, default=40_000, help="logs in a bundle, on average")
    add("--seed", type=int, default=1, help="of the chain")
    add("--workers", type=int, default=4)
    add("--slots", type=int, default=4, help="of each worker")
    add("--machines", type=int, default=12, help="of the store: a multiple of four")
    add("--megabits", type=int, default=80, help="that each carries a second, each way")
    add("--after", type=float, default=8, help="seconds from the submits to the fault")
    add("--binary", type=Path, default=RELEASE / "rebundle", help="the rebundle to time")
    add("--tools", type=Path, default=RELEASE, help="holds the generator and checker to use")
    add("--scratch", type=Path, default=Path("/dev/shm"), help="a tmpfs")
    parser.set_defaults(store_delay_ms=0, limit=600)
    options = parser.parse_args()
    enter_a_private_network()
    tempfile.tempdir = str(options.scratch)
    os.environ["REBUNDLE_WORKER__SLOTS"] = str(options.slots)
    os.environ["REBUNDLE_WORKER__CACHE_SIZE"] = "1GiB"
    os.environ["REBUNDLE_CATALOG__RETENTION"] = "0s"
    with OnMinio(options) as trial:
        trial.fill()
        for place, name in enumerate(options.cases):
            trial.forget_caches()
            time_dozen(trial, f"{name}{place}", cases[name])


if __name__ == "__main__":
    main()
