"""The machines of a benchmark, and the programs that each runs for its role."""

import contextlib
import hashlib
import io
import json
import os
import socket
import subprocess
import sys
import tarfile
import time
import urllib.request
from collections.abc import Callable, Mapping, Sequence
from dataclasses import dataclass
from pathlib import Path

from bucket import Bucket
from cluster import Cluster

STORE_NAME = "store.test"
PORTS = {"store": 9000, "state": 9100, "scheduler": 7410, "catalog": 7420, "worker": 7500}
SETTINGS = ["catalog.toml", "scheduler.toml", "worker.toml", "cluster.json"]
# MinIO divides its limit among its machines.
REQUESTS_PER_STORE_MACHINE = 1000
PAUSE_S = 0.5


@dataclass(frozen=True)
class Machine:
    host: str
    role: str
    cores: int
    rank: int
    """Its place among those of its role."""

    @property
    def port(self) -> int:
        """Nodes differ in it, so that one machine can play several."""
        return PORTS[self.role] + (0 if self.role == "store" else self.rank)

    @property
    def url(self) -> str:
        return f"http://{self.host}:{self.port}"


def until(condition: Callable[[], object]) -> None:
    """Only the step's deadline ends the wait."""
    while True:
        with contextlib.suppress(OSError, subprocess.CalledProcessError, SystemExit):
            if condition():
                return
        time.sleep(PAUSE_S)


def toml(keys: Mapping[str, object]) -> str:
    return "".join(f"{key} = {json.dumps(value)}\n" for key, value in keys.items())


class Fleet:
    """As one machine sees it. Each line of the file has a machine's host, role and cores."""

    def __init__(self, file: Path, index: int, folder: Path, secret: str) -> None:
        self.machines: list[Machine] = []
        for host, role, cores in map(str.split, file.read_text().splitlines()):
            self.machines.append(Machine(host, role, int(cores), len(self.of(role))))
        self.own, self.folder, self.secret = self.machines[index], folder, secret
        stores = self.of("store")
        name = STORE_NAME if len(stores) > 1 else stores[0].host
        self.store = self._place("data", f"http://{name}:{PORTS['store']}")
        self.state_store = self._place("state", self.of("state")[0].url)
        self.connection_file = folder / "cluster.json"

    def of(self, role: str) -> list[Machine]:
        return [it for it in self.machines if it.role == role]

    def cluster(self) -> Cluster:
        return Cluster(self.connection_file)

    def start_store(self) -> None:
        stores = self.of("store")
        if len(stores) > 1:
            with open("/etc/hosts", "a") as hosts:
                hosts.writelines(f"{socket.gethostbyname(it.host)} {STORE_NAME}\n" for it in stores)
        if self.own.role == "store":
            self._start_minio()
        if self.own.role == "state":
            place = {"dir": str(self.folder / "state"), "listen": f"0.0.0.0:{self.own.port}"}
            reader = {f"read_only_{key}": it for key, it in self._keys("reader").items()}
            settings = {"buckets": ["state"], "allow_plaintext": True, **place}
            settings |= {**self._keys("state"), **reader}
            (self.folder / "store.toml").write_text(toml(settings))
            self._start("state", ["rebundle", "store", "--config", self.folder / "store.toml"])

    def init(self) -> None:
        """Leaves every role's settings in the state bucket, whose key the secret gives."""
        until(Bucket(self.store).make)
        stores = self.folder / "stores.toml"
        stores.write_text(f"[store]\n{toml(self.store)}[state_store]\n{toml(self.state_store)}")
        leaders = [f"--{it.role}={it.url}" for it in self.of("scheduler") + self.of("catalog")]
        made = self.folder / "made"
        command = ["rebundle", "init", "--allow-plaintext", f"--config={stores}", f"--dir={made}"]
        until(lambda: subprocess.run(command + leaders, check=True))
        packed = io.BytesIO()
        with tarfile.open(fileobj=packed, mode="w") as archive:
            for name in SETTINGS:
                archive.add(made / name, name)
        Bucket(self.state_store).write("settings.tar", packed.getvalue())

    def start_node(self, slots: int) -> None:
        state, role = Bucket(self.state_store), self.own.role
        until(lambda: state.has("settings.tar"))
        with tarfile.open(fileobj=io.BytesIO(state.read("settings.tar"))) as archive:
            archive.extractall(self.folder, filter="data")
        sampler = [sys.executable, Path(__file__).with_name("sample.py"), role]
        if role in {"scheduler", "catalog", "worker"}:
            command = ["rebundle", role, "--config", self.folder / f"{role}.toml"]
            command += ["--listen", f"0.0.0.0:{self.own.port}"]
            command += [f"--slots={slots}" if role == "worker" else f"--advertise={self.own.url}"]
            self._start(role, command, REBUNDLE_CATALOG__TESTING="true")
            sampler += ["--metrics", f"{self.own.url}/metrics", "--cluster", self.connection_file]
        self._start("samples", sampler)

    def stop(self) -> None:
        for file in self.folder.glob("*.pid"):
            with contextlib.suppress(ProcessLookupError):
                os.killpg(int(file.read_text()), 9)
            file.unlink()

    def _keys(self, name: str) -> dict[str, str]:
        digits = hashlib.sha256(f"{self.secret} {name}".encode()).hexdigest()
        return {"access_key": digits[:20], "secret_key": digits[20:60]}

    def _place(self, bucket: str, endpoint: str) -> dict[str, str]:
        return {"endpoint": endpoint, "region": "us-east-1", "bucket": bucket} | self._keys(bucket)

    def _start_minio(self) -> None:
        """In sets of two machines, without parity."""
        stores, drive = self.of("store"), self.folder / "drive"
        drives = [f"{it.url}{drive}" for it in stores] if len(stores) > 1 else [str(drive)]
        sets = {"MINIO_ERASURE_SET_DRIVE_COUNT": "2", "MINIO_STORAGE_CLASS_STANDARD": "EC:0"}
        self._start(
            "minio",
            ["minio", "server", "--quiet", "--no-compat", f"--address=:{self.own.port}", *drives],
            HOME=str(self.folder),
            MINIO_ROOT_USER=self.store["access_key"],
            MINIO_ROOT_PASSWORD=self.store["secret_key"],
            MINIO_API_REQUESTS_MAX=str(REQUESTS_PER_STORE_MACHINE * len(stores)),
            MINIO_UPDATE="off",
            MINIO_CALLHOME_ENABLE="off",
            MINIO_BROWSER="off",
            MINIO_CI_CD="1",
            **(sets if len(stores) > 1 else {}),
        )
        until(lambda: urllib.request.urlopen(f"{self.own.url}/minio/health/cluster", timeout=5))

    def _start(self, name: str, command: Sequence[object], **environment: str) -> None:
        with open(self.folder / f"{name}.log", "ab") as log:
            started = subprocess.Popen(
                list(map(str, command)),
                env=os.environ | environment,
                stdin=subprocess.DEVNULL,
                stdout=log,
                stderr=log,
                start_new_session=True,
            )
        (self.folder / f"{name}.pid").write_text(str(started.pid))
