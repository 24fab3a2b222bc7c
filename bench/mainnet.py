"""Seeded logs with the statistics of Ethereum mainnet. This shares no code with rebundle.

Logs come in transactions, so the amounts and addresses of a swap repeat in its transfers.
"""

from typing import Any

import numpy as np
import polars as pl
import pyarrow as pa
from numpy.typing import NDArray

FIRST_BLOCK = 18_000_000
HOT_EVERY, HOT_FACTOR = 16, 3
RARE_EVENTS = 1000

TRANSFER = "ddf252ad1be2c89b69c2b068fc378daa952ba7f163c4a11628f55a4df523b3ef"
APPROVAL = "8c5be1e5ebec7d5bd14f71427d1e84f3dd0314c0f7b2291e5b200ac8c7c3b925"
APPROVAL_FOR_ALL = "17307eab39ab6107e8899845ad3d59bd9653f200f220920489ca2b5937696c31"
SYNC = "1c411e9a96e071241c2f21f7726b17ae89e3cab4c78be50e062b03a9fffbbad1"
V2_SWAP = "d78ad95fa46c994b6551d0da85fc275fe613ce37657fb8d5e3d130840159d822"
V3_SWAP = "c42079f94a6350d7e6235f29174924f928cc2ac818eb64fed8004e115fbcca67"
CURVE_EXCHANGE = "8b3e96f2b889fa771c53c981b40daf005f63f637f1869f707052d15a3dd97140"
BALANCER_SWAP = "2170c741c41531aec20e7c107c24eecfdd15e69c9bb0a8dd37b1840b9e0b207b"
DEPOSIT = "e1fffcc4923d04b559f4d29a8bfc6cda04eb5b0d3c460751c2402c5c5cc9109c"
WITHDRAWAL = "7fcf532c15f0a6db0bd6d0e038bea71d30d808c7d98cb3bf7268a95bf5081b65"
TRANSFER_SINGLE = "c3d58168c5ae7397731d063d5bbf3d657854427343f4c083240f7aacaa2d0f62"
TRANSFER_BATCH = "4a39dc06d4c0dbc64b70af90fd698a233a518aa5d07e595d983b8c0526c8f7fb"
ORDER_FULFILLED = "9d9af8e38d66c62e2c12f0225249fd9d721c54b83f48d9352c97c6cacdcb6f31"
SENT_MESSAGE = "cb0f7ffd78f9aee47a248fae8db181db6eee833039123e026dcbff529522e52a"
NAME_REGISTERED = "69e37f151eb98a09618ddaa80c8cfaf1ce5996867c489f45b555b412271ebf27"

WETH = "c02aaa39b223fe8d0a0e5c4f27ead9083c756cc2"
USDT = "dac17f958d2ee523a2206206994597c13d831ec7"
USDC = "a0b86991c6218b36c1d19d4a2e9eb0ce3606eb48"
PYUSD = "6c3ea9036406852006290770bedfcaba0e23a0e8"
ROUTERS = [
    "7a250d5630b4cf539739df2c5dacb4c659f2488d",
    "3fc91a3afd70395cd496c647d5a6cc9d4b2b7fad",
    "000000000022d473030f116ddee9f6b43ac78ba3",
    "1111111254eeb25477b68fb85ed929f73a960582",
]

Words = NDArray[np.uint8]
"""A row of 32 bytes for each log, or one row for all of them."""
Integers = NDArray[np.int64]


def constant(digits: str) -> Words:
    return np.frombuffer(bytes.fromhex(digits.rjust(64, "0")), np.uint8)[None]


ZERO, UNLIMITED = constant("0"), constant("f" * 64)


def limbs(*parts: Any) -> Words:
    """From 64-bit parts, of which the last is the least."""
    words = np.zeros((np.size(parts[-1]), 4), ">u8")
    for place, part in enumerate(parts, 4 - len(parts)):
        words[:, place] = part
    return words.view(np.uint8)


def product(factor: NDArray[Any], power: Integers) -> Words:
    """`factor * 10**power`, for factors under 2**32 and results under 2**128."""
    tens = np.array([[10**p >> 32 * i & 0xFFFFFFFF for p in range(30)] for i in range(4)], "u8")
    words, carry = np.zeros((len(power), 8), ">u4"), np.zeros(len(power), "u8")
    for place, ten in enumerate(tens):
        carry = ten[power] * factor.astype("u8") + (carry >> 32)
        words[:, 7 - place] = carry & 0xFFFFFFFF
    return words.view(np.uint8)


def negative(words: Words) -> Words:
    parts, carry = ~words.view(">u8").astype("u8"), np.ones(len(words), bool)
    for place in 3, 2, 1, 0:
        parts[:, place] += carry
        carry &= parts[:, place] == 0
    return parts.astype(">u8").view(np.uint8)


def signed(values: Integers) -> Words:
    words = limbs(np.abs(values))
    return np.where(values[:, None] < 0, negative(words), words)


def binary(rows: Words | None, count: int) -> pa.Array:
    if rows is None:
        return pa.nulls(count, pa.binary())
    values = pa.py_buffer(np.broadcast_to(rows, (count, rows.shape[1])).tobytes())
    offsets = pa.py_buffer(np.arange(count + 1, dtype=np.int32) * rows.shape[1])
    return pa.Array.from_buffers(pa.binary(), count, [None, offsets, values])


class Bundle:
    """Collects the logs of 1,000 blocks. A transaction is a random number, which orders it."""

    def __init__(self, seed: int, index: int, mean_rows: int) -> None:
        self.seed, self.first_block = seed, FIRST_BLOCK + 1000 * index
        self.random = np.random.default_rng([seed, index])
        heat = HOT_FACTOR if index % HOT_EVERY == HOT_EVERY // 2 else 1
        mean_heat = 1 + (HOT_FACTOR - 1) / HOT_EVERY
        self.rows = mean_rows * heat / mean_heat * self.random.lognormal(-0.08, 0.4)
        self.parts: list[pa.RecordBatch] = []

    def transactions(self, per_thousand_logs: float) -> Integers:
        count = self.random.poisson(self.rows * per_thousand_logs / 1000)
        return self.random.integers(0, 1000 << 40, count)

    def repeats(self, count: int, mean: float) -> Integers:
        """Indexes that repeat each of `count` things at least once."""
        return np.repeat(np.arange(count), self.random.geometric(1 / mean, count))

    def emit(
        self, tx: Integers, address: Words, event: str, topics: list[Words], data: list[Words]
    ) -> None:
        count = len(tx)
        fields = [np.broadcast_to(field, (count, field.shape[1])) for field in data]
        columns = {"tx": pa.array(tx), "address": binary(address[:, 12:], count)}
        for index, topic in enumerate([constant(event), *topics, None, None, None][:4]):
            columns[f"topic{index}"] = binary(topic, count)
        columns["data"] = binary(np.hstack([np.empty((count, 0), np.uint8), *fields]), count)
        self.parts.append(pa.record_batch(columns))

    def mix(self, count: int, rest: Words, *shares: tuple[float, Words]) -> Words:
        """Each row is drawn from one of the choices, by their shares, or else from `rest`."""
        draw, words, low = self.random.random(count), np.empty((count, 32), np.uint8), 0.0
        words[:] = rest
        for share, choice in shares:
            chosen = np.flatnonzero((draw >= low) & (draw < low + share))
            words[chosen] = choice[chosen] if len(choice) == count else choice
            low += share
        return words

    def ranks(self, count: int, among: int, skew: float) -> Integers:
        """Zipf's law: rank r is drawn in proportion to r ** -skew."""
        draw = self.random.random(count) * ((among + 1) ** (1 - skew) - 1) + 1
        return np.asarray(draw ** (1 / (1 - skew)), np.int64) - 1

    def hashes(self, kind: int, names: Integers) -> Words:
        """The same 32 bytes for a name in every bundle, by SplitMix64."""
        keys = np.random.default_rng([self.seed, kind, 1]).integers(0, 2**63, 4, "u8")
        mixed = names.astype("u8")[:, None] * 0x9E3779B97F4A7C15 + keys
        for shift, factor in (30, 0xBF58476D1CE4E5B9), (27, 0x94D049BB133111EB):
            mixed = (mixed ^ mixed >> shift) * factor
        return np.asarray(mixed ^ mixed >> 31).view(np.uint8)

    def addresses(self, kind: int, names: Integers) -> Words:
        words = self.hashes(kind, names)
        words[:, :12] = 0
        return words

    def contracts(self, kind: int, count: int, among: int, skew: float = 1.1) -> Words:
        return self.addresses(kind, self.ranks(count, among, skew))

    def wallets(self, count: int) -> Words:
        return self.contracts(1, count, 20_000_000, 1.04)

    def routers(self, count: int) -> Words:
        known = zip([0.35, 0.25, 0.08, 0.04], map(constant, ROUTERS), strict=True)
        return self.mix(count, self.contracts(2, count, 2000), *known)

    def noise(self, count: int, width: int = 32) -> Words:
        return self.random.integers(0, 256, (count, width), np.uint8)

    def amounts(self, count: int, bits: float = 64, spread: float = 12, even: float = 0) -> Words:
        """Of about `bits` bits. A share, `even`, is of round numbers, which repeat."""
        size = np.clip(self.random.normal(bits, spread, count), 1, 111).astype("u8")
        high, low = self.random.integers(0, 2**64, (2, count), "u8") | 1 << 63
        words = limbs(high >> 128 - size, low >> 64 - np.minimum(size, 64))
        power = np.maximum(size * 0.301 - 1, 0).clip(max=26).astype(np.int64)
        return self.mix(count, words, (even, product(self.ranks(count, 999, 1.3) + 1, power)))

    def small(self, count: int, low: int, high: int) -> Words:
        return limbs(self.random.integers(low, high, count))

    def lengths(self, per_thousand_logs: float, mean: float) -> list[tuple[int, Integers]]:
        """Transactions, grouped by a length of at least 1."""
        tx = self.transactions(per_thousand_logs)
        lengths = self.random.geometric(1 / mean, len(tx))
        return [(int(length), tx[lengths == length]) for length in np.unique(lengths)]

    def places(self, tx: Integers) -> pl.DataFrame:
        """Puts sorted transactions in blocks, of which some are empty and a few are crowded."""
        weights = self.random.gamma(4, size=1000)
        weights *= self.random.choice([0, 1, 10], 1000, p=[0.01, 0.985, 0.005])
        block = np.searchsorted(np.cumsum(weights) / weights.sum(), tx / (1000 << 40), "right")
        return self.in_blocks(tx, block + self.first_block)

    def in_blocks(self, tx: Integers, block: Integers) -> pl.DataFrame:
        rows = pl.DataFrame({"tx": tx, "block_number": block.astype("u4")})
        return rows.with_columns(
            transaction_index=pl.int_range(pl.len(), dtype=pl.UInt32).over("block_number"),
            transaction_hash=pl.Series(binary(self.hashes(self.first_block, tx), len(tx))),
        )


def payments(b: Bundle) -> None:
    for coin, share in (USDT, 66), (USDC, 24), (PYUSD, 0.5):
        n = len(tx := b.transactions(share))
        sender, recipient = (b.mix(n, b.wallets(n), (0.005, ZERO)) for _ in range(2))
        amount = b.mix(n, b.amounts(n, 30, 4, even=0.35), (0.1, ZERO))
        b.emit(tx, constant(coin), TRANSFER, [sender, recipient], [amount])
    n = len(tx := b.transactions(55))
    token = b.mix(n, b.contracts(3, n, 10_000, 1.1), (0.1, constant(WETH)))
    sender = b.mix(n, b.wallets(n), (0.08, ZERO))
    b.emit(tx, token, TRANSFER, [sender, b.wallets(n)], [b.amounts(n, even=0.3)])
    # Airdrops and spam: many transfers in a row, half of them of one amount.
    n = len(tx := b.transactions(3.5))
    each = b.repeats(n, 24)
    amount = b.mix(len(each), b.amounts(len(each), 48), (0.5, b.amounts(n, 40, 20, 0.8)[each]))
    parties = [b.wallets(n)[each], b.wallets(len(each))]
    b.emit(tx[each], b.contracts(3, n, 3000, 0.9)[each], TRANSFER, parties, [amount])


def approvals(b: Bundle) -> None:
    n = len(tx := b.transactions(45))
    token = b.mix(n, b.contracts(3, n, 3000, 1.2), (0.08, constant(USDT)), (0.04, constant(USDC)))
    nearly_unlimited = ~b.amounts(n)
    kinds = (0.42, UNLIMITED), (0.08, ZERO), (0.1, nearly_unlimited)
    amount = b.mix(n, b.amounts(n, even=0.2), *kinds)
    b.emit(tx, token, APPROVAL, [b.wallets(n), b.routers(n)], [amount])


def v2_swaps(b: Bundle) -> None:
    weth = constant(WETH)
    for buys, share in (True, 41), (False, 34):
        n = len(tx := b.transactions(share))
        rank = b.ranks(n, 3000, 1.15)
        token, pair = b.addresses(3, rank), b.addresses(4, rank)
        router, wallet = b.routers(n), b.wallets(n)
        ether, tokens = b.amounts(n, 57, 2.5, even=0.5 * buys), b.amounts(n, 68, 14)
        if buys:
            b.emit(tx, weth, DEPOSIT, [router], [ether])
            b.emit(tx, weth, TRANSFER, [router, pair], [ether])
            b.emit(tx, token, TRANSFER, [pair, wallet], [tokens])
        else:
            b.emit(tx, token, TRANSFER, [wallet, pair], [tokens])
            left = b.mix(n, ~b.amounts(n, 72), (0.4, ZERO), (0.3, b.amounts(n)))
            some = b.random.random(n) < 0.8
            b.emit(tx[some], token[some], APPROVAL, [wallet[some], router[some]], [left[some]])
            b.emit(tx, weth, TRANSFER, [pair, router], [ether])
        reserves = [b.mix(n, b.amounts(n, 76, 14), (0.002, ZERO)), b.amounts(n, 65, 3)]
        b.emit(tx, pair, SYNC, [], reserves)
        amounts = [ZERO, ether, tokens, ZERO] if buys else [tokens, ZERO, ZERO, ether]
        b.emit(tx, pair, V2_SWAP, [router, wallet if buys else router], amounts)
        if not buys:
            b.emit(tx, weth, WITHDRAWAL, [router], [ether])


def other_swaps(b: Bundle) -> None:
    weth = constant(WETH)
    n = len(tx := b.transactions(25))
    rank = b.ranks(n, 1000, 1.15)
    token = np.where(rank[:, None] < 2, constant(USDC), b.addresses(3, rank))
    v3_pool, router, wallet = b.addresses(5, rank), b.routers(n), b.wallets(n)
    tokens = np.where(rank[:, None] < 2, b.amounts(n, 32, 3), b.amounts(n, 68, 10))
    ether, buys = b.amounts(n, 59, 3, even=0.2), b.random.random((n, 1)) < 0.5
    b.emit(tx, token, TRANSFER, [v3_pool, wallet], [tokens])
    b.emit(tx, weth, TRANSFER, [router, v3_pool], [ether])
    tick = b.hashes(6, rank).view("<i4")[:, 0] // 8000 + b.random.integers(-200, 200, n)
    price, liquidity = b.amounts(n, 92, 8), b.hashes(7, rank + (tx >> 46 << 12))
    liquidity[:, :23] = 0
    amounts = [np.where(buys, negative(tokens), tokens), np.where(buys, ether, negative(ether))]
    b.emit(tx, v3_pool, V3_SWAP, [router, wallet], [*amounts, price, liquidity, signed(tick)])

    n = len(tx := b.transactions(1))
    data = [b.small(n, 0, 3), b.amounts(n, even=0.2), b.small(n, 0, 3), b.amounts(n)]
    b.emit(tx, b.contracts(8, n, 200), CURVE_EXCHANGE, [b.routers(n)], data)
    n = len(tx := b.transactions(1.2))
    topics = [b.hashes(9, b.ranks(n, 300, 1.1)), *(b.contracts(3, n, 300) for _ in range(2))]
    b.emit(tx, b.contracts(9, n, 1), BALANCER_SWAP, topics, [b.amounts(n), b.amounts(n)])


def token_ids(b: Bundle, n: int) -> Words:
    return b.mix(n, b.small(n, 0, 10_000), (0.07, b.noise(n)), (0.1, b.amounts(n, 30)))


def nfts(b: Bundle) -> None:
    n = len(tx := b.transactions(9))
    each = b.repeats(n, 2)
    parties = [b.mix(n, b.wallets(n), (0.4, ZERO))[each], b.wallets(n)[each]]
    ids = token_ids(b, len(each))
    b.emit(tx[each], b.contracts(10, n, 2000, 1.1)[each], TRANSFER, [*parties, ids], [])
    n = len(tx := b.transactions(3.8))
    parties = [b.wallets(n), b.routers(n)]
    b.emit(tx, b.contracts(10, n, 2000, 1.1), APPROVAL_FOR_ALL, parties, [b.small(n, 0, 2)])

    def quantities(n: int) -> Words:
        return limbs(b.ranks(n, 1000, 2.5) + 1)

    def operator_from_to(n: int) -> list[Words]:
        return [b.routers(n), b.mix(n, b.wallets(n), (0.4, ZERO)), b.wallets(n)]

    n = len(tx := b.transactions(2.2))
    data = [token_ids(b, n), quantities(n)]
    b.emit(tx, b.contracts(11, n, 500), TRANSFER_SINGLE, operator_from_to(n), data)
    for length, tx in b.lengths(0.8, 5):
        n = len(tx)
        data = [limbs(64), limbs(96 + 32 * length)]
        data += [limbs(length), *(token_ids(b, n) for _ in range(length))]
        data += [limbs(length), *(quantities(n) for _ in range(length))]
        b.emit(tx, b.contracts(11, n, 500), TRANSFER_BATCH, operator_from_to(n), data)
    for length, tx in b.lengths(4.7, 2.3):
        n = len(tx)
        nft, ids = b.contracts(10, n, 2000, 1.1), token_ids(b, n)
        seller, buyer = b.wallets(n), b.wallets(n)
        data = [b.noise(n), buyer, limbs(128), limbs(288)]
        data += [limbs(1), limbs(2), nft, ids, limbs(1), limbs(length)]
        for item in range(length):
            kind = b.random.choice(3, (n, 1), p=[0.75, 0.17, 0.08])
            token = np.select([kind == 0, kind == 1], [ZERO, constant(WETH)], nft)
            amount = np.where(kind == 2, limbs(1), b.amounts(n, 52, 4, even=0.7))
            payee = b.contracts(12, n, 500, 1.5) if item else seller
            data += [limbs(kind[:, 0]), token, np.where(kind == 2, ids, ZERO), amount, payee]
        zone = b.mix(n, ZERO, (0.3, b.contracts(13, n, 3)))
        b.emit(tx, b.contracts(14, n, 1), ORDER_FULFILLED, [seller, zone], data)
        b.emit(tx, nft, APPROVAL, [seller, ZERO, ids], [])
        b.emit(tx, nft, TRANSFER, [seller, buyer, ids], [])


def any_words(b: Bundle, n: int, kind: int) -> Words:
    match kind % 8:
        case 0 | 1:
            return b.wallets(n)
        case 2:
            return b.amounts(n, even=0.3)
        case 3:
            return b.noise(n)
        case 4 | 5:
            return limbs(b.ranks(n, 1000, 1.5))
        case 6:
            return b.contracts(3, n, 100)
    return ZERO


def dynamic(value: Words) -> list[Words]:
    """The tail of a `bytes` or a `string`."""
    return [limbs(value.shape[1]), value, ZERO[:, : -value.shape[1] % 32]]


def messages(b: Bundle) -> None:
    for length, tx in b.lengths(2, 6):
        n = len(tx)
        call = [b.hashes(15, b.ranks(n, 20, 1.5))[:, :4]]
        call += [np.broadcast_to(any_words(b, n, kind), (n, 32)) for kind in range(length - 1)]
        data = [b.contracts(16, n, 50), limbs(128), limbs(1 << 48, 0, 0, tx >> 30)]
        data += [product(b.ranks(n, 20, 1.5) + 1, np.full(n, 5)), *dynamic(np.hstack(call))]
        b.emit(tx, b.contracts(17, n, 6), SENT_MESSAGE, [b.contracts(18, n, 50)], data)
    for length, tx in b.lengths(0.6, 6):
        n = len(tx)
        name = b.random.integers(ord("a"), ord("z") + 1, (n, length + 2), np.uint8)
        name[b.random.random(n) < 0.05, :2] = list("é".encode())
        premium = b.mix(n, ZERO, (0.05, b.amounts(n, 56, 3)))
        data = [limbs(128), b.amounts(n, 52, 2), premium, b.small(n, 17 * 10**8, 19 * 10**8)]
        topics = [b.noise(n), b.wallets(n)]
        b.emit(tx, b.contracts(19, n, 1), NAME_REGISTERED, topics, [*data, *dynamic(name)])


def rare_events(b: Bundle) -> None:
    """A fifth of the logs, of events that each have a shape and a few contracts of their own."""
    tx = b.transactions(25)
    # Most join a transaction that has other logs.
    others = np.concatenate([part["tx"].to_numpy() for part in b.parts])
    tx = np.concatenate([tx, b.random.choice(others, 3 * len(tx))])
    each = b.repeats(len(tx), 1.9)
    tx, events = tx[each], b.ranks(len(tx), RARE_EVENTS, 0.75)[each]
    for event in np.unique(events):
        n, shape = len(own := tx[events == event]), np.random.default_rng([event, 2])
        words = shape.integers(6, 40) if shape.random() < 0.12 else shape.integers(0, 5)
        topics = [any_words(b, n, kind) for kind in shape.integers(0, 5, shape.integers(0, 4))]
        kinds = shape.choice(8, words, p=[0.04, 0.04, 0.17, 0.05, 0.2, 0.2, 0.1, 0.2])
        data = [any_words(b, n, kind) for kind in kinds]
        contract = b.addresses(20, event * 8 + b.ranks(n, 8, 5))
        b.emit(own, contract, b.hashes(21, event[None]).tobytes().hex(), topics, data)


def impostors(b: Bundle) -> None:
    """Well-known topics on logs of another shape, which no decoder may take."""
    for event in TRANSFER, APPROVAL, DEPOSIT, SYNC, V3_SWAP, ORDER_FULFILLED, SENT_MESSAGE:
        for topics, size in (0, 96), (1, 31), (2, 33), (2, 0):
            n = len(tx := b.transactions(0.02))
            indexed = [b.wallets(n) for _ in range(topics)]
            b.emit(tx, b.contracts(22, n, 50), event, indexed, [b.noise(n, size)])


ACTIVITY = [payments, approvals, v2_swaps, other_swaps, nfts, messages, rare_events, impostors]


def logs_and_places(b: Bundle) -> tuple[pl.DataFrame, pl.DataFrame]:
    """Logs with cryo's columns, and where every transaction is, also those without logs."""
    for activity in ACTIVITY:
        activity(b)
    logs = pl.DataFrame(pa.Table.from_batches(b.parts)).sort("tx", maintain_order=True)
    places = b.places(np.union1d(logs["tx"].to_numpy(), b.transactions(170)))
    logs = logs.join(places, "tx", maintain_order="left").select(
        "block_number",
        "transaction_index",
        pl.int_range(pl.len(), dtype=pl.UInt32).over("block_number").alias("log_index"),
        "transaction_hash",
        *logs.columns[1:],
        n_data_bytes=pl.col("data").bin.size(),
        chain_id=pl.lit(1, pl.UInt64),
    )
    return logs, places.drop("tx")
