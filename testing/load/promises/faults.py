"""The faults. Two threads draw them, and no two are at work on one node."""

import contextlib
import os
import random
import shutil
import signal
import subprocess
import time
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import ClassVar

from driver import Client, Driver
from options import Options
from rig import CATALOGS, NODES, SCHEDULERS, WORKERS, until

LINK_MODES = ["hold", "reset", "lose", "late", "slow"]


class Faults(Driver):
    # Each has a method, which says what it did.
    FAULTS: ClassVar = [
        "kill",
        "pause",
        "link",
        "catalog",
        "blackout",
        "store",
        "store-roll",
        "disk",
        "scratch-empty",
        "slot",
        "takeover",
        "double",
    ]

    def __init__(self, options: Options, folder: Path) -> None:
        super().__init__(options, folder)
        self.busy: set[str] = set()
        # An odd seed has one MinIO node lose its disk, and an even one restarts them all in turn.
        if options.minio and "store-disk" in options.faults and options.seed % 2:
            self.rig.victim = f"minio-{options.seed // 2 % 4}"
        unfit = {"store-roll" if self.rig.victim else "store-disk"}
        unfit |= {"store-full"} if options.minio else set()
        unfit |= set() if options.has_own_mounts else {"store-full", "scratch-full"}
        self.kinds = [it for it in options.faults if it not in unfit]

    def fault_clients(self) -> list[Client]:
        return [(self.fault, 1)] * 2 if self.kinds else []

    @contextlib.contextmanager
    def claim(self, names: set[str]) -> Iterator[bool]:
        with self.lock:
            is_free = not names & self.busy
            self.busy |= names if is_free else set()
        try:
            yield is_free
        finally:
            with self.lock:
                self.busy -= names if is_free else set()

    def ambush(self, role: list[str], delay: float) -> None:
        """Restarts a role's active node just after a client has sent a command."""
        node = self.rig.active(role)
        time.sleep(delay)
        with self.claim({node or ""}) as is_free:
            if node and is_free:
                t0 = self.now()
                self.rig.kill(node)
                self.rig.launch(node)
                self.note("fault", t0, kind="ambush", node=node, how="kill")

    def fault(self, rng: random.Random) -> None:
        rig, kind, length = self.rig, rng.choice(self.kinds), rng.choice([0.2, 1, 3, 6, 9])
        node = rng.choice(
            [rig.active(CATALOGS), rig.active(SCHEDULERS), rng.choice(NODES), rng.choice(WORKERS)]
        ) or rng.choice(NODES)
        if kind.startswith("store"):
            node = rig.victim or rng.choice(rig.stores)
        elif kind.startswith(("scratch", "cache")):
            node = rng.choice(WORKERS)
        claims = (
            {"store"}
            if kind.startswith("store")
            else {"catalog": {kind}, "blackout": {"store", *NODES}}.get(kind, {node})
        )
        with self.claim(claims) as is_free:
            if not is_free:
                return
            t0 = self.now()
            how = getattr(self, "fault_" + kind.replace("-", "_"))(rng, node, length)
            self.note("fault", t0, kind=kind, node=node, how=how)
        self.stop.wait(rng.uniform(0.5, 2) * self.options.calm)

    def fault_kill(
        self,
        rng: random.Random,
        node: str,
        length: float,
        meanwhile: Callable[[], None] = lambda: None,
    ) -> str:
        how = rng.choice(
            ["kill", "kill", "term", "slots"] if node in WORKERS else ["kill", "kill", "term"]
        )
        if how == "slots":
            self.rig.send(self.rig.family(node)[1:], signal.SIGTERM)
            return how
        self.rig.kill(node, how == "term")
        meanwhile()
        self.stop.wait(length)
        self.rig.launch(node)
        return how

    def fault_pause(self, rng: random.Random, node: str, length: float) -> str:
        family = self.rig.family(node)[: rng.choice([1, None])]
        self.rig.send(family, signal.SIGSTOP)
        self.stop.wait(min(length, 2))
        if node in self.rig.stores:  # The balancer's health check notices.
            self.rig.tell(avoid=[self.rig.ports[node]])
        self.stop.wait(max(length - 2, 0))
        self.rig.send(family, signal.SIGCONT)
        if node in self.rig.stores:
            self.rig.tell(avoid=[])
        return "pause"

    def fault_link(self, rng: random.Random, node: str, length: float) -> str:
        links = [link for link in self.rig.links if node in link.split(">")]
        links, mode = rng.choice([links, [rng.choice(links)]]), rng.choice(LINK_MODES)
        for state in (mode, "ok"):
            for link in links:
                self.rig.tell(link=link, mode=state)
            self.stop.wait(length * (state != "ok"))
        return f"{mode} {' '.join(links)}"

    def fault_catalog(self, rng: random.Random, _: object, length: float) -> str:
        names = [
            f"--{what}-{which}"
            for what in ("drop", "delay", "duplicate")
            for which in ("reply", "request")
        ]
        options = [
            word for name in rng.sample(names, 3) for word in (name, rng.choice([0.02, 0.1, 0.3]))
        ] + ["--delay", "3s"]
        options += rng.choice([[], [], ["--requests-per-minute", 350], ["--jobs-per-minute", 350]])
        self.call("faults", *options, limit=20)
        self.stop.wait(length + 2)
        until(lambda: self.call("faults", "--clear", limit=20)["code"] == 0, 40)
        return " ".join(map(str, options))

    def fault_store(
        self,
        rng: random.Random,
        node: str,
        length: float,
        meanwhile: Callable[[], None] | None = None,
    ) -> str:
        how = (
            self.fault_kill(rng, node, length, meanwhile or (lambda: None))
            if meanwhile or rng.random() < 0.6
            else self.fault_pause(rng, node, length)
        )
        self.rig.await_store()
        return how

    def fault_store_roll(self, rng: random.Random, node: str, _: object) -> str:
        """Restarts the store's nodes in turn, each as soon as the one before it takes writes."""
        rig, how = self.rig, rng.choice(["kill", "term"])
        for place in rng.sample(range(len(rig.stores)), len(rig.stores)):
            rig.kill(rig.stores[place], how == "term")
            rig.launch(rig.stores[place])
            self.await_writes(place)
        rig.await_store()
        return how

    def await_writes(self, place: int) -> None:
        until(lambda: self.rig.store_serves(place) is not None, 40, 0.3)

    def fault_blackout(self, rng: random.Random, node: str, _: object) -> str:
        """Kills every process at once, the store's too."""
        rig, names = self.rig, self.rig.stores + NODES
        with rig.lock:
            rig.down.update(names)
        rig.send([process for name in names for process in rig.family(name)], signal.SIGKILL)
        for name in rng.sample(names, len(names)):
            rig.kill(name)
            rig.launch(name)
        rig.await_store()
        return "kill"

    def swap_disk(self, rng: random.Random, node: str, folder: Path) -> None:
        """While its node is down: empties the folder, or puts back the copy made at an earlier fault."""
        old, how = self.dir / "disks" / f"{node}.old", rng.choice(["empty", "old", "old"])
        if how == "old" and not old.exists():
            subprocess.run(["cp", "-a", folder, old], capture_output=True, check=False)
            return
        shutil.rmtree(folder, ignore_errors=True)
        if how == "old":
            subprocess.run(["mv", old, folder], capture_output=True, check=False)
        self.note("disk", node=node, how=how)

    def fault_store_disk(self, rng: random.Random, node: str, length: float) -> str:
        return self.fault_store(
            rng, node, length, lambda: self.swap_disk(rng, node, self.rig.disk(node) / "d")
        )

    def fault_disk(self, rng: random.Random, node: str, length: float) -> str:
        return self.fault_kill(
            rng, node, length, lambda: self.swap_disk(rng, node, self.rig.disk(node) / "scratch")
        )

    def fault_scratch_empty(self, rng: random.Random, node: str, length: float) -> str:
        """Empties or deletes a running worker's scratch files. If their folders go too, a restart ends the fault."""
        how = rng.choice(["contents", "files", "folders"])
        action = ["-exec", "truncate", "-cs0", "{}", "+"] if how == "contents" else ["-delete"]
        for _ in range(int(length * 10)):
            subprocess.run(
                [
                    "find",
                    self.rig.disk(node) / "scratch",
                    "-mindepth",
                    "1",
                    *["-type", "f"] * (how != "folders"),
                    *action,
                ],
                capture_output=True,
                check=False,
            )
            self.stop.wait(0.1)
        if how == "folders":
            self.rig.kill(node)
            self.rig.launch(node)
        return how

    def fault_scratch_full(self, rng: random.Random, node: str, length: float) -> str:
        disk, room = os.statvfs(self.rig.disk(node)), rng.choice([0, 1 << 20, 20 << 20])
        with open(self.rig.disk(node) / "filler", "wb") as filler, contextlib.suppress(OSError):
            os.posix_fallocate(filler.fileno(), 0, disk.f_bavail * disk.f_frsize - room)
        self.stop.wait(length)
        (self.rig.disk(node) / "filler").unlink()
        return f"{room} bytes left"

    fault_store_full = fault_scratch_full

    def fault_slot(self, rng: random.Random, node: str, length: float) -> str:
        """Kills or pauses one child of a worker: a slot, an inspection or a Python process."""
        children, how = (
            self.rig.family(rng.choice(WORKERS))[1:],
            rng.choice(["slot-kill", "slot-pause"]),
        )
        child = rng.sample(children, min(1, len(children)))
        self.rig.send(child, signal.SIGKILL if how == "slot-kill" else signal.SIGSTOP)
        self.stop.wait(length * (how == "slot-pause"))
        self.rig.send(child, signal.SIGCONT)
        return how

    def fault_takeover(self, rng: random.Random, node: str, _: object) -> str:
        """Waits for a run to be in a stage, or to have commits on their way, and then restarts the node."""
        until(
            lambda: any(
                it.get("stage") or it["counts"]["committing"]
                for it in self.get("runs", "runs?newest=4")["out"] or []
            ),
            4,
        )
        self.rig.kill(node)
        self.rig.launch(node)
        return "kill"

    def fault_double(self, rng: random.Random, _: object, length: float) -> str:
        """Repeats every HTTP request for a change, of users and between nodes."""
        for mode in ("double", "ok"):
            for link in [it for it in self.rig.links if not it.endswith(">store")]:
                self.rig.tell(link=link, mode=mode)
            self.stop.wait((length + 4) * (mode != "ok"))
        return "double"

    def fault_cache(self, rng: random.Random, node: str, length: float) -> str:
        """Spoils a running worker's cached files, over and over."""
        how, hit = rng.choice(["flip", "cut", "zero", "swap", "old", "wipe"]), 0
        first: dict[Path, bytes] = {}
        for _ in range(int(length * 3) + 1):
            with contextlib.suppress(OSError):
                files = list(self.rig.disk(node).glob("scratch/**/" + "[0-9a-f]" * 32))
                for file in [it for it in files if 0 < it.stat().st_size < 4 << 20]:
                    data = bytearray(file.read_bytes() or b"0")
                    if how == "flip":
                        for _ in range(40):
                            data[rng.randrange(len(data))] ^= 1 << rng.randrange(8)
                    elif how == "cut":
                        data = data[: rng.randrange(len(data))]
                    elif how == "zero":
                        start = rng.randrange(len(data)) // 4096 * 4096
                        data[start : start + 65536] = bytes(len(data[start : start + 65536]))
                    elif how == "swap":  # Another bundle, or another import's version of this one.
                        data = bytearray(rng.choice(files).read_bytes()[: 4 << 20])
                    elif how == "old":
                        data = bytearray(first.setdefault(file, bytes(data)))
                    if how == "wipe":
                        file.unlink()
                    else:
                        file.write_bytes(data)
                    hit += 1
            self.stop.wait(0.3)
        self.note("spoilt", files=hit)
        return how
