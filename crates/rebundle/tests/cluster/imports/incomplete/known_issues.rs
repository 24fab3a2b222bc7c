//! Losses whose records equal those of sound work, and the other way round.

use super::*;

#[test]
#[should_panic(expected = "known issue")]
fn known_issue_a_difference_from_a_short_export_lowers_no_total() {
    let cluster = decoded();
    write_logs(&cluster, "short/data", &logs(0..3000, 4), &[INDEX, N]);
    cluster.ok("import short short");
    let before = cluster.numbers("totals");
    let sql = format!(
        "select block_number, t.n + (c.n - t.n) as n from totals t \
         join ({TOTAL} short group by 1) c using (block_number)"
    );
    cluster.write("f.sql", sql);
    cluster.run("run f.sql --per-bundle --into totals");
    assert!(cluster.numbers("totals") == before, "known issue");
}

#[test]
#[should_panic(expected = "known issue")]
fn known_issue_the_sides_of_a_join_may_be_exchanged_through_a_table_between() {
    let cluster = decoded();
    import(&cluster, "rare", &logs(0..3000, 1), "");
    let join = |l: &str, r: &str| {
        format!(
            "select block_number, l.n from {l} l left join {r} r using (block_number, log_index)"
        )
    };
    runs(&cluster, &join("rare", "logs"), "joined");
    runs(&cluster, &join("logs", "rare"), "staged");
    cluster.write("f.sql", format!("{COPY} staged"));
    cluster.run("run f.sql --into joined");
    assert!(cluster.numbers("joined") == cluster.numbers("staged"), "known issue");
}

#[test]
#[should_panic(expected = "known issue")]
fn known_issue_a_rerun_does_not_leave_out_an_import_that_has_anothers_columns_and_counts() {
    let cluster = decoded();
    write_logs(&cluster, "fixes/data", &whole(), &[INDEX, ("n", |_, _| 7)]);
    cluster.ok("import fixes fixes");
    runs(&cluster, "select * from logs", "fixed");
    let update = "select block_number, log_index, f.n from fixed \
                  left join fixes f using (block_number, log_index)";
    runs(&cluster, update, "fixed");
    let before = cluster.numbers("fixed");
    cluster.write("f.sql", "select * from logs");
    cluster.run("run f.sql --into fixed");
    assert!(cluster.numbers("fixed") == before, "known issue");
}

#[test]
#[should_panic(expected = "known issue")]
fn known_issue_a_join_drops_no_rows_in_a_short_hole_of_an_export_that_only_added_some() {
    let cluster = decoded();
    import(&cluster, "holed", &without(884..885), "");
    runs(&cluster, "select * from logs", "patched");
    let patch = "select * from patched union all select h.* from holed h \
                 left anti join patched using (block_number, log_index)";
    runs(&cluster, patch, "patched");
    cluster.write("f.sql", "select p.* from patched p join holed using (block_number, log_index)");
    cluster.run("run f.sql --into patched");
    assert_eq!(cluster.numbers("patched").len(), whole().len(), "known issue");
}
