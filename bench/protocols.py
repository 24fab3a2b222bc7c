"""Protocols that are born, and sometimes die, on the chain of mainnet.py.

Each has contracts of its own. Some emit an event of their own, and some are forks that emit the
events of a busy exchange. A factory's pairs are known only from the lookup `pairs`.
"""

from dataclasses import dataclass
from functools import cached_property

import mainnet
import numpy as np
from mainnet import SYNC, TRANSFER, V2_SWAP, ZERO, Bundle, Words

KINDS = ["own_event", "fork", "factory", "own_event", "fork", "token"]
"""A sixth take a factory's children, as among the decoders of ethereum-etl-airflow."""
COUNT, CHILDREN = 64, 300


@dataclass(frozen=True)
class Protocol:
    seed: int
    number: int

    @property
    def kind(self) -> str:
        return KINDS[self.number % len(KINDS)]

    @cached_property
    def names(self) -> Bundle:
        return Bundle(self.seed, 0, 1)

    def contracts(self, ranks: mainnet.Integers) -> Words:
        return self.names.addresses(40, 1000 * self.number + ranks)

    def address(self, rank: int = 0) -> str:
        return self.contracts(np.array([rank]))[0, 12:].tobytes().hex()

    def event(self, rank: int) -> str:
        return self.names.hashes(41, np.array([2 * self.number + rank])).tobytes().hex()

    def rate(self, progress: float) -> float:
        """Its transactions for a thousand logs, at this share of the history."""
        random = np.random.default_rng([self.seed, self.number, 3])
        born, lifetime = random.uniform(-0.1, 0.9), random.uniform(0.1, 0.6)
        dies = born + lifetime if random.random() < 0.4 else 2
        return float(10 ** random.uniform(-2, 0.3)) * (born <= progress < dies)

    def act(self, b: Bundle, progress: float) -> None:
        if not (n := len(tx := b.transactions(self.rate(progress)))):
            return
        among = CHILDREN if self.kind == "factory" else 1 if self.kind == "token" else 3
        at, wallet = self.contracts(b.ranks(n, among, 1.2)), b.wallets(n)
        amount = b.amounts(n, 60, 6, even=0.3)
        if self.kind == "token":
            b.emit(tx, at, TRANSFER, [b.wallets(n), wallet], [amount])
            return
        b.emit(tx, mainnet.constant(mainnet.WETH), TRANSFER, [wallet, at], [amount])
        if self.kind == "own_event":
            for rank, part in enumerate([slice(0, None, 2), slice(1, None, 2)]):
                data = [amount[part], b.amounts(len(tx[part]))]
                b.emit(tx[part], at[part], self.event(rank), [wallet[part]], data)
        else:
            b.emit(tx, at, SYNC, [], [b.amounts(n, 76, 14), b.amounts(n, 65, 3)])
            b.emit(tx, at, V2_SWAP, [b.routers(n), wallet], [ZERO, amount, b.amounts(n), ZERO])


def every(seed: int) -> list[Protocol]:
    return [Protocol(seed, number) for number in range(COUNT)]
