import pathlib

import pyarrow as pa
import pyarrow.parquet as pq


def write(name: str, first: int, **columns: list[object]) -> None:
    rows = len(next(iter(columns.values())))
    pathlib.Path(name).parent.mkdir(exist_ok=True)
    pq.write_table(
        pa.table({"block_number": range(first, first + rows), **columns}), f"{name}.parquet"
    )


write("amounts/a", 0, x=["12", "-3", "", None, "8".ljust(64, "0")])
write("more/a", 5, x=["1e+18", "007"])
write("letters/a", 7, x=["12", "ff"])
write("prefixed/a", 7, x=["0x12"])
write("padded/a", 7, x=[f"{18:064x}"])

WORD = f"0x{18:064x}"
write("calls/a", 0, x=["", None], topics=[[], None], day=["2024-10-01"] * 2)
write("calls/b", 2, x=[WORD], topics=[[WORD]], day=["2024-10-02"])
write("words/a", 3, x=["none"], topics=[["none"]], day=["2024-10-03"])
