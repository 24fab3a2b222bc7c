"""The types of options and results. Results also have the other fields of `--json`."""

from collections.abc import Mapping, Sequence
from datetime import timedelta
from os import PathLike
from typing import Any, Literal, NotRequired, TypedDict

StrPath = str | PathLike[str]
Blocks = str | range | Sequence[str | range]
Duration = str | timedelta
Dialect = Literal["default", "trino"]


class RunOptions(TypedDict, total=False):
    """The flags of `rebundle run`. `sources` is its `--from`. A key is one text, such as `a,b`."""

    id: str | None
    sources: str | Sequence[str]
    blocks: Blocks | None
    abi: StrPath | Sequence[StrPath]
    abis_of: str
    param: Mapping[str, str | int]
    namespace: str
    dialect: Dialect
    block_column: str
    priority: int
    task_timeout: Duration
    give_up_after: Duration
    skip_gaps: bool
    allow_shrink: bool
    allow_other_chain: bool
    rewrite: bool
    per_bundle: bool
    evolve_schema: bool
    unique: str | Sequence[str]
    check: str | Sequence[str]
    drop_checks: bool


class ImportOptions(TypedDict, total=False):
    """The flags of `rebundle import`."""

    block_column: str
    lookup: bool
    only: str
    blocks: Blocks | None
    append: bool
    from_block: int
    replace: bool
    allow_duplicates: bool
    allow_missing_columns: bool
    allow_missing_shards: bool
    little_endian: str | Sequence[str]
    raw_bytes: str | Sequence[str]
    types: Mapping[str, Literal["text", "number", "mdy", "dmy"]]
    partition_zone: str
    follow: bool
    every: Duration
    refresh: bool


class DeclareOptions(TypedDict, total=False):
    """The flags of `rebundle declare`."""

    complete: bool
    replaces: str
    stamps: str | Sequence[str]
    chain: int | str
    keep_from: int
    decimal: str | Sequence[str]
    intact: bool


class RefreshOptions(TypedDict, total=False):
    """The flags of `rebundle refresh`."""

    id: str | None
    downstream: bool
    using: str | None
    allow_shrink: bool
    dry_run: bool
    detach: bool
    give_up_after: Duration


class ApplyOptions(TypedDict, total=False):
    """The flags of `rebundle apply`."""

    id: str | None
    select: str | Sequence[str]
    param: Mapping[str, str | int]
    namespace: str
    dialect: Dialect
    stage: str
    diff: bool
    allow_shrink: bool
    detach: bool
    give_up_after: Duration


class DecodeOptions(TypedDict, total=False):
    """The flags of `rebundle decode`."""

    address: str | Sequence[str]
    children_of: str
    logs: str
    traces: str
    transactions: str
    blocks: str


class Counts(TypedDict):
    """A run's bundles, by state."""

    total: int
    pending: int
    running: int
    committing: int
    unresolved: int
    committed: int
    superseded: int
    failed: int


class Run(TypedDict):
    run: str
    state: Literal["queued", "running", "done", "failed", "cancelled"]
    table: str
    user: str
    counts: Counts
    rows: int
    rows_before: int | None
    submitted_at: int
    ended_at: int | None
    resumable: bool
    errors: list[dict[str, Any]]


class Diff(Run):
    added: int
    removed: int
    bundles_changed: int
    samples: dict[Literal["added", "removed"], list[dict[str, str | None]]]
    bundles_failing_checks: int
    failed_check: dict[str, str | None] | None


class Table(TypedDict):
    name: str
    version: int
    columns: list[dict[str, Any]]
    block_column: str
    bundles: int
    files: int
    rows: int
    bytes: int


class StaleRange(TypedDict):
    start: int
    end: int
    cause: str


class TableRefresh(TypedDict):
    table: str
    state: Literal["waiting", "running", "extended", "fresh", "blocked"]
    bundles: int
    unchanged: int
    spared: int
    runs: list[str]
    later: list[dict[str, int]]
    blocked_by: dict[str, str] | None


class Model(TypedDict):
    table: str
    file: str
    change: Literal["new", "changed", "unchanged"]
    state: Literal["waiting", "running", "done", "failed", "blocked", "superseded"]
    bundles: int
    error: dict[str, str] | None
    inputs: list[str]
    runs: list[str]
    staged_as: NotRequired[str]
    added: NotRequired[int]
    removed: NotRequired[int]
    bundles_changed: NotRequired[int]
    columns_added: NotRequired[list[str]]
    columns_removed: NotRequired[list[str]]


class Apply(TypedDict):
    run: str
    state: Literal["running", "done", "failed", "cancelled"]
    tables: list[Model]
    others: list[TableRefresh]


class Stage(TypedDict):
    stage: str
    state: Literal["staged", "published"]
    user: str
    tables: list[str]


class DryModel(TypedDict):
    table: str
    file: str
    change: Literal["new", "changed", "unchanged"]
    bundles: int
    bytes_to_read: int | None
    slot_ms: int | None


class Refresh(TypedDict):
    """A dry run has no `run` or `state`."""

    run: NotRequired[str]
    state: NotRequired[Literal["running", "done", "failed", "cancelled"]]
    tables: list[TableRefresh]
    left_out: list[str]
