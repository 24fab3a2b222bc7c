//! A new version of an import holds every old row, and a refusal says how to go on.

use rebundle_model::api::tables::TableDetail;
use rebundle_testkit::Cluster;

use super::source_versions::both_ways;
use super::write_query;

/// Two rows in each of these blocks `b`, which their index `i` tells apart.
fn logs(blocks: &str, columns: &str) -> String {
    format!(
        "select b as block_number, i as log_index, {columns} from range({blocks}) r(b), range(2) s(i)"
    )
}

/// Writes the file `x` of a folder. Gives that, and its copy in the store.
fn export(cluster: &Cluster, folder: &str, query: &str) -> [String; 2] {
    write_query(cluster, &format!("{folder}/x"), query);
    both_ways(cluster, folder)
}

fn one(cluster: &Cluster, query: &str) -> String {
    cluster.ok(&format!("query --csv '{query}'")).stdout.lines().nth(1).unwrap().to_owned()
}

/// Runs the `declare` that a refusal prints.
#[track_caller]
fn declare_as_hinted(cluster: &Cluster, import: &str, expected: &str) {
    let refused = cluster.run(import).exits(2).stderr;
    let command = refused.split('`').find_map(|it| it.strip_prefix("rebundle "));
    assert_eq!(command, Some(expected), "{refused}");
    cluster.ok(expected);
}

#[test]
fn a_new_version_holds_every_old_row_whether_or_not_the_old_file_is_left() {
    let cluster = Cluster::start("--workers 1");
    let pair = "b as n, i as m";
    let cases = [
        ("longer", pair, logs("1500", pair), None),
        ("shuffled", pair, logs("1200", pair) + " order by i, b desc", None),
        ("wider", "b::int as n", logs("1200", "b::decimal(38, 0) as n, 5 as fee"), None),
        (
            "field",
            "named_struct('a', b) as s",
            logs("1200", "named_struct('a', b, 'c', 1) as s"),
            None,
        ),
        (
            "placeholder",
            pair,
            logs("1200", "if(b = 1100, 999999, b) as n, i as m"),
            Some("1100:1101"),
        ),
        ("null", pair, logs("1200", "nullif(b, 7) as n, i as m"), Some("7:8")),
        ("filled", "nullif(b, 7) as n", logs("1200", "b as n"), Some("7:8")),
        ("dropped", pair, logs("1200", "b as n"), Some("0:1200")),
        ("swapped", "b + i as n, i as m", logs("1200", "b + 1 - i as n, i as m"), Some("0:1200")),
        ("respelt", "'0xab' as n", logs("1200", "'0xAB' as n"), Some("0:1200")),
        ("element", "[b, 1] as l", logs("1200", "[b, nullif(1, b)] as l"), Some("1:2")),
    ];
    for (case, old, new, lost) in cases {
        let names = ["upload", "in_place"].map(|way| format!("{case}_{way}"));
        for (name, folder) in names.iter().zip(export(&cluster, case, &logs("1200", old))) {
            cluster.ok(&format!("import {name} {folder}"));
        }
        for (name, folder) in names.iter().zip(export(&cluster, case, &new)) {
            let import = format!("import {name} {folder}");
            if let Some(blocks) = lost {
                let before: TableDetail = cluster.json(&format!("table {name}"));
                cluster.run(&import).exits(2).says(blocks).says("x.parquet").says("`--replace`");
                assert_eq!(cluster.json::<TableDetail>(&format!("table {name}")), before);
            }
            cluster.ok(&format!("{import}{}", if lost.is_some() { " --replace" } else { "" }));
        }
    }
}

#[test]
fn only_an_old_file_can_show_its_rows_among_more() {
    let cluster = Cluster::start("--workers 1");
    let [local, in_place] =
        export(&cluster, "logs", &(logs("1200", "b + i as n") + " where i = 0"));
    cluster.ok(&format!("import uploaded {local}"));
    cluster.ok(&format!("import overwritten {in_place}"));
    export(&cluster, "logs", &logs("1200", "if(b = 9 and i = 0, -1, b + i) as n"));
    let refused = cluster.run(&format!("import uploaded {local}")).exits(2);
    let refused = refused.says("lacks 1 of the rows").says("9:10").says("other values of `n`");
    assert!(!refused.stderr.contains("--stamps"), "{}", refused.stderr);
    export(&cluster, "logs", &logs("1200", "b + i as n"));
    cluster.ok(&format!("import uploaded {local}"));
    cluster.run(&format!("import overwritten {in_place}")).exits(2).says("can no longer be read");
}

#[test]
fn a_column_that_an_old_file_lacked_may_be_filled() {
    let cluster = Cluster::start("--workers 1");
    write_query(&cluster, "old/a", &logs("500", "b as n"));
    write_query(&cluster, "old/b", &logs("500, 900", "b as n, 1 as fee"));
    cluster.ok("import logs old");
    write_query(&cluster, "new/x", &logs("900", "b as n, 2 as fee"));
    cluster.run("import logs new").exits(2).says("500:900");
    write_query(&cluster, "new/x", &logs("900", "b as n, 1 as fee"));
    cluster.ok("import logs new");
}

#[test]
fn a_stamp_may_change_only_once_it_is_declared() {
    let cluster = Cluster::start("--workers 1");
    let stamped =
        |blocks, column: &str, day: u8| logs(blocks, &format!("b as n, 'day {day}' as {column}"));
    let cases = [
        ("usual", "extracted_at", 0, "1300", ""),
        ("unusual", "seen", 0, "1300", ""),
        ("overwritten", "extracted_at", 1, "1300", ""),
        ("reorg", "seen", 0, "1100, 1300", "--from-block 1150"),
        ("cut", "extracted_at", 1, "1300", "--from-block 1150"),
        ("overlap", "seen", 0, "1199, 1300", "--append"),
    ];
    for (name, column, way, blocks, option) in cases {
        let folder = &export(&cluster, name, &stamped("1200", column, 1))[way];
        cluster.ok(&format!("import {name} {folder}"));
        export(&cluster, name, &stamped(blocks, column, 2));
        let import = format!("import {name} {folder} {option}");
        declare_as_hinted(&cluster, &import, &format!("declare {name} --stamps {column}"));
        cluster.ok(&import);
        assert_eq!(one(&cluster, &format!("select count(*), sum(n) from {name}")), "2600,1688700");
        // It excuses no other column.
        export(&cluster, name, &logs("1300", &format!("nullif(b, 5) as n, 'day 3' as {column}")));
        cluster.run(&format!("import {name} {folder}")).exits(2).says("5:6");
    }
}

#[test]
fn an_overwritten_file_is_summed_without_a_stamp_that_was_declared_before() {
    let cluster = Cluster::start("--workers 1");
    let day = |day: u8| export(&cluster, "logs", &logs("1200", &format!("b as n, {day} as seen")));
    let import = format!("import logs {}", day(1)[1]);
    cluster.ok(&import);
    day(2);
    cluster.run(&import).exits(2).says("other values of `seen`");
    cluster.ok("declare logs --stamps seen");
    cluster.ok(&format!("{import} --replace"));
    day(3);
    cluster.ok(&import);
}

/// With a null in every tenth block, and hashes that change from the `fork` on.
fn chain(blocks: &str, hash: &str, fork: u32, is_null: &str) -> String {
    let n = format!("case when not (b % 10 = 0 or {is_null}) then b end as n");
    logs(blocks, &format!("sha256((b * 10 + (b >= {fork})::int)::text) as {hash}, {n}"))
}

#[test]
fn a_reorg_excuses_only_later_blocks_that_do_not_keep_their_hashes() {
    let cluster = Cluster::start("--workers 1");
    let cases = [
        ("block_hash", 1280, "b = 1255", Some("1255")),
        ("block_hash", 1200, "b = 1255", Some("1255")),
        ("block_hash", 1200, "b >= 1280", None),
        ("block_hash", 1280, "b >= 1280", None),
        ("x", 1280, "b = 1255", Some("--from-block 1255")),
        ("x", 1280, "b = 955", Some("--from-block 955")),
        ("x", 1250, "b >= 1255", None),
    ];
    for (at, (hash, from, is_null, refusal)) in cases.into_iter().enumerate() {
        let (folder, names) =
            (format!("tip{at}"), ["upload", "in_place"].map(|it| format!("{it}{at}")));
        write_query(&cluster, &format!("first{at}/x"), &chain("900", hash, 9000, "false"));
        let tip = export(&cluster, &folder, &chain("900, 1300", hash, 9000, "false"));
        for (name, tip) in names.iter().zip(&tip) {
            cluster.ok(&format!("import {name} first{at}"));
            cluster.ok(&format!("import {name} {tip} --append"));
        }
        export(&cluster, &folder, &chain("900, 1400", hash, 1280, is_null));
        for (name, tip) in names.iter().zip(&tip) {
            let import = cluster.run(&format!("import {name} {tip} --from-block {from}"));
            match refusal {
                Some(cause) => drop(import.exits(2).says(cause)),
                None => {
                    import.exits(0);
                    let kept =
                        format!("select count(*), count(n) from {name} where block_number < 1250");
                    assert_eq!(one(&cluster, &kept), "2500,2250");
                }
            }
        }
    }
}

#[test]
fn a_reorg_may_empty_only_blocks_after_the_last_that_keeps_its_hash() {
    let cluster = Cluster::start("--workers 1");
    let names = ["upload", "in_place"];
    write_query(&cluster, "first/x", &chain("900", "block_hash", 9000, "false"));
    let tip = export(&cluster, "tip", &chain("900, 1300", "block_hash", 9000, "false"));
    for (name, tip) in names.iter().zip(&tip) {
        cluster.ok(&format!("import {name} first"));
        cluster.ok(&format!("import {name} {tip} --append"));
    }
    for (emptied, is_refused) in [(955, true), (1255, true), (1285, false)] {
        let fork = chain("900, 1400", "block_hash", 1280, "false");
        export(&cluster, "tip", &format!("{fork} where b <> {emptied}"));
        for (name, tip) in names.iter().zip(&tip) {
            let import = cluster.run(&format!("import {name} {tip} --from-block 900"));
            if is_refused {
                import.exits(2).says(&format!("{emptied}:{}", emptied + 1)).says("no reorg");
            } else {
                import.exits(0);
                assert_eq!(one(&cluster, &format!("select count(*) from {name}")), "2798");
            }
        }
    }
}

#[test]
fn a_block_before_the_fork_keeps_its_rows_whatever_a_name_says() {
    let cluster = Cluster::start("--workers 1");
    let hash = |b: &str, fork: u32| format!("sha256((({b}) * 10 + ({b} >= {fork})::int)::text)");
    let write = |folder: &str, (start, end): (u32, u32), columns: &str, filter: &str| {
        let query = logs(&format!("{start}, {end}"), columns) + " where " + filter;
        write_query(&cluster, &format!("{folder}/logs__{start}_to_{}", end - 1), &query);
    };
    // The new file's blocks, those of them that it lacks, `--from-block`, and the blocks that must stay.
    let cases = [
        ("inside", (0, 2400), "b = 955", 900, Some("955:956")),
        ("first", (0, 2400), "b = 2200", 2200, Some("2200:2201")),
        ("bundle", (0, 2400), "b between 1000 and 1999", 900, Some("1000:2000")),
        ("last_before_a_file_that_stays", (0, 1000), "b = 999", 900, Some("999:1000")),
        ("parent", (0, 2400), "b = 2279", 2200, Some("2279:2280")),
        ("parent_at_the_fork", (0, 2400), "b = 2280", 2200, None),
        ("at_the_fork", (0, 2400), "b = 2280", 2280, None),
        ("after_the_fork", (0, 2400), "b between 2285 and 2350", 900, None),
    ];
    for (case, blocks, lacking, from, lost) in cases {
        let columns = |fork| match case.starts_with("parent") {
            true => format!(
                "{} as block_hash, {} as parent_block_hash",
                hash("b", fork),
                hash("b - 1", fork)
            ),
            false => format!("{} as block_hash", hash("b", fork)),
        };
        let (old, new) = (format!("{case}_old"), format!("{case}_new"));
        write(&old, (0, 1000), &columns(9000), "true");
        write(&old, (1000, 2300), &columns(9000), "true");
        write(&new, blocks, &columns(2280), &format!("not ({lacking})"));
        if blocks.1 == 1000 {
            write(&new, (1000, 2300), &columns(9000), "true");
        }
        cluster.ok(&format!("import {case} {old}"));
        let import = format!("import {case} {new} --from-block {from}");
        let count = format!("select count(*) from {case} where {lacking}")
            .replace("where b ", "where block_number ");
        if let Some(blocks) = lost {
            cluster.run(&import).exits(2).says(blocks).says("no reorg");
            assert_ne!(one(&cluster, &count), "0", "{case}");
        }
        cluster.ok(&format!("{import}{}", if lost.is_some() { " --replace" } else { "" }));
        assert_eq!(one(&cluster, &count), "0", "{case}");
    }
}

#[test]
fn sums_follow_appends_and_reorgs_and_end_two_thousand_blocks_back() {
    let cluster = Cluster::start("--workers 1");
    let import = |file: &str, blocks: &str, fork: u32, option: &str| {
        let [_, in_place] = export(&cluster, file, &chain(blocks, "block_hash", fork, "false"));
        cluster.run(&format!("import logs {in_place} {option}"))
    };
    import("a", "100", 9000, "").exits(0);
    import("b", "100, 200", 9000, "--append").exits(0);
    import("b", "100, 300", 9000, "--append").exits(0);
    import("b", "100, 400", 290, "--from-block 290").exits(0);
    import("c", "400, 500", 290, "--append").exits(0);
    import("c", "400, 600", 290, "--append").exits(0);
    let import = |blocks: &str, fork: u32, option: &str| {
        let [_, in_place] = export(&cluster, "long", &chain(blocks, "block_hash", fork, "false"));
        cluster.run(&format!("import long {in_place} {option}"))
    };
    import("4000", 9000, "").exits(0);
    import("4000", 1500, "--from-block 1500").exits(2).says("1000:1500");
    import("4000", 2500, "--from-block 2500").exits(0);
}

#[test]
fn an_overlapping_append_is_taken_once_and_earlier_names_still_vouch() {
    let cluster = Cluster::start("--workers 1");
    cluster.write("t.sql", "select * from cryo");
    for (name, way) in [("cryo", 0), ("cryo_in_place", 1), ("plain", 0), ("plain_in_place", 1)] {
        let append = |(start, end): (u32, u32), option: &str| {
            let file = match name.starts_with("cryo") {
                true => format!("logs__{start}_to_{}", end - 1),
                false => format!("day{end}"),
            };
            write_query(
                &cluster,
                &format!("{name}/{file}"),
                &logs(&format!("{start}, {end}"), "b as n"),
            );
            let import = format!("import {name} {} {option}", both_ways(&cluster, name)[way]);
            // A job may be run twice.
            for _ in 0..2 {
                cluster.ok(&import);
                let found =
                    one(&cluster, &format!("select count(*), count(distinct n) from {name}"));
                assert_eq!(found, format!("{},{end}", 2 * end));
            }
        };
        append((0, 2400), "");
        append((2399, 3600), "--append");
        append((3590, 5000), "--append");
    }
    // Only a complete import may replace other rows.
    write_query(
        &cluster,
        "other/logs__0_to_4999",
        "select b as block_number, -1 as x from range(5000) r(b)",
    );
    cluster.ok("import other other");
    cluster.write("other.sql", "select block_number, 7 as log_index, x as n from other");
    cluster.ok("run other.sql --into t");
    cluster.ok("run t.sql --into t");
    assert_eq!(one(&cluster, "select count(*), min(n) from t"), "10000,0");
}

#[test]
fn an_append_drops_no_blocks_in_which_it_has_other_rows() {
    let cluster = Cluster::start("--workers 1");
    let cases = [
        ("other", logs("1190, 1300", "if(b >= 1195, 0, b) as n"), "1195"),
        ("fewer", logs("1190, 1300", "b as n") + " where b != 1197 or i = 0", "1197"),
    ];
    for (name, new, block) in cases {
        export(&cluster, "old", &logs("1200", "b as n"));
        export(&cluster, name, &new);
        cluster.ok(&format!("import {name} old"));
        let option = format!("--from-block {block}");
        cluster
            .run(&format!("import {name} {name} --append"))
            .exits(2)
            .says(&format!("`{option}`"));
        cluster.ok(&format!("import {name} {name} {option}"));
        assert_eq!(
            one(&cluster, &format!("select count(distinct block_number) from {name}")),
            "1300"
        );
    }
    export(&cluster, "again", &logs("1190, 1300", "b as n"));
    cluster.ok("import twice old");
    cluster.ok("import twice again --append --allow-duplicates");
    assert_eq!(one(&cluster, "select count(*) from twice"), "2620");
}

#[test]
fn an_append_does_not_bring_back_the_orphans_of_a_file_that_it_has_cut() {
    let cluster = Cluster::start("--workers 1");
    std::fs::create_dir(cluster.path("none")).unwrap();
    write_query(&cluster, "logs/monday", &logs("1200", "b as n"));
    cluster.ok("import logs logs");
    write_query(&cluster, "logs/tuesday", &logs("1199, 1500", "b as n"));
    cluster.ok("import logs logs --append");
    cluster.ok("import logs none --from-block 1400");
    cluster.run("import logs logs --append").exits(2).says("--from-block 1400");
    write_query(&cluster, "logs/wednesday", &logs("1400, 1600", "-1 as n"));
    cluster.ok("import logs logs --append").says("Left out logs/tuesday");
    assert_eq!(one(&cluster, "select count(*), max(n) from logs"), "3200,1399");
}

#[test]
fn an_append_passes_over_a_retracted_file_only_if_all_its_blocks_have_come_again() {
    let cluster = Cluster::start("--workers 1");
    std::fs::create_dir(cluster.path("none")).unwrap();
    // Where the fork's first file ends.
    for (name, end) in [("before", 2000), ("inside", 2500), ("at_once", 2500)] {
        let write = |file: &str, (start, end): (u32, u32), n: u8| {
            let file = format!("{name}_{file}/logs__{start}_to_{}", end - 1);
            write_query(&cluster, &file, &logs(&format!("{start}, {end}"), &format!("{n} as n")));
        };
        write("first", (0, 2000), 0);
        write("second", (2000, 3000), 0);
        write("fork", (1500, end), 1);
        cluster.ok(&format!("import {name} {name}_first"));
        cluster.ok(&format!("import {name} {name}_second --append"));
        if name == "at_once" {
            cluster.ok(&format!("import {name} {name}_fork --from-block 1500"));
        } else {
            cluster.ok(&format!("import {name} none --from-block 1500 --replace"));
            cluster.ok(&format!("import {name} {name}_fork --append"));
        }
        let append = format!("import {name} {name}_second --append");
        cluster
            .run(&append)
            .exits(2)
            .says(&format!("{end}:3000"))
            .says(&format!("`--from-block {end}`"));
        if name == "before" {
            cluster.ok(&format!("import {name} {name}_second --from-block {end}"));
        } else {
            write("later", (end, 3000), 1);
            cluster.ok(&format!("import {name} {name}_later --append"));
            cluster.ok(&append).says("Left out");
        }
        assert_eq!(one(&cluster, &format!("select count(*) from {name}")), "6000");
    }
}

#[test]
fn a_reorg_beside_its_orphan_is_refused_under_the_files_own_names() {
    let cluster = Cluster::start("--workers 1");
    write_query(&cluster, "logs/logs__0_to_199", &logs("200", "0 as n"));
    cluster.ok("import logs logs");
    write_query(&cluster, "logs/logs__150_to_249", &logs("150, 250", "1 as n"));
    let refused = cluster.run("import logs logs --from-block 150").exits(2);
    refused.says("logs/logs__0_to_199.parquet and").says("`--only 'logs__150_to_249.parquet'`");
    cluster.ok("import logs logs --from-block 150 --only 'logs__150_to_249.parquet'");
    assert_eq!(one(&cluster, "select count(*), sum(n) from logs"), "500,200");
}
