"""Several users keep chains of tables current, through appends, reorgs, reruns and undos."""

import concurrent.futures
import contextlib
import hashlib
import itertools
import random
import re
import shlex
import shutil
import threading
from collections.abc import Callable, Iterator, Sequence
from pathlib import Path
from typing import Any, ClassVar

import chain
import duckdb
import pyarrow as pa
import pyarrow.parquet as pq
from chain import SOURCE, WHOLE
from driver import Client
from faults import Faults
from options import Options
from record import NO_TABLE, Entry
from rig import CATALOGS, give_up, until

USERS = ["operator", "first", "second"]
# The seconds between the times at which one user has a namespace alone.
AUDIT = 30
KEPT = {"totals": ["--unique", "b,g", "--check", "val >= 0"], "counts": ["--unique", "k"]}
ROW_CHECKS = ["--unique", "block_number,log_index", "--check", "val >= 0"]


class Space:
    """One namespace's tables. Its users work side by side, except while one has it alone."""

    def __init__(self, name: str) -> None:
        self.name, self.end, self.forks = name, 0, [(0, 0)]
        self.rates: dict[int, int] = {}
        self.texts: dict[str, str] = {}
        self.turn, self.users, self.is_wanted = threading.Condition(), 0, False

    @contextlib.contextmanager
    def use(self, alone: bool = False) -> Iterator[None]:
        with self.turn:
            self.turn.wait_for(lambda: not self.is_wanted)
            self.is_wanted = alone
            self.turn.wait_for(lambda: not alone or not self.users)
            self.users += 1
        try:
            yield
        finally:
            with self.turn:
                self.users, self.is_wanted = self.users - 1, self.is_wanted and not alone
                self.turn.notify_all()


class Pipelines(Faults):
    TABLES: Sequence[str] = tuple(SOURCE)
    BUNDLES = chain.BUNDLES
    FAULTS: ClassVar = [*Faults.FAULTS, "partial"]

    def __init__(self, options: Options, folder: Path) -> None:
        super().__init__(options, folder)
        self.spaces, self.rig.slot_memory = [Space("p0"), Space("p1")], "512MiB"
        self.runs: dict[str, Space] = {}
        self.going: set[str] = set()
        self.spoilt: set[str] = set()

    def insist(self, op: str, *args: object, **fields: Any) -> Entry:
        """Repeats a command until its outcome is known."""
        for _ in range(12):
            done = self.cli(op, *args, **fields)
            if done["code"] != 4:
                break
        return done

    # Imports

    def add_logs(self, space: Space, start: int, end: int, is_reorg: bool = False) -> None:
        forks, number = space.forks, next(self.ids)
        forks = [it for it in forks if it[0] < start] + [(start, number)] if is_reorg else forks
        folder, step = self.dir / "work" / f"i{number}", 500
        folder.mkdir()
        for a in range(start, end, step):
            rows = chain.logs(forks, a, b := min(a + step, end))
            for name, blocks in (
                ("block_hash", rows["block_number"]),
                ("parent_hash", rows["block_number"] - 1),
            ):
                pairs = zip(blocks.tolist(), chain.fork_of(forks, blocks).tolist(), strict=False)
                rows[name] = pa.array(
                    [hashlib.sha256(b"%d %d" % it).digest() for it in pairs], pa.binary()
                )
            pq.write_table(
                pa.table(rows),
                folder / f"chain__logs__{a:08}_to_{b - 1:08}.parquet",
                row_group_size=4000,
            )
        how = ["--from-block", start] if is_reorg else ["--append"] * bool(start)
        t0, done = (
            self.now(),
            self.insist(
                "import", "import", f"{space.name}.logs", folder.name, *how, space=space.name
            ),
        )
        shutil.rmtree(folder)
        if done["code"] == 0:
            space.forks, space.end = forks, end
            self.note(
                "version",
                t0,
                space=space.name,
                table="logs",
                forks=forks,
                end=end,
                is_reorg=is_reorg,
            )

    def add_tokens(self, rng: random.Random, space: Space) -> None:
        number = next(self.ids)
        keys = (
            rng.sample(range(min(space.end // 750, chain.KEYS)), 2)
            if space.rates
            else range(0, chain.KEYS, 2)
        )
        rates, path = (
            space.rates | dict.fromkeys(keys, number),
            self.dir / "work" / f"tokens{number}.csv",
        )
        path.write_text("k,rate\n" + "".join(f"{k},{rate}\n" for k, rate in rates.items()))
        t0, done = (
            self.now(),
            self.insist(
                "import", "import", f"{space.name}.tokens", path.name, "--lookup", space=space.name
            ),
        )
        if done["code"] == 0:
            space.rates = rates
            self.note("version", t0, space=space.name, table="tokens", rates=list(rates.items()))

    def feeder(self, rng: random.Random, space: Space) -> None:
        with space.use():
            if rng.random() < 0.7:
                self.move_the_tip(rng, space)
            else:
                self.add_tokens(rng, space)

    def move_the_tip(self, rng: random.Random, space: Space) -> None:
        start = space.end - rng.choice([1, 40, 600, 990, space.end % 1000 or 5])
        if rng.random() < 0.45 and start > (self.BUNDLES - 2) * 1000:
            self.add_logs(
                space, start, start + rng.choice([3, 100, space.end - start, 1100]), is_reorg=True
            )
        else:
            self.add_logs(
                space, space.end, space.end + rng.choice([7, 300, 1000 - space.end % 1000, 1400])
            )

    # Reads

    def look(self, space: Space, table: str, way: str = "query", **fields: Any) -> Entry:
        name, t0, rows, err = f"{space.name}.{table}", self.now(), None, ""
        try:
            if way == "query":
                found: Sequence[Sequence[Any]] = [
                    list(map(row.get, "bmnvpx"))
                    for row in self.must("query", chain.summary(table, name))
                ]
            else:
                with duckdb.connect(
                    config={"threads": 1, "autoinstall_known_extensions": False}
                ) as db:
                    db.register("found", getattr(self, "by_" + way)(name, None))
                    found = db.execute(chain.summary(table, "found", "//")).fetchall()
            rows = sorted([int(b), m, *map(int, sums)] for b, m, *sums in found)
        except Exception as error:  # noqa: BLE001 - the checker judges it
            err = f"{type(error).__name__}: {error}"[-400:]
        return self.note(
            "read", t0, space=space.name, table=table, way=way, rows=rows, err=err, **fields
        )

    def look_surely(self, space: Space, table: str, way: str) -> None:
        until(lambda: self.look(space, table, way)["rows"] is not None, 8, 2)

    def ways(self, table: str) -> list[str]:
        return ["query", "export", "iceberg"] if table in SOURCE else ["query"]

    def reader(self, rng: random.Random, space: Space) -> None:
        table = rng.choice([*SOURCE, *SOURCE, "plain", "totals", "logs", "tokens"])
        self.look(space, table, rng.choice(["query", *self.ways(table)]))

    # Runs

    def file(self, text: str, ending: str = "sql") -> str:
        path = self.dir / "work" / f"f{next(self.ids)}.{ending}"
        path.write_text(text)
        return path.name

    def follow(self, op: str, *args: object, run: str, **fields: Any) -> Entry:
        self.going.add(run)
        done = self.insist(op, *args, "--give-up-after", "30s", run=run, **fields)
        self.going.discard(run)
        return done

    def start(
        self,
        rng: random.Random,
        space: Space,
        table: str,
        kind: str = "sound",
        blocks: Sequence[int] | None = None,
        into: str | None = None,
        options: Sequence[str] = (),
    ) -> Entry:
        run, flawed = f"r{next(self.ids)}", rng.choice([chain.HOT, rng.randrange(20)])
        text, ending = chain.sql(table, run), "sql"
        space.texts[run], at = (
            text,
            f"b = {flawed}"
            if table in WHOLE
            else f"block_number = {flawed * 1000 + 500} and log_index < 2",
        )
        if kind == "python":
            text, ending = (
                chain.PYTHON.format(space=space.name, tag=run, pause=rng.choice([0, 0.1])),
                "py",
            )
        elif kind == "repeats" and table in WHOLE:
            text = f"select * replace (case when {at} then 0 else g end as g) from ({text})"
        elif kind == "repeats" and table != "plain":
            flawed, text = (
                chain.HOT,
                f"select * replace (case when block_number = {chain.HOT}500 then 0 else log_index end as log_index) from ({text})",
            )
        elif (
            kind == "repeats"
        ):  # The two rows are at the ends of their bundle, and so in two pieces if it is split.
            text = f"select * replace (case when block_number = {flawed * 1000 + 750} then {flawed * 1000} else block_number end as block_number) from ({text})"
        elif kind == "negative":
            text = f"select * replace (case when {at} then -1 else val end as val) from ({text})"
        args = [
            "run",
            self.file(text, ending),
            "--into",
            f"{space.name}.{into or table}",
            *["--namespace", space.name] * (ending == "sql"),
            *options,
        ]
        args += ["--blocks", f"{blocks[0] * 1000}:{blocks[1] * 1000}"] if blocks else []
        self.runs[run] = space
        return self.follow(
            "submit",
            *args,
            "--id",
            run,
            run=run,
            space=space.name,
            table=table,
            kind=kind,
            blocks=blocks,
            into=into,
            flawed=(0 if table in WHOLE else flawed) if kind in ("repeats", "negative") else None,
        )

    def finish(self, rng: random.Random, done: Entry, patience: float = 1) -> str | None:
        """Resumes a run for as long as it is cancelled. Gives its last state."""
        run = done["run"]
        while (
            state := (done["out"] or {}).get("state")
        ) == "cancelled" and rng.random() < patience:
            self.stop.wait(rng.choice([0, 0, 2, 8]))
            if self.insist("order", "resume", run, run=run, how="resume")["code"] == 2:
                break
            done = self.follow("wait", "wait", run, run=run)
        return state

    def undo(self, rng: random.Random, space: Space, done: Entry) -> str | None:
        self.runs[run := f"u{next(self.ids)}"] = space
        fields = {
            "space": space.name,
            "table": done["table"],
            "kind": "rollback",
            "subject": done["run"],
        }
        state = self.finish(
            rng, self.follow("submit", "rollback", done["run"], "--id", run, run=run, **fields)
        )
        if state not in (None, "done"):
            self.insist("order", "close", run, run=run, how="close")
        return state

    def writer(self, rng: random.Random, space: Space) -> None:
        table = rng.choice(
            [
                "plain",
                "priced",
                "running",
                "running",
                "totals",
                "totals",
                "latest",
                "shares",
                "hashed",
            ]
        )
        kinds = (
            ["sound"] * 7
            + ["repeats", "negative"] * (table != "latest")
            + ["python"] * 3 * (table == "plain")
        )
        kind, first = rng.choice(kinds), rng.randrange(8)
        blocks = (
            (first, rng.randrange(first + 1, self.BUNDLES - 4))
            if kind == "sound" and table in ("plain", "priced", "shares") and rng.random() < 0.3
            else None
        )
        with space.use():
            if kind == "sound" and not blocks and rng.random() < 0.15:
                self.publish(rng, space, table)
                return
            done = self.start(rng, space, table, kind, blocks)
            state = self.finish(rng, done, 0.8)
            if (
                state
                and (state != "done" or rng.random() < 0.3)
                and self.undo(rng, space, done) != "done"
                and state != "done"
            ):
                self.insist("order", "close", done["run"], run=done["run"], how="close")
                self.finish(rng, self.start(rng, space, table))
            if state:
                self.look(space, table)

    def publish(self, rng: random.Random, space: Space, table: str) -> None:
        new = f"new{next(self.ids)}"
        made, name = self.start(rng, space, table, into=new), f"{space.name}.{new}"
        state = self.finish(rng, made)
        t0, done = self.now(), None
        if state == "done":
            done = self.insist(
                "publish", "publish", name, "--as", f"{space.name}.{table}", space=space.name
            )
        if state not in (None, "done"):
            self.insist("order", "close", made["run"], run=made["run"], how="close")
        dropped: Entry = {}
        if state and not (
            done and done["code"] == 0
        ):  # A drop settles a publish whose answer was lost.
            until(
                lambda: (
                    dropped.update(self.cli("drop", "drop", name))
                    or dropped["code"] in (0, 4)
                    or NO_TABLE.search(dropped["err"])
                ),
                120,
                1,
            )
        if done and (done["code"] == 0 or dropped["code"] != 0):
            self.note(
                "published",
                t0,
                space=space.name,
                table=table,
                run=made["run"],
                is_sure=done["code"] == 0,
            )

    def refresh(self, space: Space, tables: list[str] | None = None) -> Entry:
        run, names = (
            f"f{next(self.ids)}",
            [f"{space.name}.{it}" for it in tables or ["logs", "tokens"]],
        )
        return self.follow(
            "refresh",
            "refresh",
            *names,
            *["--downstream"] * (not tables),
            "--id",
            run,
            run=run,
            space=space.name,
            tables=tables,
        )

    def refresher(self, rng: random.Random, space: Space) -> None:
        with space.use():
            table = rng.choice(list(SOURCE))
            if self.refresh(space, rng.choice([None, None, [table]]))["code"] == 0:
                self.look(space, table)

    def meddler(self, rng: random.Random, _: object) -> None:
        if going := sorted(self.going):
            run = rng.choice(going)
            if self.get("status", f"{'refreshes' if run[0] == 'f' else 'runs'}/{run}", run=run)[
                "out"
            ] and rng.random() < (0.08 if run[0] in "fd" else 0.3):
                self.cli("order", "cancel", run, run=run, how="cancel")

    def janitor(self, rng: random.Random, _: object) -> None:
        space, table = rng.choice(self.spaces), rng.choice(self.TABLES)
        self.cli("gc", "gc") if rng.random() < 0.6 else self.cli(
            "verify", "verify", f"{space.name}.{table}", space=space.name, table=table
        )

    # With a namespace alone. The faults go on.

    def make_fresh(self, rng: random.Random, space: Space) -> bool:
        """Takes the documented way on for each table that is blocked: a run over all of it."""
        for _ in range(10):
            done = self.refresh(space)
            if done["code"] == 0 and done["out"]["state"] != "done":  # It has only extended.
                done = self.follow("wait", "wait", done["run"], run=done["run"])
            if done["code"] == 0:
                return True
            for it in (done["out"] or {}).get("tables", []):
                table = it["table"].split(".")[1]
                if it["blocked_by"] and "is blocked" not in it["blocked_by"]["message"]:
                    self.finish(
                        rng, self.start(rng, space, table)
                    ) if table in SOURCE else self.cli("drop", "drop", it["table"])
        self.note("stuck", space=space.name, last=done)
        return False

    def diff(self, rng: random.Random, space: Space, table: str) -> None:
        rows = self.look(space, table)["rows"]
        if rows and len(tags := {row[1].split("/")[-1] for row in rows}) == 1:
            how, text, run = (
                rng.choice(["same", "other", "fewer"]),
                space.texts[min(tags)],
                f"d{next(self.ids)}",
            )
            bundle = "b" if table in WHOLE else "block_number / 1000"
            text = {
                "same": text,
                "other": chain.sql(table, run),
                "fewer": f"select * from ({text}) where {bundle} % 3 <> 2",
            }[how]
            args = [
                "run",
                self.file(text),
                "--into",
                f"{space.name}.{table}",
                "--namespace",
                space.name,
                "--diff",
                "--id",
                run,
            ]
            self.follow(
                "diff",
                *args,
                run=run,
                space=space.name,
                table=table,
                how=how,
                held=[[row[0], row[2]] for row in rows],
            )

    def repair(self, rng: random.Random, space: Space, table: str) -> None:
        name = f"{space.name}.{table}"
        listed = self.get("files", f"tables/{name}/files")["out"]
        if not listed:
            return
        key, t0 = (
            rng.choice(
                [file["key"] for bundle in listed["content"]["target"] for file in bundle["files"]]
            ),
            self.now(),
        )

        def delete() -> object:
            """Never during a fault of the store, which could leave the object on some drives."""
            with self.claim({"store"}) as is_free:
                return is_free and self.rig.s3().delete_object(Bucket="data", Key=key)

        is_gone = bool(until(delete, 60, 0.3))
        for _ in range(4):
            found = self.insist(
                "verify",
                "verify",
                name,
                space=space.name,
                table=table,
                lacks=key if is_gone else None,
            )
            if found["code"] == 0:
                break
            for it in (found["out"] or {}).get("damaged", []):
                run, blocks, is_gone = (
                    f"m{next(self.ids)}",
                    ["--blocks", f"{it['first_block']}:+1k"] * (table not in WHOLE),
                    False,
                )
                hint = re.search(r"rebundle (redo [^`\n]*--repair[^`\n]*)", found["err"])
                args = (
                    shlex.split(hint[1]) if hint else ["redo", it["made_by"], *blocks, "--repair"]
                )
                self.finish(
                    rng,
                    self.follow(
                        "repair", *args, "--id", run, run=run, space=space.name, table=table
                    ),
                )
        else:
            self.finish(rng, self.start(rng, space, table, options=["--rewrite"]))
        self.note(
            "damage", t0, space=space.name, table=table, key=key, is_mended=found["code"] == 0
        )
        self.look(space, table)

    def auditor(self, rng: random.Random, space: Space) -> None:
        if self.stop.wait(AUDIT):
            return
        with space.use(alone=True):
            if self.make_fresh(rng, space):
                for table in SOURCE:
                    self.look(space, table)
                table = rng.choice(list(SOURCE))
                self.cli("stale", "stale", f"{space.name}.{table}", space=space.name)
                self.diff(rng, space, rng.choice([it for it in SOURCE if it != "counts"]))
                self.repair(rng, space, table)
                self.cli("stale", "stale", f"{space.name}.totals", space=space.name)

    # Faults

    def fault_partial(self, rng: random.Random, *_: object) -> str | None:
        """Deletes or cuts short one partial of a run that is at work. It spares a run that has lost one."""
        s3, how = self.rig.s3(), rng.choice(["delete", "cut"])

        def spoil() -> str | None:
            runs = {
                it["run"]
                for it in self.get("runs", "runs?newest=8")["out"] or []
                if (it.get("stage") or {}).get("done")
            } - self.spoilt
            with contextlib.suppress(Exception):
                pages = (
                    s3.get_paginator("list_objects_v2").paginate(Bucket="data", Prefix="tables/")
                    if runs
                    else []
                )
                keys = [
                    it["Key"]
                    for page in pages
                    for it in page.get("Contents", [])
                    if "/partial" in it["Key"]
                ]
                run, key = rng.choice(
                    [(run, key) for run in sorted(runs) for key in keys if f"/{run}." in key]
                )
                self.spoilt.add(run)
                s3.delete_object(Bucket="data", Key=key) if how == "delete" else s3.put_object(
                    Bucket="data", Key=key, Body=b"cut"
                )
                return f"{how} {key}"
            return None

        return until(spoil, 5, 0.1)

    # The whole

    def read_all(self) -> None:
        def read(space: Space, table: str) -> None:
            for way in self.ways(table):
                self.look_surely(space, table, way)
            if table in SOURCE:
                self.cli("verify", "verify", f"{space.name}.{table}", space=space.name, table=table)
                self.cli("stale", "stale", f"{space.name}.{table}", space=space.name)

        with concurrent.futures.ThreadPoolExecutor(4) as pool:
            list(
                pool.map(
                    read,
                    *zip(
                        *itertools.product(self.spaces, [*SOURCE, "logs", "tokens"]), strict=False
                    ),
                )
            )

    def add_users(self) -> None:
        """They are analysts on the stand-in. MinIO has no keys that only read, so there they share the operator's file."""
        if self.options.store == "minio":
            for user in USERS[1:]:
                shutil.copy(self.rig.file, self.dir / f"{user}.json")
            return
        with open(self.dir / "c" / "catalog.toml", "a") as settings:
            settings.write(
                '\n[read_only_store]\naccess_key = "reader"\nsecret_key = "reader-password"\n'
            )
        for step, node in itertools.product((self.rig.kill, self.rig.launch), CATALOGS):
            step(node)
        until(lambda: self.call("tables")["code"] == 0, 60)
        for user in USERS[1:]:
            self.must("user", "add", user, "--write", "*", "--out", self.dir / f"{user}.json")

    def fill(self, space: Space) -> None:
        rng = random.Random(0)
        self.add_logs(space, 0, self.BUNDLES * 1000 + 300)
        self.add_tokens(rng, space)
        for table in SOURCE:
            if (done := self.start(rng, space, table, options=KEPT.get(table, ROW_CHECKS)))[
                "code"
            ] != 0:
                give_up(done)

    def set_up(self) -> None:
        self.add_users()
        with concurrent.futures.ThreadPoolExecutor() as pool:
            list(pool.map(self.fill, self.spaces))

    def client(
        self,
        step: Callable[[random.Random, Space], object],
        space: Space,
        pause: float,
        user: str = "operator",
    ) -> Client:
        def as_user(rng: random.Random) -> None:
            self.me.user = user
            step(rng, space)

        return as_user, pause

    def clients(self) -> list[Client]:
        clients = [
            self.client(self.meddler, self.spaces[0], 0.8),
            self.client(self.janitor, self.spaces[0], 4),
        ]
        for space in self.spaces:
            clients += [
                self.client(self.feeder, space, 3, "first"),
                self.client(self.auditor, space, 1),
                self.client(self.reader, space, 1, "second"),
            ]
            clients += [
                self.client(step, space, 3, user)
                for step in (self.writer, self.refresher)
                for user in USERS[1:]
            ]
        return clients

    def wind_up(self) -> None:
        for space in self.spaces:
            self.make_fresh(random.Random(0), space)

    def conclude(self) -> None:
        self.close_stopped_runs()
        if self.is_quiet():
            self.wind_up()
        self.phase = "final"
        self.is_quiet()  # Notes the last state of every run and refresh.
        with concurrent.futures.ThreadPoolExecutor(6) as pool:
            list(pool.map(self.final_status, list(self.runs)))
        self.read_all()
