"""Queries whose groups and windows mostly reach across bundles, some with no block in their output."""

from dataclasses import replace
from random import Random

from borrowed import Borrowed
from scope import Relation, Scope, Tie
from tree import Sql, sql

# Lower seeds keep the queries that tests name by their numbers.
FIRST_ACROSS_SEED = 100_000


class Across(Borrowed):
    def __init__(self, rng: Random) -> None:
        super().__init__(rng, True)
        self.tied = rng.choice([0.0, 0.0, 0.4])

    def whole(self) -> Relation:
        query = super().whole()
        if len(query.columns) < 2 or self.chance(0.7):
            return query
        text = sql("SELECT * EXCLUDE (block_number) FROM ({}) whole", query.sql)
        return replace(query, sql=text, columns=query.columns[1:], ordered=False)

    def total_order(self, scope: Scope) -> Sql | None:
        """State is carried between bundles only if the block leads."""
        order = super().total_order(scope)
        blocks = [it for it in scope.columns if it.tie == Tie.BLOCK]
        if order is None or not blocks or self.chance(0.2):
            return order
        return sql("{}, {}", self.order([self.name(scope, self.rng.choice(blocks))]), order)
