//! Each scheduler on a host of its own, behind a proxy that speaks HTTPS for it.

use std::net::SocketAddr;
use std::sync::Arc;

use axum_server::accept::Accept;
use axum_server::tls_rustls::{RustlsAcceptor, RustlsConfig};
use rebundle_model::api::nodes::Role;
use rebundle_node::Settings;
use rebundle_testkit::{Browser, Deployment, Layout, Shell, eventually};
use rustls::ServerConfig;
use rustls::crypto::aws_lc_rs::default_provider;
use rustls::pki_types::PrivatePkcs8KeyDer;
use tokio::io::copy_bidirectional;
use tokio::net::{TcpListener, TcpStream};

/// Returns its URL, and its certificate as PEM.
async fn start_proxy(host: String, scheduler: SocketAddr) -> (String, String) {
    let signed = rcgen::generate_simple_self_signed([host.clone()]).unwrap();
    let key = PrivatePkcs8KeyDer::from(signed.signing_key.serialize_der());
    let config = ServerConfig::builder_with_provider(Arc::new(default_provider()));
    let config = config.with_safe_default_protocol_versions().unwrap().with_no_client_auth();
    let config = config.with_single_cert(vec![signed.cert.der().clone()], key.into()).unwrap();
    let tls = RustlsAcceptor::new(RustlsConfig::from_config(Arc::new(config)));
    let socket = TcpListener::bind((host, 0)).await.unwrap();
    let url = format!("https://{}", socket.local_addr().unwrap());
    tokio::spawn(async move {
        while let Ok((caller, _)) = socket.accept().await {
            let handshake = tls.accept(caller, ());
            tokio::spawn(async move {
                let (mut caller, _) = handshake.await?;
                copy_bidirectional(&mut caller, &mut TcpStream::connect(scheduler).await?).await
            });
        }
    });
    (url, signed.cert.pem())
}

#[test]
fn a_browser_follows_a_takeover_to_another_host_and_signs_out_of_both() {
    let layout = Layout { catalogs: 1, workers: 1, ..Layout::default() };
    let cluster = Deployment::set_up(Shell::default(), layout, |_| {});
    let schedulers: Vec<_> = cluster.of(Role::Scheduler).collect();
    let settings = |place: usize| Settings::read(&schedulers[place].config).unwrap();
    let proxy = |place| start_proxy(format!("127.0.0.{}", place + 2), settings(place).listen);
    let (urls, certificates): (Vec<_>, String) =
        (0..2).map(|it| cluster.block_on(proxy(it))).unzip();
    cluster.write("proxies.pem", certificates);
    for (place, url) in urls.iter().enumerate() {
        let mut settings = settings(place);
        (settings.advertise, settings.schedulers) = (Some(url.clone()), urls.clone());
        settings.tls.ca_certificate = Some(cluster.path("proxies.pem"));
        settings.save(&schedulers[place].config).unwrap();
    }
    cluster.nodes.iter().for_each(|node| node.start());
    cluster.until_whole();
    cluster.import_numbers("numbers", 0..2);
    cluster.write("f.sql", "select block_number, n from numbers");
    cluster.ok("run f.sql --into t --id r");

    let (link, browser) = (cluster.ok("web").stdout, Browser::start());
    let old = urls.iter().position(|url| link.starts_with(url)).expect("it names a proxy");
    let new = 1 - old;
    browser.accept_any_certificate();
    browser.open(&format!("{}/cluster", link.trim()));
    browser.until_it_shows(&format!("scheduler\tstandby\t{}", urls[new]));
    browser.click("a[href='#/runs']");
    browser.click("a[href='#/runs/r']");
    schedulers[old].kill();
    browser.click("#trouble a");
    browser.until(&format!("location.href == '{}/#/runs/r'", urls[new]));
    browser.until_it_shows("2 committed");

    // The tab's own scheduler is dead, so the sign-out has to go to the other host.
    schedulers[old].start();
    browser.click("a[href='#/cluster']");
    browser.until_it_shows(&format!("scheduler\tstandby\t{}", urls[old]));
    eventually("it serves the page", || {
        let http = reqwest::blocking::Client::builder().no_proxy().build().unwrap();
        let status = http.get(schedulers[old].url()).send().unwrap().status();
        if status.is_success() { Ok(()) } else { Err(status) }
    });
    schedulers[new].kill();
    browser.click("#user a");
    browser.until_it_shows("the link may still work");
    browser.click("#outcome a");
    browser.until_it_shows("The session has ended at every scheduler");
    assert_eq!(browser.evaluate("localStorage.length"), 0);
    browser.open(link.trim());
    browser.until_it_shows("This link does not work");
}
