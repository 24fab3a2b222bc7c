"""A running cluster, driven through its command line."""

import json
import subprocess
import urllib.request
from collections.abc import Iterator
from pathlib import Path
from ssl import create_default_context
from typing import Any

from bucket import Bucket


class Cluster:
    def __init__(self, file: Path) -> None:
        self.file = file
        self.connection = json.loads(file.read_text())
        self.bucket = Bucket(self.connection["store"])

    def command(self, *arguments: str) -> Any:
        command = ["rebundle", "--cluster", str(self.file), "--json", *arguments]
        done = subprocess.run(command, capture_output=True, text=True, check=False)
        if done.returncode:
            raise SystemExit(f"`rebundle {arguments[0]}` exited {done.returncode}:\n{done.stderr}")
        return json.loads(done.stdout)

    def files(self, table: str) -> Iterator[tuple[int, str]]:
        """Each of a target's files, after the first block of its bundle."""
        nodes = self.command("nodes")
        (url,) = [node["url"] for node in nodes if node["role"] == "catalog" and node["active"]]
        headers = {"Authorization": f"Bearer {self.connection['token']}"}
        request = urllib.request.Request(f"{url}/api/v1/tables/{table}/files", headers=headers)
        trusted = create_default_context(cadata=self.connection.get("ca_certificate"))
        with urllib.request.urlopen(request, context=trusted) as reply:
            for partition in json.load(reply)["content"]["target"]:
                first_block = int(partition["job"].split(".")[1])
                yield from ((first_block, file["key"]) for file in partition["files"])
