//! What an analyst's rights let her do with a project.

use rebundle_testkit::{Cluster, Gate, eventually, numbers};

use super::ends::gated;
use super::{A, B, apply, model};

fn with_a() -> Cluster {
    let cluster = Cluster::start("");
    cluster.import_numbers("numbers", 0..8);
    model(&cluster, "a.sql", A);
    cluster
}

#[test]
fn a_stage_needs_a_pattern_that_covers_its_namespace() {
    let cluster = with_a();
    apply(&cluster, "--stage pr");
    cluster.ok("user add ada --write 'pr._*' --write a");
    for command in ["apply p", "publish", "drop"] {
        let output = cluster.run(&format!("{command} --stage pr --cluster ada.json"));
        output.exits(2).says("may not write `pr.*`");
    }
}

#[test]
fn new_python_is_not_loaded_for_an_analyst_who_may_not_write_it() {
    let cluster = with_a();
    let same = "# rebundle: --from a\ndef transform(batch):\n    return batch";
    model(&cluster, "m.py", same);
    apply(&cluster, "");
    cluster.ok("user add reader");
    cluster.ok("user add ci --write 'pr.*'");
    apply(&cluster, "--cluster reader.json");
    model(&cluster, "m.py", &format!("{same}\nraise ValueError(f'it ran: {{6 * 7}}')"));
    for (user, options, is_loaded) in [
        ("reader", "", false),
        ("reader", "--dry-run", false),
        ("reader", "--dry-run --stage pr", false),
        ("ci", "", false),
        ("ci", "--dry-run", true),
        ("ci", "--stage pr", true),
    ] {
        let output = cluster.run(&format!("apply p {options} --cluster {user}.json")).exits(2);
        assert_eq!(output.stderr.contains("it ran: 42"), is_loaded, "{user} {options}: {output}");
    }
}

#[test]
fn revoking_an_analyst_ends_her_apply_that_waits() {
    let cluster = with_a();
    model(&cluster, "b.sql", B);
    apply(&cluster, "");
    cluster.ok("user add ada --write b");
    cluster.write("slow.py", gated(2));
    cluster.ok("run slow.py --into a --id slow --detach");
    let gate = Gate::under(&cluster.path("cluster"));
    gate.until_one_waits();
    std::fs::remove_file(cluster.path("p/a.sql")).unwrap();
    model(&cluster, "b.sql", &B.replace("+ 1", "+ 5"));
    cluster.ok("apply p --id hers --detach --cluster ada.json");
    cluster.ok("user revoke ada");
    cluster.run("wait hers").exits(1).says("`ada` has been revoked");
    let _open = gate.open();
    cluster.ok("wait slow");
    assert_eq!(cluster.numbers("b"), numbers(0..8, |n| n * 2 + 1));
}

#[test]
fn a_new_token_of_the_same_name_does_not_revive_a_revoked_analysts_apply() {
    let cluster = with_a();
    model(&cluster, "b.sql", B);
    cluster.ok("user add ada --write '*'");
    cluster.with_workers_paused(|| {
        cluster.ok("apply p --id hers --detach --cluster ada.json");
        cluster.ok("user revoke ada");
        std::fs::rename(cluster.path("ada.json"), cluster.path("old.json")).unwrap();
        cluster.ok("user add ada --write '*'");
        eventually("the scheduler has heard", || {
            let status = cluster.run("status hers --json --cluster old.json");
            status.stdout.is_empty().then_some(()).ok_or("she is served")
        });
    });
    cluster.run("wait hers").exits(1).says("`ada` has been revoked");
    cluster.run("table b").exits(2);
}
