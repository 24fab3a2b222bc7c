//! A link works until it expires or is signed out, also over HTTPS.

use std::fs;
use std::time::Duration;

use rebundle_model::api::nodes::Role;
use rebundle_model::connection::Connection;
use rebundle_node::{Settings, now};
use rebundle_scheduler::Sessions;
use rebundle_testkit::{Browser, Cluster, Deployment, Layout, Shell, Signal};

use super::signed_in;

/// Paused, the old one cannot come back and win the takeover itself. Returns its address.
fn replace_scheduler(cluster: &Cluster) -> String {
    let old = cluster.node(Role::Scheduler, |node| node.active);
    cluster.signal(old.pid, Signal::STOP);
    cluster.node(Role::Scheduler, |node| node.active && node.pid != old.pid);
    cluster.signal(old.pid, Signal::KILL);
    cluster.node(Role::Scheduler, |node| node.url == old.url && node.pid != old.pid);
    old.url.unwrap()
}

#[test]
fn a_browser_stays_signed_out_at_every_scheduler() {
    let cluster = Cluster::start("--schedulers 2");
    let (link, browser) = (cluster.ok("web").stdout, Browser::start());
    let another_link = cluster.ok("web").stdout;
    browser.open(link.trim());
    browser.until_it_shows("No runs yet");
    let first = replace_scheduler(&cluster);
    browser.until("fetch('/').then((answer) => answer.ok, () => false)");
    browser.reload();
    browser.until(&format!("origin != '{first}'"));
    browser.until_it_shows("No runs yet");
    browser.evaluate(
        "void (window.fetch = ((real) => async (url, options) => {
            const answer = await real(url, options);
            if (options.method == 'DELETE') window.isSignedOut = answer.ok;
            return answer;
        })(fetch))",
    );
    browser.click("#user a");
    browser.until("window.isSignedOut");
    browser.until_it_shows("Sign in");

    // The first address still holds a copy of the session, which its standby refuses.
    browser.open(&first);
    browser.until_it_shows("Sign in");
    browser.until(&format!("origin == '{first}'"));
    replace_scheduler(&cluster);
    browser.open(link.trim());
    browser.until_it_shows("This link does not work");
    browser.until_it_shows("Sign in");
    browser.open(another_link.trim());
    browser.until_it_shows("No runs yet");
}

#[test]
fn a_browser_is_signed_out_when_its_link_is_twelve_hours_old() {
    let cluster = Cluster::start("");
    let settings = Settings::read(&cluster.path("cluster/nodes/scheduler-1.toml")).unwrap();
    let (sessions, connection) = (Sessions::new(&settings.token.unwrap()), cluster.connection());
    let bearer = format!("Bearer {}", connection.token.expose()).parse().unwrap();
    let begun = |hours| {
        let mut at = now().wall;
        at.0 -= Duration::from_hours(hours).as_millis() as u64;
        sessions.begin(&bearer, at).expose().to_owned()
    };
    let browser = Browser::start();
    browser.open(&format!("{}/#session={}", connection.schedulers[0], begun(12)));
    browser.until_it_shows("This link does not work");
    browser.open(&format!("{}/#session={}", connection.schedulers[0], begun(11)));
    browser.until_it_shows("No runs yet");
    // An hour passes with the page open.
    browser.evaluate(&format!("localStorage.setItem('rebundle-session', '{}')", begun(12)));
    browser.until_it_shows("Sign in");
}

#[test]
fn a_browser_says_that_a_shortened_token_is_none() {
    let cluster = Cluster::start("");
    let browser = signed_in(&cluster);
    browser.click("#user a");
    browser.until_it_shows("The session has ended at every scheduler");
    browser.type_into("input", "rb_12…");
    browser.click("button");
    browser.until_it_shows("That is not a whole token");
}

#[test]
fn a_browser_follows_a_run_and_a_takeover_over_https() {
    let shell = Shell::default();
    let signed = rcgen::generate_simple_self_signed(["127.0.0.1".into()]).unwrap();
    shell.write("node.pem", signed.cert.pem());
    shell.write("node.key", signed.signing_key.serialize_pem());
    let (certificate, key) = (shell.path("node.pem"), shell.path("node.key"));
    let secure = |urls: [&mut Vec<String>; 2]| {
        urls.into_iter().flatten().for_each(|url| *url = url.replace("http:", "https:"));
    };
    let layout = Layout { catalogs: 1, workers: 1, ..Layout::default() };
    let cluster = Deployment::set_up(shell, layout, |settings| {
        secure([&mut settings.schedulers, &mut settings.catalogs]);
        settings.tls.ca_certificate = Some(certificate.clone());
        (settings.tls.certificate, settings.tls.key) =
            (Some(certificate.clone()), Some(key.clone()));
    });
    let users = fs::read(cluster.path("users.json")).unwrap();
    let mut users: Connection = serde_json::from_slice(&users).unwrap();
    secure([&mut users.schedulers, &mut users.catalogs]);
    users.ca_certificate = Some(signed.cert.pem());
    cluster.write("users.json", serde_json::to_vec(&users).unwrap());
    cluster.nodes.iter().for_each(|node| node.start());
    rebundle_testkit::eventually("it serves", || {
        let output = cluster.run("tables");
        if output.code == 0 { Ok(()) } else { Err(output.stderr) }
    });
    cluster.import_numbers("numbers", 0..2);
    cluster.write("f.sql", "select block_number, n from numbers");
    cluster.ok("run f.sql --into t --id r");

    let (link, browser) = (cluster.ok("web").stdout, Browser::start());
    assert!(link.starts_with("https://"), "{link}");
    browser.accept_any_certificate();
    browser.open(link.trim());
    browser.click("a[href='#/cluster']");
    browser.until_it_shows("scheduler\tstandby\thttps://");
    let serves_link = |url: String| link.starts_with(&(url.replace("http:", "https:") + "/"));
    cluster.of(Role::Scheduler).find(|node| serves_link(node.url())).unwrap().kill();
    browser.click("#trouble a");
    browser.click("a[href='#/runs']");
    browser.click("a[href='#/runs/r']");
    browser.until_it_shows("2 committed");
    assert_eq!(browser.evaluate("location.protocol"), "https:");
}

#[test]
fn a_sign_out_in_a_tab_on_the_old_scheduler_ends_the_session() {
    let cluster = Cluster::start("--schedulers 2");
    let (link, browser) = (cluster.ok("web").stdout, Browser::start());
    browser.open(link.trim());
    browser.until_it_shows("No runs yet");
    replace_scheduler(&cluster);
    browser.click("#user a");
    browser.until_it_shows("The session has ended at every scheduler");
    browser.until_it_shows("Sign in");
    browser.open(link.trim());
    browser.until_it_shows("This link does not work");
}
