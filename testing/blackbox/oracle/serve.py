"""Answers the black-box test's requests: a line of JSON in, a line of JSON out."""

import json
import sys
from pathlib import Path
from random import Random
from typing import Any

import duckdb
import logs
import polars as pl
import pyarrow as pa
import pyarrow.parquet as pq
import questions
from pyiceberg.catalog.rest import RestCatalog


class Oracle:
    def __init__(self, seed: int, bundles: int) -> None:
        self.rng, self.bundles = Random(seed), bundles
        self.logs, decoded = logs.make(self.rng, bundles)
        self.database = duckdb.connect(config={"threads": 2})
        self.database.register("decoded", decoded)
        for bundle in range(bundles):
            rows = f"SELECT *, '' AS edition FROM decoded WHERE block_number // 1000 = {bundle}"
            self.database.execute(f"CREATE TABLE bundle{bundle} AS {rows}")
        # Its answers then rest on none of the shortcuts that are under test.
        self.database.execute("PRAGMA disable_optimizer")

    def edition(self, folder: str) -> None:
        logs.write_edition(self.rng, self.logs, self.bundles, Path(folder))

    def question(self, row_wise: bool, out: str) -> dict[str, str]:
        question = self.rng.choice(questions.ROW_WISE if row_wise else questions.ALL)(self.rng)
        queries = (
            question.check.replace("FROM logs", f"FROM bundle{n}") for n in range(self.bundles)
        )
        pq.write_table(
            pa.concat_tables(self.database.sql(it).to_arrow_table() for it in queries), out
        )
        return {"text": question.text, "extension": question.extension}

    def read(self, connection: dict[str, Any], table: str, polars: bool, out: str) -> None:
        store = connection["store"]
        keys = {
            "s3.access-key-id": store["access_key"],
            "s3.secret-access-key": store["secret_key"],
            "s3.endpoint": store["endpoint"],
            "s3.region": store["region"],
        }
        uri, token = connection["iceberg_uri"], connection["iceberg_token"]
        loaded = RestCatalog("rebundle", uri=uri, token=token, **keys).load_table(
            f"default.{table}"
        )
        if polars:
            pl.scan_iceberg(loaded, storage_options=keys).collect().write_parquet(out)
        else:
            pq.write_table(loaded.scan().to_arrow(), out)


def main() -> None:
    oracle = Oracle(*map(int, sys.argv[1:]))
    for line in sys.stdin:
        method, arguments = json.loads(line)
        try:
            reply = {"Ok": getattr(oracle, method)(**arguments)}
        except Exception as error:  # noqa: BLE001 (the caller records it)
            reply = {"Err": repr(error)}
        print(json.dumps(reply), flush=True)


if __name__ == "__main__":
    main()
