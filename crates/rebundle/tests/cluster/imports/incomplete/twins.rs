//! Sound work that has to be refused, since a harmful twin sends the same bytes and commands.
//!
//! Each test makes the files of both from their own chains, and compares them. What the product then does, it
//! does to both.

use super::*;

type Rows = Vec<(i64, i64)>;

/// Writes the `sound` files to the folder `in`, once it has shown that the `spoilt` ones are the same.
#[track_caller]
fn write_both(cluster: &Cluster, sound: &[Rows], spoilt: &[Rows], columns: &[Column]) {
    let bytes = [("in", sound), ("twin", spoilt)].map(|(folder, parts)| {
        Vec::from_iter(parts.iter().enumerate().map(|(at, rows)| {
            write_logs(cluster, &format!("{folder}/part-{at}"), rows, columns);
            std::fs::read(cluster.path(format!("{folder}/part-{at}.parquet"))).unwrap()
        }))
    });
    assert!(bytes[0] == bytes[1], "the twins differ");
}

/// `side` is the whole export of a dataset without any fifth rows, or has lost the shard that has them. The
/// `new` function is right in the first case, and gives `t` a wrong sum in the second.
#[track_caller]
fn is_ambiguous(old: &str, new: &str) {
    let cluster = Cluster::start("--workers 1 --slots 2");
    let dealt = |rows: Rows, shards| Vec::from_iter((0..4).map(|at| shard(&rows, at, shards)));
    let columns = [("place", INDEX.1), ("gas", N.1)];
    write_both(&cluster, &dealt(logs(0..3000, 4), 4), &dealt(whole(), 5), &columns);
    write_logs(&cluster, "true_side/data", &whole(), &columns);
    cluster.ok("import true_side true_side");
    cluster.ok("import side in");
    import(&cluster, "logs", &whole(), "");
    let sum = |sql: &str| cluster.ok(&format!("query 'select sum(n) as n from ({sql})'")).stdout;
    runs(&cluster, old, "t");
    cluster.write("f.sql", new);
    let refusal = changes_nothing(&cluster, "run f.sql --into t", "t");
    assert_eq!(sum("select n from t"), sum(old));
    follow(&cluster, &refusal);
    runs(&cluster, new, "t");
    assert_eq!(sum("select n from t"), sum(new));
    assert_ne!(sum("select n from t"), sum(&new.replace("side", "true_side")));
}

const ON: &str = "side s on s.block_number = l.block_number and place = log_index";

#[test]
fn a_filter_by_an_inner_join_is_also_a_join_to_a_short_export() {
    is_ambiguous(
        &format!("{COPY} logs"),
        &format!("select l.block_number, n from logs l join {ON}"),
    );
}

#[test]
fn values_of_another_dataset_are_also_those_of_a_short_export() {
    let new = format!("select l.block_number, coalesce(gas, 0) as n from logs l left join {ON}");
    is_ambiguous(&format!("{COPY} logs"), &new);
}

#[test]
fn a_new_arm_is_also_a_short_rival() {
    let least = |arms: &[&str]| {
        let count = |it| format!("select block_number, count(*) as n from {it} group by 1");
        let arms = Vec::from_iter(arms.iter().map(count)).join(" union all ");
        format!("select block_number, min(n) as n from ({arms}) group by 1")
    };
    is_ambiguous(&least(&["logs"]), &least(&["logs", "side"]));
}

#[test]
fn an_edit_that_drops_an_import_also_leaves_a_short_one_alone() {
    let old = format!("select l.block_number, coalesce(gas, n) as n from logs l left join {ON}");
    is_ambiguous(&old, "select block_number, gas + 1 as n from side");
}

#[test]
fn a_smaller_dataset_that_is_read_whole_is_also_a_short_export() {
    is_ambiguous("select sum(n) as n from logs", "select sum(gas) as n from side");
}

#[test]
fn an_empty_file_under_a_new_name_is_also_another_contracts() {
    let cluster = Cluster::start("--workers 1 --slots 1");
    // Either DAI has no logs there and its files have a new prefix, or this is the file of a quiet USDS.
    write_logs(&cluster, "first/dai__0_to_999", &logs(0..1000, 1), &[N]);
    write_logs(&cluster, "empty/usds__1000_to_1999", &[], &[N]);
    write_logs(&cluster, "last/dai__2000_to_2999", &logs(2000..3000, 1), &[N]);
    cluster.ok("import logs first");
    cluster.ok("import logs empty --append");
    cluster.ok("import logs last --append");
    cluster.write("f.sql", "select count(*) as n from logs");
    cluster.run("run f.sql --into t").exits(2).says("1000:2000");
    cluster.ok("import logs empty --append --blocks 1000:2000");
    cluster.ok("run f.sql --into t");
}

#[track_caller]
fn needs(option: &str, sound: &[Rows], spoilt: &[Rows], columns: &[Column]) {
    let cluster = Cluster::start("--workers 1 --slots 1");
    write_both(&cluster, sound, spoilt, columns);
    cluster.run("import logs in").exits(2).says(option);
    cluster.ok(&format!("import logs in {option}"));
}

#[test]
fn shards_whose_rows_are_equal_by_chance_are_also_copies() {
    let (pairs, single) = (logs(0..100, 2), logs(0..100, 1));
    let sound = [0, 1].map(|at| shard(&pairs, at, 2));
    needs("--allow-duplicates", &sound, &[single.clone(), single], &[("n", |block, _| block)]);
}

#[test]
fn a_cut_between_two_equal_rows_is_also_an_export_that_began_again_with_its_last_row() {
    let twice = [logs(0..500, 1), vec![(499, 1)], logs(500..1000, 1)].concat();
    let (sound, spoilt) = ([&twice[..500], &twice[500..]], [logs(0..500, 1), logs(499..1000, 1)]);
    needs("--allow-duplicates", &sound.map(Vec::from), &spoilt, &[("n", |block, _| block)]);
}

#[test]
fn raw_logs_whose_filter_leaves_out_a_shards_share_also_lack_that_shard() {
    let all = logs(0..1000, 20);
    let filtered = Vec::from_iter(all.iter().copied().filter(|it| it.1 % 5 != 4));
    let [sound, spoilt] = [(filtered, 4), (all, 5)]
        .map(|(rows, shards)| [0, 1, 2, 3].map(|at| shard(&rows, at, shards)));
    needs("--allow-missing-shards", &sound, &spoilt, &[INDEX, ("topic0", N.1), ("data", N.1)]);
}
