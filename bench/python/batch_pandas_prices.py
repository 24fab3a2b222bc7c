# /// script
# dependencies = ["numpy", "pandas"]
# ///
"""Each Uniswap V2 pair's last price in each block."""

import numpy as np
import pandas as pd
import pyarrow as pa

SYNC = bytes.fromhex("1c411e9a96e071241c2f21f7726b17ae89e3cab4c78be50e062b03a9fffbbad1")

COLUMNS = ["block_number", "address", "topic0", "topic1", "data"]
SCHEMA = pa.schema([("block_number", pa.int64()), ("pair", pa.binary()), ("price", pa.float64())])
BATCH_ROWS = 16384
STATEFUL = False


def transform(batch: pa.RecordBatch) -> pd.DataFrame:
    df = batch.to_pandas()
    df = df[(df.topic0 == SYNC) & df.topic1.isna()]
    df = df[df.data.map(len) == 64].drop_duplicates(["block_number", "address"], keep="last")
    limbs = np.frombuffer(b"".join(df.data), ">u8").reshape(-1, 2, 4)
    reserves = limbs[:, :, 2] * 2.0**64 + limbs[:, :, 3]
    df = df.assign(pair=df.address, reserve0=reserves[:, 0], reserve1=reserves[:, 1])
    df = df[df.reserve0 > 0]
    return df.assign(price=df.reserve1 / df.reserve0)[SCHEMA.names]
