//! A refusal offers no declaration that the counts contradict, and names what speaks against one.

use super::*;

#[test]
fn no_bundle_offers_to_declare_an_export_that_has_fewer_rows_in_another() {
    let cluster = Cluster::start("--workers 1");
    export(&cluster, "logs", 0..4000, "i as log_index, 'monday' as day");
    let short = "select b as block_number, i as log_index, 'tuesday' as day \
                 from range(4000) r(b), range(2) s(i) where b not between 3300 and 3399 or i = 0 order by b";
    write_query(&cluster, "short/data", short);
    cluster.ok("import short short");
    runs(&cluster, "select * from logs", "t");
    runs(&cluster, "select * from short", "draft");
    for command in
        ["run f.sql --into t", "run f.sql --into t --blocks 0:1000", "publish draft --as t"]
    {
        let said = changes_nothing(&cluster, command, "t").says("first in blocks 3300:3400");
        assert!(!said.stderr.contains("rebundle declare"), "{}", said.stderr);
    }
    write_export(&cluster, "short", 0..4000, "i as log_index, 'tuesday' as day");
    std::fs::remove_file(cluster.path("short/data.parquet")).unwrap();
    cluster.ok("import short short");
    needs_declarations(&cluster, "select * from short", "t");
}

#[test]
fn the_offer_to_declare_an_import_complete_names_its_longest_holes_first() {
    let cluster = Cluster::start("--workers 1");
    export(&cluster, "logs", 0..3000, "i as place");
    let mut rows = without(HOLE);
    rows.retain(|it| !(500..560).contains(&it.0));
    import(&cluster, "txs", &rows, "");
    let join =
        |how| format!("select block_number, n from logs {how} join txs using (block_number)");
    runs(&cluster, &join("left"), "t");
    spares(&cluster, &join("inner"), "t").says("`txs` has no rows in blocks 1200:1400, 500:560");
}

#[test]
fn an_analysts_word_on_anothers_import_holds_only_for_tables_that_follow_hers() {
    let cluster = Cluster::start("--workers 1");
    cluster.ok("user add ann --write 'ann.*'");
    let as_ann = |command: &str| cluster.ok(&format!("{command} --cluster ann.json"));
    export(&cluster, "blocks", 0..3000, "i as place");
    let short = Vec::from_iter(whole().into_iter().filter(|it| it.0 % 3 > 0));
    for name in ["txs", "again"] {
        import(&cluster, name, &short, "");
    }
    write_logs(&cluster, "full/data", &whole(), &[INDEX, N]);
    as_ann("import ann.txs full");
    let join = |how, of| {
        format!("select block_number, n from blocks {how} join {of}fees using (block_number)")
    };
    for of in ["", "ann."] {
        runs(&cluster, &format!("{COPY} txs"), &format!("{of}gas"));
        runs(&cluster, &format!("{COPY} {of}gas"), &format!("{of}fees"));
        runs(&cluster, &join("left", of), &format!("{of}t"));
    }
    runs(&cluster, &format!("{COPY} again"), "gas");
    cluster.ok("refresh gas --downstream");
    as_ann("declare ann.txs --replaces txs");
    spares(&cluster, &join("inner", ""), "t").says("`txs` is complete");

    runs(&cluster, &format!("{COPY} ann.txs"), "ann.gas");
    as_ann("refresh ann.fees");
    replaces(&cluster, &join("inner", "ann."), "ann.t");
}
