# /// script
# dependencies = ["pandas"]
# ///
"""The logs and contracts of each transaction."""

import pandas as pd
import pyarrow as pa

COLUMNS = ["block_number", "transaction_index", "log_index", "address", "n_data_bytes"]
BATCH_ROWS = 16384
STATEFUL = False


def transform(batch: pa.RecordBatch) -> pd.DataFrame:
    logs = batch.to_pandas()
    totals = logs.groupby(["block_number", "transaction_index"], as_index=False).agg(
        events=("log_index", "size"),
        first_log=("log_index", "min"),
        contracts=("address", "nunique"),
        data_bytes=("n_data_bytes", "sum"),
    )
    totals["is_complex"] = totals["contracts"] > 3
    return totals
