//! What rows were made from is known, whatever has become of the tables between.

use rebundle_catalog_core::Edit;
use rebundle_model::catalog_link::{Commit, Open};
use rebundle_model::digest::RowDigest;
use rebundle_model::job::Manifest;
use rebundle_model::layout::Digest;

use crate::harness::{DATA_BUCKET, Harness, RETENTION, columns, committed, id};
use crate::lineage::NONE;
use crate::marks::decoded;

impl Harness {
    pub fn purge(&mut self) {
        self.wait(RETENTION);
        self.collect();
    }

    pub fn discard(&mut self, table: &str) {
        self.edit(Edit::Drop(id(table))).unwrap();
        self.purge();
    }

    /// A run whose rows have a digest. Those with one `sum` are the same rows.
    pub fn make(&mut self, [run, like]: [&str; 2], [from, into]: [&str; 2], sum: u128) {
        let open = self.submit(run, into, 0..3, columns(), &[from]);
        self.try_open(&Open { digest: format!("digest of {like}"), ..open }).unwrap();
        for bundle in 0..3 {
            let job = format!("{run}.{}.0", bundle * 1000);
            let (files, sum) = (vec![self.upload(&job, 1, 7)], Digest(sum));
            let manifest = Manifest::Digested { files, digest: RowDigest::of_unordered(7, sum) };
            assert_eq!(self.commit(&Commit { job: id(&job), manifest }), committed(7));
        }
        self.close(run);
    }

    /// A run over three bundles, with the function of the run `like`.
    pub fn join(&mut self, [run, like]: [&str; 2], from: &[&str], into: &str) {
        let open = self.submit(run, into, 0..3, columns(), from);
        self.try_open(&Open { digest: format!("digest of {like}"), ..open }).unwrap();
        (0..3).for_each(|bundle| assert_eq!(self.land(run, bundle), committed(7)));
        self.close(run);
    }

    #[track_caller]
    pub fn refuses_to_publish(&mut self, copy: &str, cause: &str) {
        let problem = self.publish(copy, "swaps").unwrap_err();
        assert!(problem.message.contains(cause), "{problem}");
    }
}

/// `next` is a copy of `swaps`, by way of `stage`.
pub fn staged() -> Harness {
    let mut catalog = decoded();
    catalog.derive("change", "swaps", "stage", 0..3);
    catalog.derive("copy", "stage", "next", 0..3);
    catalog
}

/// Publishes a table that was made anew over `swaps`.
fn publish_a_fix(catalog: &mut Harness) {
    catalog.derive("fix", "logs", "fixed", 0..3);
    catalog.publish("fixed", "swaps").unwrap();
}

#[test]
fn a_copy_lacks_a_fix_whatever_became_of_the_table_between() {
    let fates: [fn(&mut Harness); 2] = [
        |it| it.derive("other", "logs", "stage", 0..3),
        |it| {
            it.derive("other", "logs", "spare", 0..3);
            it.publish("spare", "stage").unwrap();
            it.purge();
        },
    ];
    for (fate, is_fixed) in fates.into_iter().flat_map(|it| [(it, true), (it, false)]) {
        let mut catalog = staged();
        fate(&mut catalog);
        if is_fixed {
            catalog.derive("fix", "logs", "swaps", 1..2);
            catalog.refuses_to_publish("next", "`swaps` has changed in blocks 1000:2000");
        } else {
            catalog.publish("next", "swaps").unwrap();
        }
    }
}

#[test]
fn a_copy_of_an_earlier_table_is_known_under_any_name_and_in_any_bundle() {
    let mut catalog = decoded();
    catalog.derive("second", "logs", "v2", 0..3);
    catalog.derive("third", "v2", "next", 0..3);
    catalog.publish("v2", "swaps").unwrap();
    publish_a_fix(&mut catalog);
    catalog.purge();
    catalog.refuses_to_publish("next", "an earlier `swaps` in blocks 0:3000");
    catalog.derive("top-up", "swaps", "next", 2..3);
    catalog.refuses_to_publish("next", "an earlier `swaps` in blocks 0:2000");
    catalog.derive("rest", "swaps", "next", 0..2);
    catalog.publish("next", "swaps").unwrap();
}

#[test]
fn a_publish_that_was_taken_back_has_settled_nothing() {
    let mut catalog = staged();
    catalog.publish("next", "swaps").unwrap();
    catalog.restore_name("swaps").unwrap();
    publish_a_fix(&mut catalog);
    catalog.refuses_to_publish("next", "an earlier `swaps`");
}

#[test]
fn a_table_that_has_had_the_name_is_no_excuse_for_a_later_copy_in_it() {
    let mut catalog = Harness::new();
    catalog.import("logs", &[0, 1, 2]).unwrap();
    catalog.derive("first", "logs", "draft", 0..3);
    catalog.publish("draft", "swaps").unwrap();
    catalog.publish("swaps", "spare").unwrap();
    catalog.derive("bug", "logs", "swaps", 0..3);
    catalog.derive("copy", "swaps", "spare", 0..3);
    publish_a_fix(&mut catalog);
    catalog.refuses_to_publish("spare", "an earlier `swaps`");
}

#[test]
fn an_earlier_table_is_known_once_it_is_moved_aside_and_beside_the_present_one() {
    let mut catalog = decoded();
    catalog.publish("swaps", "old").unwrap();
    catalog.derive("fix", "logs", "swaps", 0..3);
    for (run, from) in [("copy", &["old"][..]), ("join", &["old", "swaps"])] {
        catalog.join([run, run], from, "next");
        catalog.refuses_to_publish("next", "an earlier `swaps`");
    }
}

#[test]
fn a_copy_of_an_earlier_table_is_known_beside_a_fix_that_was_made_from_it() {
    let joins: [fn(&mut Harness); 4] = [
        |it| it.join(["join", "join"], &["stage", "swaps"], "next"),
        |it| it.join(["update", "update"], &["next", "swaps"], "next"),
        |it| {
            it.join(["join", "join"], &["swaps", "stage"], "joined");
            it.derive("onward", "joined", "next", 0..3);
            it.edit(Edit::Drop(id("joined"))).unwrap();
            it.purge();
        },
        |it| {
            it.join(["join", "join"], &["stage", "swaps"], "next");
            it.as_in_format(3);
        },
    ];
    for join in joins {
        let mut catalog = staged();
        catalog.derive("fix", "swaps", "fixed", 0..3);
        catalog.publish("fixed", "swaps").unwrap();
        join(&mut catalog);
        catalog.refuses_to_publish("next", "an earlier `swaps` in blocks 0:3000");
        catalog.derive("part", "swaps", "stage", 0..1);
        catalog.join(["again", "join"], &["stage", "swaps"], "next");
        catalog.refuses_to_publish("next", "an earlier `swaps` in blocks 1000:3000");
        catalog.derive("rest", "swaps", "stage", 1..3);
        catalog.join(["anew", "join"], &["stage", "swaps"], "next");
        catalog.publish("next", "swaps").unwrap();
    }
}

#[test]
fn a_table_that_was_made_by_a_join_is_copied_and_replaced_like_any_other() {
    let mut catalog = decoded();
    catalog.derive("quote", "logs", "prices", 0..3);
    for day in ["monday", "tuesday", "wednesday"] {
        catalog.derive(&format!("{day}-out"), "swaps", "stage", 0..3);
        catalog.join([day, "join"], &["stage", "swaps", "prices"], "draft");
        catalog.join([&format!("{day}-copy"), "copy"], &["draft", "prices"], "next");
        catalog.publish("draft", "swaps").unwrap();
        catalog.publish("next", "swaps").unwrap();
    }
}

#[test]
fn an_earlier_table_is_known_however_often_it_was_moved() {
    let mut catalog = decoded();
    for [from, to] in [["swaps", "old"], ["old", "older"]] {
        catalog.publish(from, to).unwrap();
    }
    catalog.derive("fix", "logs", "swaps", 0..3);
    catalog.derive("copy", "older", "next", 0..3);
    catalog.refuses_to_publish("next", "an earlier `swaps`");
}

#[test]
fn a_copy_of_the_present_table_lacks_only_what_that_has_gained() {
    let mut catalog = decoded();
    catalog.derive("copy", "swaps", "next", 0..3);
    catalog.publish("next", "swaps").unwrap();
    catalog.derive("later", "swaps", "next", 0..3);
    catalog.derive("rebuild", "logs", "swaps", 0..3);
    catalog.refuses_to_publish("next", "`swaps` has changed");
}

#[test]
fn a_table_between_that_is_used_for_the_next_copy_makes_that_no_staler() {
    let mut catalog = decoded();
    for (day, is_staged) in
        [("monday", true), ("tuesday", true), ("friday", false), ("sunday", true)]
    {
        if is_staged {
            catalog.derive(&format!("{day}-out"), "swaps", "stage", 0..3);
        }
        catalog.derive(day, if is_staged { "stage" } else { "swaps" }, "next", 0..3);
        catalog.publish("next", "swaps").unwrap();
        assert_eq!(catalog.stale("swaps"), NONE, "{day}");
    }
    catalog.import_again(|it| it.listing.files[0].etag = "new".into());
    assert_eq!(catalog.stale("swaps"), ["0:1000 the source `logs` has changed"]);
}

#[test]
fn the_record_of_a_copy_grows_only_in_step_with_the_tables_behind_it() {
    let mut catalog = decoded();
    let mut largest_after = |cycles: std::ops::Range<u32>| {
        for cycle in cycles {
            catalog.derive(&format!("copy-{cycle}"), "swaps", "next", 0..3);
            catalog.publish("next", "swaps").unwrap();
        }
        catalog.state.records.values().map(|it| it.len()).max().unwrap()
    };
    let (early, late) = (largest_after(0..20), largest_after(20..40));
    assert!(late < early * 5 / 2, "{early} bytes, and then {late}");
}

#[test]
fn a_table_that_had_the_name_can_be_the_one_between() {
    let mut catalog = decoded();
    catalog.publish("swaps", "old").unwrap();
    catalog.derive("fix", "logs", "swaps", 0..3);
    catalog.derive("out", "swaps", "old", 0..3);
    catalog.derive("copy", "old", "next", 0..3);
    assert!(catalog.publish("next", "swaps").is_ok());
}

#[test]
fn a_table_that_had_the_name_is_between_only_for_what_it_got_from_the_present_one() {
    let moved = || {
        let mut catalog = decoded();
        catalog.make(["same", "same"], ["logs", "swaps"], 1);
        catalog.publish("swaps", "old").unwrap();
        catalog.derive("fix", "logs", "swaps", 0..3);
        catalog
    };
    let mut catalog = moved();
    catalog.derive("kept", "old", "stage", 0..3);
    for from in ["old", "stage"] {
        catalog.join([&format!("join-{from}"), "join"], &[from, "swaps"], "old");
        catalog.derive(&format!("copy-{from}"), "old", "next", 0..3);
        catalog.refuses_to_publish("next", "an earlier `swaps` in blocks 0:3000");
    }
    catalog.derive("part", "swaps", "old", 0..1);
    catalog.derive("copy", "old", "next", 0..3);
    catalog.refuses_to_publish("next", "an earlier `swaps` in blocks 1000:3000");

    for is_fixed_again in [true, false] {
        let mut catalog = moved();
        catalog.make(["unchanged", "out"], ["swaps", "old"], 1);
        catalog.derive("label", "old", "old", 0..3);
        catalog.derive("copy", "old", "next", 0..3);
        catalog.discard("old");
        if is_fixed_again {
            catalog.derive("more", "logs", "swaps", 1..2);
            catalog.refuses_to_publish("next", "`swaps` has changed in blocks 1000:2000");
        } else {
            catalog.publish("next", "swaps").unwrap();
        }
    }
}

#[test]
fn a_path_past_a_table_counts_though_that_had_no_name_when_it_was_taken() {
    path_past_a_nameless_table(|_| {});
}

#[test]
fn a_path_that_format_6_forgot_is_traced_again() {
    path_past_a_nameless_table(|catalog| {
        for (_, record) in catalog.state.records.iter_mut().filter(|it| it.0.starts_with("writer/"))
        {
            let mut writer: serde_json::Value = serde_json::from_slice(record).unwrap();
            for input in writer["act"]["function"]["inputs"].as_array_mut().unwrap() {
                for it in
                    input.get_mut("ancestry").and_then(|it| it.as_array_mut()).into_iter().flatten()
                {
                    let own = it["id"].as_str().unwrap().to_owned();
                    it.get_mut("beside").map(|it| it.as_object_mut().unwrap().remove(&own));
                }
            }
            *record = writer.to_string().into();
        }
        ["runs-in-order", "paths", "path-notes"].into_iter().for_each(|it| catalog.migrate(it));
        assert!(!catalog.state.records.keys().any(|it| it.starts_with("upgrade")));
    });
}

fn path_past_a_nameless_table(after_the_restore: fn(&mut Harness)) {
    let mut catalog = staged();
    catalog.derive("fix", "swaps", "fixed", 0..3);
    catalog.publish("fixed", "swaps").unwrap();
    catalog.derive("list", "swaps", "listed", 0..3);
    catalog.edit(Edit::Drop(id("swaps"))).unwrap();
    catalog.join(["join", "join"], &["stage", "listed"], "joined");
    catalog.derive("stale", "joined", "next", 0..3);
    catalog.derive("sound", "listed", "sound", 0..3);
    catalog
        .edit(Edit::Restore { name: id("swaps"), other: None, data_bucket: DATA_BUCKET.into() })
        .unwrap();
    catalog.derive("further", "next", "last", 0..3);
    after_the_restore(&mut catalog);
    for copy in ["next", "last"] {
        catalog.refuses_to_publish(copy, "an earlier `swaps` in blocks 0:3000");
    }
    catalog.publish("sound", "swaps").unwrap();
}
