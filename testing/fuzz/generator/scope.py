"""What an expression can name at its place in a query."""

from dataclasses import dataclass, field, replace
from enum import Enum, auto

from data import Type
from tree import Sql


class Tie(Enum):
    """Rows that are equal in such a column are in one block."""

    BLOCK = auto()
    BLOCK_HASH = auto()
    TRANSACTION = auto()


TIES = {
    "block_number": Tie.BLOCK,
    "block_hash": Tie.BLOCK_HASH,
    "transaction_hash": Tie.TRANSACTION,
}


@dataclass(frozen=True)
class Column:
    name: str
    type: Type
    tie: Tie | None = None
    table: str = ""
    value: Sql | None = None
    """What to write for it, if it is a group's key or total."""


@dataclass(frozen=True)
class Relation:
    """A table or a query. Its first column is a block, and seldom null."""

    sql: Sql
    columns: list[Column]
    key: list[str] | None
    """The columns that tell its rows apart, if any do."""
    ordered: bool = False
    size: int = 1
    """The tables whose product bounds its rows."""


@dataclass(frozen=True)
class Scope:
    columns: list[Column]
    block: Sql
    """Each row's block, even where an outer join has made one side null."""
    key: list[Column] | None
    size: int = 1
    outer: list[Column] = field(default_factory=list)

    def of(self, type: Type) -> list[Column]:
        return [column for column in self.columns if column.type == type]

    def inside(self, outer: "Scope") -> "Scope":
        """As a subquery's. A table's name hides the same name further out."""
        hidden = {column.table for column in self.columns}
        visible = [it for it in outer.columns if it.table not in hidden and it.value is None]
        return replace(self, outer=visible)

    def alone(self) -> "Scope":
        return replace(self, outer=[])
