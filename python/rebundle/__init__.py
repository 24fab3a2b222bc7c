"""Drive a rebundle cluster from Python.

from rebundle import connect

cluster = connect("cluster.json")
cluster.run("swaps.sql", into="swaps", blocks="18M:18.1M")
cluster.query("select count(*) from swaps")
"""

from .cluster import Cluster, connect
from .errors import (
    ApplyFailed,
    Error,
    OutcomeUnknown,
    Overloaded,
    RefreshFailed,
    Refused,
    RunFailed,
)
from .shapes import (
    Apply,
    ApplyOptions,
    Counts,
    DeclareOptions,
    DecodeOptions,
    Diff,
    DryModel,
    ImportOptions,
    Model,
    Refresh,
    RefreshOptions,
    Run,
    RunOptions,
    Stage,
    StaleRange,
    Table,
    TableRefresh,
)

__all__ = [
    "Apply",
    "ApplyFailed",
    "ApplyOptions",
    "Cluster",
    "Counts",
    "DeclareOptions",
    "DecodeOptions",
    "Diff",
    "DryModel",
    "Error",
    "ImportOptions",
    "Model",
    "OutcomeUnknown",
    "Overloaded",
    "Refresh",
    "RefreshFailed",
    "RefreshOptions",
    "Refused",
    "Run",
    "RunFailed",
    "RunOptions",
    "Stage",
    "StaleRange",
    "Table",
    "TableRefresh",
    "connect",
]
