"""Drive one run over HTTP, as an Airflow or Dagster task would. Needs only the standard library.

    python drive_run.py cluster.json swaps-2027-01-05 swaps.sql swaps --blocks 18000000:18100000

The task is safe to retry. Derive the run ID from the task's own identity, such as its name and
logical date: a retry then attaches to the run that the first try started, and resumes it if it
failed. A run that somebody cancelled stays cancelled.
"""

import argparse
import http.client
import json
import ssl
import sys
import time
import urllib.error
import urllib.parse
import urllib.request
import uuid
from pathlib import Path
from typing import Any

Json = dict[str, Any]

WAIT_MS = 20_000


class Refused(Exception):
    """The cluster said no, and the same request will get the same answer."""


class Undone(Exception):
    """The run has ended, but its table no longer has its rows."""


class Cluster:
    """Sends requests to whichever scheduler is active."""

    def __init__(self, connection_file: Path, patience_s: float = 600) -> None:
        connection = json.loads(connection_file.read_text(encoding="utf-8-sig"))
        self._urls: list[str] = connection["schedulers"]
        self._token: str = connection["token"]
        self._patience_s = patience_s
        self._tls = ssl.create_default_context()
        if certificate := connection.get("ca_certificate"):
            self._tls.load_verify_locations(cadata=certificate)

    def request(self, method: str, path: str, body: Json | None = None) -> Any:
        """Repeats the request until it gets a verdict, so it must be one that is safe to repeat."""
        deadline = time.monotonic() + self._patience_s
        # Every try with this key gets one answer, so none that was held up acts after a refusal.
        key = str(uuid.uuid4())
        while True:
            try:
                return self._send(self._urls[0], method, path, body, key)
            except urllib.error.HTTPError as error:
                # 429 is a full queue. 5xx is a standby, or an outcome that is not known yet.
                if error.code != 429 and error.code < 500:
                    problem = json.load(error)
                    hint = f"\nhint: {problem['hint']}" if "hint" in problem else ""
                    raise Refused(problem["message"] + hint) from None
                if "Rebundle-Final" in error.headers:
                    key = str(uuid.uuid4())
                trouble: Exception = error
            except (OSError, http.client.HTTPException) as error:
                trouble = error
            if time.monotonic() > deadline:
                raise TimeoutError(f"no verdict on {method} {path}: {trouble}")
            self._urls.append(self._urls.pop(0))
            time.sleep(0.5)

    def _send(self, url: str, method: str, path: str, body: Json | None, key: str) -> Any:
        request = urllib.request.Request(
            f"{url.rstrip('/')}/api/v1/{path}",
            method=method,
            data=None if body is None else json.dumps(body).encode(),
            headers={
                "Authorization": f"Bearer {self._token}",
                "Content-Type": "application/json",
                "Idempotency-Key": key,
            },
        )
        timeout_s = WAIT_MS / 1000 + 10
        with urllib.request.urlopen(request, timeout=timeout_s, context=self._tls) as response:
            return json.load(response)


def drive(cluster: Cluster, run: str, function_run: Json) -> Json:
    """Starts the run or attaches to it, and returns its status once it has ended."""
    name = urllib.parse.quote(run, safe="")
    path = f"runs/{name}"
    # However late this submit arrives, it then overwrites no run that was submitted after it.
    seq = cluster.request("POST", f"reservations/{name}")
    status: Json = cluster.request("PUT", f"{path}?seq={seq}", {"function": function_run})
    has_ended = status["state"] not in ("queued", "running")
    if has_ended and (undone := cluster.request("GET", f"undone/{name}")):
        raise Undone(f"run {run} has ended already, and since then {undone['reason']}")
    if status["state"] == "failed" and status["resumable"]:
        # With the revision, the run is resumed once however often the request is repeated.
        status = cluster.request("POST", f"{path}/resume?revision={status['revision']}")
    while status["state"] in ("queued", "running"):
        counts = status["counts"]
        print(f"{run}: {counts['committed']} of {counts['total']} committed", file=sys.stderr)
        status = cluster.request("GET", f"{path}?wait_ms={WAIT_MS}")
    # The cluster may have been restored from a backup while the run was at work.
    if (undone := cluster.request("GET", f"undone/{name}")) and undone.get("lost"):
        raise Undone(f"run {run} is not done: {undone['reason']}")
    return status


def block_bounds(text: str) -> Json:
    start, end = (int(bound) if bound else None for bound in text.split(":"))
    return {"start": start, "end": end}


def main() -> int:
    parser = argparse.ArgumentParser(description="Drive one run over HTTP.")
    parser.add_argument("cluster", type=Path, help="the connection file")
    parser.add_argument("run", help="the run's ID, the same on every retry")
    parser.add_argument("function", type=Path, help="a .sql or .py file")
    parser.add_argument("into", help="the table to overwrite")
    parser.add_argument("--from", dest="sources", action="append", default=[], metavar="TABLE")
    parser.add_argument("--blocks", type=block_bounds, action="append", default=[], metavar="A:B")
    args = parser.parse_args()

    function = {
        "language": "python" if args.function.suffix == ".py" else "sql",
        "text": args.function.read_text(encoding="utf-8-sig"),
    }
    body = {"function": function, "into": args.into, "from": args.sources, "blocks": args.blocks}
    try:
        status = drive(Cluster(args.cluster), args.run, body)
    except Undone as undone:
        print(f"error: {undone}\nhint: choose another run ID", file=sys.stderr)
        return 1
    except Refused as refusal:
        print(f"error: {refusal}", file=sys.stderr)
        return 2
    except TimeoutError as error:
        print(f"error: {error}\nhint: retry with the same run ID", file=sys.stderr)
        return 4
    print(json.dumps(status))
    return 0 if status["state"] == "done" else 1


if __name__ == "__main__":
    sys.exit(main())
