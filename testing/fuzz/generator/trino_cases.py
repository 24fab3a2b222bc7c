"""Records Trino's answers to the cases in crates/trino/tests.

A case is a line, and the indented ones after it. `TABLES` gives the `WITH` of the cases that follow.
`SELECT` starts a query. Any other case is an expression over the table `t`, whose first column is `n`.
A case may end in `-- ordered`, in `-- near`, or in `-- invalid` if Trino must refuse it.
"""

import hashlib
import json
import re
import sys
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path
from typing import Any

from trino_server import Trino, TrinoError, started

FOLDER = Path(__file__).parents[3] / "crates/trino/tests/trino"
Record = dict[str, Any]
# The case is at fault, and not a value.
MISTAKES = re.compile("SYNTAX|NOT_FOUND|MISMATCH|AMBIGUOUS|NOT_SUPPORTED|NOT_AGGREGATE|LITERAL")


def answer(trino: Trino, tables: str, sql: str) -> Record:
    try:
        return {"sql": sql, "rows": trino.rows(f"{tables} {sql}")}
    except TrinoError as error:
        if MISTAKES.search(str(error).split(":")[0]) and not sql.endswith("-- invalid"):
            print(f"{sql}\n    {error}", file=sys.stderr)
        return {"sql": sql, "error": str(error)}


def records(trino: Trino, case: tuple[str, str]) -> list[Record]:
    tables, text = case
    ask = partial(answer, trino, tables)
    if text.startswith("TABLES"):
        return [{"with": tables}]
    if text.startswith("SELECT"):
        return [ask(text)]
    expr, dashes, note = text.partition(" -- ")
    note = dashes + note
    typed = f"regexp_replace(typeof({expr}), 'varchar[(][0-9]+[)]', 'varchar')"
    plain = ask(f"SELECT n, {expr}, lower({typed}) FROM t{note}")
    if note.endswith("invalid"):
        return [plain]
    # Under `TRY`, no part is left to the default dialect.
    tried = ask(f"SELECT n, TRY({expr}) FROM t{note}")
    if "rows" in plain:
        return [plain, tried]
    if "rows" not in tried:
        raise SystemExit(f"no row has an answer: {tried}")
    passing = ", ".join(["0", *(n for n, value in tried["rows"] if value is not None)])
    rest = ask(f"SELECT n, {expr}, lower({typed}) FROM t WHERE n IN ({passing}){note}")
    return [plain, tried, rest]


def record(trino: Trino, path: Path) -> None:
    cases, tables = [], ""
    for text in re.sub(r"\n +", " ", path.read_text()).splitlines():
        if text.startswith("TABLES"):
            tables = text.replace("TABLES", "WITH", 1)
        if text and not text.startswith("--"):
            cases.append((tables, text))
    with ThreadPoolExecutor(3) as pool:
        answers = [it for some in pool.map(partial(records, trino), cases) for it in some]
    head = {"sha256": hashlib.sha256(path.read_bytes()).hexdigest()}
    lines = [json.dumps(it, ensure_ascii=False, separators=(",", ":")) for it in [head, *answers]]
    (FOLDER / "answers" / f"{path.stem}.jsonl").write_text("\n".join(lines) + "\n")


if __name__ == "__main__":
    with started() as server:
        for file in sorted(FOLDER.glob("cases/*.sql")):
            if file.stem in sys.argv[1:] or len(sys.argv) == 1:
                record(server, file)
