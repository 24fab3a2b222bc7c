//! A source's export reads in one way, however its files differ.

use std::fs;
use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray, BinaryArray, FixedSizeBinaryArray, Int64Array, RecordBatch};
use rebundle_testkit::{Cluster, read_parquet, write_parquet};

fn append(cluster: &Cluster, writer: &str, columns: &[(&str, ArrayRef)], options: &str) {
    let batch = RecordBatch::try_from_iter(columns.to_vec()).unwrap();
    write_parquet(&cluster.path("in.parquet"), &batch);
    let (mut bytes, own) = (fs::read(cluster.path("in.parquet")).unwrap(), b"parquet-rs");
    let at = bytes.windows(own.len()).rposition(|it| it == own).unwrap();
    bytes[at..][..writer.len()].copy_from_slice(writer.as_bytes());
    cluster.write("in.parquet", bytes);
    cluster.ok(&format!("import k in.parquet --lookup --append {options}"));
}

/// It, little-endian, and a null.
fn backward(value: u8, width: usize) -> ArrayRef {
    let values = [Some([vec![value], vec![0; width - 1]].concat()), None].into_iter();
    Arc::new(FixedSizeBinaryArray::try_from_sparse_iter_with_size(values, width as i32).unwrap())
}

fn ids(first: i64) -> ArrayRef {
    Arc::new(Int64Array::from(vec![first, first + 1]))
}

fn exported(cluster: &Cluster) -> Vec<ArrayRef> {
    let _ = fs::remove_dir_all(cluster.path("out"));
    cluster.ok("export k out");
    read_parquet(&cluster.path("out")).iter().map(|it| it["wei"].clone()).collect()
}

#[test]
fn a_little_endian_column_is_exported_as_it_is_stored() {
    let (cluster, option) = (Cluster::start(""), "--little-endian wei");
    append(&cluster, "ClickHouse", &[("id", ids(0)), ("wei", backward(5, 32))], option);
    assert_eq!(exported(&cluster), [backward(5, 32)]);
    let wider = [("id", ids(2)), ("wei", backward(6, 32)), ("gas", ids(0))];
    append(&cluster, "ClickHouse", &wider, option);
    assert_eq!(exported(&cluster), [backward(5, 32), backward(6, 32)]);

    cluster.run("import again out --lookup").exits(2).says(option);
    cluster.ok(&format!("import again out --lookup {option}"));
    let sql = "select uint256_to_text(wei) w from again where wei is not null order by id";
    assert_eq!(cluster.ok(&format!("query --csv '{sql}'")).stdout, "w\n5\n6\n");

    append(&cluster, "ClickHouse", &[("id", ids(4)), ("wei", backward(7, 16))], option);
    assert_eq!(exported(&cluster).len(), 3);
    cluster.ok("drop again");
    cluster.ok("import again out --lookup");
    assert_eq!(cluster.ok(&format!("query --csv '{sql}'")).stdout, "w\n5\n6\n7\n");
}

#[test]
fn fixed_and_variable_bytes_are_exported_as_one_type() {
    let cluster = Cluster::start("");
    append(&cluster, "any", &[("id", ids(0)), ("wei", backward(5, 32))], "");
    let variable: ArrayRef = Arc::new(BinaryArray::from_vec(vec![b"\x01", b""]));
    append(&cluster, "any", &[("id", ids(2)), ("wei", variable.clone())], "");
    let files = exported(&cluster);
    assert_eq!(files[0].data_type(), variable.data_type());
    assert_eq!(files[0].as_binary::<i32>().value(0).len(), 32);
    assert_eq!(&files[1], &variable);
}
