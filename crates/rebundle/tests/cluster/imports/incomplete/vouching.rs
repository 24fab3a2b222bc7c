//! What looks like a sign of a whole export, and is none.

use super::*;

#[test]
fn names_do_not_vouch_for_a_short_export_whose_columns_are_renamed() {
    let cluster = decoded();
    for (name, per_block) in [("short", 4), ("fuller", 6)] {
        let (file, rows) = (format!("{name}/x__0_to_2999"), logs(0..3000, per_block));
        write_logs(&cluster, &file, &rows, &[INDEX, ("renamed", N.1)]);
        cluster.ok(&format!("import {name} {name}"));
    }
    spares(&cluster, &format!("{TOTAL} short group by 1"), "totals", 1, "was made from `logs`");
    spares(&cluster, "select block_number, renamed as n from short", "t", 1, "made from `logs`");
    runs(&cluster, &format!("{TOTAL} fuller group by 1"), "totals");
}

#[test]
fn a_table_between_stops_vouching_once_a_fuller_import_has_its_dropped_ones_name() {
    let cluster = decoded();
    import(&cluster, "again", &logs(0..3000, 4), "--blocks 0:3000");
    runs(&cluster, &format!("{COPY} again"), "staged");
    cluster.ok("drop again");
    runs(&cluster, &format!("{COPY} staged"), "t --dry-run");
    import(&cluster, "again", &whole(), "");
    runs(&cluster, &format!("{COPY} again"), "own");
    for table in ["own", "t"] {
        spares(&cluster, &format!("{COPY} staged"), table, 2, "has gained rows");
    }
    cluster.ok("drop again");
    spares(&cluster, &format!("{COPY} staged"), "own", 2, "has gained rows");
}

#[test]
fn an_append_of_known_files_is_refused_if_it_lacks_a_part() {
    let cluster = Cluster::start("--workers 1");
    for (file, first) in [
        ("old/part-00000-of-00002", 0),
        ("old/part-00001-of-00002", 1000),
        ("moved/part-00000-of-00002", 0),
        ("moved/part-00001-of-00002", 1000),
        ("new/part-00000-of-00002", 1000),
        ("later/old/part-00000-of-00002", 0),
        ("skipping/data_0", 0),
        ("skipping/data_2", 1000),
    ] {
        write_logs(&cluster, file, &logs(first..first + 1000, 1), &[INDEX, N]);
    }
    cluster.ok("import logs old");
    for short in ["new", "later", "skipping"] {
        cluster.run(&format!("import logs {short} --append")).exits(2).says("is missing");
    }
    for sound in ["old", "moved", "new --allow-missing-shards"] {
        cluster.ok(&format!("import logs {sound} --append"));
    }
}
