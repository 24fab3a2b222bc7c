"""Many users rerun, update, undo, cancel and read a few tables. Each row names its run and import.

shapes.py makes three loads of this: a few bundles of which one is hot, hundreds that are mostly
empty and so lie in pages, and bursts of runs that share a scan of cached files.
"""

import concurrent.futures
import hashlib
import itertools
import os
import random
import shutil
from collections.abc import Callable, Sequence
from pathlib import Path
from typing import Any, ClassVar

import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.parquet as pq
from driver import Client
from faults import Faults
from options import Options
from record import NO_TABLE, Entry
from rig import give_up, until
from shapes import HOT, PAGE, SHAPES, value

BIG_ROW = 40_000
COLUMNS = "block_number, k, gen, val"
PYTHON = """import time, pyarrow as pa
{settings}
def {head}:
    for b in {batches}:
        time.sleep({pause})
        b = b.filter(pa.array([k % 7 != {skip} for k in b["k"].to_pylist()], pa.bool_()))
        yield b.append_column("made", pa.array(["{tag}"] * len(b), pa.string()))
"""


class Reruns(Faults):
    FAULTS: ClassVar = [*Faults.FAULTS, "store-disk", "store-full", "scratch-full", "cache"]

    def __init__(self, options: Options, folder: Path) -> None:
        super().__init__(options, folder)
        self.shape, self.is_plain = SHAPES[options.load], options.load == "reruns"
        self.runs: dict[str, Entry] = {}
        self.recent: list[str] = []
        if self.shape.wide_tables and "cache" in self.kinds:
            self.kinds += ["cache"] * 8

    # Sources

    def source_file(self, table: str, bundles: Sequence[int], gen: int) -> None:
        keys = [(bundle, k) for bundle in bundles for k in range(self.shape.size(table, bundle))]
        if bundles[0] // len(bundles) % 2:
            random.Random(gen).shuffle(keys)
        columns: dict[str, list[Any]] = {
            "block_number": [b * 1000 + k * 1000 // self.shape.size(table, b) for b, k in keys],
            "k": [k for _, k in keys],
            "gen": [gen] * len(keys),
            "val": [value(gen, b, k) for b, k in keys],
        }
        if table == "bigsrc":
            columns["payload"] = [os.urandom(BIG_ROW) for _ in keys]
            columns["mac"] = [hashlib.md5(it).hexdigest() for it in columns["payload"]]
        folder = self.dir / "work" / f"g{gen}"
        folder.mkdir(exist_ok=True)
        name = f"g{gen}__{bundles[0] * 1000:08}_to_{bundles[-1] * 1000 + 999:08}.parquet"
        layout = {"compression": "none", "use_dictionary": False} if self.shape.wide_tables else {}
        pq.write_table(
            pa.table(columns),
            folder / name,
            row_group_size=max(len(keys) // 10, 1),
            write_page_checksum=True,
            **layout,
        )

    def load_source(self, table: str, bundles: Sequence[int], how: str = "replace") -> Entry:
        gen = next(self.ids)
        for start in range(0, len(bundles), step := self.shape.bundles_per_file):
            self.source_file(table, bundles[start : start + step], gen)
        done = self.cli(
            "change",
            "import",
            table,
            f"g{gen}",
            f"--{how}",
            table=table,
            how=how,
            state={b: gen for b in bundles},
        )
        shutil.rmtree(self.dir / "work" / f"g{gen}")
        return done

    # Reads

    def read(self, table: str, way: str, tag: str | None = None) -> Entry:
        """Notes, for each bundle and maker, the count and sums of its rows."""
        t0, rows, err = self.now(), None, ""
        try:
            rows = (
                self.query(table)
                if way == "query"
                else self.summarize(getattr(self, "by_" + way)(table, tag))
            )
        except Exception as error:  # noqa: BLE001 - the checker judges it
            err = f"{type(error).__name__}: {error}"[-400:]
        absent = (
            err.startswith("NoSuchTableError")
            or "exit 2" in err
            and NO_TABLE.search(err) is not None
        )
        return self.note(
            "read", t0, table=table, way=way, tag=tag, rows=rows, err=err, absent=absent
        )

    def query(self, table: str) -> list[list[Any]]:
        made = "''" if table.endswith("src") else "made"
        bad = (
            "sum(case when md5(payload) = mac then 0 else 1 end)"
            if table.startswith("big")
            else "0"
        )
        found = self.must(
            "query",
            f"select block_number / 1000 as b, {made} as m, gen, count(*) as n, sum(k * k) as kk, "
            f"sum(val) as v, sum(block_number) as s, {bad} as bad from {table} group by 1, 2, 3",
        )
        return [
            [row["b"], row["m"], *(int(row[it]) for it in ["gen", "n", "kk", "v", "s", "bad"])]
            for row in found
        ]

    def summarize(self, rows: Any) -> list[list[Any]]:
        if rows is None or not len(rows):
            return []
        bad = [0] * len(rows)
        if "payload" in rows.column_names:
            bad = [
                int(hashlib.md5(p.as_py()).hexdigest() != m.as_py())
                for p, m in zip(rows["payload"], rows["mac"], strict=False)
            ]
        sums = {
            "kk": pc.multiply(rows["k"], rows["k"]),
            "v": rows["val"],
            "s": rows["block_number"],
            "bad": bad,
        }
        rows = pa.table(
            {
                "b": pc.divide(rows["block_number"], 1000),
                "m": rows["made"],
                "gen": rows["gen"],
                **sums,
            }
        )
        rows = rows.group_by(["b", "m", "gen"], use_threads=False).aggregate(
            [("v", "count"), *((it, "sum") for it in sums)]
        )
        return [
            [row[it] for it in ["b", "m", "gen", "v_count", "kk_sum", "v_sum", "s_sum", "bad_sum"]]
            for row in rows.to_pylist()
        ]

    # Runs

    def submit(
        self, rng: random.Random, args: list[str], follow: bool | None = None, **spec: Any
    ) -> Entry:
        """Submits, and repeats an unknown submit or leaves it alone. `spec` tells the checker what the run means."""
        run = spec.setdefault("run", f"r{next(self.ids)}")
        self.runs[run] = spec
        args = [*args, "--id", run, "--give-up-after", "20s"]
        follow = rng.random() < 0.6 if follow is None else follow
        self.recent.append(run)
        while True:
            done = self.cli("submit", *args, *["--detach"] * (not follow), **spec)
            if done["code"] in (2, 3):
                self.recent.remove(run)
            if done["code"] not in (4, None) or rng.random() < 0.3 or self.stop.is_set():
                return done

    def some_bundles(self, rng: random.Random) -> range:
        """In pages, most ranges begin or end beside the edge of one, and the short ones crowd it."""
        if not self.shape.is_sparse:
            first = rng.choice([0, 0, 0, 1, 2, 4, 6])
            return range(first, rng.randint(first + 1, 8))
        edge = rng.choice([PAGE, 2 * PAGE]) + rng.choice([-1, 0, 0, 1])
        near = edge + rng.randrange(-12, 12)
        return rng.choice(
            [
                range(self.shape.bundles),
                range(edge),
                range(edge, self.shape.bundles),
                range(near - 40, near + 9),
                range(near, near + 1),
                range(near, near + 3),
                range(edge - 2, edge + 2),
            ]
        )

    def function(
        self,
        rng: random.Random,
        table: str,
        kind: str,
        source: str = "src",
        blocks: Sequence[int] | None = None,
        follow: bool | None = None,
    ) -> Entry:
        run, skip, more = f"r{next(self.ids)}", rng.randrange(8), []
        blocks, condition = blocks or self.some_bundles(rng), self.shape.condition(skip)
        with_rows = [it for it in blocks if self.shape.has_rows(it, skip)]
        if self.shape.is_sparse:
            # A few bundles may well all come out empty, and Python takes a process for each.
            more = ["--allow-shrink"] * (len(blocks) < 32)
            if kind in ("python", "shrink") or (kind == "failing" and not with_rows):
                kind = "rows"
        extra, fails = ", payload, mac" * (source == "bigsrc"), None
        sql = f"select {COLUMNS}{extra}, '{run}' as made from {source} where {condition}"
        if kind in ("update", "derive"):
            sql = f"select {COLUMNS}, made || '+{run}' as made from {source}"
        elif kind == "sort":
            sql += " order by val, k"
        elif kind == "window":
            sql = (
                f"select {COLUMNS}{extra}, '{run}' as made from (select *, row_number() over (partition by block_number "
                f"order by k) as place from {source}) where place > 0 and {condition}"
            )
        elif kind == "failing":
            fails = rng.choice(with_rows)
            sql += f" and 10 / (block_number / 1000 - {fails}) < 99"
        elif kind == "shrink":
            sql += " and k < 3"
        elif kind == "invalid":
            sql += " and no_such_column = 1"
        path = self.dir / "work" / (run + (".py" if kind == "python" else ".sql"))
        if kind == "python":
            pause, more = rng.choice([0, 0.1, 0.5]), ["--from", source]
            head, batches, settings, pause = rng.choice(
                [
                    (
                        "transform(batch)",
                        "[batch]",
                        "",
                        pause / 500,
                    ),  # It is called for each block.
                    ("transform(batch)", "[batch]", "BATCH_ROWS, STATEFUL = 16384, False", pause),
                    ("transform_bundle(src)", "src", "", pause),
                ]
            )
            if table in self.shape.wide():  # Only with a SOURCE does Python share a scan.
                head, batches, pause, more = "transform(batch)", "[batch]", 0, []
                settings = f'SOURCE = "select {COLUMNS} from src"\nBATCH_ROWS = 16384'
            sql = PYTHON.format(
                head=head, batches=batches, settings=settings, pause=pause, skip=skip, tag=run
            )
        path.write_text(sql)
        args = [
            "run",
            path.name,
            "--into",
            table,
            "--blocks",
            f"{blocks[0] * 1000}:{blocks[-1] * 1000 + 1000}",
            *more,
        ]
        spec = {
            "table": table,
            "kind": kind,
            "source": source,
            "tag": run,
            "skip": skip,
            "fails": fails,
            "blocks": list(blocks),
        }
        return self.submit(rng, args, follow, run=run, file_args=args, **spec)

    def pick(
        self,
        rng: random.Random,
        wanted: Callable[[Entry], object] = lambda spec: True,
        among: int = 25,
    ) -> Entry | None:
        found = [run for run in self.recent[-among:] if wanted(self.runs[run])]
        return self.runs[rng.choice(found)] if found else None

    def writer(self, rng: random.Random) -> None:
        table, roll = rng.choices(HOT, [6, 3, not self.shape.is_sparse])[0], rng.random()
        if roll < 0.55:
            kind = rng.choices(
                ["rows", "sort", "window", "python", "failing", "shrink", "invalid"],
                [8, 3, 3, 3, 1, 1, 0.5],
            )[0]
            self.function(rng, table, kind)
        elif roll < 0.66:
            self.function(rng, table, "update", source=table)
        elif roll < 0.72:
            self.function(rng, "derived", "derive", source=table)
        elif roll < 0.86:
            if old := self.pick(
                rng,
                lambda it: (
                    it["kind"] in ("rows", "sort", "window", "python") and it["table"] in HOT
                ),
                8,
            ):
                args = old["file_args"] if rng.random() < 0.8 else ["redo", old["run"]]
                self.submit(rng, args, **{key: it for key, it in old.items() if key != "run"})
        elif old := self.pick(rng, lambda it: it["table"] in HOT, 12):
            self.undo(rng, old)

    def undo(self, rng: random.Random, old: Entry, follow: bool | None = None) -> Entry:
        kind = rng.choice(["rollback", "rollback", "restore"])
        args = (
            ["rollback", old["run"]]
            if kind == "rollback"
            else ["restore", old["table"], "--to", old["run"]]
        )
        return self.submit(rng, args, follow, table=old["table"], kind=kind, subject=old["run"])

    def undoer(self, rng: random.Random) -> None:
        """Has a table nearly to herself, so that few of her undos are refused."""
        made = [self.function(rng, HOT[-1], "rows", follow=True) for _ in range(2)]
        for _ in range(3):
            made.append(self.undo(rng, rng.choice(made), follow=True))
            self.read(HOT[-1], rng.choice(["query", "iceberg"]))

    def big_writer(self, rng: random.Random) -> None:
        roll, old = (
            rng.random(),
            self.pick(rng, lambda it: it["table"] == "big" and "file_args" in it, 200),
        )
        if roll < 0.2 and old:
            self.submit(
                rng, old["file_args"], True, **{key: it for key, it in old.items() if key != "run"}
            )
        else:
            blocks = rng.choice([[0], [1], [0, 1]])
            self.function(
                rng,
                "big",
                rng.choice(["rows", "sort", "window"]),
                "bigsrc",
                blocks=blocks,
                follow=True,
            )
        self.read("big", rng.choice(["query", "export", "iceberg"]))
        self.stop.wait(2)

    def burst(self, rng: random.Random) -> None:
        """Submits dozens of runs over one source at once, of which a few fail or read less of it."""

        def submit(table: str, seed: float) -> None:
            own = random.Random(seed)
            kind = own.choices(["rows", "sort", "window", "python", "failing"], [20, 3, 3, 1, 1])[0]
            self.function(own, table, kind, blocks=range(own.choice([0] * 7 + [3]), 8), follow=True)

        tables = rng.sample(self.shape.wide(), rng.choice([24, 40, self.shape.wide_tables]))
        with concurrent.futures.ThreadPoolExecutor(len(tables)) as pool:
            list(pool.map(submit, tables, [rng.random() for _ in tables]))
        with concurrent.futures.ThreadPoolExecutor(6) as pool:
            list(pool.map(self.read, tables, itertools.repeat("query")))

    def meddler(self, rng: random.Random) -> None:
        order = rng.choices(["cancel", "resume", "close"], [2, 3, 2])[0]
        if spec := self.pick(
            rng, lambda it: not it["table"].startswith("new"), 4 if order == "cancel" else 30
        ):
            self.cli("order", order, spec["run"], run=spec["run"], how=order)

    def watcher(self, rng: random.Random) -> None:
        if spec := self.pick(rng, among=rng.choice([5, 10, 60])):
            seen = self.get("status", f"runs/{spec['run']}?bundles=true", run=spec["run"])["out"]
            if seen and seen.get("bundles"):
                job = rng.choice(seen["bundles"])["job"]
                self.get("job", f"jobs/{job}", job=job)

    def reader(self, rng: random.Random) -> None:
        table, way = (
            rng.choices([*HOT, "derived"], [6, 3, 1, 1])[0],
            rng.choice(["query", "export", "iceberg", "location", "tag"]),
        )
        if way != "tag":
            self.read(table, way)
        elif spec := self.pick(rng, lambda it: it["table"] == table):
            self.read(table, "iceberg", spec["run"])

    def janitor(self, rng: random.Random) -> None:
        table = rng.choice([*HOT, "derived", *["big"] * self.is_plain])
        if rng.random() < 0.5:
            self.cli("gc", "gc")
        else:
            self.cli("verify", "verify", table, table=table)
        # A stopped run blocks updates and holds files, so the older ones are given up.
        for seen in self.get("runs", "runs?newest=60")["out"] or []:
            if seen["resumable"] and rng.random() < 0.5:
                self.cli("order", "close", seen["run"], run=seen["run"], how="close")
        self.stop.wait(1)

    def importer(self, rng: random.Random) -> None:
        seen, roll = self.read("src", "query")["rows"], rng.random()
        if roll < 0.4:
            self.load_source("src", range(self.shape.bundles))
        elif roll < 0.8 and seen:
            self.load_source("src", [max(row[0] for row in seen) + 1], "append")
        elif seen and {row[2] for row in seen} != {1}:
            self.cli("change", "restore", "src", table="src", how="restore")
        self.stop.wait(3 if self.is_plain else 12)

    def publisher(self, rng: random.Random) -> None:
        roll = rng.random()
        if roll < 0.5:
            new = f"new{next(self.ids)}"
            made = self.function(rng, new, "rows", blocks=range(3), follow=True)
            if made["code"] == 0:
                self.cli(
                    "change",
                    "publish",
                    new,
                    "--as",
                    "pub",
                    table="pub",
                    how="publish",
                    state=made["run"],
                )
        else:
            how = "drop" if roll < 0.7 else "restore"
            self.cli("change", how, "pub", table="pub", how=how)
        self.read("pub", rng.choice(["query", "export", "iceberg"]))
        self.stop.wait(1)

    # The whole

    def set_up(self) -> None:
        every = range(self.shape.bundles)
        first = [self.load_source("src", every)]
        first += [self.load_source("bigsrc", range(2))] if self.is_plain else []
        first += [
            self.function(random.Random(0), it, "rows", blocks=every, follow=True) for it in HOT
        ]
        if failed := [it for it in first if it["code"] != 0]:
            give_up(failed[0])

    def clients(self) -> list[Client]:
        clients: list[Client] = [(self.meddler, 0.8), (self.janitor, 1), (self.importer, 1)]
        if self.shape.wide_tables:
            return [
                *clients,
                (self.burst, 1),
                (self.writer, 3),
                (self.reader, 2),
                (self.watcher, 0.3),
            ]
        clients += [(self.writer, 1)] * 5 + [(self.reader, 0.6)] * 3
        if self.shape.is_sparse:
            return [*clients, (self.watcher, 0.6), (self.undoer, 0.2)]
        return clients + [(self.watcher, 0.15)] * 2 + [(self.big_writer, 1), (self.publisher, 1)]

    def read_surely(self, table: str, way: str) -> None:
        until(lambda: (it := self.read(table, way))["rows"] is not None or it["absent"], 8, 2)

    def read_all(self) -> None:
        def read(table: str) -> None:
            is_one_of_many = table == "src" or table in self.shape.wide()
            for way in ["query"] if is_one_of_many else ["query", "export", "iceberg", "location"]:
                self.read_surely(table, way)
            if table not in ("src", "pub"):
                self.cli("verify", "verify", table, table=table)
                self.cli("table", "table", table, table=table)

        with concurrent.futures.ThreadPoolExecutor(4) as pool:
            list(pool.map(read, [*HOT, "derived", "big", "pub", "src", *self.shape.wide()]))

    def outcomes(self, run: str) -> None:
        """Of a long run, the catalog is asked about the jobs at the edges of pages, and a few more."""
        bundles = (self.final_status(run) or {}).get("bundles", [])
        for it in bundles:
            number = it["first_block"] // 1000
            if len(bundles) <= 16 or (number + 2) % PAGE < 4 or number % 97 == 0:
                self.get("job", f"jobs/{it['job']}", job=it["job"])

    def conclude(self) -> None:
        self.phase = "final"
        with concurrent.futures.ThreadPoolExecutor(12) as pool:
            list(pool.map(self.outcomes, list(self.runs)))
        self.read_all()
        self.close_stopped_runs()
