//! A stage owns the tables in its record, and no others.

use rebundle_testkit::{Cluster, numbers};

use super::{A, B, apply, model};

fn with_a_stage() -> Cluster {
    let cluster = Cluster::start("");
    cluster.import_numbers("numbers", 0..3);
    model(&cluster, "a.sql", A);
    apply(&cluster, "--stage ada");
    cluster.write("f.sql", A.replace('2', "9"));
    cluster
}

#[test]
fn tables_that_were_made_beside_a_published_stage_stay_their_users() {
    let cluster = with_a_stage();
    cluster.ok("publish --stage ada");
    cluster.ok("run f.sql --into ada.study");
    cluster.import_numbers("ada.own", 0..2);
    cluster.ok("restore --stage ada");
    model(&cluster, "a.sql", &A.replace('2', "3"));
    apply(&cluster, "--stage ada");
    model(&cluster, "study.sql", A);
    cluster.run("apply p --stage ada").exits(2).says("`ada.study`, which is a table of its own");

    cluster.import_numbers("numbers", [3]);
    cluster.import_numbers("ada.own", [2]);
    for command in
        ["drop ada.study", "restore ada.study", "refresh numbers --downstream", "drop --stage ada"]
    {
        cluster.ok(command);
    }
    assert_eq!(cluster.numbers("ada.study"), numbers(0..4, |n| n * 9));
    assert_eq!(cluster.numbers("ada.own"), numbers(0..3, |n| n));
}

#[test]
fn production_does_not_follow_the_name_of_a_table_that_its_stage_has_dropped() {
    let cluster = with_a_stage();
    cluster.ok("publish --stage ada");
    cluster.write("b.sql", B);
    for command in
        ["run b.sql --into b", "restore --stage ada", "drop --stage ada", "run f.sql --into ada.a"]
    {
        cluster.ok(command);
    }
    cluster.run("refresh b").exits(1).says("`a`");
    assert_eq!(cluster.numbers("b"), numbers(0..3, |n| n * 2 + 1));
}

#[test]
fn a_reviewers_tables_follow_a_stage_and_her_failed_run_does_not_hold_it() {
    let cluster = with_a_stage();
    cluster.write("copy.sql", "select * from ada.a");
    cluster.ok("run copy.sql --into copy");
    cluster.write("trial.sql", "select block_number, n / (block_number - 1000) as n from ada.a");
    cluster.run("run trial.sql --into trial").exits(1);
    model(&cluster, "a.sql", &A.replace('2', "3"));
    apply(&cluster, "--stage ada");
    cluster.ok("refresh copy");
    assert_eq!(cluster.numbers("copy"), numbers(0..3, |n| n * 3));
    cluster.run("run trial.sql --into trial").exits(1);
    cluster.ok("drop --stage ada");
}

#[test]
fn another_selection_drops_nothing_but_a_model_may_leave_the_project() {
    let cluster = with_a_stage();
    model(&cluster, "nft/side.sql", A);
    apply(&cluster, "--stage ada");
    cluster
        .run("apply p --stage ada --select a")
        .exits(2)
        .says("has `nft.side`")
        .says("`--select`");
    apply(&cluster, "--stage ada --select a --select nft.side");
    std::fs::remove_file(cluster.path("p/nft/side.sql")).unwrap();
    apply(&cluster, "--stage ada --select a");
    cluster.ok("publish --stage ada");
    cluster.run("table nft.side").exits(2);
}

#[test]
fn another_namespace_drops_nothing() {
    let cluster = with_a_stage();
    for namespace in ["eth", "base"] {
        cluster.import_numbers(&format!("{namespace}.numbers"), 0..2);
    }
    model(&cluster, "b.sql", B);
    apply(&cluster, "--stage pr --namespace eth");
    for other in ["pr --namespace base", "pr", "ada --namespace eth"] {
        cluster.run(&format!("apply p --stage {other}")).exits(2).says("another `--namespace`");
    }
    std::fs::remove_file(cluster.path("p/b.sql")).unwrap();
    apply(&cluster, "--stage pr --namespace eth");
    cluster.ok("publish --stage pr");
    assert_eq!(cluster.numbers("eth.a"), numbers(0..2, |n| n * 2));
}

/// Makes a `folder` a checkout of the repository at this `address`.
fn check_out(cluster: &Cluster, folder: &str, address: &str) {
    for arguments in [&["init", "-q"][..], &["remote", "add", "origin", address]] {
        let mut git = std::process::Command::new("git");
        assert!(git.current_dir(cluster.path(folder)).args(arguments).status().unwrap().success());
    }
}

#[test]
fn a_folder_with_most_of_anothers_models_drops_none_of_its_staged_tables() {
    let cluster = with_a_stage();
    model(&cluster, "b.sql", B);
    apply(&cluster, "--stage ada");
    std::fs::create_dir(cluster.path("other")).unwrap();
    cluster.write("other/a.sql", A);
    cluster.run("apply other --stage ada").exits(2).says("has `b` from /").says("another project");
    assert_eq!(cluster.numbers("ada.b"), numbers(0..3, |n| n * 2 + 1));

    cluster.write("other/b.sql", B);
    for folder in ["p", "other"] {
        cluster.ok(&format!("apply {folder} --stage ada --id push"));
    }
}

#[test]
fn another_folder_drops_nothing_but_another_checkout_may() {
    let cluster = with_a_stage();
    check_out(&cluster, "p", "https://ci:secret@git.example/team/models.git");
    model(&cluster, "b.sql", B);
    apply(&cluster, "--stage ada");
    for (folder, file) in
        [("other", "side"), ("checkout", "a"), ("checkout/.inner", "a"), ("twin", "a")]
    {
        std::fs::create_dir(cluster.path(folder)).unwrap();
        cluster.write(&format!("{folder}/{file}.sql"), A);
    }
    check_out(&cluster, "checkout", "git@git.example:ada/models");
    check_out(&cluster, "twin", "git@git.example:team/reports.git");
    for folder in ["checkout/.inner", "twin"] {
        cluster.run(&format!("apply {folder} --stage ada")).exits(2).says("has `b` from models,");
    }
    cluster.run("apply other --stage ada").exits(2).says("has `a`, `b`").says("another project");
    cluster.ok("apply other --stage side");
    assert_eq!(cluster.numbers("ada.b"), numbers(0..3, |n| n * 2 + 1));
    cluster.ok("apply checkout --stage ada");
    cluster.ok("publish --stage ada");
    assert_eq!(cluster.numbers("a"), numbers(0..3, |n| n * 2));
    cluster.run("table b").exits(2);
}
