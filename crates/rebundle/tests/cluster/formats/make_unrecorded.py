"""Makes the folder that `unrecorded.rs` opens: python make_unrecorded.py BINARY_0_2 BINARY_0_6 ARCHIVE

It has sources of 0.2.0, which 0.6.0 has upgraded.
"""

import contextlib
import json
import os
import subprocess
import sys
import tarfile
import tempfile
import time
from pathlib import Path

import boto3
import pyarrow as pa
import pyarrow.parquet as pq

first, second, archive = (Path(arg).resolve() for arg in sys.argv[1:])
os.chdir(tempfile.mkdtemp())
connection = Path("cluster/cluster.json")
os.environ["REBUNDLE_CLUSTER"] = str(connection)


@contextlib.contextmanager
def cluster(binary):
    connection.unlink(missing_ok=True)
    up = subprocess.Popen([binary, "up", "--dir", "cluster", "--workers", "1", "--slots", "2"])
    try:
        while not connection.exists():
            time.sleep(0.1)
        yield lambda line: subprocess.run([binary, *line.split()], check=True)
    finally:
        up.terminate()
        up.wait()


Path("shards").mkdir()
for part in range(8):
    rows = {"block_number": [500] * 5, "n": range(5 * part, 5 * part + 5)}
    pq.write_table(pa.table(rows), f"shards/part-{part}.parquet")

word = pa.array([(7).to_bytes(32, "little")], pa.binary(32))
words = Path("words.parquet")
pq.write_table(pa.table({"block_number": [1], "word": word}), words)
words.write_bytes(words.read_bytes().replace(b"parquet-cp", b"ClickHouse"))

amounts, amount = Path("amounts.parquet"), 0x0102030405060708
pq.write_table(pa.table({"block_number": [1], "n": [amount]}), amounts, compression="none")


def large(n):
    """Two parts' worth of one value, which the archive compresses."""
    rows = pa.table({"block_number": [1] * 400_000, "n": [n] * 400_000})
    pq.write_table(rows, "large.parquet", compression="none", use_dictionary=False)
    return Path("large.parquet").read_bytes()


def put_in_parts(client, bucket, key, body, size):
    place = {"Bucket": bucket, "Key": key}
    place["UploadId"] = client.create_multipart_upload(**place)["UploadId"]
    parts = [
        {"PartNumber": n, "ETag": client.upload_part(**place, PartNumber=n, Body=part)["ETag"]}
        for n, part in enumerate([body[:size], body[size:]], 1)
    ]
    client.complete_multipart_upload(**place, MultipartUpload={"Parts": parts})


def flip(sound, value):
    flipped = sound.replace(value.to_bytes(8, "little"), (value ^ 1).to_bytes(8, "little"), 1)
    for path in Path("cluster/store").rglob("*"):
        if path.is_file() and sound in path.read_bytes():
            path.write_bytes(path.read_bytes().replace(sound, flipped))


Path("copy.sql").write_text("select block_number, n from amounts\n")

with cluster(first) as rebundle:
    rebundle("import shards shards --blocks 0:1000")
    rebundle("import words words.parquet --raw-bytes word")
    store = json.loads(connection.read_text())["store"]
    client = boto3.client(
        "s3",
        endpoint_url=store["endpoint"],
        region_name=store["region"],
        aws_access_key_id=store["access_key"],
        aws_secret_access_key=store["secret_key"],
    )
    client.put_object(Bucket=store["bucket"], Key="raw/a.parquet", Body=amounts.read_bytes())
    rebundle(f"import amounts s3://{store['bucket']}/raw")
    for name, n, size in [
        ("usual", 2, 5 << 20),
        ("odd", 4, 5_300_000),
        ("rotten", amount, 5 << 20),
    ]:
        put_in_parts(client, store["bucket"], f"{name}/a.parquet", large(n), size)
        rebundle(f"import {name} s3://{store['bucket']}/{name}")

flip(amounts.read_bytes(), amount)
flip(large(amount), amount)

with cluster(second) as rebundle:
    # It records the checksums in the background, and shows no end of that.
    time.sleep(10)

with tarfile.open(archive, "w:gz") as tar:
    for name in ["cluster/up.json", "cluster/store", "shards", "words.parquet", "copy.sql"]:
        tar.add(name)
