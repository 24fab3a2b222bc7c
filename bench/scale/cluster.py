"""A running cluster, driven through its command line."""

import json
import subprocess
import urllib.request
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

    def get(self, role: str, path: str) -> bytes:
        """From the active node of that role."""
        nodes = self.command("nodes")
        (url,) = [node["url"] for node in nodes if node["role"] == role and node["active"]]
        headers = {"Authorization": f"Bearer {self.connection['token']}"}
        request = urllib.request.Request(url + path, headers=headers)
        trusted = create_default_context(cadata=self.connection.get("ca_certificate"))
        with urllib.request.urlopen(request, context=trusted) as reply:
            return bytes(reply.read())

    def files(self, table: str) -> dict[str, list[str]]:
        """The keys of a target's files, by the first block of their bundle."""
        reply = json.loads(self.get("catalog", f"/api/v1/tables/{table}/files"))
        return {
            partition["job"].split(".")[1]: [file["key"] for file in partition["files"]]
            for partition in reply["content"]["target"]
        }
