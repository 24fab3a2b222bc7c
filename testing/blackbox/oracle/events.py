"""Logs that fit an event or nearly do, and a decoder written from the manual alone."""

from random import Random
from typing import NamedTuple


class Event(NamedTuple):
    name: str
    topic: str
    indexed: dict[str, str]
    plain: dict[str, str]

    def signature(self) -> str:
        indexed = [f"{kind} indexed {name}" for name, kind in self.indexed.items()]
        plain = [f"{kind} {name}" for name, kind in self.plain.items()]
        return f"{self.name}({', '.join(indexed + plain)})"


class Log(NamedTuple):
    topics: list[bytes | None]
    data: bytes | None


TRANSFER = "ddf252ad1be2c89b69c2b068fc378daa952ba7f163c4a11628f55a4df523b3ef"
APPROVAL = "8c5be1e5ebec7d5bd14f71427d1e84f3dd0314c0f7b2291e5b200ac8c7c3b925"
SYNC = "1c411e9a96e071241c2f21f7726b17ae89e3cab4c78be50e062b03a9fffbbad1"
PARTIES = {"src": "address", "dst": "address"}
# Every event has a `wad`, so that one query suits them all.
EVENTS = {
    "token": Event("Transfer", TRANSFER, PARTIES, {"wad": "uint256"}),
    "nft": Event("Transfer", TRANSFER, PARTIES | {"wad": "uint256"}, {}),
    "approval": Event("Approval", APPROVAL, PARTIES, {"wad": "uint256"}),
    "sync": Event("Sync", SYNC, {}, {"wad": "uint112", "other": "uint112"}),
}


def emit(rng: Random, event: Event) -> Log:
    """One log in four is spoilt, though some of those still fit."""

    def word(kind: str) -> bytes:
        bits = rng.choice([3, 160, 160, 161] if kind == "address" else [0, 8, 64, 112, 113, 256])
        return rng.getrandbits(bits).to_bytes(32)

    topics: list[bytes | None] = [bytes.fromhex(event.topic), *map(word, event.indexed.values())]
    absent = rng.choice([None, None, b""])
    topics += [absent] * (4 - len(topics))
    data = b"".join(map(word, event.plain.values()))
    match rng.randrange(24):
        case 0:
            return Log(topics, None)
        case 1:
            return Log(topics, data + rng.randbytes(rng.choice([1, 32, 700])))
        case 2:
            return Log(topics, data[:-1])
        case 3:
            topics[3] = absent if topics[3] else word("uint256")
        case 4:
            topics[0] = bytes.fromhex(event.topic)[:31] + b"\0"
        case 5:
            topics = [absent] * 4
    return Log(topics, data)


def decode(event: Event, log: Log) -> dict[str, bytes | str] | None:
    """The event's arguments, and `wad` in decimal as `digits`. None if the log does not fit."""
    topics, data = [topic for topic in log.topics if topic], log.data or b""
    if topics[:1] != [bytes.fromhex(event.topic)] or len(topics) != 1 + len(event.indexed):
        return None
    if len(data) != 32 * len(event.plain):
        return None
    words = topics[1:] + [data[at : at + 32] for at in range(0, len(data), 32)]
    fields: dict[str, bytes | str] = {}
    for (name, kind), word in zip((event.indexed | event.plain).items(), words, strict=True):
        if kind == "uint112" and any(word[:18]):
            return None
        fields[name] = word[12:] if kind == "address" else word
        if name == "wad":
            fields["digits"] = str(int.from_bytes(word))
    return fields
