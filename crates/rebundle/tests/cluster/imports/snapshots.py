"""Writes an Iceberg or Delta table, and prints its address and the rows that its writer reads.

Usage: python -c SCRIPT SCENE FOLDER_OR_URL, beside `cluster/cluster.json`
"""

import base64
import datetime as dt
import json
import os
import struct
import sys
import uuid
import zlib
from pathlib import Path

import pyarrow as pa
import pyarrow.parquet as pq

scene, root = sys.argv[1:]
store = json.loads(Path("cluster/cluster.json").read_text())["store"]
os.environ.update(AWS_EC2_METADATA_DISABLED="true", AWS_REGION=store["region"])


def rows(start, end):
    """Each block has rows in two partitions, and no column is a key."""
    numbers = range(start * 2, end * 2)
    return pa.table(
        {
            "block_number": [n // 2 for n in numbers],
            "n": numbers,
            "m": [-n for n in numbers],
            "pool": [["0xab", "a b/c%", None][n % 3] for n in numbers],
            "day": [dt.date(2026, 1, 1 + n // 2000) for n in numbers],
        }
    )


def with_calls():
    return rows(0, 1000).append_column("calls", [[[{"gas": n, "depth": 1}] for n in range(2000)]])


def catalog():
    from pyiceberg.catalog.sql import SqlCatalog

    options = {
        "s3.endpoint": store["endpoint"],
        "s3.region": store["region"],
        "s3.access-key-id": store["access_key"],
        "s3.secret-access-key": store["secret_key"],
    }
    found = SqlCatalog("lake", uri="sqlite:///lake.db", warehouse=root, **options)
    found.create_namespace_if_not_exists("raw")
    return found


def scanned(table):
    return table.metadata_location, table.scan().to_arrow()


def iceberg():
    table = catalog().create_table("raw.t", rows(0, 2).schema)
    table.append(rows(0, 500))
    with table.update_spec() as spec:
        spec.add_identity("day")
    table.append(rows(500, 1500))
    table.append(rows(1500, 2000))
    table.delete("n in (5, 2501)")
    last_day = "day = '2026-01-02'"
    table.overwrite(table.scan(last_day).to_arrow(), last_day)
    return scanned(table)


def iceberg_swapped():
    table = catalog().load_table("raw.t")
    for old, new in [("n", "x"), ("m", "n"), ("x", "m")]:
        table.update_schema().rename_column(old, new).commit()
    return scanned(table)


def iceberg_with_a_new_pool():
    from pyiceberg.types import StringType

    table = catalog().load_table("raw.t")
    table.update_schema().delete_column("pool").commit()
    table.update_schema().add_column("pool", StringType()).commit()
    table.append(rows(2000, 3000))
    return scanned(table)


def iceberg_of_added_files():
    table = catalog().create_table("raw.added", rows(0, 2).schema, properties={"format-version": 1})
    pq.write_table(rows(0, 1000), f"{root}/plain.parquet")
    table.add_files([f"{root}/plain.parquet"])
    table.update_schema().rename_column("m", "minus").commit()
    return scanned(table)


def iceberg_nested():
    table = catalog().create_table("raw.nested", with_calls().schema)
    table.append(with_calls())
    table.update_schema().rename_column("calls.element.gas", "fee").commit()
    return scanned(table)


def iceberg_nested_and_dropped():
    table = catalog().load_table("raw.nested")
    table.update_schema().delete_column("calls.element.fee").commit()
    return scanned(table)


def list_file(table, data, content, *partition):
    """pyiceberg writes no such files by itself."""
    from pyiceberg.manifest import DataFile, DataFileContent, FileFormat
    from pyiceberg.typedef import Record

    path = Path(f"{root}/{content}.parquet")
    pq.write_table(data, path)
    file = DataFile.from_args(
        content=DataFileContent[content],
        file_path=str(path),
        file_format=FileFormat.PARQUET,
        partition=Record(*partition),
        record_count=len(data),
        file_size_in_bytes=path.stat().st_size,
    )
    file.spec_id = table.spec().spec_id
    with table.transaction() as change, change.update_snapshot().fast_append() as snapshot:
        snapshot.append_data_file(file)


def iceberg_from_hive():
    table = catalog().load_table("raw.added")
    table.update_spec().add_identity("pool").commit()
    list_file(table, rows(1000, 2000).drop_columns("pool"), "DATA", "0xab")
    return scanned(table)


def iceberg_equality_deletes():
    table = catalog().create_table("raw.equal", rows(0, 2).schema)
    table.append(rows(0, 10))
    list_file(table, rows(0, 2), "EQUALITY_DELETES")
    return table.metadata_location, pa.table({})


def clickhouse():
    from chdb.session import Session

    engine = f"IcebergLocal('{root}/')"
    if root.startswith("s3://"):
        url = f"{store['endpoint']}/{root.removeprefix('s3://')}/"
        engine = f"IcebergS3('{url}', '{store['access_key']}', '{store['secret_key']}')"
    insert = "INSERT INTO t SELECT intDiv(number, 2), number, ['0xab', 'b'][1 + number % 2] FROM"
    session, columns = Session(), "block_number Int64, m Int64, pool String"
    for statement in [
        "SET allow_experimental_insert_into_iceberg = 1, max_threads = 2",
        f"CREATE TABLE t ({columns}) ENGINE = {engine} PARTITION BY pool",
        f"{insert} numbers(2000)",
        "ALTER TABLE t DELETE WHERE m % 10 = 3",
        f"{insert} numbers(2000, 2000)",
        "ALTER TABLE t UPDATE m = -7 WHERE m = 4",
        "ALTER TABLE t UPDATE m = -8 WHERE m = -7",
        "ALTER TABLE t RENAME COLUMN m TO n",
    ]:
        session.query(statement)
    return f"{root}/metadata/v7.metadata.json", session.query("SELECT * FROM t", "ArrowTable")


def delta_rows():
    from deltalake import DeltaTable, QueryBuilder

    query = QueryBuilder().register("t", DeltaTable(root)).execute("SELECT * FROM t")
    return root, pa.table(query.read_all())


def log(version):
    return Path(f"{root}/_delta_log/{version:020}.json")


def logged(version, kind):
    actions = map(json.loads, log(version).read_text().splitlines())
    return next(action[kind] for action in actions if kind in action)


def commit(version, *actions):
    log(version).write_text("\n".join(map(json.dumps, actions)))


def delta():
    from deltalake import DeltaTable, write_deltalake

    for start in [0, 500, 1000]:
        write_deltalake(root, rows(start, start + 500), mode="append", partition_by=["day", "pool"])
    table = DeltaTable(root)
    table.delete("n % 10 = 3")
    table.optimize.compact()
    table.create_checkpoint()
    for version in range(table.version()):
        log(version).unlink()
    write_deltalake(root, rows(1500, 2000), mode="append")
    return delta_rows()


def delta_with_fewer_rows():
    from deltalake import DeltaTable

    DeltaTable(root).delete("n = 6")
    return delta_rows()


def delta_renamed(mode="name"):
    from deltalake import write_deltalake

    mapped = {"delta.columnMapping.mode": mode}
    write_deltalake(root, with_calls(), partition_by=["pool"], configuration=mapped)
    metadata = logged(0, "metaData")
    metadata["schemaString"] = metadata["schemaString"].replace('"m"', '"minus"')
    commit(1, {"metaData": metadata})
    return delta_rows()


def delta_renamed_by_id():
    return delta_renamed("id")


def taken_checkpoint(table):
    """Makes a checkpoint, and takes it and all earlier commits out of the log."""
    table.create_checkpoint()
    path = log(table.version()).with_suffix(".checkpoint.parquet")
    actions = pq.read_table(path)
    for other in set(path.parent.iterdir()) - {log(table.version())}:
        other.unlink()
    return path.with_suffix(""), actions


def delta_checkpoint_in_parts():
    from deltalake import DeltaTable

    delta()
    stem, actions = taken_checkpoint(DeltaTable(root))
    for part, count, some in [(1, 2, actions[:5]), (2, 2, actions[5:]), (1, 3, actions[:1])]:
        pq.write_table(some, f"{stem}.{part:010}.{count:010}.parquet")
    return delta_rows()


def delta_checkpoint_with_a_sidecar():
    from deltalake import DeltaTable, TableFeatures

    delta()
    table = DeltaTable(root)
    table.alter.add_feature(TableFeatures.V2Checkpoint, allow_protocol_versions_increase=True)
    stem, actions = taken_checkpoint(table)
    path = stem.parent / "_sidecars" / f"{uuid.uuid4()}.parquet"
    path.parent.mkdir()
    pq.write_table(actions.select(["add", "remove"]), path)
    sidecar = {"path": path.name, "sizeInBytes": path.stat().st_size, "modificationTime": 0}
    rest = [it for it in actions.to_pylist() if not (it["add"] or it["remove"])]
    rest = pa.Table.from_pylist([*rest, {"sidecar": sidecar}], actions.schema)
    pq.write_table(rest, f"{stem}.{uuid.uuid4()}.parquet")
    return delta_rows()


def z85(data):
    digits, lower = "0123456789", "abcdefghijklmnopqrstuvwxyz"
    theirs = f"{digits}{lower.upper()}{lower}!#$%&()*+-;<=>?@^_`{{|}}~"
    ours = f"{digits}{lower}{lower.upper()}.-:+=^!/*?&<>()[]{{}}@%$#"
    return base64.b85encode(data, pad=True).decode().translate(str.maketrans(theirs, ours))


def delta_deletion_vectors():
    """deltalake reads these, but writes none."""
    from deltalake import write_deltalake
    from pyroaring import BitMap64

    enabled = {"delta.enableDeletionVectors": "true"}
    for start in [0, 1000, 2000]:
        data = rows(start, start + 1000)
        write_deltalake(root, data, mode="append", partition_by=["day"], configuration=enabled)
    bitmap, name = struct.pack("<I", 1681511377) + BitMap64([0, 7, 1999]).serialize(), uuid.uuid4()
    framed = struct.pack(">BI", 1, len(bitmap)) + bitmap + struct.pack(">I", zlib.crc32(bitmap))
    Path(f"{root}/deletion_vector_{name}.bin").write_bytes(framed)
    in_a_file = {"storageType": "u", "pathOrInlineDv": z85(name.bytes), "offset": 1}
    inline = {"storageType": "i", "pathOrInlineDv": z85(bitmap)}
    for version, vector in enumerate([in_a_file, inline]):
        add = logged(version, "add")
        add["deletionVector"] = vector | {"sizeInBytes": len(bitmap), "cardinality": 3}
        commit(3 + version, {"add": add}, {"remove": {"path": add["path"], "dataChange": True}})
    return delta_rows()


def iceberg_with_a_lone_value(column, partition):
    data = pa.table({"block_number": [0], "chain-name": ["base"], "at": [{"day": "1", "n": 1}]})
    table = catalog().create_table(f"raw.{scene}", data.schema)
    pq.write_table(data, f"{root}/{scene}.parquet")
    table.add_files([f"{root}/{scene}.parquet"])
    table.update_spec().add_field(column, "identity", partition).commit()
    list_file(table, pa.table({"block_number": [1], "at": [{"n": 1}]}), "DATA", "x")
    return table.metadata_location, pa.table({})


def iceberg_escaped_partition():
    return iceberg_with_a_lone_value("chain-name", "chain-name")


def iceberg_nested_partition():
    return iceberg_with_a_lone_value("at.day", "day")


def iceberg_words():
    data = pa.table(
        {"block_number": [0], "wei": pa.array([(5).to_bytes(32, "little")], pa.binary(32))}
    )
    table = catalog().create_table(
        "raw.words", data.schema, root, properties={"write.data.path": root}
    )
    table.append(data)
    return table.metadata_location, pa.table({})


def iceberg_words_renamed():
    table = catalog().load_table("raw.words")
    table.update_schema().rename_column("wei", "amount").commit()
    return table.metadata_location, pa.table({})


def iceberg_words_compacted():
    table = catalog().load_table("raw.words")
    table.update_schema().rename_column("amount", "paid").commit()
    table.overwrite(table.scan().to_arrow())
    return table.metadata_location, pa.table({})


def delta_with_a_far_time():
    from deltalake import write_deltalake
    from pyroaring import BitMap64

    times = [dt.datetime(9999, 12, 31, tzinfo=dt.UTC)] * 2
    data = pa.table({"block_number": [0, 1], "until": times})
    write_deltalake(root, data, configuration={"delta.enableDeletionVectors": "true"})
    add, bitmap = logged(0, "add"), struct.pack("<I", 1681511377) + BitMap64([0]).serialize()
    pq.write_table(data, path := Path(root, add["path"]), flavor="spark", store_schema=False)
    vector = {
        "storageType": "i",
        "pathOrInlineDv": z85(bitmap),
        "sizeInBytes": len(bitmap),
        "cardinality": 1,
    }
    commit(1, {"add": add | {"size": path.stat().st_size, "deletionVector": vector}})
    return root, pa.table({})


def iceberg_promoted():
    from pyiceberg.types import DoubleType, LongType

    types = {"block_number": pa.int64(), "n": pa.int32(), "fee": pa.struct({"price": pa.float32()})}
    data = pa.table([[0], [2**30], [{"price": 2.0**24 - 1}]], schema=pa.schema(types))
    table = catalog().create_table("raw.promoted", data.schema)
    table.append(data)
    with table.update_schema() as schema:
        schema.update_column("n", LongType()).update_column("fee.price", DoubleType())
        schema.move_first("n").add_column("later", LongType())
    return scanned(table)


def delta_with_int96():
    """Spark stores a time so, without its zone."""
    from deltalake import write_deltalake

    times = [dt.datetime(2026, 1, 1, 12, tzinfo=dt.UTC)] * 2
    data = pa.table({"block_number": [0, 1], "pool": ["a", "b"], "n": [0, 1], "at": times})
    write_deltalake(root, data, partition_by=["pool"])
    add = logged(0, "add")
    path = Path(root, add["path"])
    pq.write_table(pq.ParquetFile(path).read(), path, flavor="spark", store_schema=False)
    commit(1, {"add": add | {"size": path.stat().st_size}})
    return root, data


def iceberg_with_odd_metadata():
    """Each step leaves metadata that is sound, though some writers would refuse to make it."""
    from pyiceberg.types import DoubleType, LongType

    before_1970 = dt.datetime(1969, 12, 31, 23, 59, 59, 999000, dt.UTC)
    data = pa.table({"block_number": [0], "pool": ["a"], "réseau": ["b"], "at": [before_1970]})
    table = catalog().create_table("raw.odd", data.schema, properties={"format-version": 1})
    table.update_spec().add_identity("pool").commit()
    table.append(data)
    table.update_spec().remove_field("pool").commit()
    table.update_spec().add_identity("réseau").add_identity("at").commit()
    only_block = pa.field("block_number", pa.int64(), metadata={"PARQUET:field_id": "1"})
    list_file(table, pa.table([[1]], schema=pa.schema([only_block])), "DATA", None, "c", -2000)
    table.update_schema().delete_column("pool").commit()
    with table.update_schema() as schema:
        schema.add_column("kind", LongType(), default_value=1)
        schema.add_column("fee", DoubleType(), default_value=0.5)
    return table.metadata_location, pa.table({})


def iceberg_with_bare_manifests():
    """Their headers have Avro's own keys, and neither the table's schema nor its partitions."""
    location, data = iceberg()
    for path in Path(root).rglob("*-m*.avro"):
        content = path.read_bytes().replace(b"\x0cschema", b"\x0cunused", 1)
        path.write_bytes(content.replace(b"partition-spec", b"something-else"))
    return location, data


def iceberg_emptied():
    table = catalog().load_table("raw.t")
    table.delete()
    return scanned(table)


def delta_emptied():
    from deltalake import DeltaTable

    DeltaTable(root).delete()
    return root, pa.table({})


def delta_of_a_pipeline():
    """Its first commit has no schema yet."""
    from deltalake import write_deltalake

    write_deltalake(root, rows(0, 1000))
    protocol, metadata, add = (logged(0, kind) for kind in ["protocol", "metaData", "add"])
    early = {key: value for key, value in metadata.items() if key != "schemaString"}
    commit(0, {"protocol": protocol}, {"metaData": early})
    commit(1, {"protocol": protocol}, {"metaData": metadata}, {"add": add})
    return delta_rows()


def delta_written_in_paris():
    """Spark logs a partition's time in the zone of its session."""
    from deltalake import write_deltalake

    data = pa.table({"block_number": [0], "at": [dt.datetime(2026, 1, 1, 12, tzinfo=dt.UTC)]})
    write_deltalake(root, data, partition_by=["at"])
    commit(1, {"add": logged(0, "add") | {"partitionValues": {"at": "2026-01-01 13:00:00"}}})
    return root, pa.table({})


def delta_with_recorded_zones():
    """Noon in UTC, as Spark logs it in each zone. With legacy dates, its footers name the zone."""
    from deltalake import write_deltalake

    data = pa.table({"block_number": [0], "at": [dt.datetime(2026, 7, 1, 12, tzinfo=dt.UTC)]})
    write_deltalake(root, data, partition_by=["at"])
    times = [
        ("Europe/Paris", " 14:00:00"),
        ("Europe/Paris", "T12:00:00.000000Z"),
        ("GMT+08:00", " 20:00:00.000000"),
        ("UTC-3", " 09:00:00"),
        ("Etc/UTC", " 12:00:00"),
        ("Z", " 12:00:00"),
    ]
    for block, (zone, time) in enumerate(times, 1):
        path = Path(root, f"{block}.parquet")
        footer = {"org.apache.spark.timeZone": zone}
        pq.write_table(pa.table({"block_number": [block]}, metadata=footer), path)
        add = {"path": path.name, "size": path.stat().st_size}
        commit(block, {"add": add | {"partitionValues": {"at": f"2026-07-01{time}"}}})
    return root, pa.table({})


def delta_with_long_names():
    """All of its files' projections have over 128 MiB, as those of 42,000 wide files do."""
    names = ["block_number", *(f"c{it}" + "x" * 10_000 for it in range(30))]
    stored = [f"col-{it}" for it in range(len(names))]
    fields = [
        {"name": name, "type": "long", "metadata": {"delta.columnMapping.physicalName": own}}
        for name, own in zip(names, stored, strict=True)
    ]
    metadata = {
        "schemaString": json.dumps({"fields": fields}),
        "partitionColumns": [],
        "configuration": {"delta.columnMapping.mode": "name"},
    }
    log(0).parent.mkdir(parents=True)
    added = []
    for block in range(0, 46_000, 100):
        path = Path(root, f"{uuid.UUID(int=block)}.parquet")
        pq.write_table(pa.table([[block]] * len(stored), names=stored), path)
        added.append({"add": {"path": path.name, "size": path.stat().st_size}})
    commit(0, {"protocol": {"minReaderVersion": 2}}, {"metaData": metadata}, *added)
    return root, pa.table({})


location, table = globals()[scene]()
print(json.dumps([location, sorted(table.to_pylist(), key=lambda it: it.get("n"))], default=str))
