//! The quick set of generated queries. `scripts/fuzz` runs more, on new seeds.

use std::path::Path;
use std::process::Command;

/// Whether no answer was wrong, and the report.
fn fuzz(options: &str) -> (bool, String) {
    let binaries = Path::new(env!("CARGO_BIN_EXE_rebundle-fuzz")).parent().unwrap();
    assert!(binaries.join("rebundle").exists(), "build the tests of the whole workspace");
    let output = Command::new(rebundle_testkit::python())
        .args(["-B", concat!(env!("CARGO_MANIFEST_DIR"), "/generator/main.py"), "--binaries"])
        .arg(binaries)
        .args(options.split(' '))
        .output()
        .unwrap();
    let report = String::from_utf8([output.stdout, output.stderr].concat()).unwrap();
    (output.status.success(), report)
}

#[test]
fn generated_queries_get_duckdbs_answers() {
    let (right, report) = fuzz("--seed 1 --queries 1000 --jobs 4");
    assert!(right, "{report}");
}
