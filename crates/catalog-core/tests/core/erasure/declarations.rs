//! What makes an import complete, and the commands that refusals print.

use super::*;

/// `logs`, `txs` and `blocks`, each with a table that is made from it. `t` joins the first two of those.
fn three(proof: fn(Export) -> Export) -> Harness {
    let mut catalog = Harness::new();
    for (name, export) in
        [("logs", logs()), ("txs", export(4).of("gas")), ("blocks", export(1).of("time"))]
    {
        catalog.load(name, proof(export));
        catalog.accepts(COPY, &[name], &format!("of_{name}"));
    }
    catalog.accepts(COPY, &["of_logs", "of_txs"], "t");
    catalog
}

const FIXES: [&[&str]; 4] = [
    &["of_logs", "of_txs"],
    &["of_logs", "of_blocks"],
    &["of_logs", "of_txs", "of_blocks"],
    &["of_logs"],
];

#[test]
fn a_fix_that_adds_drops_or_swaps_joins_of_vouched_imports_reads_no_old_file() {
    let proofs: [fn(Export) -> Export; 3] =
        [Export::named, Export::vouched, |it| it.until(1500).named()];
    for proof in proofs {
        let mut catalog = three(proof);
        for (function, sources) in itertools::iproduct!([JOIN, RUNNING_TOTAL], FIXES) {
            catalog.frees(function, sources, "t");
        }
    }
}

#[test]
fn other_exports_need_one_declaration_each_which_lasts() {
    let mut catalog = three(|it| it.until(1500));
    let told = catalog.stops(JOIN, FIXES[0], "t");
    assert_eq!(
        told,
        "refused: the function of `t` has changed, and could lose rows that one of its imports lacks: \
         nothing says that `logs` and `txs` are complete / if no rows are missing from those files, run \
         `rebundle declare logs --complete` and `rebundle declare txs --complete`"
    );
    catalog.follow(&told);
    catalog.frees(JOIN, FIXES[0], "t");
    let told = catalog.stops(JOIN, FIXES[1], "t");
    assert!(told.starts_with("compared: nothing says that `blocks` is complete"), "{told}");
    catalog.follow(&told);
    // The tables between lag behind these appends.
    catalog.load("logs", logs());
    catalog.load("txs", export(4).of("gas"));
    FIXES.into_iter().for_each(|sources| catalog.frees(TOTAL, sources, "t"));
}

#[test]
fn files_do_not_vouch_for_a_bundle_with_unsure_or_unnamed_blocks() {
    let flaws: [fn(Export) -> Export; 3] = [
        |it| it.unsure_of(HOLE).named(),
        |it| it.unsure_of(1900..2000).named(),
        |it| Export { vouching: it.clone().until(1500).named().vouching, ..it },
    ];
    for flaw in flaws {
        let mut catalog = three(Export::named);
        catalog.load("prices", flaw(export(1).of("price")));
        let found = catalog.forecast(JOIN, &["of_logs", "prices"], "t").unwrap();
        assert_eq!(Vec::from_iter(found.watched.iter()), [BundleId(1)]);
        catalog.stops(JOIN, &["of_logs", "prices"], "t");
    }
}

#[test]
fn each_commit_asks_again_with_the_present_declarations() {
    let mut catalog = three(|it| it);
    ["logs", "txs"].into_iter().for_each(|it| catalog.declare_complete(it));
    let [first, second] = catalog.begin(JOIN, FIXES[0], "t");
    assert!(matches!(catalog.commit(&first), JobAnswer::Recorded(Outcome::Committed { .. })));
    catalog.undo_edit("txs");
    assert!(catalog.turns_away(&second, "t").contains("`rebundle declare txs --complete`"));
}

#[test]
fn an_import_replaces_another_in_one_direction_and_by_way_of_a_third() {
    let mut catalog = three(|it| it);
    catalog.accepts(TOTAL, &["logs"], "totals");
    for (new, rows) in [("second", 7), ("third", 6)] {
        catalog.load(new, export(rows));
        let told = catalog.stops(COPY, &[new], "of_logs");
        catalog.follow(&told);
        catalog.frees(COPY, &[new], "of_logs");
    }
    catalog.frees(TOTAL, &["third"], "totals");
    catalog.stops(TOTAL, &["logs"], "totals");
    let unknown = Declare { replaces: Some(id("t")), ..Declare::default() };
    assert!(catalog.declare("third", unknown).unwrap_err().message.contains("no other import"));
}

#[test]
fn a_dropped_import_behind_a_source_is_restored_or_replaced() {
    for is_replaced in [false, true] {
        let mut catalog = three(|it| it);
        catalog.edit(Edit::Drop(id("txs"))).unwrap();
        if is_replaced {
            catalog.outlast_retention();
            catalog.load("txs", export(4).of("gas"));
        }
        let told = catalog.stops(JOIN, FIXES[0], "t");
        catalog.follow(&told);
        if is_replaced {
            // The source still has the dropped one's values, which may be why that was replaced.
            assert!(catalog.stops(JOIN, FIXES[0], "t").contains("`rebundle refresh of_txs`"));
            catalog.frees(COPY, &["txs"], "of_txs");
        }
        catalog.frees(JOIN, FIXES[0], "t");
    }
}

#[test]
fn what_a_count_of_parts_vouched_for_in_an_earlier_format_needs_a_declaration() {
    for (field, is_complete) in [("\"whole\":", true), ("\"where_rows\":", false)] {
        let mut catalog = three(Export::vouched);
        for (key, record) in &mut catalog.state.records {
            let mut text = String::from_utf8_lossy(record).into_owned();
            if key.starts_with("census/") {
                text = text.replace("\"whole\":", field);
            }
            *record = text.replace(r#""trust":"complete""#, r#""trust":"vouched""#).into();
        }
        catalog.restart();
        if !is_complete {
            let told = catalog.stops(JOIN, FIXES[0], "t");
            catalog.follow(&told);
        }
        catalog.frees(JOIN, FIXES[0], "t");
    }
}
