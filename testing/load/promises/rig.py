"""A store, two catalogs, two schedulers and three workers, each a process, with a proxy on every link."""

import contextlib
import functools
import http.client
import json
import os
import shutil
import signal
import socket
import subprocess
import sys
import threading
import time
from collections.abc import Callable, Iterable
from pathlib import Path
from typing import Any, NoReturn, TypeVar

import boto3
import botocore.config
import psutil
from options import Options

T = TypeVar("T")
KEYS = {"access_key": "load-test", "secret_key": "load-test-password"}
CATALOGS, SCHEDULERS = ["catalog-1", "catalog-2"], ["scheduler-1", "scheduler-2"]
WORKERS = ["worker-1", "worker-2", "worker-3"]
NODES = CATALOGS + SCHEDULERS + WORKERS
SMALL_DISKS = {"store": "3g", **dict.fromkeys(WORKERS + SCHEDULERS, "600m")}


def give_up(why: object) -> NoReturn:
    print("set-up failed:", why)
    raise SystemExit(2)


def until(test: Callable[[], T], seconds: float, pause: float = 0.1) -> T:
    deadline = time.time() + seconds
    while not (found := test()) and time.time() < deadline:
        time.sleep(pause)
    return found


class Rig:
    def __init__(self, folder: Path, options: Options, note: Callable[..., object]) -> None:
        self.dir, self.options, self.note, self.slot_memory = folder, options, note, "320MiB"
        self.stores = [f"minio-{n}" for n in range(4)] if options.minio else ["store"]
        # The one MinIO node that may lose its disk. Two that lack writes are beyond the quorum.
        self.victim: str | None = None
        self.held: list[socket.socket] = []
        self.ports: dict[str, int] = {}
        self.links: dict[str, int] = {}
        self.procs: dict[str, subprocess.Popen[bytes]] = {}
        self.down: set[str] = set()
        self.lock, self.over = threading.RLock(), False
        for name in self.stores + CATALOGS + SCHEDULERS:
            held = socket.socket()
            held.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
            held.bind(("127.0.0.1", 0))
            self.held.append(held)
            self.ports[name] = held.getsockname()[1]
        script = Path(__file__).with_name("proxy.py")
        self.proxy = subprocess.Popen(
            [sys.executable, "-B", script], stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True
        )

    def tell(self, **command: object) -> Any:
        assert self.proxy.stdin and self.proxy.stdout
        with self.lock:
            print(json.dumps(command), file=self.proxy.stdin, flush=True)
            return json.loads(self.proxy.stdout.readline())

    def url(self, source: str, to: str) -> str:
        """The address at which `source` reaches `to`. The store's spreads connections over its nodes."""
        link = f"{source}>{to}"
        if link not in self.links:
            self.links[link] = self.tell(
                link=link,
                backends=[self.ports[it] for it in (self.stores if to == "store" else [to])],
            )
        return f"http://127.0.0.1:{self.links[link]}"

    def s3(self, node: int = 0) -> Any:
        config = botocore.config.Config(read_timeout=20, retries={"max_attempts": 1}, proxies={})
        endpoint = f"http://127.0.0.1:{self.ports[self.stores[node]]}"
        return boto3.session.Session().client(
            "s3",
            "us-east-1",
            endpoint_url=endpoint,
            config=config,
            aws_access_key_id=KEYS["access_key"],
            aws_secret_access_key=KEYS["secret_key"],
        )

    def disk(self, name: str) -> Path:
        return self.dir / "disks" / name

    def start(self) -> None:
        (self.dir / "logs").mkdir()
        for name in self.stores + NODES:
            self.disk(name).mkdir(parents=True)
            if self.options.has_own_mounts and name in SMALL_DISKS:
                subprocess.run(
                    [
                        "mount",
                        "-t",
                        "tmpfs",
                        "-o",
                        f"size={SMALL_DISKS[name]}",
                        "tmpfs",
                        self.disk(name),
                    ],
                    check=True,
                )
        keys = "".join(f'{name} = "{value}"\n' for name, value in KEYS.items())
        (self.dir / "store.toml").write_text(
            f'dir = "{self.disk("store")}/d"\nlisten = "127.0.0.1:{self.ports.get("store")}"\nbuckets = ["data", "state"]\n'
            f'read_only_access_key = "reader"\nread_only_secret_key = "reader-password"\n{keys}'
        )
        for name in self.stores:
            self.launch(name)
        for node in range(len(self.stores)):
            if not until(functools.partial(self.store_serves, node), 90, 0.3):
                give_up("the store did not start")
        store = f'endpoint = "{self.url("client", "store")}"\nregion = "us-east-1"\n{keys}'
        (self.dir / "stores.toml").write_text(
            f'[store]\nbucket = "data"\n{store}[state_store]\nbucket = "state"\n{store}'
        )
        command = [
            self.options.binary,
            "init",
            "--config",
            "stores.toml",
            "--dir",
            "c",
            "--allow-shared-state",
        ]
        for name in CATALOGS + SCHEDULERS:
            command += ["--" + name.split("-")[0], self.url("client", name)]
        if not until(
            lambda: (
                subprocess.run(command, cwd=self.dir, capture_output=True, check=False).returncode
                == 0
            ),
            30,
        ):
            give_up(
                subprocess.run(
                    command, cwd=self.dir, capture_output=True, check=False, text=True
                ).stderr
            )
        self.file = self.dir / "c" / "cluster.json"
        self.conn = json.loads(self.file.read_text())
        for name in NODES:
            self.launch(name)
        threading.Thread(target=self.supervise, daemon=True).start()
        if not until(self.serves, 60):
            give_up("the cluster did not start")

    def store_serves(self, node: int) -> bool | None:
        """None if it takes no write, and otherwise whether every drive got that write."""
        with contextlib.suppress(Exception):
            s3 = self.s3(node)
            for bucket in ["data", "state"]:
                with contextlib.suppress(Exception):
                    s3.create_bucket(Bucket=bucket)
                s3.put_object(Bucket=bucket, Key="ready", Body=b"")
                copies = len(list(self.dir.glob(f"disks/minio-?/d/*/{bucket}/ready/xl.meta")))
                s3.delete_object(Bucket=bucket, Key="ready")
            return not self.options.minio or copies == 4
        return None

    def launch(self, name: str) -> None:
        role, env = (
            name.split("-")[0],
            {
                "PATH": os.environ["PATH"],
                "HOME": str(self.dir),
                "AWS_EC2_METADATA_DISABLED": "true",
            },
        )
        if role == "minio":
            (self.disk(name) / "d" / "0").mkdir(parents=True, exist_ok=True)
            address = f"127.0.0.1:{self.ports[name]}"
            drives = [f"http://127.0.0.1:{self.ports[it]}{self.disk(it)}/d/0" for it in self.stores]
            command = [str(self.options.minio), "server", "--quiet", "--address", address, *drives]
            env |= {
                "MINIO_ROOT_USER": KEYS["access_key"],
                "MINIO_ROOT_PASSWORD": KEYS["secret_key"],
                "MINIO_UPDATE": "off",
                "MINIO_BROWSER": "off",
                "MINIO_CALLHOME_ENABLE": "off",
                "MINIO_CI_CD": "1",
                "GOMAXPROCS": "2",
                "_MINIO_SERVER_LOCAL": address,
                "MINIO_ERASURE_SET_DRIVE_COUNT": "4",
            }
        elif role == "store":
            command = [self.options.binary, "store", "--config", "store.toml"]
        else:
            command = [self.options.binary, role, "--config", f"c/{role}.toml"]
            settings: dict[str, object] = {
                "STORE__ENDPOINT": self.url(name, "store"),
                "WORKER__SCRATCH": self.disk(name) / "scratch",
                "WORKER__SLOTS": 2,
                "WORKER__SLOT_MEMORY": self.slot_memory,
                "PYTHON__INTERPRETER": sys.executable,
                "SCHEDULER__LEASE": "4s",
                "CATALOG__TESTING": "true",
                "CATALOG__RETENTION": f"{self.options.retention}s",
                "CATALOG__GC_INTERVAL": "7s",
                "WORKER__CACHE_SIZE": "200MiB",
            }
            if self.options.load != "wide":  # Few places, so that runs are queued and refused.
                settings |= {"SCHEDULER__MAX_ACTIVE": 6, "SCHEDULER__MAX_QUEUED": 8}
            if role == "worker":
                settings["SCHEDULERS"] = ",".join(self.url(name, it) for it in SCHEDULERS)
            else:
                settings["STATE_STORE__ENDPOINT"] = self.url(name, "store")
                command += [
                    "--listen",
                    f"127.0.0.1:{self.ports[name]}",
                    "--advertise",
                    self.url("client", name),
                ]
            if role == "scheduler":
                settings["CATALOGS"] = ",".join(self.url(name, it) for it in CATALOGS)
            env |= {f"REBUNDLE_{key}": str(value) for key, value in settings.items()} | {
                "TOKIO_WORKER_THREADS": "3"
            }
        with self.lock, open(self.dir / "logs" / f"{name}.log", "a") as log:
            if not self.over:
                self.procs[name] = subprocess.Popen(
                    command, cwd=self.dir, env=env, stdin=subprocess.DEVNULL, stdout=log, stderr=log
                )
                self.down.discard(name)

    def supervise(self) -> None:
        """Restarts a node that ends by itself, as the units do. One that halts is noted, and started too."""
        while not self.over:
            time.sleep(0.5)
            with contextlib.suppress(OSError):  # MinIO keeps what it has deleted for minutes.
                for deleted in list(self.dir.glob("disks/minio-?/d/*/.minio.sys/tmp/.trash/*")):
                    shutil.rmtree(deleted, ignore_errors=True)
            with self.lock:
                for name, proc in list(self.procs.items()):
                    if name not in self.down and proc.poll() is not None and not self.over:
                        said = (
                            (self.dir / "logs" / f"{name}.log")
                            .read_bytes()[-600:]
                            .decode(errors="replace")
                        )
                        self.note("exit", node=name, code=proc.returncode, said=said)
                        self.launch(name)

    def family(self, name: str) -> list[Any]:
        with contextlib.suppress(psutil.Error):
            if self.procs[name].poll() is None:
                head = psutil.Process(self.procs[name].pid)
                return [head, *head.children(recursive=True)]
        return []

    def send(self, processes: Iterable[Any], number: int) -> None:
        for process in processes:
            with contextlib.suppress(psutil.Error):
                process.send_signal(number)

    def kill(self, name: str, gently: bool = False) -> None:
        with self.lock:
            self.down.add(name)
        family = self.family(name)
        if gently:
            self.send(family[:1], signal.SIGTERM)
            until(lambda: self.procs[name].poll() is not None, 12)
        self.send(family, signal.SIGKILL)
        self.procs[name].wait()

    def active(self, names: Iterable[str]) -> str | None:
        for name in names:
            with contextlib.suppress(OSError, http.client.HTTPException):
                link = http.client.HTTPConnection("127.0.0.1", self.ports[name], timeout=1)
                link.request("GET", "/ready")
                if link.getresponse().status == 200:
                    return name
        return None

    def serves(self) -> bool:
        return bool(self.active(CATALOGS) and self.active(SCHEDULERS))

    def await_store(self) -> None:
        until(lambda: all(map(self.store_serves, range(len(self.stores)))), 40, 0.5)

    def stop(self) -> None:
        with self.lock:
            self.over = True
        for name in reversed(list(self.procs)):
            self.kill(name)
        self.proxy.kill()
        for name in SMALL_DISKS if self.options.has_own_mounts else []:
            subprocess.run(["umount", "-l", self.disk(name)], capture_output=True, check=False)
        shutil.rmtree(self.dir / "disks", ignore_errors=True)
