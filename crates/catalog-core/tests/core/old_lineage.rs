//! What rows were made from is also known for the runs of earlier releases, which recorded less.

use rebundle_catalog_core::repairs;
use rebundle_model::api::repair::Repair;
use rebundle_model::catalog_link::{Commit, Open, OpenKind};
use rebundle_model::job::Manifest;
use rebundle_model::schema::ColumnType;
use serde_json::Value;

use crate::ancestry::staged;
use crate::harness::{Harness, column, columns, committed, id};
use crate::marks::decoded;
use crate::redo::of;

#[test]
fn what_runs_of_format_1_read_is_known_from_their_pins() {
    let mut catalog = staged();
    catalog.publish("next", "swaps").unwrap();
    catalog.as_in_format(1);
    catalog.refuses_to_redo("change", ["swaps", "stage"]);
    catalog.repair_reads("change", "stage", 0, "bug");

    let mut catalog = staged();
    catalog.as_in_format(1);
    catalog.derive("fix", "logs", "swaps", 1..2);
    catalog.refuses_to_publish("next", "`swaps` has changed in blocks 1000:2000");
}

const EARLIER_FORMATS: [fn(&mut Harness); 2] = [|it| it.as_in_format(1), |it| it.as_in_format(2)];

#[test]
fn a_copy_of_an_earlier_release_lacks_a_fix_though_the_table_between_is_written_again() {
    for (format, from) in EARLIER_FORMATS.into_iter().flat_map(|it| [(it, "swaps"), (it, "logs")]) {
        let mut catalog = staged();
        format(&mut catalog);
        catalog.derive("fix", "logs", "swaps", 1..2);
        catalog.derive("again", from, "stage", 0..3);
        catalog.refuses_to_publish("next", "`swaps` has changed in blocks 1000:2000");
    }
}

#[test]
fn a_copy_of_an_earlier_release_lacks_a_fix_though_the_table_between_is_purged() {
    for format in EARLIER_FORMATS {
        let mut catalog = staged();
        catalog.discard("stage");
        format(&mut catalog);
        catalog.derive("fix", "logs", "swaps", 1..2);
        catalog.refuses_to_publish("next", "`swaps` has changed in blocks 1000:2000");
        catalog.roll_back("fix");
        catalog.publish("next", "swaps").unwrap();
        catalog.purge();
        catalog.derive("later", "swaps", "next", 0..3);
        catalog.publish("next", "swaps").unwrap();
    }
}

#[test]
fn a_copy_through_a_purged_table_has_what_reruns_left_unchanged() {
    let mut catalog = decoded();
    for run in ["first", "second"] {
        catalog.make([run, "decode"], ["logs", "swaps"], 1);
        catalog.make([&format!("{run}-out"), "out"], ["swaps", "stage"], 2);
        catalog.derive(&format!("{run}-fix"), "logs", "swaps", 0..u64::from(run == "first") + 1);
    }
    catalog.make(["third", "decode"], ["logs", "swaps"], 1);
    catalog.make(["third-out", "out"], ["swaps", "stage"], 2);
    catalog.derive("copy", "stage", "next", 0..3);
    catalog.discard("stage");
    catalog.as_in_format(2);
    catalog.publish("next", "swaps").unwrap();
}

#[test]
fn a_change_that_an_earlier_release_wrote_back_is_known_though_the_table_between_is_purged() {
    for format in EARLIER_FORMATS {
        let mut catalog = staged();
        catalog.derive("back", "next", "swaps", 0..3);
        catalog.discard("next");
        format(&mut catalog);
        catalog.refuses_to_redo("change", ["swaps", "stage"]);
    }
}

#[test]
fn what_format_4_could_not_trace_is_traced_again() {
    let mut catalog = staged();
    catalog.discard("stage");
    catalog.derive("onward", "next", "last", 0..3);
    // Format 4 found nothing behind a purged table.
    let (lost, last) = (catalog.table("swaps").id, format!("writer/{}/", catalog.table("last").id));
    let (_, record) = catalog.state.records.range_mut(last..).next().unwrap();
    let mut writer: Value = serde_json::from_slice(record).unwrap();
    let ancestry = writer.pointer_mut("/act/function/inputs/0/ancestry").unwrap();
    ancestry.as_array_mut().unwrap().retain(|it| it["id"] != lost.to_string());
    *record = writer.to_string().into();
    catalog.as_in_formats(|run| if run == "onward" { 4 } else { 2 });
    catalog.derive("fix", "logs", "swaps", 1..2);
    catalog.refuses_to_publish("last", "`swaps` has changed in blocks 1000:2000");
}

#[test]
fn a_change_that_an_earlier_release_wrote_back_is_known_though_the_table_between_is_reused() {
    for format in EARLIER_FORMATS {
        let mut catalog = staged();
        for day in 0..20 {
            catalog.derive(&format!("back-{day}"), "next", "swaps", 0..3);
            catalog.derive(&format!("out-{day}"), "swaps", "next", 0..3);
        }
        format(&mut catalog);
        catalog.derive("other", "logs", "next", 0..3);
        catalog.refuses_to_redo("change", ["swaps", "stage"]);
    }
}

#[test]
fn a_copy_of_format_1_does_not_bring_back_a_run_that_was_rolled_back_since() {
    let mut catalog = decoded();
    catalog.derive("bad", "logs", "swaps", 1..2);
    catalog.derive("copy", "swaps", "next", 0..3);
    catalog.as_in_format(1);
    catalog.roll_back("bad");
    catalog.refuses_to_publish("next", "`swaps` has changed in blocks 1000:2000");
    catalog.roll_back("undo-bad");
    catalog.publish("next", "swaps").unwrap();
}

#[test]
fn a_copy_that_format_3_made_of_a_join_of_both_tables_is_known() {
    for (is_sound, is_purged) in [(false, false), (false, true), (true, false), (true, true)] {
        let mut catalog = staged();
        catalog.derive("fix", "swaps", "fixed", 0..3);
        catalog.publish("fixed", "swaps").unwrap();
        if is_sound {
            catalog.derive("again", "swaps", "stage", 0..3);
        }
        catalog.join(["join", "join"], &["stage", "swaps"], "joined");
        catalog.derive("onward", "joined", "next", 0..3);
        if is_purged {
            ["joined", "stage"].into_iter().for_each(|it| catalog.discard(it));
        }
        catalog.as_in_format(3);
        // With both purged, no record shows which rows of `stage` the join read.
        assert_eq!(catalog.publish("next", "swaps").is_ok(), is_sound && !is_purged);
        if is_purged {
            catalog.derive("anew", "swaps", "next", 0..3);
            catalog.publish("next", "swaps").unwrap();
        }
    }
}

#[test]
fn a_copy_of_format_1_lacks_a_fix_that_was_resumed() {
    let mut catalog = decoded();
    assert!(catalog.open_like("fix", "bug", "logs", 0..3));
    assert_eq!(catalog.land("fix", 0), committed(7));
    catalog.derive("copy", "swaps", "next", 0..3);
    assert_eq!(catalog.land("fix", 1), committed(7));
    let emptied = Commit { job: id("fix.2000.0"), manifest: Manifest::Files(Vec::new()) };
    assert_eq!(catalog.commit(&emptied), committed(0));
    catalog.close("fix");
    catalog.purge();
    catalog.as_in_format(1);
    catalog.refuses_to_publish("next", "`swaps` has changed in blocks 1000:3000");
}

/// Whether the redo of a run with the `first` digest sees the change of an update with the `second`.
fn is_known_again([first, second]: [&str; 2], others: &[&str]) -> bool {
    let refusals = ["stage", "swaps"].map(|into| {
        let mut catalog = decoded();
        for (run, digest, into) in [("change", first, into), ("update", second, "swaps")] {
            let open = catalog.submit(run, into, 0..3, columns(), &["swaps"]);
            catalog.try_open(&Open { digest: digest.into(), ..open }).unwrap();
            (0..3).for_each(|bundle| assert_eq!(catalog.land(run, bundle), committed(7)));
            catalog.close(run);
            if (run, into) == ("change", "swaps") {
                catalog.roll_back(run);
            }
        }
        catalog.other_digests = others.iter().map(|it| it.to_string()).collect();
        catalog.open_redo("again", of("change"), ["swaps", into], 0..3).is_err()
    });
    assert_eq!(refusals[0], refusals[1]);
    refusals[0]
}

#[test]
fn a_function_is_known_by_either_hash_of_its_digest() {
    assert!(is_known_again(["a+f", "b+f"], &[]) && is_known_again(["a", "a+f"], &[]));
    assert!(!is_known_again(["a+f", "b+g"], &["f"]));
}

#[test]
fn a_python_run_of_format_3_is_known_again_under_another_lock() {
    assert!(is_known_again(["a", "b+f"], &["a", "f"]));
    assert!(
        is_known_again(["a+f", "b"], &["b", "f"]) && is_known_again(["a", "b"], &["a", "b", "f"])
    );
}

#[test]
fn a_copy_of_format_1_lacks_a_resumed_fix_that_wrote_no_file() {
    let mut catalog = decoded();
    catalog.open_over("fix", "logs", "swaps", 2..3).unwrap();
    catalog.derive("copy", "swaps", "next", 0..3);
    let emptied = Commit { job: id("fix.2000.0"), manifest: Manifest::Files(Vec::new()) };
    assert_eq!(catalog.commit(&emptied), committed(0));
    catalog.close("fix");
    catalog.as_in_format(1);
    catalog.refuses_to_publish("next", "`swaps` has changed in blocks 2000:3000");
}

#[test]
fn a_copy_that_format_1_made_of_an_earlier_table_is_not_published() {
    let mut catalog = decoded();
    catalog.derive("copy", "swaps", "next", 0..3);
    catalog.discard("swaps");
    catalog.derive("fix", "logs", "swaps", 0..3);
    catalog.state.records.retain(|key, _| !key.starts_with("edit/"));
    catalog.as_in_format(1);
    catalog.refuses_to_publish("next", "was made from an earlier `swaps`");
}

#[test]
fn a_copy_of_format_1_is_published_if_its_original_has_not_changed() {
    let mut catalog = decoded();
    catalog.derive("fix", "logs", "swaps", 1..2);
    catalog.derive("copy", "swaps", "next", 0..3);
    catalog.purge();
    catalog.as_in_format(1);
    assert!(!catalog.state.records.keys().any(|key| key.starts_with("upgrade/")));
    catalog.publish("next", "swaps").unwrap();
}

#[test]
fn a_copy_of_format_1_is_not_published_if_no_record_shows_what_it_read() {
    let mut catalog = decoded();
    catalog.derive("copy", "swaps", "next", 0..3);
    catalog.state.records.insert("scheduler/run/copy/spec".into(), br#"{"purpose":{}}"#.into());
    catalog.as_in_format(1);
    catalog.refuses_to_publish("next", "`swaps` has changed in blocks 0:3000");
    catalog.derive("again", "swaps", "next", 0..3);
    catalog.publish("next", "swaps").unwrap();
}

#[test]
fn the_repair_of_an_update_of_format_1_finds_its_table_renamed_and_its_rows_before_the_update() {
    let mut catalog = Harness::new();
    catalog.write("base", "draft", 0..3, 1);
    let wider = [columns(), vec![column("fee", ColumnType::Int)]].concat();
    let mut open = catalog.submit("add", "draft", 0..3, wider, &["draft"]);
    let OpenKind::Function { evolve_schema, .. } = &mut open.kind else { panic!() };
    *evolve_schema = true;
    catalog.try_open(&open).unwrap();
    (0..3).for_each(|bundle| assert_eq!(catalog.land("add", bundle), committed(7)));
    catalog.publish("draft", "swaps").unwrap();
    catalog.as_in_format(1);
    catalog.repair_reads("add", "swaps", 0, "base");
    let repair = Repair { run: id("add"), table: id("swaps"), blocks: Vec::new() };
    assert_eq!(repairs::plan(&catalog.state, &repair).unwrap().steps.len(), 2);
}

#[test]
fn a_restore_of_format_6_counts_as_a_replacement_if_it_undid_one() {
    for (restores, appends) in [(0, 1), (1, 0), (1, 1), (2, 0), (2, 2)] {
        let mut catalog = decoded();
        let append = |catalog: &mut Harness| {
            catalog.import_again(|it| {
                let mut file = it.listing.files[0].clone();
                (file.bucket, file.key) = ("chain".into(), it.listing.files.len().to_string());
                it.listing.files.push(file);
            });
        };
        catalog.import_again(|it| it.listing.files[2].etag = "new".into());
        let of_replacement = catalog.state.records.iter().find(|it| it.0.contains("replacement"));
        let (key, old) = of_replacement.map(|(key, it)| (key.clone(), it.clone())).unwrap();
        append(&mut catalog);
        (0..restores).for_each(|_| catalog.restore_name("logs").unwrap());
        (0..appends).for_each(|_| append(&mut catalog));
        let right = catalog.state.records.insert(key.clone(), old.clone()).unwrap();
        assert_eq!(right != old, restores == 2);
        catalog.migrate("replacements");
        assert_eq!(catalog.state.records[&key], right, "{restores} and {appends}");
    }
}

#[test]
fn neither_part_of_a_stopped_update_is_repeated_under_a_later_digest() {
    for (earlier, is_refused) in [("stopped", true), ("mended", true), ("another", false)] {
        let mut catalog = decoded();
        for (run, asked, written) in [("stopped", 0..3, 0..2), ("mended", 2..3, 2..3)] {
            let open = catalog.submit(run, "swaps", asked, columns(), &["swaps"]);
            catalog.try_open(&open).unwrap();
            written.for_each(|bundle| assert_eq!(catalog.land(run, bundle), committed(7)));
            catalog.close(run);
        }
        catalog.other_digests = vec![format!("digest of {earlier}")];
        let again = catalog.submit("again", "swaps", 0..3, columns(), &["swaps"]);
        let refusal = catalog.try_open(&again).err();
        assert_eq!(refusal.map(|it| it.message.contains("twice")), is_refused.then_some(true));
    }
}
