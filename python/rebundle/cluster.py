"""A cluster's commands, as methods."""

import os
import tempfile
from pathlib import Path
from typing import TYPE_CHECKING, Any, Unpack, cast

from .command import call, find_binary, flags, log
from .errors import OutcomeUnknown, Overloaded, Refused
from .shapes import (
    Apply,
    ApplyOptions,
    DeclareOptions,
    DecodeOptions,
    Dialect,
    Diff,
    DryModel,
    Duration,
    ImportOptions,
    Refresh,
    RefreshOptions,
    Run,
    RunOptions,
    Stage,
    StaleRange,
    StrPath,
    Table,
)

if TYPE_CHECKING:
    import pyarrow


class Cluster:
    """Made by `connect`. It holds nothing open, and threads may share it."""

    def __init__(self, file: Path | None, binary: str) -> None:
        self._file = file
        self._binary = binary

    def run(
        self,
        function: StrPath,
        into: str,
        *,
        resume_failed: bool = False,
        **options: Unpack[RunOptions],
    ) -> Run:
        """Applies a `.sql` or `.py` file, and returns once the run is done.

        A known `id` attaches to its run. With `resume_failed`, that run is resumed if it has
        failed; one that somebody cancelled stays cancelled.
        """
        if not resume_failed:
            return cast(Run, self._call("run", function, into=into, **options))
        accepted = self.submit(function, into, **options)
        try:
            run = self.status(accepted)
            if run["state"] == "failed" and run["resumable"]:
                try:
                    self.resume(accepted)
                except (Refused, Overloaded) as error:
                    log.warning("run %s was not resumed: %s", accepted, error)
            return self.wait(accepted, give_up_after=options.get("give_up_after"))
        except (Refused, Overloaded) as error:
            raise OutcomeUnknown(f"run {accepted} was accepted, but then: {error}") from error

    def submit(self, function: StrPath, into: str, **options: Unpack[RunOptions]) -> str:
        """Starts a run, and returns its ID once it is accepted."""
        return str(self._call("run", function, into=into, detach=True, **options)["run"])

    def diff(self, function: StrPath, into: str, **options: Unpack[RunOptions]) -> Diff:
        """Counts and samples the rows that `run` would add and remove, and changes nothing."""
        return cast(Diff, self._call("run", function, into=into, diff=True, **options))

    def status(self, run: str) -> Run:
        """The run as it is now, whatever its state."""
        return cast(Run, self._call("status", run))

    def wait(self, run: str, *, give_up_after: Duration | None = None) -> Run:
        """Returns once the run is done. `give_up_after` limits the cluster's silence."""
        return cast(Run, self._call("wait", run, give_up_after=give_up_after))

    def cancel(self, run: str) -> Run | None:
        """Stops the run's new work. `None` means that its submit was withdrawn unaccepted."""
        answer = self._call("cancel", run)
        return None if answer.get("withdrawn") else cast(Run, answer)

    def resume(self, run: str) -> Run:
        """Goes on with a failed or cancelled run, and does not wait for its end."""
        return cast(Run, self._call("resume", run))

    def refresh(self, *tables: str, **options: Unpack[RefreshOptions]) -> Refresh:
        """Makes the stale bundles of these tables and their inputs, and returns once all are fresh.

        Beside a rerun it returns once they have the new blocks, and goes on in the cluster.
        A known `id` attaches to its refresh, which is how to wait for one that was detached.
        """
        return cast(Refresh, self._call("refresh", *tables, **options))

    def apply(self, project: StrPath, **options: Unpack[ApplyOptions]) -> Apply:
        """Runs a project's new and changed models, refreshes the others, and returns once done.

        The `project` is a folder, or dbt's manifest. A known `id` attaches to its apply.
        """
        return cast(Apply, self._call("apply", project, **options))

    def dry_apply(self, project: StrPath, **options: Unpack[ApplyOptions]) -> list[DryModel]:
        """Checks a project and says what `apply` might compute, changing nothing."""
        return cast(list[DryModel], self._call("apply", project, dry_run=True, **options)["tables"])

    def decode(
        self, *abis: StrPath, out: StrPath, **options: Unpack[DecodeOptions]
    ) -> dict[str, list[str]]:
        """Writes a project's models for these ABIs. Says which were `written` or `kept`."""
        return cast(dict[str, list[str]], self._call("decode", *abis, out=out, **options))

    def publish_stage(self, stage: str, *, allow_shrink: bool = False) -> None:
        """Catches a stage up, and switches all of its tables in one commit. Safe to repeat."""
        self._call("publish", stage=stage, allow_shrink=allow_shrink)

    def restore_stage(self, stage: str) -> None:
        """Puts back all the tables that a stage has replaced, in one commit. Safe to repeat."""
        self._call("restore", stage=stage)

    def drop_stage(self, stage: str) -> Stage:
        """Drops an unpublished stage, with its tables."""
        return cast(Stage, self._call("drop", stage=stage))

    def stages(self) -> list[Stage]:
        """With the published ones that can still be restored."""
        return cast(list[Stage], self._call("stages"))

    def stale(self, table: str) -> list[StaleRange]:
        """The blocks that a refresh may have to make."""
        return cast(list[StaleRange], self._call("stale", table))

    def import_table(self, name: str, location: StrPath, **options: Unpack[ImportOptions]) -> Table:
        """Registers a file, a folder or an `s3://` prefix as a source.

        With `follow` it goes on, and ends only by raising.
        """
        return cast(Table, self._call("import", name, location, **options))

    def declare(self, name: str, **options: Unpack[DeclareOptions]) -> dict[str, Any]:
        """Says of an import what its files cannot show, and returns all that is declared of it."""
        return cast(dict[str, Any], self._call("declare", name, **options))

    def query(
        self, sql: str, *, dialect: Dialect = "default", allow_other_chain: bool = False
    ) -> "pyarrow.Table":
        """Runs one SELECT over whole tables on this machine, and returns all of its rows."""
        # Orchestrators import a task's modules often, and pyarrow is slow to load.
        import pyarrow.parquet

        with tempfile.TemporaryDirectory(prefix="rebundle-") as folder:
            out = Path(folder, "rows.parquet")
            options = {"dialect": dialect, "allow_other_chain": allow_other_chain}
            self._call("query", "-", given=sql, out=out, **options)
            with pyarrow.parquet.ParquetFile(out) as file:
                return file.read()

    def _call(self, command: str, *values: StrPath, given: str = "", **options: object) -> Any:
        options = {"cluster": self._file, "json": True, **options}
        words = [os.fspath(value) for value in values]
        # After `--`, a value that starts with a dash is no flag.
        return call([self._binary, command, *flags(options), "--", *words], given)


def connect(cluster: StrPath | None = None, *, binary: StrPath | None = None) -> Cluster:
    """Takes a connection file or a local cluster's folder, by default `$REBUNDLE_CLUSTER`.

    Nothing is sent yet. `binary` replaces the `rebundle` that came with this package.
    """
    file = None if cluster is None else Path(cluster).expanduser().absolute()
    return Cluster(file, find_binary() if binary is None else os.fspath(binary))
