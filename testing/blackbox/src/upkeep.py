"""The sum of a block's trades times their rates. It takes its batch to be one whole block."""

import pyarrow as pa
import pyarrow.compute as pc
from rebundle import find  # type: ignore[import-not-found]

SCHEMA = pa.schema({"block_number": pa.int64(), "n": pa.int64()})
BATCH_ROWS = 1


def transform(batch: pa.RecordBatch, rates: pa.Table) -> pa.Table | None:
    rate = find(rates, k=pc.bit_wise_and(batch["n"], 31))["rate"]
    total = pc.sum(pc.multiply(batch["n"], rate)).as_py()
    if total is None:
        return None
    return pa.table({"block_number": batch["block_number"][:1], "n": [total]}, SCHEMA)
