//! The web page, in a real browser.

mod advice;
mod applying;
mod hosts;
mod outages;
mod reading;
mod refreshing;
mod sessions;
mod states;
mod undoing;

use std::sync::Arc;

use arrow::array::{ArrayRef, Int64Array, RecordBatch};
use rebundle_client::http_client;
use rebundle_model::api::nodes::Role;
use rebundle_model::api::runs::RunState;
use rebundle_testkit::{Browser, Cluster, Signal, numbers, python, write_parquet};

fn signed_in(cluster: &Cluster) -> Browser {
    let browser = Browser::start();
    browser.open(cluster.ok("web").stdout.trim());
    browser
}

#[test]
fn a_browser_follows_a_run_from_unresolved_to_done() {
    let cluster = Cluster::start("");
    cluster.import_numbers("numbers", 0..4);
    cluster.write("f.sql", "select block_number, n from numbers");
    cluster.ok("faults --drop-reply 1");
    cluster.ok("run f.sql --into t --id first --detach");

    let browser = signed_in(&cluster);
    browser.until_it_shows("4 unresolved");
    browser.click("a[href='#/runs/first']");
    browser.click("#unresolved a");
    browser.until_it_shows("first.0.0");
    browser.click_at("canvas", 60, 10);
    browser.until_it_shows("first.2000.0");

    cluster.ok("faults --clear");
    browser.until_it_shows("4 committed");
    browser.click("a[href='#/tables/t']");
    browser.until_it_shows("0:4000\t4\tfirst\toperator");
    browser.click("a[href='#/cluster']");
    browser.until_it_shows("Workers: 2");

    let held = browser.evaluate("JSON.stringify([location, localStorage, document.cookie])");
    assert!(!held.to_string().contains(cluster.connection().token.expose()));
    let elsewhere =
        "performance.getEntriesByType('resource').filter(r => !r.name.startsWith(origin))";
    assert_eq!(browser.evaluate(elsewhere), serde_json::json!([]));
}

#[test]
fn a_browser_cancels_and_resumes() {
    let cluster = Cluster::start("");
    cluster.import_numbers("numbers", 0..4);
    cluster.write("f.sql", "select block_number, n from numbers");
    let browser = signed_in(&cluster);
    cluster.with_workers_paused(|| {
        cluster.ok("run f.sql --into t --id r --detach");
        browser.click("a[href='#/runs/r']");
        browser.click("button");
        browser.accept_dialog();
        browser.until_it_shows("Resume");
        assert_eq!(cluster.status("r").state, RunState::Cancelled);
    });
    browser.click("button");
    browser.until_it_shows("4 committed");
    assert_eq!(cluster.numbers("t"), numbers(0..4, |n| n));
}

#[test]
fn a_browser_shows_that_a_cancel_is_under_way() {
    let cluster = crate::with_numbers("", 1);
    cluster.ok("faults --drop-reply 1");
    cluster.ok("run double.sql --into t --id r --detach");
    let browser = signed_in(&cluster);
    browser.until_it_shows("1 unresolved");
    browser.click("a[href='#/runs/r']");
    browser.click("button");
    browser.accept_dialog();
    browser.until_it_shows("stopping");
    browser.until_it_shows("Resume");
}

#[test]
fn a_browser_shows_which_job_printed_each_line() {
    let cluster = crate::with_numbers(&format!("--python {}", python()), 2);
    let function = "def transform(batch):\n    print('one\\ntwo', end='')\n    return batch\n";
    cluster.write("f.py", function);
    cluster.ok("run f.py --from numbers --into t --id r");
    let browser = signed_in(&cluster);
    browser.click("a[href='#/runs/r']");
    browser.until_it_shows("r.0.0  one\nr.0.0  two");
    browser.until_it_shows("r.1000.0  one\nr.1000.0  two");
}

#[test]
fn in_an_outage_a_browser_does_not_pass_one_page_off_as_another() {
    let mut cluster = Cluster::start("");
    let browser = signed_in(&cluster);
    browser.until_it_shows("No runs yet");
    cluster.stop(Signal::TERM);
    browser.until_it_shows("out of date");
    browser.until_it_shows("No runs yet");
    browser.click("a[href='#/tables']");
    browser.until_it_shows("cannot be loaded");
    assert_eq!(browser.evaluate("document.querySelector('main').innerText"), "");
}

#[test]
fn markup_in_names_and_errors_stays_text_in_a_browser() {
    const MARKUP: &str = "<img src=x id=injected>";
    let cluster = Cluster::start("");
    let column: ArrayRef = Arc::new(Int64Array::from(vec![7]));
    let batch = RecordBatch::try_from_iter([("block_number", column.clone()), (MARKUP, column)]);
    write_parquet(&cluster.path("odd/one.parquet"), &batch.unwrap());
    cluster.ok("import odd odd");
    cluster.write(
        "f.sql",
        format!("select block_number, cast('{MARKUP}' || block_number as int) as n from odd"),
    );
    cluster.run("run f.sql --into t --id r").exits(1);

    let browser = signed_in(&cluster);
    let page = &cluster.connection().schedulers[0];
    for (place, sign) in [
        ("runs/r/0", "r.0.0"),
        ("tables/odd", "imported"),
        (&format!("tables/{MARKUP}"), "not a valid"),
    ] {
        browser.open(&format!("{page}/#/{place}"));
        browser.until_it_shows(sign);
        browser.until_it_shows(MARKUP);
        assert!(browser.evaluate("document.querySelector('#injected')").is_null());
    }
}

#[test]
fn a_browser_without_a_session_sees_nothing_until_it_signs_in() {
    let cluster = Cluster::start("");
    cluster.import_numbers("numbers", 0..1);
    let (browser, connection) = (Browser::start(), cluster.connection());
    browser.open(&format!("{}/#/tables", connection.schedulers[0]));
    browser.until_it_shows("Sign in");
    browser.type_into("input", connection.token.expose());
    browser.click("button");
    browser.until_it_shows("numbers");
    let held = browser.evaluate("JSON.stringify(localStorage) + document.body.outerHTML");
    assert!(!held.to_string().contains(connection.token.expose()));
}

#[test]
fn a_browser_follows_a_takeover_without_signing_in_again() {
    let cluster = Cluster::start("--schedulers 2");
    let browser = signed_in(&cluster);
    browser.until_it_shows("No runs yet");
    // Paused, it cannot come back and win the takeover itself.
    let old = cluster.active(Role::Scheduler);
    cluster.signal(old, Signal::STOP);
    cluster.node(Role::Scheduler, |node| node.active && node.pid != old);
    cluster.signal(old, Signal::KILL);
    cluster.import_numbers("numbers", 0..1);

    browser.until_it_shows("After a takeover");
    browser.click("#trouble a");
    browser.click("a[href='#/tables']");
    browser.until_it_shows("numbers");
}

#[test]
fn a_session_cannot_write_and_ends_with_its_user() {
    let cluster = Cluster::start("");
    cluster.import_numbers("numbers", 0..1);
    cluster.ok("user add analyst --write '*' --out analyst.json");
    let link = cluster.ok("web --cluster analyst.json").stdout;
    let (url, session) = link.trim().split_once("/#session=").unwrap();
    let status = |method: &str, path: &str| {
        let http = http_client(url, None).unwrap();
        let request = http.request(method.parse().unwrap(), format!("{url}/api/v1/{path}"));
        let request = request.header("authorization", format!("Session {session}"));
        cluster.block_on(async { request.send().await }).unwrap().status().as_u16()
    };
    assert_eq!(status("GET", "tables/numbers"), 200);
    for (method, path) in [
        ("DELETE", "tables/numbers"),
        ("PUT", "runs/cancel"),
        ("POST", "sessions"),
        ("POST", "runs/r/close"),
    ] {
        assert_eq!(status(method, path), 403, "{method} {path}");
    }
    cluster.ok("user revoke analyst");
    rebundle_testkit::eventually("the session ends", || match status("GET", "runs") {
        401 => Ok(()),
        other => Err(other),
    });
}

#[test]
fn a_session_reaches_nothing_beyond_the_users_api() {
    use std::io::{Read, Write};

    let cluster = crate::with_numbers("", 1);
    cluster.ok("run double.sql --into t");
    let link = cluster.ok("web").stdout;
    let (url, session) = link.trim().split_once("/#session=").unwrap();
    for up in ["../../..", "%2e%2e/%2E./.%2e", "x\\..\\..\\..\\.."] {
        // An HTTP client would resolve the path itself.
        let mut socket = std::net::TcpStream::connect(&url["http://".len()..]).unwrap();
        let path = format!("/api/v1/tables/{up}/iceberg/v1/namespaces/default/tables/t");
        let headers = format!("authorization: Session {session}\r\nconnection: close");
        write!(socket, "GET {path} HTTP/1.1\r\nhost: test\r\n{headers}\r\n\r\n").unwrap();
        let mut answer = String::new();
        socket.read_to_string(&mut answer).unwrap();
        assert!(answer.starts_with("HTTP/1.1 404"), "{up}: {answer}");
    }
}
