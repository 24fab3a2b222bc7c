"""What a function can import as `rebundle`."""

from collections.abc import Callable

import pyarrow as pa

# The runner sets both. The second has the slot find keys in the table with that number.
_tables: list[pa.Table] = []
_ask: Callable[[int, pa.RecordBatch], pa.RecordBatch] | None = None


def find(lookup: pa.Table, /, **keys: object) -> pa.RecordBatch:
    """The lookup's row for each key, or nulls. Each keyword is a column, and takes an array."""
    numbers = [number for number, table in enumerate(_tables) if table is lookup]
    if _ask is None or not numbers or not keys:
        raise TypeError("write `find(tokens, address=...)`, with a lookup just as it was given")
    table = pa.table(keys).combine_chunks()
    columns = [it.chunk(0) if it.num_chunks else pa.nulls(0, it.type) for it in table.columns]
    return _ask(numbers[0], pa.record_batch(columns, names=table.column_names))
