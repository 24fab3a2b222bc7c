"""DuckDB's side of recipes.rs, run in the test's folder.

`compare FOLDER QUERY` requires the Parquet files in FOLDER to hold just the rows of QUERY.
`run STATEMENT` only runs it.
"""

import sys

import duckdb

VIEWS = {
    name: f"FROM read_parquet('chain/{name}/*.parquet', union_by_name = true)"
    for name in ("logs", "blocks", "transactions")
}
MACROS = [
    # DuckDB cannot slice bytes, nor read 256 bits.
    "word(data, n) AS unhex(substr(hex(data), 64 * n + 1, 64))",
    "address(word) AS unhex(substr(hex(word), 25))",
    "bytes(text) AS unhex(substr(text, 3))",
    (
        "number(word) AS list_sum("
        "[('0x' || substr(hex(word), 8 * i + 1, 8))::UBIGINT * 2.0::DOUBLE ** (224 - 32 * i)"
        " FOR i IN range(8)])"
    ),
]


def rows(relation: duckdb.DuckDBPyRelation) -> list[str]:
    """Doubles may differ in their last places."""
    return sorted(
        repr([f"{it:.12g}" if isinstance(it, float) else it for it in row])
        for row in relation.fetchall()
    )


def main(command: str, *arguments: str) -> None:
    database = duckdb.connect(config={"autoinstall_known_extensions": False})
    for name, query in VIEWS.items():
        database.execute(f"CREATE VIEW {name} AS {query}")
    for macro in MACROS:
        database.execute(f"CREATE MACRO {macro}")
    if command == "run":
        database.execute(*arguments)
        return
    folder, query = arguments
    files = database.read_parquet(f"{folder}/**/*.parquet")
    # Instants as microseconds, since DuckDB needs another package to give Python one.
    plain = [
        f"epoch_us({name})" if str(kind).startswith("TIMESTAMP") else name
        for name, kind in zip(files.columns, files.types, strict=True)
    ]
    found, expected = rows(files.project(", ".join(plain))), rows(database.sql(query))
    wrong = sorted(set(found) ^ set(expected))[:4]
    assert found == expected, f"{len(found)} rows for {len(expected)}; in only one: {wrong}"
    print(len(found))


if __name__ == "__main__":
    main(*sys.argv[1:])
