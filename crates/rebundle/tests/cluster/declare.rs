//! The `declare` command. What each declaration permits is tested with its rule.

use serde_json::{Value, json};

use crate::with_numbers;

#[test]
fn declarations_add_up_outlast_imports_and_restarts_and_are_undone_in_order() {
    let mut cluster = with_numbers("", 2);
    assert_eq!(cluster.json::<Value>("declare numbers --complete"), json!({ "complete": true }));
    let both = json!({ "complete": true, "stamps": ["n"] });
    // The repeat changes nothing, so it leaves nothing to undo.
    for _ in 0..2 {
        assert_eq!(cluster.json::<Value>("declare numbers --stamps n"), both);
    }
    cluster.import_numbers("numbers", 0..3);
    cluster.kill();
    cluster.up("");
    assert!(cluster.ok("table numbers").stdout.contains("--stamps n"));

    for (undid, left) in [
        ("import", both),
        ("declaration", json!({ "complete": true })),
        ("declaration", Value::Null),
    ] {
        assert_eq!(cluster.json::<Value>("restore numbers")["undid"], undid);
        assert_eq!(cluster.json::<Value>("table numbers")["declared"], left);
    }
    cluster.ok("declare numbers --complete");
    cluster.ok("drop numbers");
    cluster.import_numbers("numbers", 0..2);
    assert_eq!(cluster.json::<Value>("table numbers")["declared"], Value::Null);
}

#[test]
fn a_bad_declaration_is_refused_whole() {
    let cluster = with_numbers("", 1);
    cluster.ok("run double.sql --into t");
    cluster.ok("user add ann --write t");
    for (arguments, cause) in [
        ("numbers", "nothing to declare"),
        ("numbrs --complete", "no table `numbrs`"),
        ("t --complete", "is a target"),
        ("numbers --complete --stamps nn", "no column `nn`"),
        ("numbers --complete --stamps block_number", "is the block column"),
        ("numbers --replaces t", "no other import"),
        ("numbers --replaces numbers", "no other import"),
        ("numbers --complete --cluster ann.json", "numbers"),
    ] {
        cluster.run(&format!("declare {arguments}")).exits(2).says(cause);
    }
    assert_eq!(cluster.json::<Value>("table numbers")["declared"], Value::Null);
}
