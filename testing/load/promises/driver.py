"""What every load does: it calls the cluster from many threads, notes each call, and then settles."""

import abc
import contextlib
import dataclasses
import itertools
import json
import os
import random
import shutil
import subprocess
import threading
import time
import traceback
from collections.abc import Callable
from pathlib import Path
from typing import Any

import pyarrow as pa
import pyarrow.parquet as pq
import requests
from options import Options
from pyiceberg.catalog.rest import RestCatalog
from pyiceberg.table import StaticTable
from record import ENDED, Entry
from rig import KEYS, NODES, Rig, until

# A step to repeat, and the longest pause between two.
Client = tuple[Callable[[random.Random], object], float]
# The longest that a proxy keeps a request.
LATEST_COPY = 13


class Driver(abc.ABC):
    def __init__(self, options: Options, folder: Path) -> None:
        self.options, self.dir, self.began = options, folder, time.monotonic()
        self.lock, self.ids, self.stop = threading.Lock(), itertools.count(1), threading.Event()
        self.rig, self.me, self.phase = Rig(folder, options, self.note), threading.local(), "load"
        (folder / "work").mkdir()

    @abc.abstractmethod
    def set_up(self) -> None:
        """Makes the first tables, before any fault."""

    @abc.abstractmethod
    def clients(self) -> list[Client]: ...

    @abc.abstractmethod
    def fault_clients(self) -> list[Client]: ...

    @abc.abstractmethod
    def conclude(self) -> None:
        """Once all is quiet: enters the phase `final`, reads every outcome, and closes the runs."""

    @abc.abstractmethod
    def read_all(self) -> None: ...

    # Calls

    def now(self) -> float:
        return round(time.monotonic() - self.began, 4)

    def note(self, op: str, t0: float | None = None, **fields: Any) -> Entry:
        t1 = self.now()
        entry = {"op": op, "t0": t1 if t0 is None else t0, "t1": t1, "phase": self.phase, **fields}
        with self.lock, open(self.dir / "record.jsonl", "a") as record:
            print(json.dumps(entry), file=record)
        return entry

    def call(self, *args: object, limit: float = 240) -> Entry:
        """One command's exit code (None if it took too long), its JSON and the end of its errors."""
        user = getattr(self.me, "user", "operator")
        file = self.rig.file if user == "operator" else self.dir / f"{user}.json"
        try:
            done = subprocess.run(
                [self.options.binary, "--cluster", str(file), "--json", *map(str, args)],
                cwd=self.dir / "work",
                capture_output=True,
                text=True,
                timeout=limit,
                env={**os.environ, "TOKIO_WORKER_THREADS": "2"},
                check=False,
            )
        except subprocess.TimeoutExpired:
            return {"code": None, "out": None, "err": "too slow", "user": user}
        out = None
        with contextlib.suppress(ValueError):
            out = json.loads(done.stdout)
        err = done.stderr[-900:] if done.returncode else ""
        return {"code": done.returncode, "out": out, "err": err, "user": user}

    def must(self, *args: object) -> Any:
        done = self.call(*args)
        if done["code"] != 0:
            raise RuntimeError(f"{done['err'][-300:]} (exit {done['code']})")
        return done["out"]

    def cli(self, op: str, *args: object, **fields: Any) -> Entry:
        t0 = self.now()
        return self.note(op, t0, args=list(map(str, args)), **self.call(*args), **fields)

    def get(self, op: str, path: str, **fields: Any) -> Entry:
        t0, code, out = self.now(), None, None
        headers = {"Authorization": "Bearer " + self.rig.conn["token"]}
        for base in self.rig.conn["schedulers"]:
            with contextlib.suppress(requests.RequestException, ValueError):
                answer = requests.get(f"{base}/api/v1/{path}", headers=headers, timeout=6)
                code, out = answer.status_code, answer.json()
                if code != 503:
                    break
        return self.note(op, t0, http=code, out=out if code == 200 else None, **fields)

    def final_status(self, run: str) -> Any:
        def ask() -> Entry | None:
            seen = self.get("status", f"runs/{run}?bundles=true", run=run)
            return seen if seen["http"] in (200, 404) else None

        return (until(ask, 20, 1) or {}).get("out")

    def close_stopped_runs(self) -> None:
        for seen in self.get("runs", "runs?newest=1000")["out"] or []:
            if seen["resumable"]:
                self.cli("order", "close", seen["run"], run=seen["run"], how="close")

    # Ways to read a table's rows, other than `query`

    def by_export(self, table: str, _: str | None) -> Any:
        folder = self.dir / "work" / f"e{next(self.ids)}"
        try:
            self.must("export", table, folder)
            parts = [pq.ParquetFile(it).read() for it in folder.glob("*.parquet")]
            return pa.concat_tables(parts, promote_options="permissive") if parts else None
        finally:
            shutil.rmtree(folder, ignore_errors=True)

    def s3_options(self) -> dict[str, str]:
        return {
            "s3.endpoint": self.rig.url("client", "store"),
            "s3.region": "us-east-1",
            "s3.request-timeout": "10",
            "s3.access-key-id": KEYS["access_key"],
            "s3.secret-access-key": KEYS["secret_key"],
        }

    def by_iceberg(self, table: str, tag: str | None) -> Any:
        uri = random.choice(self.rig.conn["catalogs"]).rstrip("/") + "/iceberg"
        catalog = RestCatalog("c", uri=uri, token=self.rig.conn["token"], **self.s3_options())
        loaded = catalog.load_table(table if "." in table else f"default.{table}")
        snapshot = loaded.snapshot_by_name(tag) if tag else None
        if tag and not snapshot:
            raise LookupError("no such tag")
        return loaded.scan(snapshot_id=snapshot.snapshot_id if snapshot else None).to_arrow()

    def by_location(self, table: str, _: str | None) -> Any:
        location = self.must("table", table)["iceberg"]["location"]
        return StaticTable.from_metadata(location, self.s3_options()).scan().to_arrow()

    # The whole

    def loop(self, number: int, client: Client) -> None:
        rng, (step, pause) = random.Random(f"{self.options.seed} {number}"), client
        while not self.stop.wait(rng.random() * pause):
            try:
                step(rng)
            except Exception:  # noqa: BLE001 - the checker reports it
                self.note("harness", error=traceback.format_exc())

    def is_quiet(self) -> bool:
        lists = [
            self.get(it, f"{it}{query}")["out"]
            for it, query in (("refreshes", ""), ("runs", "?newest=1000"))
        ]
        return all(it is not None and all(run["state"] in ENDED for run in it) for it in lists)

    def settle(self, calm_at: float) -> None:
        self.phase = "settling"
        until(lambda: self.call("faults", "--clear", limit=20)["code"] == 0, 60)
        time.sleep(max(0, calm_at + LATEST_COPY - time.time()))
        until(self.is_quiet, 90, 1)
        self.conclude()
        closed = time.time()
        for step in (self.rig.kill, self.rig.launch):
            for node in NODES:
                step(node)
        until(self.rig.serves, 60)
        time.sleep(max(0, closed + self.options.retention + 1 - time.time()))
        for _ in range(2):
            self.cli("gc", "gc")
        self.phase = "restarted"
        self.read_all()
        self.list_store()
        for log in (self.dir / "logs").glob("*.log"):
            lines = log.read_text(errors="replace").splitlines()
            for line in [it for it in lines if "panicked" in it][:3]:
                self.note("panic", node=log.stem, said=line[:300])

    def list_store(self) -> None:
        tables, live, uploads = self.get("tables", "tables")["out"], [], []
        for table in tables or []:
            content = self.get("files", f"tables/{table['name']}/files")["out"]["content"]
            live += [
                file["key"] for bundle in content.get("target", []) for file in bundle["files"]
            ]
        s3 = self.rig.s3(1 if self.rig.victim == "minio-0" else 0)
        pages = s3.get_paginator("list_objects_v2").paginate(Bucket="data", Prefix="tables/")
        keys = [it["Key"] for page in pages for it in page.get("Contents", [])]
        # A MinIO node lists only its own uploads, and some that have ended.
        for node in range(len(self.rig.stores)):
            for it in self.rig.s3(node).list_multipart_uploads(Bucket="data").get("Uploads", []):
                with contextlib.suppress(s3.exceptions.ClientError):
                    s3.list_parts(Bucket="data", Key=it["Key"], UploadId=it["UploadId"])
                    uploads.append(it["Key"])
        if tables:
            self.note(
                "store", live=live, keys=[it for it in keys if "/data/" in it], uploads=uploads
            )

    def play(self) -> None:
        self.note("start", store=self.options.store, **dataclasses.asdict(self.options))
        try:
            self.rig.start()
            self.set_up()
            faults = self.fault_clients()
            threads = [
                threading.Thread(target=self.loop, args=it, daemon=True)
                for it in enumerate(faults + self.clients())
            ]
            for thread in threads:
                thread.start()
            time.sleep(self.options.seconds)
            self.stop.set()
            for thread in threads[: len(faults)]:
                thread.join(120)
            calm_at = time.time()
            for thread in threads:
                thread.join(max(0, calm_at + 260 - time.time()))
            self.settle(calm_at)
        finally:
            self.stop.set()
            self.rig.stop()
            shutil.rmtree(self.dir / "work", ignore_errors=True)
