//! A company's own catalog follows the tables, and what it names stays readable.

use std::io::{BufRead, BufReader};
use std::process::Stdio;
use std::time::Duration;

use rebundle_model::api::nodes::Role;
use rebundle_model::api::tables::Collected;
use rebundle_node::Settings;
use rebundle_testkit::{Deployment, Layout, Shell, eventually, numbers, python_script};

fn follows_runs_names_outages_and_takeovers(kind: &str, section: &str) {
    let layout = Layout { schedulers: 1, workers: 1, ..Layout::default() };
    let cluster = Deployment::set_up(Shell::default(), layout, |_| ());
    let mut script = python_script(include_str!("external.py"));
    script
        .arg(kind)
        .arg(cluster.path("init/cluster.json"))
        .env("AWS_EC2_METADATA_DISABLED", "true");
    // It ends with its input.
    let mut company = script.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().unwrap();
    let url = BufReader::new(company.stdout.take().unwrap()).lines().next().unwrap().unwrap();
    for node in cluster.of(Role::Catalog) {
        let section = section.replace("URL", &url);
        let text = format!("retention = '0s'\n[{kind}]\nnamespaces = ['shared']\n{section}");
        let mut settings = Settings::read(&node.config).unwrap();
        settings.catalog = toml::from_str(&text).unwrap();
        settings.scheduler.lease = Duration::from_secs(2);
        settings.save(&node.config).unwrap();
    }
    cluster.nodes.iter().for_each(|node| node.start());
    cluster.until_whole();
    let http = rebundle_client::http_client(&url, None).unwrap();
    let ask = |path: &str| -> Vec<(i64, i64)> {
        let request = http.get(format!("{url}/{path}"));
        cluster.block_on(async { request.send().await?.error_for_status()?.json().await }).unwrap()
    };
    let shows = |table: &str, rows: Vec<(i64, i64)>| {
        eventually(&format!("the catalog is current for `{table}`"), || {
            let found = ask(&format!("rows/{table}"));
            if found == rows { Ok(()) } else { Err(found) }
        });
    };
    let run = |table: &str, factor: i64| {
        cluster.write("f.sql", format!("select block_number, n * {factor} as n from numbers"));
        cluster.ok(&format!("run f.sql --into {table}"));
        numbers(0..2, |n| n * factor)
    };
    cluster.import_numbers("numbers", 0..2);
    run("shared.taken", 1);
    let published = run("next", 5);
    let first = run("shared.t", 2);
    shows("t", first.clone());
    assert_eq!(ask("rows/next"), []);

    ask("writes/off");
    let second = run("shared.t", 3);
    cluster.run("gc").exits(2).says("may name old files");
    let deposed = cluster.active(Role::Catalog);
    deposed.kill();
    cluster.active(Role::Catalog);
    cluster.run("gc").exits(2).says("503");
    assert_eq!(ask("rows/t"), first);
    ask("writes/on");
    shows("t", second.clone());
    assert!(cluster.json::<Collected>("gc").files >= 2);
    assert_eq!(ask("rows/t"), second);

    cluster.ok("publish next --as shared.t");
    shows("t", published);
    cluster.ok("restore shared.t");
    shows("t", second);
    cluster.ok("drop shared.t");
    shows("t", Vec::new());
    cluster.ok("drop shared.taken");
    cluster.ok("gc");
    if kind == "rest" {
        // As after a time without the mirror, in which the table was collected.
        ask("fault/collected/t");
        cluster.ok("gc");
        assert!(ask("rows/t").is_empty());
        shows("u", run("shared.u", 1));
        let newest = run("shared.u", 2);
        shows("u", newest.clone());
        for fault in ["late", "gone"] {
            ask(&format!("fault/{fault}/u"));
            shows("u", newest.clone());
        }
        // As a copy of the cluster finds its original's entry.
        ask("fault/newer/u");
        cluster.ok("gc");
        ask("is-newer/u");
        ask("fault/hidden/u");
        cluster.run("gc").exits(2).says("409");
    }
    shows("short", run("shared.short", 1));
    std::fs::create_dir(cluster.path("nothing")).unwrap();
    cluster.ok("import numbers nothing --from-block 1000");
    cluster.ok("refresh shared.short");
    shows("short", numbers(0..1, |n| n));
    ask("theirs");
    assert!(company.wait().unwrap().success());
}

#[test]
fn glue_is_kept_current_and_nothing_that_it_names_is_collected() {
    follows_runs_names_outages_and_takeovers("glue", "endpoint = 'URL'");
}

#[test]
fn a_rest_catalog_is_kept_current_and_nothing_that_it_names_is_collected() {
    let section = "uri = 'URL/'\nwarehouse = 'lake'\ncredential = 'id:a&b'";
    follows_runs_names_outages_and_takeovers("rest", section);
}

#[test]
fn a_rest_catalog_is_called_where_its_config_says() {
    follows_runs_names_outages_and_takeovers("rest", "uri = 'URL/branch'\ntoken = 'pass'");
}
