"""The sources and functions of the loads in reruns.py, and the rows that each must give."""

import functools
from dataclasses import dataclass

HOT = ["hot0", "hot1", "hot2"]
PAGE = 256
# Of a source that is stored plainly.
ROW_BYTES = 32
# In place of a function's `skip`, for a source's own rows.
UNFILTERED = -1


def value(gen: int, bundle: int, k: int) -> int:
    return (gen * 7919 + bundle * 104729 + k * 2654435761) % 1_000_003


@dataclass(frozen=True)
class Shape:
    bundles: int
    rows: int
    hot_rows: int
    bundles_per_file: int = 1
    # Most bundles of each run come out empty, as those are the records that pages hold.
    is_sparse: bool = False
    # Tables that are all rerun at once, to share one scan.
    wide_tables: int = 0

    def size(self, source: str, bundle: int) -> int:
        return 1000 if source == "bigsrc" else self.hot_rows if bundle == 1 else self.rows

    def wide(self) -> list[str]:
        return [f"w{n}" for n in range(self.wide_tables)]

    def has_rows(self, bundle: int, skip: int) -> bool:
        """Both bundles at the edge of a page have rows in half of the runs."""
        if not self.is_sparse or skip == UNFILTERED:
            return True
        return (bundle + skip) % 16 == 0 or (skip % 2 == 0 and (bundle + 1) % PAGE < 2)

    def condition(self, skip: int) -> str:
        if not self.is_sparse:
            return f"k % 7 <> {skip}"
        at_edge = f" or (block_number / 1000 + 1) % {PAGE} < 2" * (skip % 2 == 0)
        return f"k % 7 <> {skip} and ((block_number / 1000 + {skip}) % 16 = 0{at_edge})"


@functools.cache
def sums(
    shape: Shape, source: str, bundle: int, gen: int, skip: int, below: int = 10**9
) -> list[int]:
    """A bundle's count, its sums of k², values and blocks, and its count of damaged payloads."""
    rows = shape.size(source, bundle)
    ks = [k for k in range(min(rows, below)) if k % 7 != skip] * shape.has_rows(bundle, skip)
    blocks = sum(bundle * 1000 + k * 1000 // rows for k in ks)
    return [len(ks), sum(k * k for k in ks), sum(value(gen, bundle, k) for k in ks), blocks, 0]


SHAPES = {
    "reruns": Shape(bundles=8, rows=2000, hot_rows=60_000),
    "pages": Shape(bundles=540, rows=14, hot_rows=14, bundles_per_file=60, is_sparse=True),
    # Each file is large enough for workers to cache it.
    "wide": Shape(bundles=8, rows=20_000, hot_rows=60_000, wide_tables=48),
}
