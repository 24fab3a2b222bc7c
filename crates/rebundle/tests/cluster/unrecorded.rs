//! What 0.2.0 did not record of its imports is not guessed. `formats/make_unrecorded.py` made the folder.

use rebundle_testkit::{Cluster, python};

use crate::imports::{upload_folder, write_query};
use crate::upgrades::unpack;

fn upgraded_twice() -> Cluster {
    Cluster::start_in(unpack("unrecorded"), &format!("--python {}", python()))
}

#[test]
fn python_gets_no_rows_in_an_unknown_order() {
    let cluster = upgraded_twice();
    let code = "import pyarrow as pa\ndef transform(b):\n    return b.set_column(1, 'n', pa.array([n - at for at, n in enumerate(b['n'].to_pylist())]))\n";
    cluster.write("f.py", code);
    cluster.run("run f.py --from shards --into t").exits(2).says("block 500").says("ORDER BY");
    cluster.write("sorted.py", format!("SOURCE = 'select * from shards order by n'\n{code}"));
    cluster.ok("run sorted.py --into sorted");
    cluster.write("f.sql", "select * from shards");
    cluster.ok("run f.sql --into copy");
    cluster.ok("import shards shards --blocks 0:1000");
    cluster.ok("run f.py --from shards --into t");
    assert_eq!([cluster.numbers("t"), cluster.numbers("sorted")], [[(500, 0); 40]; 2]);
}

#[test]
fn a_column_that_may_be_backwards_is_not_read() {
    let cluster = upgraded_twice();
    cluster.write("f.sql", "select block_number, uint256_to_text(word)::bigint as n from words");
    for command in ["run f.sql --into t", "query 'select word from words'"] {
        let refused = cluster.run(command);
        assert_ne!(refused.code, 0, "{command}");
        refused.says("--little-endian");
    }
    cluster.ok("query 'select block_number from words'");
    cluster.ok("import words words.parquet --little-endian word");
    cluster.ok("run f.sql --into t");
    assert_eq!(cluster.numbers("t"), [(1, 7)]);
}

#[test]
fn damage_that_an_earlier_upgrade_recorded_as_sound_is_found() {
    let cluster = upgraded_twice();
    cluster.run("run copy.sql --into t").exits(1).says("its ETag is a hash of");
    assert!(cluster.ok("table amounts").stdout.contains("s3://rebundle/raw/a.parquet"));
    // Importing the same bytes again does not make them sound.
    cluster.run("import amounts s3://rebundle/raw").exits(2).says("its ETag is a hash of");

    write_query(&cluster, "raw/a", "select 1 as block_number, 72623859790382856 as n");
    upload_folder(&cluster, "raw");
    cluster.ok("import amounts s3://rebundle/raw --replace");
    cluster.ok("run copy.sql --into t");
    assert_eq!(cluster.numbers("t"), [(1, 0x0102_0304_0506_0708)]);
    assert!(!cluster.ok("table amounts").stdout.contains("unverified"));
}

#[test]
fn a_run_reads_an_old_file_only_on_a_proof_or_the_users_word() {
    let cluster = upgraded_twice();
    let run = |sql: &str, into: &str| {
        cluster.write("f.sql", sql);
        cluster.run(&format!("run f.sql --into {into}"))
    };
    let refused = |ran: rebundle_testkit::Output, words: &str| {
        assert_ne!(ran.code, 0);
        ran.says(words);
    };
    // A proof of damage outweighs the user's word.
    cluster.ok("declare amounts --intact");
    refused(run("select block_number, n from amounts", "t"), "its ETag is a hash of");

    // These were uploaded in parts.
    let greatest = |name: &str| format!("select block_number, max(n) as n from {name} group by 1");
    run(&greatest("usual"), "a").exits(0);
    assert_eq!(cluster.numbers("a"), [(1, 2)]);
    refused(run(&greatest("rotten"), "b"), "`rebundle declare rotten --intact`");
    let whole = "select block_number, (select max(n) from rotten) as n from shards";
    refused(run(whole, "whole"), "`rebundle declare rotten --intact`");
    cluster.ok("import odd s3://rebundle/odd");
    refused(run(&greatest("odd"), "c"), "`rebundle declare odd --intact`");

    cluster.ok("declare odd --intact");
    run(&greatest("odd"), "d").exits(0);
    assert_eq!(cluster.numbers("d"), [(1, 4)]);
    cluster.ok("restore odd");
    refused(run(&greatest("odd"), "e"), "`rebundle declare odd --intact`");
}

#[test]
fn a_query_or_an_export_reads_an_old_file_only_on_a_proof_or_the_users_word() {
    let cluster = upgraded_twice();
    cluster.ok("import odd s3://rebundle/odd");
    let commands = |name: &str| {
        [
            format!("query --csv 'select max(n) as n from {name}'"),
            format!("export {name} out/{name}"),
        ]
    };
    for (name, words) in [
        ("rotten", "`rebundle declare rotten --intact`"),
        ("odd", "`rebundle declare odd --intact`"),
        ("amounts", "its ETag is a hash of"),
    ] {
        for command in commands(name) {
            let refused = cluster.run(&command);
            assert_ne!(refused.code, 0, "{command}");
            refused.says(words);
        }
    }
    cluster.ok("declare odd --intact");
    for (name, greatest) in [("usual", "n\n2\n"), ("odd", "n\n4\n")] {
        let [query, export] = commands(name);
        assert_eq!(cluster.ok(&query).stdout, greatest);
        cluster.ok(&export);
    }
}
