"""SQL as a tree, so that one query is spelt for both engines and can be made smaller."""

from collections.abc import Iterable, Iterator, Mapping
from dataclasses import dataclass, replace


@dataclass(frozen=True, eq=False)
class Sql:
    ours: str
    """A format string, or the separator if this is a list."""
    duck: str
    parts: tuple["Sql", ...] = ()
    is_list: bool = False
    simpler: tuple["Sql", ...] = ()
    """What could stand here and leave the query with one right answer."""

    def or_just(self, *simpler: "Sql") -> "Sql":
        return replace(self, simpler=(*simpler, *self.simpler))

    def optional(self) -> "Sql":
        return sql("{}", self).or_just(NOTHING)

    def text(self, duck: bool = False, swaps: Mapping["Sql", "Sql"] | None = None) -> str:
        if swaps and self in swaps:
            return swaps[self].text(duck, swaps)
        form = self.duck if duck else self.ours
        parts = [part.text(duck, swaps) for part in self.parts]
        return form.join(filter(None, parts)) if self.is_list else form.format(*parts)

    def walk(self, swaps: Mapping["Sql", "Sql"]) -> Iterator["Sql"]:
        if self in swaps:
            yield from swaps[self].walk(swaps)
            return
        yield self
        for part in self.parts:
            yield from part.walk(swaps)


def sql(ours: str, *parts: Sql, duck: str | None = None) -> Sql:
    """`duck` is only for a difference between the dialects that the SQL reference states, or a
    fault of DuckDB's parser."""
    return Sql(ours, duck or ours, parts)


def listed(parts: Iterable[Sql], separator: str = ", ") -> Sql:
    return Sql(separator, separator, tuple(parts), is_list=True)


NOTHING = sql("")
