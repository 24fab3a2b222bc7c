"""Makes a folder that `upgrades/midway.rs` opens: python make_midway.py RELEASED_BINARY FORMAT

It has a union of two chains, a reorg that only one of two joined sources has taken, and a fix that
has stopped halfway, as far as the release knows those. Never make an old one again.
"""

import contextlib
import hashlib
import json
import os
import subprocess
import sys
import tarfile
import tempfile
import time
from pathlib import Path

import psutil
import pyarrow as pa
import pyarrow.parquet as pq

binary, stored_format = Path(sys.argv[1]).resolve(), int(sys.argv[2])
archive = Path(__file__).resolve().with_name(f"midway-{stored_format}.tar.gz")
os.chdir(tempfile.mkdtemp())
os.environ["REBUNDLE_CLUSTER"] = "cluster/cluster.json"


def rebundle(line, exits=0):
    done = subprocess.run([binary, *line.split()], capture_output=True, text=True, check=False)
    assert done.returncode == exits, done.stderr
    return done.stdout


def run(name, table, sql, options=""):
    Path(f"{name}.sql").write_text(f"{sql}\n")
    rebundle(f"run {name}.sql --into {table} --id {name} {options}")


def export(folder, first, end, n, chain=1, has_hashes=False):
    """Has a row in every tenth block."""
    blocks = range(first, end, 10)
    rows = {"block_number": blocks, "chain_id": [chain] * len(blocks), "n": [n] * len(blocks)}
    if has_hashes:
        rows["block_hash"] = [hashlib.sha256(f"{it} {n}".encode()).digest() for it in blocks]
    Path("files", folder).mkdir(parents=True)
    pq.write_table(pa.table(rows), f"files/{folder}/{first}_to_{end - 1}.parquet")


def shards(folder, column, value):
    """Nothing vouches for these."""
    Path("files", folder).mkdir()
    for part in range(3):
        blocks = range(part * 1000, part * 1000 + 1000)
        rows = {"block_number": blocks, column: [value(it) for it in blocks]}
        pq.write_table(pa.table(rows), f"files/{folder}/part-{part:05}.parquet")


for name, n in [("logs", 1), ("txs", 10)]:
    export(name, 0, 2000, n)
    export(f"{name}-forked", 1500, 2000, n * 2)
export("eth", 0, 2000, 1, has_hashes=True)
export("eth-forked", 500, 700, 2, has_hashes=True)
export("base", 0, 2000, 5, chain=8453, has_hashes=True)
export("base-later", 2000, 3000, 5, chain=8453, has_hashes=True)
shards("trades", "n", lambda block: block % 100)
shards("fees", "fee", lambda block: str(block + 10))

options = ["--dir", "cluster", "--workers", "1", "--slots", "2", "--retention", "36500d"]
up = subprocess.Popen([binary, "up", *options])
try:
    while not Path("cluster/cluster.json").exists():
        time.sleep(0.1)
    for name in ["logs", "txs", "eth", "base", "trades", "fees"]:
        rebundle(f"import {name} files/{name}")
    arm = "select block_number, n from"
    run("both", "both", f"{arm} eth union all {arm} base")
    run("tenfold", "tenfold", "select block_number, n * 10 as n from both")
    run(
        "joined",
        "joined",
        "select logs.block_number, logs.n + txs.n as n "
        "from logs join txs on logs.block_number = txs.block_number",
    )
    if stored_format >= 6:
        rebundle("import logs files/logs-forked --from-block 1500")

    paid = (
        "select trades.block_number, n from trades "
        "join fees on trades.block_number = fees.block_number"
    )
    run("paid", "paid", paid)
    if stored_format >= 8:
        rebundle("declare trades --complete")
        rebundle("declare fees --complete --decimal fee")
    # The fix commits two bundles, and fails on the last while its file is damaged.
    last = Path("files/trades/part-00002.parquet").read_bytes()
    sound = {}
    for path in Path("cluster/store").rglob("*"):
        with contextlib.suppress(FileNotFoundError, IsADirectoryError):
            if last in (content := path.read_bytes()):
                sound[path] = content
    for path, content in sound.items():
        path.write_bytes(content.replace(b"PAR1", b"PAR0"))
    shrinks = "--allow-shrink" if stored_format >= 2 else ""
    run("fix", "paid", f"{paid} where n > 0", f"--detach {shrinks}")
    rebundle("wait fix", exits=1)
    counts = json.loads(rebundle("status fix --json"))["counts"]
    assert counts["committed"] == 2, counts
    for path, content in sound.items():
        path.write_bytes(content)
finally:
    for process in [psutil.Process(up.pid), *psutil.Process(up.pid).children(recursive=True)]:
        process.kill()
with tarfile.open(archive, "w:gz") as tar:
    later = [*Path("files").glob("*-*"), *Path().glob("*.sql")]
    for path in ["cluster/up.json", "cluster/store", *later]:
        tar.add(path)
