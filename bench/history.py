"""Writes a seeded chain like Ethereum mainnet, in the forms that analysts have.

Every form of one seed holds the same rows. Prints the folder of each table.
"""

import argparse
import fcntl
import hashlib
import tempfile
from collections.abc import Collection
from dataclasses import dataclass
from pathlib import Path

import ledger
import mainnet
import polars as pl
import pool
import pyarrow as pa
import pyarrow.parquet as pq
from work import TABLES, Sources

FORMS = ["binary", "hex", "lz4", "zstd"]
BUNDLES, MEAN_ROWS = 48, 335_000


def fingerprint(*code: Path) -> str:
    """Changes whenever what this code computes might."""
    parts = [pl.__version__, pa.__version__, *(file.read_text() for file in code)]
    return hashlib.sha256("".join(parts).encode()).hexdigest()[:12]


def write(rows: pl.DataFrame, form: str, file: Path) -> None:
    if form in ("lz4", "zstd"):
        rows.write_parquet(file, compression="lz4" if form == "lz4" else "zstd")
        return
    if form == "hex":
        rows = rows.with_columns(("0x" + pl.col(pl.Binary).bin.encode("hex")).name.keep())
    # As views, since Polars would also copy the gigabytes that can lie under a large bundle's nulls.
    table = rows.to_arrow(compat_level=pl.CompatLevel.newest())
    plain = {pa.binary_view(): pa.binary(), pa.string_view(): pa.string()}
    schema = pa.schema((field.name, plain.get(field.type, field.type)) for field in table.schema)
    pq.write_table(table.cast(schema), file, compression="snappy" if form == "hex" else "lz4")


@dataclass(frozen=True)
class History:
    cache: Path
    seed: int
    bundles: int
    mean_rows: int

    def write_bundle(self, index: int, form: str, tables: list[str], out: Path) -> None:
        bundle = mainnet.Bundle(self.seed, index, self.mean_rows)
        logs, places = mainnet.logs_and_places(bundle)
        frames = {"logs": logs} | (
            {} if tables == ["logs"] else ledger.tables(bundle, logs, places)
        )
        blocks = f"{bundle.first_block}_to_{bundle.first_block + 999}"
        for table in tables:
            (out / table).mkdir(exist_ok=True)
            write(frames[table], form, out / table / f"ethereum__{table}__{blocks}.parquet")

    def sources(self, form: str, tables: Collection[str]) -> Sources:
        """Writes the tables that the cache lacks. Several processes may share one cache."""
        code = fingerprint(*map(Path, [__file__, mainnet.__file__, ledger.__file__]))
        folder = self.cache / f"{self.seed}-{self.bundles}x{self.mean_rows}-{form}-{code}"
        folder.mkdir(parents=True, exist_ok=True)
        sources = {table: folder / table for table in TABLES if table in tables}
        with (folder / "lock").open("w") as lock:
            fcntl.flock(lock, fcntl.LOCK_EX)
            if missing := [table for table, path in sources.items() if not path.exists()]:
                with (
                    tempfile.TemporaryDirectory(dir=folder) as out,
                    pool.helpers(self.bundles) as p,
                ):
                    tasks = [(index, form, missing, Path(out)) for index in range(self.bundles)]
                    p.starmap(self.write_bundle, tasks, chunksize=1)
                    for table in missing:
                        Path(out, table).rename(sources[table])
        return sources


def main() -> None:
    formatter = argparse.ArgumentDefaultsHelpFormatter
    parser = argparse.ArgumentParser(
        "bench/run history", description=__doc__, formatter_class=formatter
    )
    add = parser.add_argument
    add("out", type=Path, help="gets a folder for each seed, size and form")
    add("--forms", nargs="+", choices=FORMS, default=FORMS[:2], help="of the files")
    add("--tables", nargs="+", choices=TABLES, default=TABLES, help="to write")
    add("--seed", type=int, default=1, help="of the chain")
    add("--bundles", type=int, default=BUNDLES, help=f"from block {mainnet.FIRST_BLOCK:,}")
    add("--mean-rows", type=int, default=MEAN_ROWS, help="logs in a bundle")
    args = parser.parse_args()
    history = History(args.out, args.seed, args.bundles, args.mean_rows)
    for form in args.forms:
        print(*history.sources(form, args.tables).values(), sep="\n")


if __name__ == "__main__":
    main()
