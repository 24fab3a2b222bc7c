"""Makes the cluster folder that `upgrades.rs` opens: python make.py RELEASED_BINARY format-N.tar.gz

Run it once for each stored format, with the release that introduced it. Never make an old one again.
The first `python3` on the path needs pyarrow.
"""

import hashlib
import json
import os
import signal
import subprocess
import sys
import tarfile
import tempfile
import time
from pathlib import Path

import psutil
import pyarrow as pa
import pyarrow.parquet as pq

binary, archive = (Path(arg).resolve() for arg in sys.argv[1:])
os.chdir(tempfile.mkdtemp())
os.environ["REBUNDLE_CLUSTER"] = "cluster/cluster.json"


def rebundle(line, exits=0):
    done = subprocess.run([binary, *line.split()], capture_output=True, text=True, check=False)
    assert done.returncode == exits, done.stderr
    return done.stdout


def until(condition):
    while not condition():
        time.sleep(0.1)


def unresolved(run):
    return json.loads(rebundle(f"status {run} --json"))["counts"]["unresolved"] == 4


Path("numbers").mkdir()
for bundle in range(4):
    first = bundle * 1000
    rows = {
        "block_number": range(first, first + 1000, 111),
        "n": range(bundle * 10, bundle * 10 + 10),
    }
    pq.write_table(pa.table(rows), f"numbers/{first}_to_{first + 999}.parquet")
for name, columns in {
    "double": "block_number, n * 2 as n",
    "triple": "block_number, n * 3 as n",
    "totals": "min(block_number) as block_number, sum(n) as n",
    "failing": "block_number, n * 9 + 0 / (n - 25) as n",
}.items():
    Path(f"{name}.sql").write_text(f"select {columns} from numbers\n")
Path("update.sql").write_text("select block_number, n * 2 as n from updated\n")
Path("typo.sql").write_text("select block_number, n from numbers where n = 0\n")

up = subprocess.Popen(
    [binary, *["up", "--dir", "cluster", "--workers", "1", "--slots", "2", "--retention", "36500d"]]
)
until(Path("cluster/cluster.json").exists)
rebundle("import numbers numbers")
rebundle("user add ann --write anns")
for table in ["retained", "undone"]:
    rebundle(f"run double.sql --into {table} --id {table}-1")
    rebundle(f"run triple.sql --into {table} --id {table}-2")
rebundle("rollback undone-2")
rebundle("run double.sql --into broken --id broken-1")
rebundle("run failing.sql --into broken --id broken-2", exits=1)

# Format 1's folder lacks these tables and their runs.
for table in ["updated", "published", "dropped", "guarded", "same"]:
    rebundle(f"run double.sql --into {table} --id {table}-1")
rebundle("run update.sql --into updated --id updated-2")
rebundle("run triple.sql --into staged --id staged")
rebundle("publish staged --as published")
rebundle("drop dropped")
rebundle("run double.sql --into same --id same-2")

# The folders of formats 1 to 4 lack these too. Nothing counts the parts of `labels`, which is sparse.
Path("labels").mkdir()
for part in range(4):
    blocks = [part * 1000 + offset for offset in (111, 444, 888)]
    words = [hashlib.sha256(str(block).encode()).digest() for block in blocks]
    words = [
        bytes([first]) + word[1:] for first, word in zip((0x40, 0xC0, 0x50), words, strict=True)
    ]
    rows = {"block_number": blocks, "bonus": [100, 200, 300], "word": words}
    pq.write_table(pa.table(rows), f"labels/part-{part:05}.parquet")
for name, text in {
    "join": "select numbers.block_number, n + coalesce(bonus, 0) as n from numbers "
    "left join labels on numbers.block_number = labels.block_number",
    "add": "select block_number, n + 1 as n from repaired",
    "copy": "select block_number, n + 1 as n from original",
    "draft": "select block_number, n + 1 as n from joined",
    "rank": "select block_number, row_number() over (partition by block_number / 1000 "
    "order by hex(word)) as n from labels",  # Format 5 has the bare `word`.
}.items():
    Path(f"{name}.sql").write_text(f"{text}\n")
Path("fivefold.py").write_text(
    "import pyarrow.compute as pc\n\n\ndef transform(batch):\n"
    "    return batch.set_column(1, 'n', pc.multiply(batch['n'], 5))\n"
)
rebundle("import labels labels")
rebundle("run join.sql --into joined --id joined")
rebundle("run draft.sql --into draft --id draft")
rebundle("run double.sql --into repaired --id repaired-1")
rebundle("run add.sql --into repaired --id repaired-2")
rebundle("redo repaired-2 --into repaired --blocks 0:1000 --repair --id repair")
rebundle("run double.sql --into original --id original")
rebundle("run copy.sql --into copy --id copy")
rebundle("publish copy --as original")


def export(name, first, end, fork):
    """Has a row in every hundredth block. Its `n` is 1, or `fork` from block 2500 on."""
    blocks = range(first, end, 100)
    forks = [fork if block >= 2500 else 1 for block in blocks]
    hashes = [hashlib.sha256(f"{it}".encode()).digest() for it in zip(blocks, forks, strict=True)]
    kinds = [block // 100 % 2 for block in blocks]
    rows = {"block_number": blocks, "block_hash": hashes, "kind": kinds, "n": forks}
    Path(name).mkdir()
    pq.write_table(pa.table(rows), f"{name}/{first}_to_{end - 1}.parquet")
    return name


# The folders of formats 1 to 5 lack these. They are refreshed after an append, but not after a reorg.
Path("kinds.csv").write_text("kind,weight\n0,10\n1,20\n")
rebundle("import kinds kinds.csv --lookup")
rebundle(f"import chain {export('monday', 0, 2000, 1)}")
for run, table, text in [
    (
        "weighed",
        "weighed",
        "select block_number, n * weight as n from chain join kinds using (kind)",
    ),
    ("total", "total", "select n, count(*) as blocks from weighed group by n"),
    ("patched-1", "patched", "select block_number, n from chain"),
    ("patched-2", "patched", "select block_number, n + 100 as n from patched"),
    ("bounded-1", "bounded --blocks 0:2000", "select block_number, n from chain"),
    ("bounded-2", "bounded", "select block_number, n + 100 as n from bounded"),
]:
    Path(f"{run}.sql").write_text(f"{text}\n")
    rebundle(f"run {run}.sql --into {table} --id {run}")
rebundle(f"import chain {export('tuesday', 2000, 3000, 1)} --append")
rebundle("refresh chain --downstream")
rebundle(f"import chain {export('wednesday', 2500, 4000, 2)} --from-block 2500")

# These runs commit three bundles, and fail on the last while its files are damaged.
last = [
    Path(name).read_bytes()
    for name in ["numbers/3000_to_3999.parquet", "labels/part-00003.parquet"]
]
stored = [path for path in Path("cluster/store").rglob("*") if path.is_file()]
sound = {path: path.read_bytes() for path in stored if any(it in path.read_bytes() for it in last)}
for path, content in sound.items():
    path.write_bytes(content.replace(b"PAR1", b"PAR0"))
halves = {
    "half": "triple.sql",
    "python": "fivefold.py --from numbers",
    "ranked": "rank.sql --per-bundle",
}
for run, function in halves.items():
    rebundle(f"run {function} --into {run} --id {run} --detach")
for run in halves:
    rebundle(f"wait {run}", exits=1)
    assert json.loads(rebundle(f"status {run} --json"))["counts"]["committed"] == 3
for path, content in sound.items():
    path.write_bytes(content)

(worker,) = (
    node["pid"] for node in json.loads(rebundle("nodes --json")) if node["role"] == "worker"
)
os.kill(worker, signal.SIGSTOP)
for function, run in [
    ("triple.sql", "cancelled"),
    ("totals.sql --per-bundle", "totals"),
    ("typo.sql", "guarded"),
]:
    rebundle(f"run {function} --into {run} --id {run} --detach")
    rebundle(f"cancel {run}")
    rebundle(f"wait {run}", exits=1)
os.kill(worker, signal.SIGCONT)

for fault, run in [("--drop-reply", "unanswered"), ("--drop-request", "unheard")]:
    rebundle(f"faults {fault} 1")
    rebundle(f"run double.sql --into {run} --id {run} --detach")
    until(lambda run=run: unresolved(run))
rebundle("refresh total --detach")
until(
    lambda: any(
        run["table"] == "weighed" and run["counts"]["unresolved"] == 2
        for run in json.loads(rebundle("runs --json"))
    )
)
os.kill(worker, signal.SIGSTOP)
rebundle("resume half")

for process in [psutil.Process(up.pid), *psutil.Process(up.pid).children(recursive=True)]:
    process.kill()
with tarfile.open(archive, "w:gz") as tar:
    for path in ["cluster/up.json", "cluster/store", "ann.json", *Path().glob("*.sql")]:
        tar.add(path)
