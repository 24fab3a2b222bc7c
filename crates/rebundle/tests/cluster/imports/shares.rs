//! Without a key, one share of an export does not make up for the rows of another.

use rebundle_testkit::Cluster;

use super::source_versions::{N, write_logs};

type Files<'a> = &'a [(&'a str, &'a [(i64, i64)])];

/// The exit code of the import of the `new` files over the `old` ones.
fn second_import(old: Files, new: Files) -> i32 {
    second_import_with("--blocks 0:1000 --allow-missing-shards", old, new)
}

fn second_import_with(options: &str, old: Files, new: Files) -> i32 {
    let cluster = Cluster::start("--workers 1 --slots 1");
    let import = |files: Files| {
        for (name, rows) in files {
            write_logs(&cluster, &format!("in/{name}"), rows, &[N]);
        }
        let code = cluster.run(&format!("import logs in {options}")).code;
        std::fs::remove_dir_all(cluster.path("in")).unwrap();
        code
    };
    assert_eq!(import(old), 0);
    import(new)
}

#[test]
fn another_partitions_rows_make_up_for_none_unless_they_are_the_same() {
    let old: Files = &[("token=a/0_to_499", &[(7, 0)]), ("token=a/500_to_899", &[(600, 0)])];
    let stays: (_, &[_]) = ("token=a/450_to_999", &[(600, 0)]);
    assert_eq!(second_import(old, &[("token=b/0_to_449", &[(7, 1)]), stays]), 2);
    assert_eq!(second_import(old, &[("token=b/0_to_449", &[(7, 0)]), stays]), 0);
    let corrected: (_, &[_]) = ("token=a/0_to_449", &[(7, 2)]);
    assert_eq!(second_import(old, &[("token=b/0_to_449", &[(7, 1)]), corrected, stays]), 2);
}

#[test]
fn an_export_may_be_divided_in_another_way() {
    let old: Files = &[("token=a/x_0_to_999", &[(7, 0)]), ("token=b/x_0_to_999", &[(8, 0)])];
    for [a, b] in [["shard_0/x_0_to_999", "shard_1/x_0_to_999"], ["token=a/data", "token=b/data"]] {
        assert_eq!(second_import(old, &[(a, &[(7, 0)]), (b, &[(8, 1)])]), 2);
        assert_eq!(second_import(old, &[(a, &[(8, 0)]), (b, &[(7, 0)])]), 0);
    }
}

#[test]
fn nor_does_one_file_of_a_partition_for_another_though_their_names_are_drawn() {
    let stays: (_, &[_]) = ("day=1/data", &[(1, 0)]);
    let [a, b, c, d] = ["a", "b", "c", "d"].map(|it| format!("day=2/{}-0", it.repeat(32)));
    let old: Files = &[stays, (&a, &[(2, 0), (2, 1)]), (&b, &[(3, 0)])];
    let new: Files = &[stays, (&c, &[(2, 1), (2, 0)]), (&d, &[(4, 0)])];
    assert_eq!(second_import_with("--lookup", old, new), 2);
}

#[test]
fn nor_do_another_shards_for_those_of_a_very_small_one() {
    let stays: (_, &[_]) = ("part-1", &[(600, 0)]);
    let old: Files = &[("part-0", &[(7, 0)]), stays];
    assert_eq!(second_import(old, &[stays, ("part-2", &[(7, 1)])]), 2);
    assert_eq!(second_import(old, &[stays, ("part-2", &[(7, 0)])]), 0);
    assert_eq!(second_import(old, &[("part-0", &[(7, 1)]), stays]), 2);
}

#[test]
fn a_partition_is_known_by_all_of_its_folders() {
    let stays: (_, &[_]) = ("year=2023/month=2/data_0", &[(2, 0)]);
    let old: Files = &[("year=2023/month=1/data_0", &[(1, 0)]), stays];
    let next: (_, &[_]) = ("year=2024/month=1/data_0", &[(13, 0)]);
    assert_eq!(second_import_with("--lookup", old, &[stays, next]), 2);
    let corrected = [old[0], stays, (next.0, &[(13, 1)])];
    assert_eq!(second_import_with("--lookup", &[old[0], stays, next], &corrected), 0);
}

#[test]
fn a_partition_may_be_corrected_under_a_name_that_is_drawn_anew() {
    let stays: (_, &[_]) = ("day=1/data", &[(1, 0)]);
    let drawn = ["a", "b"].map(|it| format!("day=2/{}-0", it.repeat(32)));
    for ([old, new], code) in [(drawn, 0), (["day=2/dai", "day=2/uni"].map(String::from), 2)] {
        let [old, new]: [Files; 2] = [&[stays, (&old, &[(2, 0)])], &[stays, (&new, &[(2, 1)])]];
        assert_eq!(second_import_with("--lookup", old, new), code);
    }
}

#[test]
fn a_drawn_name_lets_no_other_rows_pass_for_those_of_a_source() {
    let stays: (_, &[_]) = ("dex=a/data", &[(1, 0), (900, 0)]);
    let [old, new] = ["a", "b"].map(|it| format!("dex=b/{}-0", it.repeat(32)));
    let new: Files = &[stays, (&new, &[(2, 5), (3, 5), (901, 5)])];
    assert_eq!(second_import(&[stays, (&old, &[(2, 1), (901, 1)])], new), 2);
}

#[test]
fn no_other_makes_up_for_a_partition_above_a_day() {
    let stays: (_, &[_]) = ("token=a/day=1/x", &[(1, 0), (400, 0)]);
    let (a, b) = ([(500, 0), (900, 0), (901, 0)], [(500, 1), (900, 1), (901, 1)]);
    let old: Files = &[stays, ("token=a/day=2/x", &a[..2]), ("token=b/day=2/x", &b[..2])];
    let (grown, other) = (("token=a/day=2/y", &a[..]), [(500, 2), (900, 2), (901, 2)]);
    assert_eq!(second_import(old, &[stays, grown, ("token=c/day=2/y", &other)]), 2);
    assert_eq!(second_import(old, &[stays, grown, ("token=b/day=2/y", &b)]), 0);
}
