"""The chain of a busy day: mainnet's, with protocols that have lifetimes, a hot bundle and lookups."""

import fcntl
import tempfile
from dataclasses import dataclass
from pathlib import Path

import history
import ledger
import mainnet
import numpy as np
import polars as pl
import pool
import protocols
import pyarrow as pa
import pyarrow.parquet as pq
from work import TABLES

LOOKUPS = ["tokens", "prices", "pairs"]
TOKENS = 100_000
ROW_GROUP = 1 << 20


class Part(mainnet.Bundle):
    """A mean bundle's logs, in some blocks of the hot bundle."""

    def __init__(self, chain: "DayChain", part: int) -> None:
        super().__init__(chain.seed, 1_000_000 + part, chain.mean_rows)
        self.first_block, self.rows = mainnet.FIRST_BLOCK + 1000 * chain.hot_index, chain.mean_rows
        start, end = (self.first_block + 1000 * it // chain.heat for it in (part, part + 1))
        self.blocks = range(start, end)

    def places(self, tx: mainnet.Integers) -> pl.DataFrame:
        block = self.blocks.start + (tx >> 40) * len(self.blocks) // 1000
        return self.in_blocks(tx, block)


@dataclass(frozen=True)
class DayChain:
    seed: int
    bundles: int
    mean_rows: int
    heat: int
    """One bundle has this many times the mean."""
    prices: int
    form: str = "binary"

    @property
    def hot_index(self) -> int:
        return self.bundles * 3 // 4

    def frames(self, b: mainnet.Bundle, index: int) -> dict[str, pl.DataFrame]:
        for protocol in protocols.every(self.seed):
            protocol.act(b, index / self.bundles)
        logs, places = mainnet.logs_and_places(b)
        return {"logs": logs} | ledger.tables(b, logs, places)

    def file(self, out: Path, table: str, index: int) -> Path:
        first = mainnet.FIRST_BLOCK + 1000 * index
        return out / table / f"ethereum__{table}__{first}_to_{first + 999}.parquet"

    def write_bundle(self, index: int, out: Path) -> None:
        frames = self.frames(mainnet.Bundle(self.seed, index, self.mean_rows), index)
        for table, rows in frames.items():
            history.write(rows, self.form, self.file(out, table, index))

    def write_part(self, part: int, out: Path) -> None:
        frames = self.frames(b := Part(self, part), self.hot_index)
        frames["blocks"] = frames["blocks"].filter(pl.col("block_number").is_in(b.blocks))
        for table, rows in frames.items():
            history.write(rows, self.form, out / f"{table}.{part:04}.part")

    def join_parts(self, table: str, out: Path) -> None:
        parts, file = sorted(out.glob(f"{table}.*.part")), self.file(out, table, self.hot_index)
        each = max(1, ROW_GROUP // pq.read_metadata(parts[0]).num_rows)
        codec = {"hex": "snappy", "zstd": "zstd"}.get(self.form, "lz4")
        with pq.ParquetWriter(file, pq.read_schema(parts[0]), compression=codec) as writer:
            for at in range(0, len(parts), each):
                writer.write_table(pa.concat_tables(map(pq.read_table, parts[at : at + each])))
        for part in parts:
            part.unlink()

    def write_lookups(self, out: Path) -> None:
        b = mainnet.Bundle(self.seed, 0, 1)
        every = protocols.every(self.seed)
        known = [mainnet.WETH, mainnet.USDT, mainnet.USDC]
        known += [it.address() for it in every if it.kind == "token"]
        rest = b.addresses(3, np.arange(TOKENS - len(known)))
        tokens = pl.DataFrame(
            {
                "token": [*map(bytes.fromhex, known), *ledger.column(rest, 20)],
                "symbol": [f"TK{n}" for n in range(TOKENS)],
                "decimals": [18, 6, 6, *b.random.choice([18, 18, 9, 6], TOKENS - 3).tolist()],
            }
        )
        first = (ledger.FIRST_TIME + 12 * mainnet.FIRST_BLOCK) // 60
        minutes = pl.DataFrame({"minute": np.arange(first, first + 200 * self.bundles + 2) * 60})
        priced = tokens.head(max(len(known), self.prices // len(minutes))).select("token")
        prices = minutes.join(priced, how="cross", maintain_order="left_right")
        prices = prices.with_columns(
            pl.from_epoch("minute"), price=b.random.lognormal(0, 2, len(prices)).round(4)
        )
        children = np.arange(protocols.CHILDREN)
        pairs = pl.concat(
            pl.DataFrame(
                {
                    "pair": ledger.column(it.contracts(children), 20),
                    "factory": [bytes.fromhex(it.address(999))] * len(children),
                    "token": ledger.column(b.addresses(3, children), 20),
                }
            )
            for it in every
            if it.kind == "factory"
        )
        for name, rows in zip(LOOKUPS, [tokens, prices, pairs], strict=True):
            rows.write_parquet(out / f"{name}.parquet", row_group_size=50_000)

    def written(self, cache: Path) -> Path:
        """Has a folder for each table, and a file for each lookup. Processes may share a cache."""
        code = [__file__, mainnet.__file__, ledger.__file__, protocols.__file__]
        size = f"{self.seed}-{self.bundles}x{self.mean_rows}-{self.heat}-{self.prices}-{self.form}"
        folder = cache / f"day-{size}-{history.fingerprint(*map(Path, code))}"
        cache.mkdir(parents=True, exist_ok=True)
        with (cache / "day.lock").open("w") as lock:
            fcntl.flock(lock, fcntl.LOCK_EX)
            if not folder.exists():
                with tempfile.TemporaryDirectory(dir=cache) as scratch:
                    self.write(Path(scratch, "chain"))
                    Path(scratch, "chain").rename(folder)
        return folder

    def write(self, out: Path) -> None:
        for table in TABLES:
            (out / table).mkdir(parents=True)
        plain = [(it, out) for it in range(self.bundles) if it != self.hot_index]
        with pool.helpers(self.bundles) as helpers:
            helpers.starmap(self.write_bundle, plain, chunksize=1)
            helpers.starmap(self.write_part, [(it, out) for it in range(self.heat)], chunksize=1)
            helpers.starmap(self.join_parts, [(table, out) for table in TABLES], chunksize=1)
        self.write_lookups(out)
