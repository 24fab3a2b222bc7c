"""Polars expressions for decoding logs, whether their bytes are binary or hex text."""

from dataclasses import dataclass
from decimal import Decimal

import polars as pl

BLOCK = "block_number"
BY_HASH, BY_INDEX = [BLOCK, "transaction_hash"], [BLOCK, "transaction_index"]
BLOCK_TIME = pl.from_epoch(pl.col("timestamp").cast(pl.Int64)).alias("block_time")


@dataclass(frozen=True)
class Bytes:
    """A column, or a part of one. A part of a part is one slice, and hex text stays text."""

    column: pl.Expr
    is_hex: bool
    start: int | pl.Expr = 0
    length: int | pl.Expr | None = None
    """None for the whole column."""

    def part(self, start: int | pl.Expr, length: int | pl.Expr) -> "Bytes":
        return Bytes(self.column, self.is_hex, self.start + start, length)

    def word(self, index: int | pl.Expr) -> "Bytes":
        return self.part(32 * index, 32)

    def address(self) -> "Bytes":
        return self.part(12, 20)

    def stored(self) -> pl.Expr:
        """As the source has it, except that a part of hex text lacks `0x`."""
        if self.length is None:
            return self.column
        if self.is_hex:
            return self.column.str.slice(2 + 2 * self.start, 2 * self.length)
        return self.column.bin.slice(self.start, self.length)

    def constant(self, digits: str) -> str | bytes:
        if not self.is_hex:
            return bytes.fromhex(digits)
        return digits if self.length is not None else f"0x{digits}"

    def equals(self, digits: str) -> pl.Expr:
        return self.stored() == self.constant(digits)

    def is_in(self, choices: list[str]) -> pl.Expr:
        return self.stored().is_in([self.constant(digits) for digits in choices])

    def size(self) -> pl.Expr:
        """Of a whole column."""
        return self.column.str.len_bytes() // 2 - 1 if self.is_hex else self.column.bin.size()

    def binary(self) -> pl.Expr:
        if not self.is_hex:
            return self.stored()
        digits = self.stored() if self.length is not None else self.column.str.slice(2)
        return digits.str.decode("hex")

    def hex(self) -> pl.Expr:
        if not self.is_hex:
            return "0x" + self.stored().bin.encode("hex")
        return self.stored() if self.length is None else "0x" + self.stored()

    def integer(self, dtype: type[pl.DataType], size: int) -> pl.Expr:
        """From the last `size` bytes of a word."""
        return self.part(32 - size, size).binary().bin.reinterpret(dtype=dtype, endianness="big")

    def int32(self) -> pl.Expr:
        return self.integer(pl.Int32, 4)

    def int64(self) -> pl.Expr:
        return self.integer(pl.Int64, 8)

    def low(self) -> pl.Expr:
        return self.integer(pl.UInt128, 16)

    def is_narrow(self) -> pl.Expr:
        """Whether a word fits the widest integer that Polars has."""
        return self.part(0, 16).equals("00" * 16)

    def double(self) -> pl.Expr:
        """The nearest, up to 2**128. Beyond that, the last bit may be wrong."""
        high = self.part(0, 16).binary().bin.reinterpret(dtype=pl.UInt128, endianness="big")
        return high.cast(pl.Float64) * 2.0**128 + self.low().cast(pl.Float64)

    def decimal(self, scale: int = 0) -> pl.Expr:
        """Null beyond 38 digits."""
        whole = pl.when(self.is_narrow()).then(self.low()).cast(pl.Decimal(38, 0), strict=False)
        return whole * pl.lit(Decimal(1).scaleb(-scale)) if scale else whole

    def text(self, signed: bool = False) -> pl.Expr:
        """Exact digits. Only a batch that has numbers beyond 128 bits calls on Python's integers."""

        def digits(words: pl.Series) -> pl.Series:
            return word_digits(words, signed)

        return self.binary().map_batches(digits, return_dtype=pl.String, is_elementwise=True)


def word_digits(words: pl.Series, signed: bool) -> pl.Series:
    dtype = pl.Int128 if signed else pl.UInt128
    word = pl.col("word")
    high, low = (
        word.bin.slice(at, 16).bin.reinterpret(dtype=dtype, endianness="big") for at in (0, 16)
    )
    fits = high == ((0 - (low < 0).cast(pl.Int8)).cast(dtype) if signed else 0)
    rows = words.to_frame("word").select(word, text=low.cast(pl.String), wide=~fits)
    wide = rows["wide"].arg_true()
    if wide.is_empty():
        return rows["text"]
    values = words.gather(wide).to_list()
    known = {value: str(int.from_bytes(value, signed=signed)) for value in set(values)}
    return rows["text"].scatter(wide, pl.Series([known[value] for value in values]))


@dataclass(frozen=True)
class Table:
    """One bundle of a source."""

    rows: pl.LazyFrame
    is_hex: bool

    def __getitem__(self, column: str) -> Bytes:
        return Bytes(pl.col(column), self.is_hex)


def timed(rows: pl.LazyFrame, blocks: Table) -> pl.LazyFrame:
    return rows.join(blocks.rows.select(BLOCK, BLOCK_TIME), BLOCK)


class Logs(Table):
    def only(self, *columns: str) -> "Logs":
        """What decoding needs, and these. Polars cannot see past `once` to leave the rest unread."""
        decoded = ["topic0", "topic1", "topic2", "topic3", "data"]
        return Logs(self.rows.select(*columns, *decoded), self.is_hex)

    def indexed(self, topic: int) -> Bytes:
        return self[f"topic{topic}"].address()

    def once(self, *events: str, where: pl.Expr | None = None) -> "Logs":
        """The logs of these events, read once for all the arms of a union."""
        wanted = pl.any_horizontal(self["topic0"].equals(event) for event in events)
        rows = self.rows.filter(wanted, *([] if where is None else [where]))
        # With `cache` instead, a union takes up to twice as long.
        rows = rows.drop("n_data_bytes", "chain_id", strict=False)
        return Logs(rows.collect(engine="streaming").lazy(), self.is_hex)

    def event(self, topic0: str, topics: int, words: int, dynamic: bool = False) -> pl.LazyFrame:
        """The logs with this many topics and words of data, or at least as many if `dynamic`."""
        size = self["data"].size()
        return self.rows.filter(
            self["topic0"].equals(topic0),
            *([pl.col(f"topic{topics - 1}").is_not_null()] if topics > 1 else []),
            *([pl.col(f"topic{topics}").is_null()] if topics < 4 else []),
            size >= 32 * words if dynamic else size == 32 * words,
        )
