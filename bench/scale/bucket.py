"""Moves files to and from a cluster's data bucket with curl, so that a machine needs no packages."""

import json
import random
import socket
import subprocess
import tempfile
from collections.abc import Iterable
from dataclasses import dataclass
from pathlib import Path
from urllib.parse import urlsplit


@dataclass
class Bucket:
    """`store` is the section of that name in a connection file."""

    store: dict[str, str]

    def put(self, files: Iterable[tuple[str, Path]]) -> None:
        self._transfer("upload-file", files)

    def get(self, files: Iterable[tuple[str, Path]]) -> None:
        self._transfer("output", files)

    def write(self, key: str, content: bytes) -> None:
        with tempfile.NamedTemporaryFile() as file:
            Path(file.name).write_bytes(content)
            self.put([(key, Path(file.name))])

    def read(self, key: str) -> bytes:
        with tempfile.NamedTemporaryFile() as file:
            self.get([(key, Path(file.name))])
            return Path(file.name).read_bytes()

    def create(self, key: str) -> bool:
        """Makes an empty object, unless there is one."""
        options = [("request", "PUT"), ("data", ""), ("header", "If-None-Match: *")]
        return {"200": True, "412": False}[self._status(key, options)]

    def has(self, key: str) -> bool:
        return {"200": True, "404": False}[self._status(key, [])]

    def make(self) -> bool:
        """Whether the bucket is there now."""
        return self._status("", [("request", "PUT"), ("data", "")]) in {"200", "409"}

    def _status(self, key: str, options: list[tuple[str, str]]) -> str:
        # Into a file, since curl truncates its output before it tries again.
        with tempfile.NamedTemporaryFile() as body:
            options = [("url", self._url(key)), ("output", body.name), *options]
            retries = "--retry 5 --retry-max-time 50 --retry-all-errors --max-time 20"
            return self._curl([*options, ("write-out", "%{http_code}")], retries)

    def _url(self, key: str) -> str:
        return f"{self.store['endpoint'].rstrip('/')}/{self.store['bucket']}/{key}"

    def _any_node(self) -> str:
        """One of the endpoint's addresses, for `--resolve`. curl would always take the first."""
        url = urlsplit(self.store["endpoint"])
        port = url.port or socket.getservbyname(url.scheme)
        address = random.choice(socket.getaddrinfo(url.hostname, port, socket.AF_INET))[4][0]
        return f"{url.hostname}:{port}:{address}"

    def _transfer(self, direction: str, files: Iterable[tuple[str, Path]]) -> None:
        transfers = [
            option
            for key, path in files
            for option in [("url", self._url(key)), (direction, str(path))]
        ]
        if transfers:
            retries = "--fail --fail-early --retry 5 --retry-all-errors --speed-time 20"
            self._curl(transfers, f"{retries} --parallel --parallel-max 8")

    def _curl(self, transfers: list[tuple[str, str]], flags: str) -> str:
        options = [
            ("user", f"{self.store['access_key']}:{self.store['secret_key']}"),
            ("aws-sigv4", f"aws:amz:{self.store['region']}:s3"),
            ("header", "x-amz-content-sha256: UNSIGNED-PAYLOAD"),
            ("resolve", self._any_node()),
            *transfers,
        ]
        # On stdin, the keys stay out of the process list.
        config = "".join(f"{name} = {json.dumps(value)}\n" for name, value in options)
        command = ["curl", *flags.split(), "--no-progress-meter", "--globoff", "--config", "-"]
        return subprocess.check_output(command, input=config, text=True)
