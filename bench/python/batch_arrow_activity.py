"""How much each contract logged in each block."""

import pyarrow as pa

COLUMNS = ["block_number", "transaction_index", "address", "n_data_bytes"]
BATCH_ROWS = 16384
STATEFUL = False


def transform(batch: pa.RecordBatch) -> pa.Table:
    groups = pa.table(batch).group_by(["block_number", "address"], use_threads=False)
    return groups.aggregate([("transaction_index", "count_distinct"), ("n_data_bytes", "sum")])
