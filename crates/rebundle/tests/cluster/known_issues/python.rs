use rebundle_testkit::{Cluster, Shell, python};

use crate::add_numbers;
use crate::python::{SCHEMA, run, with_python};

#[test]
#[should_panic(expected = "known issue")]
fn a_zone_that_the_functions_own_conversion_drops_is_noticed() {
    let cluster = with_python("", 1);
    let code = "import duckdb
def transform_bundle(numbers):
    return duckdb.sql(\"SELECT 0 AS block_number, '12:00:00+05'::TIMETZ AS x\").to_arrow_table()";
    let output = run(&cluster, "t", code, "");
    if output.code == 0 {
        assert_eq!(cluster.rows("t", &["x"]), [["07:00:00"]], "known issue: the zone is lost");
    }
}

#[test]
#[should_panic(expected = "known issue")]
fn files_that_are_filled_through_a_mapping_count_on_a_ram_disk() {
    let scratch = tempfile::tempdir_in("/dev/shm").unwrap();
    let shell = Shell::default()
        .env("REBUNDLE_WORKER__SLOT_SCRATCH", "32MiB")
        .env("REBUNDLE_WORKER__SCRATCH", scratch.path());
    let cluster = add_numbers(Cluster::start_in(shell, &format!("--python {}", python())), 1);
    // Only the first page of each file stays mapped, and then its name and descriptor go.
    let code = format!(
        "import ctypes, mmap, tempfile
{SCHEMA}def transform_bundle(numbers):
    for _ in range(12):
        with tempfile.TemporaryFile(buffering=0) as f:
            f.truncate(4 << 20)
            with mmap.mmap(f.fileno(), 0) as whole: whole.write(bytes(4 << 20))
            ctypes.CDLL(None).mmap(None, 4096, 1, 1, f.fileno(), None)
    time.sleep(2)
    return numbers"
    );
    assert_ne!(run(&cluster, "t", &code, "").code, 0, "known issue: it held 48 MiB");
}
