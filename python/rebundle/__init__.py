"""Drive a rebundle cluster from Python.

from rebundle import connect

cluster = connect("cluster.json")
cluster.run("swaps.sql", into="swaps", blocks="18M:18.1M")
cluster.query("select count(*) from swaps")
"""

from .cluster import Cluster, connect
from .errors import Error, OutcomeUnknown, Overloaded, Refused, RunFailed
from .shapes import Counts, ImportOptions, Run, RunOptions, Table

__all__ = [
    "Cluster",
    "Counts",
    "Error",
    "ImportOptions",
    "OutcomeUnknown",
    "Overloaded",
    "Refused",
    "Run",
    "RunFailed",
    "RunOptions",
    "Table",
    "connect",
]
