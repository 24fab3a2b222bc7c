"""Reads tables as an analyst would. Each line of stdin asks one thing, and gets one line back.

Usage: python -c SCRIPT CONNECTION_FILE
"""

import json
import sys
from pathlib import Path

import polars as pl
from pyiceberg.catalog.rest import RestCatalog
from pyiceberg.table import StaticTable

connection = json.loads(Path(sys.argv[1]).read_text())
store = connection["store"]
STORE = {
    "s3.endpoint": store["endpoint"],
    "s3.region": store["region"],
    "s3.access-key-id": store["access_key"],
    "s3.secret-access-key": store["secret_key"],
}


def catalog(uri=None):
    uri = uri or connection["iceberg_uri"]
    return RestCatalog("rebundle", uri=uri, token=connection["iceberg_token"], **STORE)


def read(table, uri=None, run=None, blocks=(0, 2**62), column="block_number"):
    """`table` is a name in the catalog, or a place in the store."""
    if table.startswith("s3://"):
        loaded = StaticTable.from_metadata(table, STORE)
    else:
        loaded = catalog(uri).load_table(table)
    snapshot = loaded.snapshot_by_name(run).snapshot_id if run else None
    start, end = blocks
    scan = loaded.scan(f"{column} >= {start} and {column} < {end}", snapshot_id=snapshot)
    source = table if table.endswith(".metadata.json") else loaded
    frame = pl.scan_iceberg(source, snapshot_id=snapshot, storage_options=STORE)
    frame = frame.filter((pl.col(column) >= start) & (pl.col(column) < end))
    return {
        "pyiceberg": scan.to_arrow().sort_by(column).to_pylist(),
        "polars": frame.sort(column).collect().to_arrow().to_pylist(),
    }


def plan(table, where):
    """How many files pyiceberg reads for a filter, and how many rows pass it."""
    scan = catalog().load_table(table).scan(where)
    return [len(list(scan.plan_files())), scan.to_arrow().num_rows]


def browse():
    found = catalog()
    return {
        namespace: [
            name for _, name in found.list_tables(namespace) if found.table_exists((_, name))
        ]
        for (namespace,) in found.list_namespaces()
        if found.namespace_exists(namespace)
    }


def as_text(value):
    return f"0x{value.hex()}" if isinstance(value, bytes) else str(value)


for line in sys.stdin:
    request = json.loads(line)
    answer = {"read": read, "plan": plan, "browse": browse}[request.pop("do")](**request)
    print(json.dumps(answer, default=as_text), flush=True)
