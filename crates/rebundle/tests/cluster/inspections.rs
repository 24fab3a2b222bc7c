//! Workers read files for the catalog, whatever happens to the nodes meanwhile.

use std::fs;

use object_store::ObjectStoreExt;
use rebundle_model::Problem;
use rebundle_model::api::nodes::Role;
use rebundle_model::api::runs::RunStatus;
use rebundle_model::connection::Connection;
use rebundle_testkit::processes::{family, is_alive, signal};
use rebundle_testkit::{
    Condition, Deployment, Layout, Link, Running, Shell, Signal, eventually, numbers,
    signed_request,
};
use serde_json::json;

/// It has `live`, which the run `first` made, and `next`, which `second` has overwritten.
fn deployment(standbys: usize) -> Deployment {
    let (shell, each) = (Shell::default(), 1 + standbys);
    let layout = Layout {
        schedulers: each,
        catalogs: each,
        workers: 1,
        slots: 1,
        private_state: true,
        store: None,
    };
    let store = shell.path("store.toml");
    let cluster = Deployment::start(shell, layout, |settings| {
        let store: rebundle_store::Config =
            toml::from_str(&fs::read_to_string(&store).unwrap()).unwrap();
        settings.read_only_store = Some(store.read_only_access().into());
    });
    cluster.import_numbers("numbers", 0..3);
    cluster.write("first.sql", "select block_number, n from numbers");
    cluster.write("second.sql", "select block_number, n * 2 as n from numbers");
    cluster.ok("run first.sql --into live --id first");
    cluster.ok("run first.sql --into next --id beneath");
    cluster.ok("run second.sql --into next --id second");
    cluster
}

fn from_worker_to_store(link: &Link) -> bool {
    link.from == "worker-1" && link.to == "store"
}

/// Beside the worker and its slot.
fn inspecting_process(cluster: &Deployment, others: &[u32]) -> u32 {
    eventually("the worker inspects", || {
        let mut family = family(cluster.node("worker-1").pid().unwrap()).into_iter();
        family.find(|pid| !others.contains(pid) && is_alive(*pid)).ok_or("it does not")
    })
}

/// Returns once a worker has begun the command's inspection, which cannot reach the store.
fn begin(cluster: &Deployment, command: &str) -> (Running, u32) {
    let others = family(cluster.node("worker-1").pid().unwrap());
    cluster.spoil(Condition::Cut, from_worker_to_store);
    (cluster.spawn(command), inspecting_process(cluster, &others))
}

fn heal(cluster: &Deployment) {
    cluster.spoil(Condition::Healthy, |_| true);
}

fn copy_numbers_to_the_store(cluster: &Deployment) {
    let store = rebundle_s3::connect(&cluster.client().connection().store).unwrap();
    for file in fs::read_dir(cluster.path("numbers")).unwrap().map(Result::unwrap) {
        let key = format!("in/{}", file.file_name().display()).into();
        cluster.block_on(store.put(&key, fs::read(file.path()).unwrap().into())).unwrap();
    }
}

#[test]
fn only_workers_read_a_tables_files() {
    let cluster = deployment(0);
    copy_numbers_to_the_store(&cluster);
    cluster.ok("user add ann --write 'default.*'");
    let is_watched = |link: &Link| link.to == "store" && !from_worker_to_store(link);
    let refusal = Condition::Refuses(("GET", ".parquet"), ("403 Forbidden", "AccessDenied"));
    cluster.spoil(refusal, is_watched);
    let reads = || cluster.links.iter().map(|link| link.proxy.spoiled()).sum::<u64>();

    let as_ann = |command| cluster.run(&format!("--cluster ann.json {command}"));
    for command in [
        "import uploaded numbers",
        "import placed s3://rebundle/in",
        "import placed s3://rebundle/in --only '0_*' --replace",
        "restore placed",
        "verify next",
        "run first.sql --into next --id third",
        "rollback third",
        "run second.sql --into next --id same",
        "publish next --as live",
    ] {
        as_ann(command).exits(0);
        assert_eq!(reads(), 0, "{command}");
    }
    assert_eq!(cluster.json::<RunStatus>("status same").unchanged, 3);
    as_ann("query 'select sum(n) from live'");
    assert!(reads() > 0, "the counter misses reads through the gateway");
    heal(&cluster);
    assert_eq!(cluster.numbers("placed"), numbers(0..3, |n| n));
    assert_eq!(cluster.numbers("live"), numbers(0..3, |n| n * 2));
}

#[test]
fn an_analyst_whom_the_store_turns_away_reads_through_a_catalog() {
    let cluster = deployment(0);
    cluster.ok("user add ann");
    let query = || cluster.ok("--cluster ann.json query 'select sum(n) from live'").stdout;
    let has_relayed = || {
        !cluster.metrics(cluster.active(Role::Catalog)).unwrap().contains("relayed_bytes_total 0")
    };
    let sum = query();
    assert!(!has_relayed());
    let refusal = Condition::Refuses(("GET", "X-Amz-Signature"), ("403 Forbidden", "AccessDenied"));
    cluster.spoil(refusal, |link| link.to == "store");
    assert_eq!(query(), sum);
    assert!(has_relayed());
}

#[test]
fn a_read_that_a_catalog_passes_on_does_not_wait_for_a_request_that_hangs() {
    let cluster = deployment(0);
    copy_numbers_to_the_store(&cluster);
    cluster.ok("user add ann");
    let ann: Connection =
        serde_json::from_slice(&fs::read(cluster.path("ann.json")).unwrap()).unwrap();
    let file = "rebundle/in/0_to_999.parquet";
    // It is not repeated.
    let read = || signed_request(&ann.store, "s3", reqwest::Method::GET, file, "").unwrap();
    let whole = read();
    assert!(whole.starts_with("PAR1"));
    let links = || cluster.links.iter().filter(|it| it.from == "catalog-1" && it.to == "store");
    links().for_each(|it| it.proxy.strike_next(Condition::Stalls("GET /rebundle/in/", 1000)));
    assert_eq!(read(), whole);
    assert_eq!(links().map(|it| it.proxy.spoiled()).sum::<u64>(), 1);
}

#[test]
fn a_small_bundle_costs_the_store_three_or_four_requests() {
    const BUNDLES: u64 = 40;
    let cluster = deployment(0);
    cluster.import_numbers("many", 0..BUNDLES);
    cluster.write("copy.sql", "select block_number, n from many");
    cluster.write("double.sql", "select block_number, n * 2 as n from many");
    let requests = || {
        let links = cluster.links.iter().map(|link| link.proxy.file_requests());
        links.fold([0; 4], |sum, more| std::array::from_fn(|at| sum[at] + more[at]))
    };
    // GETs, HEADs, PUTs and POSTs. An unchanged rerun uploads until it has seen that it need not.
    for (function, each) in
        [("copy", [1, 1, 1, 0]), ("double", [1, 1, 1, 0]), ("double", [2, 0, 0, 0])]
    {
        let before = requests();
        cluster.ok(&format!("run {function}.sql --into t"));
        let made: [u64; 4] = std::array::from_fn(|at| requests()[at] - before[at]);
        let is_within =
            |at: usize| (each[at] * BUNDLES..=each[at] * BUNDLES + BUNDLES / 2).contains(&made[at]);
        assert!((0..4).all(is_within), "{function}: {made:?} for {BUNDLES} bundles");
    }
}

#[test]
fn with_no_worker_each_command_says_so_and_goes_on_when_one_comes() {
    let cluster = deployment(0);
    cluster.ok("run second.sql --into new");
    cluster.ok("import shrunk numbers");
    cluster.ok("import shrunk numbers --only '0_*' --replace");
    cluster.ok("run first.sql --into sound");
    cluster.node("worker-1").kill();

    let commands = [
        "import more numbers",
        "verify sound",
        "publish new --as live",
        "rollback second",
        "restore shrunk",
    ];
    let commands = commands.map(|command| cluster.spawn(command));
    commands.iter().for_each(|it| it.until_it_says("for a worker to check the files"));
    let url = format!("{}/api/v1/tables/sound/verify", cluster.active(Role::Scheduler).url());
    let request = rebundle_client::http_client(&url, None).unwrap().post(url);
    let request = request.bearer_auth(cluster.client().connection().token.expose());
    let request = request.json(&json!({ "blocks": rebundle_model::BundleId(0).blocks() }));
    let problem = cluster.block_on(async { request.send().await?.json::<Problem>().await });
    assert_eq!(problem.unwrap(), Problem::no_worker());

    // By now the commands have had that answer too.
    cluster.node("worker-1").start();
    commands.into_iter().for_each(|command| drop(command.finish().exits(0)));
    for (table, factor) in [("more", 1), ("live", 2), ("next", 1), ("shrunk", 1)] {
        assert_eq!(cluster.numbers(table), numbers(0..3, |n| n * factor), "{table}");
    }
}

/// An import and a `verify` each lose the active node of this role in mid-inspection.
fn outlives(role: Role, is_paused: bool) {
    let cluster = deployment(1);
    copy_numbers_to_the_store(&cluster);
    let store = rebundle_s3::connect(&cluster.client().connection().store).unwrap();
    let job: serde_json::Value = cluster.json("job second.1000.0");
    let lost = job["files"][0]["key"].as_str().unwrap();
    cluster.block_on(store.delete(&lost.into())).unwrap();

    let disturbed = |command| {
        let (command, process) = begin(&cluster, command);
        let node =
            if role == Role::Worker { cluster.node("worker-1") } else { cluster.active(role) };
        if !is_paused {
            node.kill();
            node.start();
        } else {
            node.pause();
            eventually("it is given up", || {
                let is_given_up = match role {
                    Role::Worker => !cluster
                        .block_on(cluster.client().workers())
                        .unwrap()
                        .iter()
                        .any(|it| it.active),
                    _ => cluster.of(role).any(|it| cluster.is_active(it)),
                };
                is_given_up.then_some(()).ok_or("it is not")
            });
            node.wake();
        }
        eventually("the first attempt has ended", || {
            (!is_alive(process)).then_some(()).ok_or(process)
        });
        heal(&cluster);
        command.finish()
    };
    disturbed("import placed s3://rebundle/in").exits(0);
    assert_eq!(cluster.numbers("placed"), numbers(0..3, |n| n));
    disturbed("verify next").exits(1).says("1 damaged bundle");
}

#[test]
fn an_inspection_outlives_a_killed_worker() {
    outlives(Role::Worker, false);
}

#[test]
fn an_inspection_outlives_a_paused_worker() {
    outlives(Role::Worker, true);
}

#[test]
fn an_inspection_outlives_a_killed_scheduler() {
    outlives(Role::Scheduler, false);
}

#[test]
fn an_inspection_outlives_a_paused_scheduler() {
    outlives(Role::Scheduler, true);
}

#[test]
fn an_inspection_outlives_a_killed_catalog() {
    outlives(Role::Catalog, false);
}

#[test]
fn an_inspection_outlives_a_paused_catalog() {
    outlives(Role::Catalog, true);
}

#[test]
fn an_import_whose_process_keeps_dying_is_refused_and_changes_nothing() {
    let cluster = deployment(0);
    let mut seen = family(cluster.node("worker-1").pid().unwrap());
    let (import, _) = begin(&cluster, "import more numbers");
    for _ in 0..3 {
        seen.push(inspecting_process(&cluster, &seen));
        signal(seen[seen.len() - 1], Signal::KILL);
    }
    import.finish().exits(3).says("the process that checks files gave no answer");
    heal(&cluster);
    cluster.run("table more").exits(2);
    cluster.ok("import more numbers");
}

#[test]
fn a_worker_that_is_stuck_holds_up_no_import() {
    let layout = Layout {
        schedulers: 1,
        catalogs: 1,
        workers: 2,
        slots: 1,
        private_state: true,
        store: None,
    };
    let cluster = Deployment::start(Shell::default(), layout, |_| ());
    cluster.import_numbers("numbers", 0..3);
    copy_numbers_to_the_store(&cluster);
    cluster.node("worker-2").kill();
    let (import, process) = begin(&cluster, "import placed s3://rebundle/in");
    signal(process, Signal::STOP);
    cluster.node("worker-2").start();
    import.finish().exits(0);
    assert_eq!(cluster.numbers("placed"), numbers(0..3, |n| n));
    eventually("the loser is stopped", || (!is_alive(process)).then_some(()).ok_or(process));
    // Or else the frozen process was only given up for its silence.
    assert!(!cluster.node("worker-1").log().contains("an inspection failed"));
}

#[test]
fn an_interrupted_command_ends_its_inspection() {
    let cluster = deployment(0);
    let (publish, process) = begin(&cluster, "publish next --as live");
    publish.stop(Signal::KILL);
    eventually("the catalog has withdrawn it", || {
        let metrics = cluster.metrics(cluster.node("catalog-1")).unwrap_or_default();
        (metrics.contains("catalog_inspections 0") && !is_alive(process))
            .then_some(())
            .ok_or(process)
    });
    heal(&cluster);
    assert_eq!(cluster.numbers("live"), numbers(0..3, |n| n));
}

#[test]
fn facts_are_not_used_for_a_table_that_has_changed_meanwhile() {
    let cluster = deployment(0);
    let overtaken = |command, meanwhile| {
        let (command, process) = begin(&cluster, command);
        signal(process, Signal::STOP);
        heal(&cluster);
        cluster.ok(meanwhile);
        signal(process, Signal::CONT);
        command.finish().exits(2).says("changed");
    };
    overtaken("publish next --as live", "run second.sql --into next --rewrite");
    assert_eq!(cluster.numbers("live"), numbers(0..3, |n| n));
    overtaken("import numbers numbers --only '0_*' --replace", "drop numbers");
    cluster.run("table numbers").exits(2);
}

#[test]
fn a_stage_is_not_switched_for_an_analyst_who_is_revoked_while_its_files_are_read() {
    let cluster = deployment(0);
    fs::create_dir(cluster.path("p")).unwrap();
    cluster.write("p/live.sql", "select block_number, n * 666 as n from numbers");
    cluster.ok("user add ada --write '*'");
    cluster.ok("apply p --stage pr --cluster ada.json");
    let (publish, process) = begin(&cluster, "publish --stage pr --cluster ada.json");
    signal(process, Signal::STOP);
    heal(&cluster);
    cluster.ok("user revoke ada");
    let said = publish.finish().stderr;
    let switch = said.lines().find_map(|it| it.strip_prefix("Switch ")).unwrap();
    eventually("the catalog has heard", || {
        let listing = cluster.run("tables --cluster ada.json");
        listing.stdout.is_empty().then_some(()).ok_or("she is served")
    });
    signal(process, Signal::CONT);
    cluster.run(&format!("wait {switch}")).exits(2).says("`ada` has been revoked");
    assert_eq!(cluster.numbers("live"), numbers(0..3, |n| n));
}

#[test]
fn files_that_the_store_does_not_give_hold_up_no_other_commit() {
    let cluster = deployment(0);
    cluster.ok("run second.sql --into live --id other");
    cluster.ok("run first.sql --into last");
    cluster.ok("run second.sql --into last --id last");
    let outage =
        Condition::Refuses(("GET", ".1000.0/"), ("500 Internal Server Error", "InternalError"));
    cluster.spoil(outage, from_worker_to_store);
    // That is more runs than the worker has places.
    let runs = ["second", "other", "last"];
    let counts = |run| cluster.json::<RunStatus>(&format!("status undo-{run}")).counts;
    for run in runs {
        cluster.ok(&format!("rollback {run} --id undo-{run} --detach"));
        eventually("the other bundles are back", || {
            Some(counts(run)).filter(|it| it.committed == 2).ok_or(run)
        });
    }
    cluster.ok("import more numbers");
    heal(&cluster);
    runs.iter().for_each(|run| drop(cluster.ok(&format!("wait undo-{run}"))));
    assert_eq!(cluster.numbers("next"), numbers(0..3, |n| n));
}

#[test]
fn an_import_does_not_wait_for_the_slots_of_a_dozen_runs() {
    let cluster = deployment(0);
    // A function cannot end while it cannot read its source.
    cluster
        .spoil(Condition::Stalls("GET /rebundle/uploads/default/numbers", 1), from_worker_to_store);
    (0..12).for_each(|run| {
        drop(cluster.ok(&format!("run first.sql --into t{run} --id r{run} --detach")))
    });
    cluster.ok("import more numbers");
    cluster.ok("verify live");
    assert_eq!(cluster.json::<RunStatus>("status r0").counts.committed, 0);
}

#[test]
fn a_worker_reads_an_analysts_import_with_analysts_keys() {
    let cluster = deployment(0);
    copy_numbers_to_the_store(&cluster);
    cluster.ok("user add ann --write 'default.*'");
    // Her own keys list the files. Those that the catalog has for analysts no longer work.
    let mut ann: serde_json::Value =
        serde_json::from_slice(&fs::read(cluster.path("ann.json")).unwrap()).unwrap();
    ann["store"] = json!(cluster.client().connection().store);
    cluster.write("ann.json", ann.to_string());
    let store = cluster.node("store");
    let mut config: rebundle_store::Config =
        toml::from_str(&fs::read_to_string(&store.config).unwrap()).unwrap();
    config.read_only_secret_key = "0123456789abcdef0123456789abcdef".to_owned().into();
    store.kill();
    fs::write(&store.config, toml::to_string(&config).unwrap()).unwrap();
    store.start();

    cluster.ok("import operators s3://rebundle/in");
    for location in ["s3://rebundle/in", "numbers"] {
        cluster.run(&format!("import anns {location} --cluster ann.json")).exits(2).says("keys");
    }
}
