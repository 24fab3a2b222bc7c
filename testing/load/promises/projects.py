"""Each namespace has one owner, who applies, stages, publishes and reruns a project.

Her steps follow each other, so the checker knows every row that is due between them. Readers take
all of her tables in one query all the while, and most densely during a switch.
"""

import concurrent.futures
import random
import shutil
import threading
from collections.abc import Callable
from pathlib import Path
from typing import Any, ClassVar

import chain
from chain import PROJECT
from driver import Client
from options import Options
from pipeline import Pipelines, Space
from record import Entry
from rig import CATALOGS, SCHEDULERS, give_up, until

# Each table's tag, which its model adds to its rows.
Project = dict[str, str]
Turn = Callable[[random.Random, Space], None]


class Projects(Pipelines):
    TABLES = PROJECT
    BUNDLES = 8
    FAULTS: ClassVar = [it for it in Pipelines.FAULTS if it != "partial"]

    def __init__(self, options: Options, folder: Path) -> None:
        super().__init__(options, folder)
        self.spaces.append(Space("p2"))
        if options.load == "stages":  # The kills within switches leave little time for long faults.
            self.kinds = [it for it in self.kinds if it in ("link", "double", "catalog", "pause")]
            self.kinds += ["double"] * 2 * ("double" in self.kinds)
        self.projects: dict[str, Project] = {}
        self.switching = {space.name: threading.Event() for space in self.spaces}
        self.turns: dict[str, list[Turn]] = {}

    def snapshot(self, space: Space, names: dict[str, str] | None = None, **fields: Any) -> Entry:
        names = names or {table: f"{space.name}.{table}" for table in PROJECT}
        parts = [f"select '{t}' as t, * from ({chain.summary(t, n)})" for t, n in names.items()]
        t0, done = self.now(), self.call("query", "--allow-other-chain", " union all ".join(parts))
        tables: dict[str, list[list[Any]]] = {table: [] for table in names}
        for row in done["out"] if done["code"] == 0 else []:
            tables[row["t"]].append([int(row["b"]), row["m"], *(int(row[it]) for it in "nvpx")])
        found = {"tables": tables if done["code"] == 0 else None, "err": done["err"]}
        return self.note("snapshot", t0, space=space.name, way="query", **found, **fields)

    def sure_snapshot(self, space: Space, names: dict[str, str] | None = None, **of: Any) -> None:
        until(lambda: self.snapshot(space, names, **of)["tables"], 60, 1)

    def poller(self, rng: random.Random, space: Space) -> None:
        self.switching[space.name].wait(2)
        self.snapshot(space)

    # Commands

    def edited(self, rng: random.Random, space: Space, *tables: str) -> Project:
        chosen = [*tables, *rng.sample(PROJECT, rng.choice([1, 2]))]
        return self.projects[space.name] | {table: f"m{next(self.ids)}" for table in chosen}

    def send(self, space: Space, project: Project, *more: str, faulty: str | None = None) -> Entry:
        run = f"a{next(self.ids)}"
        folder = self.dir / "work" / run
        folder.mkdir()
        for table, tag in project.items():
            text = chain.sql(table, tag)
            if table == faulty:
                text = f"select *, no_such_column from ({text})"
            (folder / f"{table}.sql").write_text(text)
        args = ["apply", run, "--namespace", space.name, "--id", run, *more]
        done = self.follow("apply", *args, run=run, space=space.name, is_faulty=bool(faulty))
        shutil.rmtree(folder)
        return done

    def step(self, how: str, space: Space, t0: float, last: Entry, **fields: Any) -> bool:
        self.note("step", t0, how=how, space=space.name, ok=last["code"] == 0, **fields)
        return bool(last["code"] == 0)

    def apply(self, space: Space, project: Project) -> bool:
        self.projects[space.name] = project
        is_done = self.step("apply", space, self.now(), self.send(space, project), project=project)
        self.sure_snapshot(space)
        return is_done

    def switch(self, rng: random.Random, space: Space, how: str, stage: str, **fields: Any) -> bool:
        """Sends a switch, while the active scheduler, the catalog or both are killed."""
        t0, roles = self.now(), rng.choice([[CATALOGS], [SCHEDULERS], [CATALOGS, SCHEDULERS], []])
        self.switching[space.name].set()
        with concurrent.futures.ThreadPoolExecutor() as pool:
            for role in roles if self.kinds else []:
                pool.submit(self.ambush, role, rng.random() ** 2 * 1.5)
            done = self.insist("switch", how, "--stage", stage, space=space.name)
        is_done = self.step(how, space, t0, done, **fields)
        self.sure_snapshot(space)
        self.switching[space.name].clear()
        return is_done

    def feed(self, rng: random.Random, space: Space) -> None:
        for _ in range(rng.choice([1, 2])):
            self.feeder(rng, space)

    # Turns, each of which begins and ends with fresh tables

    def daily_job(self, rng: random.Random, space: Space) -> None:
        self.feed(rng, space)
        self.apply(space, rng.choice([self.projects[space.name], self.edited(rng, space)]))

    def faulty_apply(self, rng: random.Random, space: Space) -> None:
        self.send(space, self.edited(rng, space, "plain"), faulty=rng.choice(PROJECT[1:]))
        self.sure_snapshot(space)

    def overtaken_apply(self, rng: random.Random, space: Space) -> None:
        """An apply is cancelled, reverted or followed by another while it is at work."""
        t0, project = self.now(), self.edited(rng, space, "plain")
        older = self.send(space, project, "--detach")
        self.note("step", t0, how="apply", space=space.name, ok=False, project=project)
        self.stop.wait(rng.choice([0, 0, 0.5, 2]))
        if rng.random() < 0.3:
            self.insist("order", "cancel", older["run"], run=older["run"], how="cancel")
        self.apply(space, rng.choice([self.projects[space.name], project, self.edited(rng, space)]))
        self.follow("wait", "wait", older["run"], run=older["run"])
        self.sure_snapshot(space)

    def staged_apply(self, rng: random.Random, space: Space) -> None:
        # A stage reads production as it is, so imports come meanwhile only if all tables are staged.
        stage, is_whole, old = f"st{next(self.ids)}", rng.random() < 0.5, self.projects[space.name]
        project = self.edited(rng, space, *["plain", "counts"] * is_whole)
        made = self.send(space, project, "--stage", stage, *["--diff"] * rng.randrange(2))
        is_sound = made["code"] == 0
        if is_sound:
            staged = [it for it in made["out"]["tables"] if it.get("staged_as")]
            names = {it["table"].split(".")[1]: it["staged_as"] for it in staged}
            self.sure_snapshot(space, names, due="staged", project=project)
            if is_whole:
                self.feed(rng, space)
            self.stop.wait(rng.choice([0, 0, 5]))  # Late copies of the apply's requests arrive.
            is_sound = self.switch(rng, space, "publish", stage, project=project)
            self.projects[space.name] = project
        if is_sound and rng.random() < 0.75:
            is_sound = self.switch(rng, space, "restore", stage)
            self.projects[space.name] = old
        if not is_sound or self.projects[space.name] == old:
            self.insist("drop", "drop", "--stage", stage)
        if not is_sound or is_whole:
            self.apply(space, self.projects[space.name])

    def refresh_beside_a_rerun(self, rng: random.Random, space: Space) -> None:
        run = f"r{next(self.ids)}"
        text = chain.PYTHON.format(space=space.name, tag=run, pause=rng.choice([0.3, 1]))
        args = ["run", self.file(text, "py"), "--into", f"{space.name}.plain", "--id", run]
        self.note("step", how="rerun", space=space.name, ok=False, project={"plain": run})
        with concurrent.futures.ThreadPoolExecutor() as pool:
            rerun = pool.submit(self.follow, "rerun", *args, run=run, space=space.name)
            until(lambda: rerun.done() or self.get("status", f"runs/{run}", run=run)["out"], 60)
            for _ in range(3):
                self.move_the_tip(rng, space)
                if self.refresh(space, ["priced"])["code"] == 0:
                    self.sure_snapshot(space, due="extended")
                if rerun.done():
                    break
        if rerun.result()["code"] == 0:
            self.sure_snapshot(space, due="rerun", project={"plain": run})
        self.apply(space, self.projects[space.name])

    def owner(self, rng: random.Random, space: Space) -> None:
        """Takes every kind of turn before she repeats one."""
        if self.options.load == "stages":
            self.staged_apply(rng, space)
            return
        if not self.turns.get(space.name):
            turns: list[Turn] = [
                self.daily_job,
                self.faulty_apply,
                self.overtaken_apply,
                self.staged_apply,
            ]
            rng.shuffle(turns)
            self.turns[space.name] = [*turns, self.refresh_beside_a_rerun]
        self.turns[space.name].pop()(rng, space)

    # The whole

    def fill(self, space: Space) -> None:
        self.add_logs(space, 0, self.BUNDLES * 1000 + 300)
        self.add_tokens(random.Random(0), space)
        if not self.apply(space, {table: f"m{next(self.ids)}" for table in PROJECT}):
            give_up("the first apply failed")

    def clients(self) -> list[Client]:
        clients = [self.client(self.janitor, self.spaces[0], 6)]
        for space in self.spaces:
            clients += [self.client(self.owner, space, 0.5, "first")]
            clients += [self.client(self.poller, space, 0.02, "second")]
        return clients

    def wind_up(self) -> None:
        for space in self.spaces:
            self.apply(space, self.projects[space.name])

    def read_all(self) -> None:
        for space in self.spaces:
            self.sure_snapshot(space)
            for table in PROJECT:
                self.cli("verify", "verify", f"{space.name}.{table}")
                self.cli("stale", "stale", f"{space.name}.{table}")
