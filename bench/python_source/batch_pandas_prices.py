# /// script
# dependencies = ["numpy", "pandas"]
# ///
"""Each Uniswap V2 pair's last price in each block."""

import numpy as np
import pandas as pd
import pyarrow as pa

SOURCE = """
SELECT block_number, log_index, address AS pair, data
FROM (SELECT *, decode_event('Sync(uint112 reserve0, uint112 reserve1)',
                             topic0, topic1, topic2, topic3, data) AS e FROM logs)
WHERE e IS NOT NULL
"""
SCHEMA = pa.schema([("block_number", pa.int64()), ("pair", pa.binary()), ("price", pa.float64())])
BATCH_ROWS = 16384
STATEFUL = False


def transform(batch: pa.RecordBatch) -> pd.DataFrame:
    df = batch.to_pandas().sort_values("log_index")
    df = df.drop_duplicates(["block_number", "pair"], keep="last")
    limbs = np.frombuffer(b"".join(df.data), ">u8").reshape(-1, 2, 4)
    reserves = limbs[:, :, 2] * 2.0**64 + limbs[:, :, 3]
    df = df.assign(reserve0=reserves[:, 0], reserve1=reserves[:, 1])
    df = df[df.reserve0 > 0]
    return df.assign(price=df.reserve1 / df.reserve0)[SCHEMA.names]
