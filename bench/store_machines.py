"""MinIO on several machines behind one name, played by network namespaces. It needs root."""

import contextlib
import json
import os
import secrets
import subprocess
import sys
from collections.abc import Iterator
from functools import partial
from pathlib import Path

import boto3
from botocore.config import Config
from deployment import HTTP, until

NAME, PORT = "store.test", 9000
CLIENT = "10.88.0.1"
BUCKETS = ("data", "state")
INSIDE = "REBUNDLE_BENCH_NAMESPACE"


def enter_a_private_network() -> None:
    """Starts this program again, with a network and a list of hosts that nothing else sees."""
    if INSIDE not in os.environ:
        command = ["unshare", "--net", "--mount", sys.executable, *sys.argv]
        os.execvpe("unshare", command, os.environ | {INSIDE: "1"})
    shell("mount -t tmpfs none /run", "ip link set lo up", f"ip address add {CLIENT} dev lo")
    Path("/proc/sys/net/ipv4/ip_forward").write_text("1")


def shell(*commands: str) -> None:
    for command in commands:
        subprocess.run(command.split(), check=True)


class Machines(contextlib.ExitStack):
    """In sets of four with one of parity."""

    def __init__(self, folder: Path, count: int) -> None:
        super().__init__()
        self.folder, self.count = folder, count
        self.megabits: int | None = None
        self.url = f"http://{NAME}:{PORT}"
        self.keys = {"access_key": secrets.token_hex(8), "secret_key": secrets.token_hex(16)}
        self.servers: dict[int, subprocess.Popen[bytes]] = {}

    def address(self, machine: int) -> str:
        return f"10.88.1.{machine + 1}"

    def start(self) -> None:
        every = range(self.count)
        hosts = "".join(f"{self.address(it)} {NAME}\n" for it in every)
        (self.folder / "hosts").write_text(f"127.0.0.1 localhost\n{hosts}")
        shell(f"mount --bind {self.folder / 'hosts'} /etc/hosts")
        self.callback(shell, "umount /etc/hosts")
        for machine in every:
            self.wire(machine)
            for bucket in BUCKETS:
                (self.folder / f"disk-{machine}" / bucket).mkdir(parents=True)
        for machine in every:
            self.launch(machine)
            self.callback(self.kill, machine)
        self.wait_for_all()

    def wire(self, machine: int) -> None:
        """Neighbours are fixed, so that a machine which is cut off is silent, and not unreachable."""
        name, address = f"m{machine}", self.address(machine)
        ours, its, there = "02:00:00:00:00:01", "02:00:00:00:00:02", f"ip -n {name}"
        shell(
            f"ip netns add {name}",
            f"ip link add {name} address {ours} type veth peer eth address {its} netns {name}",
            f"ip link set {name} up",
            f"ip route add {address} dev {name} src {CLIENT}",
            f"ip neighbour add {address} lladdr {its} dev {name}",
            f"{there} link set lo up",
            f"{there} link set eth up",
            f"{there} address add {address} dev eth",
            f"{there} route add default via {CLIENT} dev eth onlink",
            f"{there} neighbour add {CLIENT} lladdr {ours} dev eth",
        )
        self.callback(shell, f"ip link del {name}", f"ip netns del {name}")

    def limit(self, machine: int, megabits: int | None) -> None:
        for device in (
            f"tc qdisc replace dev m{machine}",
            f"tc -n m{machine} qdisc replace dev eth",
        ):
            kind = f"tbf rate {megabits}mbit burst 128kb latency 100ms" if megabits else "pfifo"
            shell(f"{device} root {kind}")

    def limit_all(self, megabits: int | None) -> None:
        self.megabits = megabits
        for machine in range(self.count):
            self.limit(machine, megabits)

    def launch(self, machine: int) -> None:
        disks = [
            f"http://{self.address(it)}:{PORT}{self.folder}/disk-{it}" for it in range(self.count)
        ]
        environment = {
            "PATH": os.environ["PATH"],
            "HOME": str(self.folder),
            "GOMAXPROCS": "2",
            "MINIO_ROOT_USER": self.keys["access_key"],
            "MINIO_ROOT_PASSWORD": self.keys["secret_key"],
            "MINIO_ERASURE_SET_DRIVE_COUNT": "4",
            "MINIO_STORAGE_CLASS_STANDARD": "EC:1",
            "MINIO_UPDATE": "off",
            "MINIO_CALLHOME_ENABLE": "off",
            "MINIO_BROWSER": "off",
            "MINIO_CI_CD": "1",
            **{name: it for name, it in os.environ.items() if name.startswith("MINIO_CONN")},
        }
        command = ["ip", "netns", "exec", f"m{machine}", os.environ["REBUNDLE_TEST_MINIO"]]
        command += ["server", "--quiet", "--address", f":{PORT}", *disks]
        with open(self.folder / f"minio-{machine}.log", "ab") as log:
            self.servers[machine] = subprocess.Popen(
                command, env=environment, stdout=log, stderr=log
            )

    def wait_for_all(self) -> None:
        for machine in range(self.count):
            until(partial(HTTP.open, f"http://{self.address(machine)}:{PORT}/minio/health/cluster"))

    def read_only_keys(self) -> dict[str, str]:
        """Temporary ones, since only those can be had without MinIO's own client."""
        keys = {"aws_access_key_id": self.keys["access_key"]}
        keys["aws_secret_access_key"] = self.keys["secret_key"]
        config = Config(proxies={}, retries={"total_max_attempts": 10})
        sts = boto3.client("sts", "us-east-1", endpoint_url=self.url, config=config, **keys)
        reads = {
            "Effect": "Allow",
            "Action": ["s3:Get*", "s3:List*"],
            "Resource": "arn:aws:s3:::data*",
        }
        lent = sts.assume_role(
            RoleArn="arn:aws:iam::0:role/reader",
            RoleSessionName="reader",
            Policy=json.dumps({"Version": "2012-10-17", "Statement": [reads]}),
        )["Credentials"]
        return {
            "access_key": lent["AccessKeyId"],
            "secret_key": lent["SecretAccessKey"],
            "session_token": lent["SessionToken"],
        }

    def kill(self, machine: int) -> None:
        self.servers[machine].kill()
        self.servers[machine].wait()

    @contextlib.contextmanager
    def silent(self, machine: int, towards: str = "all") -> Iterator[None]:
        shell(f"ip -n m{machine} rule add to {towards} blackhole priority 1")
        yield
        shell(f"ip -n m{machine} rule del priority 1")
