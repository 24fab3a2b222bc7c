"""Runs seeded loads on a cluster of real processes while its nodes fail, records every call, and
holds the record against the promises. journal/independent-check.md has the method.

    python testing/load/promises/run.py target/release/rebundle --seed 1 [--minio PATH]

It exits 1 if a promise is broken, and 2 if a load or a checker did not do its job. Either keeps the
record and the logs in the temporary folder. The seed fixes each client's choices, not the timing.
"""

import argparse
import os
import shutil
import signal
import subprocess
import sys
import tempfile
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import NamedTuple

import pipeline_forge
import projects_check
import pyarrow as pa
import record
import reruns_forge
from faults import Faults
from options import Options
from pipeline import Pipelines
from pipeline_check import PipelineCheck
from projects import Projects
from projects_check import ProjectsCheck
from reruns import Reruns
from reruns_check import RerunsCheck

IN_OWN_MOUNTS = "PROMISES_HAVE_OWN_MOUNTS"


class Load(NamedTuple):
    driver: type[Faults]
    check: type[record.Check]
    forgeries: Callable[[], Iterator[record.Forgery]]
    calm: float
    retention: int


RERUNS = Load(Reruns, RerunsCheck, reruns_forge.forgeries, calm=3, retention=20)
# A restore must come within the retention of its publish, whatever fails in between.
PROJECTS = Load(Projects, ProjectsCheck, projects_check.forgeries, calm=8, retention=60)
LOADS = {
    "reruns": RERUNS,
    "pages": RERUNS,
    "wide": RERUNS,
    "pipelines": Load(Pipelines, PipelineCheck, pipeline_forge.forgeries, calm=5, retention=15),
    "projects": PROJECTS,
    "stages": PROJECTS,
}


def judge(path: Path, forges: bool) -> int:
    entries = record.load(path)
    load = LOADS[entries[0]["load"]]
    check = load.check(entries)
    check.judge()
    code = check.report()
    return max(code, record.forge(check, load.forgeries())) if forges and not code else code


def play(options: Options, forges: bool, keeps: bool) -> int:
    name = f"{options.load}-{options.store}-{options.seed}"
    folder = Path(tempfile.mkdtemp(prefix=f"{name}-"))
    print(f"== {name}, in {folder}", flush=True)
    LOADS[options.load].driver(options, folder).play()
    code = judge(folder / "record.jsonl", forges)
    if not code and not keeps:
        shutil.rmtree(folder)
    return code


def enter_own_mounts() -> bool:
    """The disks that faults fill are tmpfs mounts, which only this process and its children see."""
    if IN_OWN_MOUNTS in os.environ:
        return True
    probe = ["unshare", "-m", "true"]
    if shutil.which("unshare") and subprocess.run(probe, check=False).returncode == 0:
        command = ["unshare", "-m", sys.executable, *sys.argv]
        os.execvpe("unshare", command, {**os.environ, IN_OWN_MOUNTS: "1"})
    print("full disks are left out, since this user cannot mount")
    return False


def main() -> int:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("binary", type=Path, nargs="?", help="the rebundle to test")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--minio", type=Path, help="use four nodes of this MinIO as the store")
    parser.add_argument("--loads", nargs="+", choices=LOADS, default=list(LOADS))
    parser.add_argument("--seconds", type=float, default=120, help="of faults, in each load")
    parser.add_argument("--faults", nargs="*", help="only these of faults.py, or none")
    parser.add_argument("--no-forging", action="store_true", help="do not test the checkers")
    parser.add_argument("--keep", action="store_true", help="keep records that pass, too")
    parser.add_argument("--check", type=Path, metavar="RECORD", help="only judge this record")
    args = parser.parse_args()
    if args.check:
        return judge(args.check, not args.no_forging)
    if not args.binary:
        parser.error("name the binary to test")
    has_own_mounts = enter_own_mounts()
    os.environ.update(AWS_EC2_METADATA_DISABLED="true", NO_PROXY="127.0.0.1")
    pa.set_cpu_count(2)
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    codes = []
    for name in args.loads:
        load = LOADS[name]
        options = Options(
            load=name,
            binary=str(args.binary.resolve()),
            minio=args.minio and str(args.minio.resolve()),
            seed=args.seed,
            seconds=args.seconds,
            faults=[it for it in load.driver.FAULTS if args.faults is None or it in args.faults],
            calm=load.calm,
            has_own_mounts=has_own_mounts,
            retention=load.retention,
        )
        codes.append(play(options, not args.no_forging, args.keep))
    return 1 if 1 in codes else max(codes)


if __name__ == "__main__":
    status = main()
    sys.stdout.flush()
    # A reader that a fault left waiting must not hold up the exit.
    os._exit(status)
