//! What a release stored opens whole in every later one. `formats/make.py` says what is in it.

mod meanings;
mod midway;
mod pipeline;

use std::process::Command;

use object_store::ObjectStoreExt;
use rebundle_model::FORMAT_VERSION;
use rebundle_model::api::nodes::Role;
use rebundle_model::api::runs::{RunState, RunStatus};
use rebundle_model::connection::Connection;
use rebundle_model::state::Change;
use rebundle_node::register::Register;
use rebundle_node::{Node, Settings, State};
use rebundle_testkit::{Cluster, Shell, Signal, numbers, python};
use serde_json::Value;

use crate::swaps;
use crate::unchanged::rot_bytes;

pub fn format_1() -> Cluster {
    left_in_format(1)
}

pub fn left_in_format(format: u32) -> Cluster {
    Cluster::start_in(unpacked(format), "")
}

fn unpacked(format: u32) -> Shell {
    unpack(&format!("format-{format}"))
}

pub fn unpack(name: &str) -> Shell {
    // However long ago the folder was made, its runs have not expired.
    let shell = Shell::default().env("REBUNDLE_SCHEDULER__RUN_EXPIRY", "36500d");
    let archive = format!("{}/tests/cluster/formats/{name}.tar.gz", env!("CARGO_MANIFEST_DIR"));
    let mut unpack = Command::new("tar");
    assert!(
        unpack.args(["-xzf", &archive]).current_dir(shell.path("")).status().unwrap().success()
    );
    shell
}

fn each_format() -> impl Iterator<Item = Cluster> {
    (1..FORMAT_VERSION).map(left_in_format)
}

fn times(factor: i64) -> Vec<(i64, i64)> {
    numbers(0..4, |n| n * factor)
}

#[test]
fn unresolved_jobs_of_each_format_settle_under_their_own_ids() {
    for mut cluster in each_format() {
        cluster.kill();
        cluster.up("");
        for run in ["unanswered", "unheard"] {
            assert_eq!(cluster.status(run).counts.unresolved, 4);
        }
        cluster.ok("faults --clear");
        for run in ["unanswered", "unheard"] {
            // The same ID and arguments still attach.
            cluster.ok(&format!("run double.sql --into {run} --id {run}"));
            let bundles = cluster.status(run).bundles.unwrap();
            assert!(
                bundles.iter().all(|bundle| (bundle.job.generation, bundle.attempts) == (0, 1))
            );
            assert_eq!((cluster.numbers(run), swaps(&cluster, run)), (times(2), 4));
        }
    }
}

#[test]
fn a_source_of_each_format_can_be_queried_before_any_worker_has_counted_it() {
    for format in 1..FORMAT_VERSION {
        let cluster = Cluster::start_in(unpacked(format), "--workers 0");
        let rows: Value = cluster.json("query 'select count(*) as n from numbers'");
        assert_eq!(rows[0]["n"], 40, "format {format}");
    }
}

#[test]
fn a_run_that_needs_an_older_import_counted_says_that_it_waits_for_a_worker() {
    let cluster = Cluster::start_in(unpacked(1), "--workers 0");
    cluster.ok("faults --clear");
    let running = cluster.spawn("run double.sql --into fresh");
    running.until_it_says("Waiting for a worker");
    cluster.with_a_worker(|| running.finish().exits(0));
    assert_eq!(cluster.numbers("fresh"), times(2));
}

#[test]
fn cancelled_runs_of_each_format_resume() {
    for cluster in each_format() {
        cluster.ok("faults --clear");
        for run in ["cancelled", "totals"] {
            assert_eq!(cluster.status(run).state, RunState::Cancelled);
            cluster.ok(&format!("resume {run}"));
            cluster.ok(&format!("wait {run}"));
        }
        assert_eq!(cluster.numbers("cancelled"), times(3));
        assert_eq!(cluster.numbers("totals"), [(0, 45), (1000, 145), (2000, 245), (3000, 345)]);
    }
}

#[test]
fn a_run_of_each_format_is_repaired_with_no_option_of_its_own() {
    for cluster in each_format() {
        cluster.ok("faults --clear");
        cluster.ok("resume totals");
        cluster.ok("wait totals");
        cluster.ok("verify totals");
        cluster.ok("redo totals --into totals --blocks 0:1000 --repair");
        assert_eq!(cluster.numbers("totals"), [(0, 45), (1000, 145), (2000, 245), (3000, 345)]);
    }
}

#[test]
fn runs_of_each_format_roll_back() {
    for cluster in each_format() {
        cluster.ok("faults --clear");
        cluster.ok("gc");
        assert_eq!(cluster.numbers("retained"), times(3));
        cluster.ok("rollback retained-2");
        assert_eq!(cluster.numbers("retained"), times(2));

        let failed = cluster.status("broken-2");
        assert_eq!(
            (failed.state, failed.counts.committed, failed.errors.len()),
            (RunState::Failed, 3, 1)
        );
        cluster.ok("rollback broken-2");
        assert_eq!(cluster.numbers("broken"), times(2));

        assert_eq!(cluster.numbers("undone"), times(2));
        cluster.ok("run triple.sql --into undone --id undone-3");
        cluster.ok("rollback undone-3");
        assert_eq!(cluster.numbers("undone"), times(2));
        for table in ["retained", "broken", "undone"] {
            cluster.ok(&format!("verify {table}"));
        }
    }
}

#[test]
fn an_analyst_of_each_format_keeps_their_token_rights_and_history() {
    for (cluster, runs) in each_format().zip([11, 20, 20, 20, 31, 41, 40, 40]) {
        // Another test's cluster may have taken the ports that the file names.
        let old = std::fs::read(cluster.path("ann.json")).unwrap();
        let Connection { token, .. } = serde_json::from_slice(&old).unwrap();
        let anns = Connection { token, ..cluster.connection() };
        cluster.write("ann.json", serde_json::to_vec(&anns).unwrap());
        assert_eq!(cluster.json::<Vec<RunStatus>>("runs --cluster ann.json").len(), runs);
        // Only now, since a refresh that the faults hold up goes on to start a run.
        cluster.ok("faults --clear");
        cluster.run("run double.sql --into retained --cluster ann.json").exits(2);
        cluster.ok("run double.sql --into anns --cluster ann.json");
        assert_eq!(cluster.numbers("anns"), times(2));
    }
}

#[test]
fn an_upgrade_raises_the_format_so_that_an_older_release_refuses() {
    for cluster in each_format() {
        cluster.active(Role::Catalog);
        let settings = Settings::read(&cluster.path("cluster/nodes/catalog-1.toml"));
        let settings = settings.unwrap();
        for (bucket, is_raised) in [(&settings.store, false), (settings.state_access(), true)] {
            let store = rebundle_s3::connect(bucket).unwrap();
            let read = async { store.get(&"identity.json".into()).await?.bytes().await };
            let identity: Value = serde_json::from_slice(&cluster.block_on(read).unwrap()).unwrap();
            assert_eq!(identity["format"] == FORMAT_VERSION, is_raised);
        }
    }
}

#[test]
fn updates_publishes_drops_and_kept_files_since_format_2_are_undone() {
    for cluster in (2..FORMAT_VERSION).map(left_in_format) {
        cluster.ok("faults --clear");
        cluster.ok("gc");
        assert_eq!(
            (cluster.numbers("updated"), cluster.numbers("published")),
            (times(4), times(3))
        );
        for undo in
            ["rollback updated-2", "restore published", "restore dropped", "rollback same-2"]
        {
            cluster.ok(undo);
        }
        for table in ["updated", "published", "dropped", "same"] {
            assert_eq!(cluster.numbers(table), times(2));
            cluster.ok(&format!("verify {table}"));
        }
        assert_eq!(cluster.numbers("staged"), times(3));
    }
}

#[test]
fn a_failed_run_of_each_format_goes_on_once_its_committed_bundles_come_out_the_same() {
    for cluster in each_format() {
        cluster.ok("faults --clear");
        cluster.ok("resume broken-2");
        // Only a run that has passed its check gets as far as its own bug.
        cluster.run("wait broken-2").exits(1).says("zero");
        let failed = cluster.status("broken-2");
        assert!(!failed.errors[0].failure.cause.contains("earlier release"), "{failed:?}");
        assert_eq!((failed.counts.committed, swaps(&cluster, "broken")), (3, 7));
    }
}

#[test]
fn tables_of_each_format_know_which_version_of_their_source_they_read() {
    for cluster in each_format() {
        let stale = || cluster.json::<Value>("table retained")["stale"].to_string();
        assert!(!stale().contains("numbers"), "{}", stale());
        cluster.ok("faults --clear");
        cluster.ok("redo retained-2 --blocks 0:1000");
        let written = cluster.json::<Value>("table retained")["written"].take();
        assert_eq!(written[0]["inputs"][0]["table"], "numbers", "{written}");
        assert_eq!(written[1]["inputs"], written[0]["inputs"]);
    }
}

#[test]
fn a_half_done_run_of_format_5_stops_if_its_sql_has_a_new_meaning() {
    let cluster = left_in_format(5);
    cluster.ok("faults --clear");
    // It orders untyped words that have both values of the top bit.
    cluster.ok("resume ranked");
    cluster.run("wait ranked").exits(1).says("its function now fails").says("rebundle redo ranked");
    assert_eq!((cluster.status("ranked").counts.committed, swaps(&cluster, "ranked")), (3, 3));
}

/// Changes a role's records between two of its terms.
pub fn edit_state(cluster: &Cluster, role: Role, edit: impl AsyncFnOnce(&State) -> Vec<Change>) {
    let settings = Settings::read(&cluster.path(format!("cluster/nodes/{role}-1.toml"))).unwrap();
    let settings = Settings { listen: ([127, 0, 0, 1], 0).into(), advertise: None, ..settings };
    let active = cluster.active(role);
    cluster.signal(active, Signal::STOP);
    cluster.block_on(async {
        let node = Node::start(role, settings).await.unwrap();
        let state = node.take_over().await.unwrap();
        state.commit(edit(&state).await).await.unwrap();
        node.stop();
    });
    cluster.signal(active, Signal::KILL);
}

/// Changes a stopped run's stored SQL, as if its release had been sent that.
fn edit_sql(cluster: &Cluster, run: &str, edit: impl FnOnce(&str) -> String) {
    edit_state(cluster, Role::Scheduler, async |state| {
        let key = format!("run/{run}/spec");
        let mut spec: Value =
            serde_json::from_slice(&state.get(&key).await.unwrap().unwrap()).unwrap();
        let text = spec.pointer_mut("/purpose/function/function/text").unwrap();
        *text = edit(text.as_str().unwrap()).into();
        vec![Change::put(key, &spec)]
    });
}

#[test]
fn a_half_done_run_of_format_1_stops_only_if_its_sql_now_gives_other_rows() {
    let is_zero = format!("'0x0' || substr(n::text, 99) = '0x{:040}'", 0);
    // Each of these was 3 in the first release.
    for (three, is_changed) in [
        ("length(substr('abc', 1))".into(), false),
        ("length(substr('abc', -2))".into(), true),
        (format!("case when {is_zero} then 2 else 3 end"), true),
    ] {
        let cluster = format_1();
        cluster.ok("faults --clear");
        let before = cluster.numbers("broken");
        edit_sql(&cluster, "broken-2", |sql| {
            format!("select block_number, n + {three} - 3 as n from ({sql})")
        });
        cluster.ok("resume broken-2");
        let said = cluster.run("wait broken-2").exits(1).stderr;
        assert_eq!(said.contains("now gives other rows"), is_changed, "{said}");
        assert_eq!(said.contains("zero"), !is_changed, "{said}");
        assert_eq!((cluster.numbers("broken"), swaps(&cluster, "broken")), (before, 7));
    }
}

#[test]
fn half_done_runs_of_format_5_go_on_in_either_language() {
    let cluster = Cluster::start_in(unpacked(5), &format!("--python {}", python()));
    cluster.ok("faults --clear");
    cluster.ok("resume python");
    for (run, factor) in [("half", 3), ("python", 5)] {
        cluster.ok(&format!("wait {run}"));
        assert_eq!((cluster.numbers(run), swaps(&cluster, run)), (times(factor), 4));
    }
}

#[test]
fn joins_repairs_and_copies_of_format_5_are_rerun_undone_and_published() {
    let cluster = left_in_format(5);
    cluster.ok("faults --clear");
    cluster.ok("gc");
    let joined = |n: i64| n + [0, 100, 0, 0, 200, 0, 0, 0, 300, 0][n as usize % 10];
    cluster.ok("run join.sql --into joined");
    assert_eq!(cluster.numbers("joined"), numbers(0..4, joined));
    let refusal = cluster.run("publish draft --as joined").exits(2);
    crate::imports::incomplete::follow(&cluster, &refusal);
    cluster.ok("publish draft --as joined");
    assert_eq!(cluster.numbers("joined"), numbers(0..4, |n| joined(n) + 1));

    cluster.run("redo copy").exits(2).says("twice");
    for (table, undo) in [("repaired", "rollback repaired-2"), ("original", "restore original")] {
        assert_eq!(cluster.numbers(table), numbers(0..4, |n| n * 2 + 1));
        cluster.ok(&format!("verify {table}"));
        cluster.ok(undo);
        assert_eq!(cluster.numbers(table), times(2));
    }
}

#[test]
fn a_run_since_format_2_is_still_guarded_against_shrinking() {
    for cluster in (2..FORMAT_VERSION).map(left_in_format) {
        cluster.ok("faults --clear");
        cluster.ok("resume guarded");
        cluster.run("wait guarded").exits(1);
        assert_eq!(cluster.status("guarded").rows_refused, Some(1));
        assert_eq!(cluster.numbers("guarded"), times(2));
    }
}

#[test]
fn damage_to_a_source_that_an_earlier_release_imported_is_not_committed() {
    // In each of that folder's files, this byte is part of a value of `n`.
    const PLACE: usize = 177;
    let (running, stopped) = (left_in_format(2), unpacked(2));
    running.ok("query 'select count(*) from numbers'");
    let store = rebundle_s3::connect(&running.connection().store).unwrap();
    let upload = running.objects("uploads/default/numbers").remove(0).into();
    let bytes = running.block_on(async { store.get(&upload).await?.bytes().await }).unwrap();
    rot_bytes(&running, &bytes, PLACE);
    rot_bytes(&stopped, &bytes, PLACE);
    for cluster in [running, Cluster::start_in(stopped, "")] {
        cluster.ok("faults --clear");
        let run = cluster.run("run double.sql --into fresh");
        assert!(matches!(run.code, 1 | 2), "{}", run.stderr);
        assert!(run.code == 2 || cluster.numbers("fresh").iter().all(|it| times(2).contains(it)));
        cluster.run("query 'select sum(n) from numbers'").says("is not a readable Parquet file");
    }
}

#[test]
fn a_backup_from_before_an_upgrade_halts_until_it_is_accepted() {
    const STATE: &str = "cluster/store/rebundle-state";
    for format in 2..FORMAT_VERSION {
        let mut cluster = left_in_format(format);
        // As if the older release had run on the backup since: format 3 noted where its upgrade began.
        let store = rebundle_s3::connect(&cluster.connection().store).unwrap();
        for role in [Role::Catalog, Role::Scheduler] {
            cluster.active(role);
            let register = Register::new(&store, format!("anchor/{role}/holder").into());
            let lowered = register.update(|holder| {
                let mut holder: Value = serde_json::from_slice(holder?).unwrap();
                holder["upgraded_at"] = 0.into();
                Some(holder.to_string().into())
            });
            cluster.block_on(lowered).unwrap();
        }
        cluster.kill();
        std::fs::remove_dir_all(cluster.path(STATE)).unwrap();
        let backup = unpacked(format);
        std::fs::rename(backup.path(STATE), cluster.path(STATE)).unwrap();
        let up = format!("up --dir '{}'", cluster.path("cluster").display());
        backup.run(&up).exits(2).says("REBUNDLE_ACCEPT_OLDER_STATE=1");
        let accepted = backup.env("REBUNDLE_ACCEPT_OLDER_STATE", "1");
        let up = accepted.spawn(&up);
        up.until_it_says("Ready in");
        assert_eq!(cluster.numbers("retained"), times(3));
    }
}

#[test]
fn a_refresh_that_format_6_left_unresolved_after_a_reorg_ends_and_the_next_loses_no_row() {
    let cluster = left_in_format(6);
    let chain = |end, fork, value: fn(i64, i64) -> i64| {
        let row = |block| (block, value(block, if block < 2500 { 1 } else { fork }));
        Vec::from_iter((0..end).step_by(100).map(row))
    };
    let (weighed, patched) = (|block, n| n * (10 + block / 100 % 2 * 10), |_, n| n + 100);
    let total = || cluster.ok("query --csv 'select * from total order by n'").stdout;
    assert_eq!(cluster.numbers("weighed"), chain(3000, 1, weighed));
    assert_eq!(cluster.numbers("patched"), chain(3000, 1, patched));
    assert_eq!(cluster.numbers("bounded"), chain(3000, 1, patched));
    assert_eq!(total(), "n,blocks\n10,15\n20,15\n");

    cluster.ok("faults --clear");
    cluster.ok("refresh total patched");
    assert_eq!(cluster.numbers("weighed"), chain(4000, 2, weighed));
    assert_eq!(cluster.numbers("patched"), chain(4000, 2, patched));
    assert_eq!(total(), "n,blocks\n10,13\n20,19\n40,8\n");

    // That release grew it past the blocks that its first function was run on.
    cluster.run("refresh bounded").exits(1).says("--using");
    assert!(cluster.numbers("bounded").starts_with(&chain(2500, 1, patched)));
    cluster.ok("refresh bounded --using bounded-2");
    assert_eq!(cluster.numbers("bounded"), chain(4000, 2, patched));
}

#[test]
fn verify_writes_iceberg_metadata_anew_once_if_it_has_no_checksums() {
    let cluster = left_in_format(2);
    let location =
        || cluster.json::<Value>("table retained")["iceberg"]["metadata_location"].take();
    let old = location();
    cluster.ok("verify retained");
    let new = location();
    assert_ne!(new, old);
    cluster.ok("verify retained");
    assert_eq!(location(), new);
}

#[test]
fn a_damaged_file_that_format_2_imported_in_place_gets_no_checksums() {
    let cluster = crate::with_numbers("", 1);
    let access = cluster.connection().store;
    let store = rebundle_s3::connect(&access).unwrap();
    cluster.ok("query --out a.parquet 'select block_number, n * 77 as n from numbers'");
    let bytes = std::fs::read(cluster.path("a.parquet")).unwrap();
    let put = cluster.block_on(store.put(&"raw/a".into(), bytes.clone().into())).unwrap();
    rot_bytes(&cluster, &bytes, 40);
    let file = serde_json::json!({
        "bucket": access.bucket, "key": "raw/a", "bytes": bytes.len(), "rows": 10,
        "etag": put.e_tag, "blocks": { "start": 0, "end": 1000 },
    });
    let files = [serde_json::from_value(file).unwrap()];
    let input = rebundle_sources::stores::inputs(&access, files).unwrap().remove(0);
    let recorded =
        || cluster.block_on(rebundle_sources::checksums::make_up(&access, input.clone()));
    assert_eq!(recorded().unwrap(), None);
    let blocks = rebundle_model::schema::SourceColumn::new("block_number", "Int64");
    let read = cluster.block_on(rebundle_sources::counting::of_file(input.clone(), blocks));
    assert!(read.unwrap_err().to_string().contains("ETag"));
    cluster.block_on(store.put(&"raw/a".into(), bytes.into())).unwrap();
    let mut doubted = recorded().unwrap().unwrap();

    // Only an ETag that is a hash shows that its checksums are of sound bytes.
    doubted.origin.is_unverified = true;
    let input = rebundle_sources::stores::inputs(&access, [doubted.clone()]).unwrap().remove(0);
    let verified = cluster.block_on(rebundle_sources::checksums::make_up(&access, input));
    assert!(!verified.unwrap().unwrap().origin.is_unverified);
    assert!(rebundle_sources::checksums::is_due(&doubted));
    doubted.etag = "\"0x8DC5A1B2C3D4E5F\"".into();
    assert!(!rebundle_sources::checksums::is_due(&doubted));
}
