//! Pages that Hadoop's LZ4 has cut into several chunks, as it does with Spark's large ones.

use rebundle_testkit::{Cluster, python_script};

/// The page's three zeros and its 5 are a chunk each. It keeps its length, so only the codec changes.
const WRITE: &str = r#"
import pathlib, sys, pyarrow as pa, pyarrow.parquet as pq
path, five = pathlib.Path(sys.argv[1]), (5).to_bytes(8, "little")
rows = pa.table([[0, 0, 0, 5]], schema=pa.schema([pa.field("block_number", pa.int64(), False)]))
pq.write_table(rows, path, compression="none", use_dictionary=False)
chunks = [b"\x1d\0\x01\0\x60" + bytes(6), b"\x80" + five]
page = (32).to_bytes(4, "big") + b"".join(len(it).to_bytes(4, "big") + it for it in chunks)
content = path.read_bytes()
for old, new in [(bytes(24) + five, page), (b"block_number\x15\0", b"block_number\x15\x0a")]:
    assert content.count(old) == 1
    content = content.replace(old, new)
path.write_bytes(content)
"#;

fn imported() -> Cluster {
    let cluster = Cluster::start("");
    assert!(python_script(WRITE).arg(cluster.path("a.parquet")).status().unwrap().success());
    cluster.ok("import t a.parquet");
    cluster
}

#[test]
fn a_page_of_several_chunks_is_read() {
    let rows = imported().ok("query --csv 'select * from t order by 1'").stdout;
    assert_eq!(rows, "block_number\n0\n0\n0\n5\n");
}

#[test]
fn a_reorg_cuts_a_file_with_a_page_of_several_chunks() {
    let cluster = imported();
    std::fs::create_dir(cluster.path("nothing")).unwrap();
    cluster.ok("import t nothing --from-block 5");
    assert_eq!(cluster.ok("query --csv 'select * from t'").stdout, "block_number\n0\n0\n0\n");
}
