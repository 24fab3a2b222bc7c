"""A real Trino on loopback, and its answers in the form that the tests compare."""

import base64
import json
import os
import re
import socket
import struct
import subprocess
import time
import urllib.request
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path
from tempfile import TemporaryDirectory
from typing import Any

HEADERS = {
    "X-Trino-User": "judge",
    "X-Trino-Time-Zone": "UTC",
    "X-Trino-Client-Capabilities": "PARAMETRIC_DATETIME",
}
INSTALL = "micromamba create -p DIR -c conda-forge trino-server=434"
PATIENCE_SECONDS = 300


class TrinoError(Exception):
    pass


class Trino:
    def __init__(self, port: int, schema: str = "default") -> None:
        self.port, self.schema, self.url = port, schema, f"http://127.0.0.1:{port}/v1"
        self.headers = HEADERS | {"X-Trino-Catalog": "memory", "X-Trino-Schema": schema}

    def get(self, url: str, sql: str | None = None) -> Any:
        request = urllib.request.Request(url, sql.encode() if sql else None, self.headers)
        opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        with opener.open(request, timeout=PATIENCE_SECONDS) as reply:
            return json.load(reply)

    def rows(self, sql: str) -> list[list[Any]]:
        page, rows = self.get(f"{self.url}/statement", sql), []
        while True:
            if error := page.get("error"):
                raise TrinoError(f"{error['errorName']}: {error['message'][:100]}")
            for row in page.get("data", []):
                cells = zip(row, page["columns"], strict=True)
                rows.append([_cell(it, column["typeSignature"]) for it, column in cells])
            if "nextUri" not in page:
                return rows
            page = self.get(page["nextUri"])


def _cell(value: Any, signature: dict[str, Any]) -> Any:
    """Finite doubles are numbers, nested values are lists, and all else is text."""
    kind, parts = signature["rawType"], [it["value"] for it in signature["arguments"]]
    if value is None:
        return None
    if kind == "array":
        return [_cell(it, parts[0]) for it in value]
    if kind == "row":
        return [_cell(it, part["typeSignature"]) for it, part in zip(value, parts, strict=True)]
    if kind == "map":
        return [[key, _cell(it, parts[1])] for key, it in sorted(value.items())]
    if kind in ("real", "double"):
        if isinstance(value, str):
            return value.lower().replace("infinity", "inf")
        return struct.unpack("f", struct.pack("f", value))[0] if kind == "real" else float(value)
    if kind == "varbinary":
        return base64.b64decode(value).hex()
    if kind.startswith("timestamp"):
        whole, _, fraction = value.removesuffix(" UTC").partition(".")
        return f"{whole}.{fraction:0<6}"
    if kind == "decimal":
        return re.sub(r"^(-?)\.", r"\g<1>0.", value)
    return value if isinstance(value, str) else json.dumps(value)


@contextmanager
def started() -> Iterator[Trino]:
    """The one on the port `TRINO_PORT`, or else a new one from the folder `TRINO_ENV`."""
    if given := os.environ.get("TRINO_PORT"):
        yield Trino(int(given))
        return
    if "TRINO_ENV" not in os.environ:
        raise SystemExit(f"run `{INSTALL}`, and set TRINO_ENV=DIR")
    env = Path(os.environ["TRINO_ENV"]).resolve()
    with socket.socket() as probe:
        probe.bind(("127.0.0.1", 0))
        port = probe.getsockname()[1]
    with TemporaryDirectory(prefix="trino-") as folder:
        files = {
            # Each query has classes of its own, which the optimising compiler would never catch up on.
            "jvm.config": "-Xmx2G\n-XX:TieredStopAtLevel=1\n-XX:ReservedCodeCacheSize=300M",
            "catalog/memory.properties": "connector.name=memory",
            "node.properties": "node.environment=test\nnode.bind-ip=127.0.0.1\n"
            "node.internal-address=127.0.0.1",
            "config.properties": f"http-server.http.port={port}\n"
            f"discovery.uri=http://127.0.0.1:{port}\nplugin.dir={folder}/plugin\n"
            "task.concurrency=1\nquery.max-history=10\nquery.min-expire-age=10s",
        }
        for name in ("etc/catalog", "plugin"):
            Path(folder, name).mkdir(parents=True)
        Path(folder, "plugin/memory").symlink_to(env / "opt/trino-server/plugin/memory")
        for name, text in files.items():
            Path(folder, "etc", name).write_text(text + "\n")
        line = [str(env / "opt/trino-server/bin/launcher"), "run"]
        line += ["--etc-dir", f"{folder}/etc", "--data-dir", f"{folder}/data"]
        variables = os.environ | {"PATH": f"{env}/bin:{os.environ['PATH']}"}
        quiet = subprocess.DEVNULL
        with subprocess.Popen(line, env=variables, stdout=quiet, stderr=quiet) as server:
            try:
                yield _ready(Trino(port), server)
            finally:
                server.terminate()


def _ready(trino: Trino, server: "subprocess.Popen[bytes]") -> Trino:
    deadline = time.monotonic() + PATIENCE_SECONDS
    while server.poll() is None and time.monotonic() < deadline:
        try:
            trino.rows("SELECT count(*) FROM system.runtime.nodes")
        except (OSError, TrinoError):
            time.sleep(1)
        else:
            return trino
    raise SystemExit("Trino did not start")
