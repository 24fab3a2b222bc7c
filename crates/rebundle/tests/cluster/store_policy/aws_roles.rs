//! Nodes take their keys from a role when the settings ask for it. Loopback mocks play the roles.

use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::SeqCst;
use std::time::{Duration, SystemTime};

use axum::Router;
use axum::http::StatusCode;
use axum::routing::{MethodRouter, get, post, put};
use parking_lot::Mutex;
use rebundle_model::connection::{Credentials, StoreAccess};
use rebundle_testkit::{Deployment, Layout, Minio, Shell, numbers};
use tokio::runtime::Runtime;

/// Gives out `keys`, as an instance's metadata service and as a container's. They are always about
/// to expire, so clients keep asking.
fn serve_role(runtime: &Runtime, keys: Arc<Mutex<StoreAccess>>) -> String {
    let answer = async move || instance_answer(&keys.lock(), Duration::from_mins(4));
    serve(runtime, instance_routes(get(answer)))
}

fn expiry(life: Duration) -> String {
    humantime::format_rfc3339(SystemTime::now() + life).to_string()
}

fn instance_answer(keys: &StoreAccess, life: Duration) -> String {
    let answer = serde_json::json!({
        "AccessKeyId": keys.access_key,
        "SecretAccessKey": keys.secret_key,
        "Token": keys.session_token,
        "Expiration": expiry(life),
    });
    answer.to_string()
}

pub(super) fn sts_answer(action: &str, keys: &StoreAccess) -> String {
    format!(
        "<{action}Response><{action}Result><Credentials><AccessKeyId>{}</AccessKeyId>\
         <SecretAccessKey>{}</SecretAccessKey><SessionToken>{}</SessionToken>\
         <Expiration>{}</Expiration></Credentials></{action}Result></{action}Response>",
        keys.access_key,
        keys.secret_key.expose(),
        keys.session_token.as_ref().unwrap().expose(),
        expiry(Duration::from_hours(1)),
    )
}

fn instance_routes(keys: MethodRouter) -> Router {
    Router::new()
        .route("/latest/api/token", put("token"))
        .route("/latest/meta-data/iam/security-credentials/", get("role"))
        .route("/latest/meta-data/iam/security-credentials/role", keys)
}

pub(super) fn serve(runtime: &Runtime, routes: Router) -> String {
    let listener = runtime.block_on(tokio::net::TcpListener::bind("127.0.0.1:0")).unwrap();
    let url = format!("http://{}/", listener.local_addr().unwrap());
    runtime.spawn(axum::serve(listener, routes).into_future());
    url
}

/// Whatever this machine has, the chain can find only the mock.
pub(super) fn shell_with_instance_role(url: &str) -> Shell {
    let inherited = std::env::vars().map(|(name, _)| name).filter(|name| name.starts_with("AWS_"));
    (inherited.fold(Shell::default(), |shell, name| shell.env(&name, "")))
        .env("AWS_EC2_METADATA_SERVICE_ENDPOINT", url)
        .env("AWS_ENDPOINT_URL_STS", url)
        .env("NO_PROXY", "127.0.0.1")
}

fn by_role(access: StoreAccess) -> StoreAccess {
    let (access_key, secret_key) = Default::default();
    StoreAccess { access_key, secret_key, credentials: Some(Credentials::Aws), ..access }
}

#[test]
fn a_roles_keys_serve_nodes_slots_and_commands_and_are_renewed_with_no_restart() {
    let (minio, runtime) = (Minio::start(1), Runtime::new().unwrap());
    let keys = Arc::new(Mutex::new(minio.temporary_access(0)));
    let shell = shell_with_instance_role(&serve_role(&runtime, keys.clone()));
    let store = Some(by_role(minio.access(0)));
    let layout =
        Layout { schedulers: 1, catalogs: 1, workers: 1, slots: 1, store, private_state: false };
    let cluster = Deployment::start(shell, layout, |_| {});
    cluster.import_numbers("numbers", 0..2);
    cluster.write("f.sql", "select block_number, n * 2 as n from numbers");
    cluster.ok("run f.sql --into t");

    // Nodes that kept the first keys would not notice these.
    keys.lock().secret_key = String::from("wrong").into();
    for name in ["catalog-1", "scheduler-1"] {
        let log = || cluster.node(name).log();
        rebundle_testkit::eventually("the new keys are used", || {
            log().contains("SignatureDoesNotMatch").then_some(()).ok_or_else(log)
        });
    }
    let renewed = minio.temporary_access(0);
    *keys.lock() = renewed;
    cluster.ok("run f.sql --into again");
    assert_eq!(cluster.numbers("again"), numbers(0..2, |n| n * 2));
    assert!(cluster.nodes.iter().all(|node| node.exits().is_empty()));
}

#[test]
fn a_role_is_used_only_on_request_and_its_absence_is_named() {
    let (minio, runtime) = (Minio::start(1), Runtime::new().unwrap());
    let url = serve_role(&runtime, Arc::new(Mutex::new(minio.temporary_access(0))));
    let init = |shell: Shell, access: StoreAccess| {
        shell.write("stores.toml", format!("[store]\n{}", toml::to_string(&access).unwrap()));
        shell.run("init --config stores.toml --dir cluster --allow-shared-state").exits(2)
    };
    let (shell, role) = (|| shell_with_instance_role(&url), by_role(minio.access(0)));
    init(shell(), StoreAccess { credentials: None, ..role.clone() })
        .says("`secret_key` is missing");
    init(shell(), StoreAccess { access_key: "key".into(), ..role.clone() }).says("both keys and");
    init(shell().env("AWS_EC2_METADATA_DISABLED", "true"), role.clone()).says("finds no source");
    init(shell_with_instance_role(&format!("{url}none")), role).says("cannot get AWS credentials");
}

#[test]
fn a_worker_whose_role_is_refused_the_state_works() {
    let (runtime, keys) = (Runtime::new().unwrap(), Arc::<Mutex<StoreAccess>>::default());
    let given = keys.clone();
    let answer = async move || {
        let session_token = Some(String::from("any").into());
        let keys = StoreAccess { session_token, ..given.lock().clone() };
        instance_answer(&keys, Duration::from_hours(1))
    };
    let shell = shell_with_instance_role(&serve(&runtime, instance_routes(get(answer))));
    let layout =
        Layout { schedulers: 1, catalogs: 1, workers: 1, private_state: true, ..Layout::default() };
    let cluster = Deployment::start(shell, layout, |settings| {
        if settings.state_store.is_none() {
            *keys.lock() = settings.store.clone();
            settings.store = by_role(settings.store.clone());
        }
    });
    cluster.import_numbers("numbers", [0]);
}

#[test]
fn a_worker_whose_role_reaches_the_state_halts_on_minio() {
    let (minio, runtime) = (Minio::start(1), Runtime::new().unwrap());
    let keys = Arc::new(Mutex::new(minio.temporary_access(0)));
    let shell = shell_with_instance_role(&serve_role(&runtime, keys));
    let store = Some(by_role(minio.access(0)));
    let layout = Layout { schedulers: 1, catalogs: 1, workers: 1, store, ..Layout::default() };
    let cluster = Deployment::set_up(shell, layout, |settings| {
        (settings.state_store, settings.allow_shared_state) = (Some(minio.access(0)), false);
    });
    let worker = cluster.node("worker-1");
    cluster.node("scheduler-1").start();
    worker.start();
    worker.halts_saying("this worker's role can write the cluster's state");
}

/// Runs a function on four slots, and returns how often keys were asked for meanwhile.
fn requests_of_a_run(minio: &Minio, shell: Shell, requests: &AtomicUsize) -> usize {
    let store = Some(by_role(minio.access(0)));
    let layout =
        Layout { schedulers: 1, catalogs: 1, workers: 1, slots: 4, store, private_state: false };
    let cluster = Deployment::start(shell, layout, |_| {});
    cluster.import_numbers("numbers", 0..8);
    cluster.write("f.sql", "select block_number, n * 2 as n from numbers");
    let before = requests.load(SeqCst);
    cluster.ok("run f.sql --into t");
    let during = requests.load(SeqCst) - before;
    assert_eq!(cluster.numbers("t"), numbers(0..8, |n| n * 2));
    assert!(cluster.nodes.iter().all(|node| node.exits().is_empty()));
    during
}

#[test]
fn slots_ask_for_no_keys_of_their_own_on_minio() {
    let (minio, runtime) = (Minio::start(1), Runtime::new().unwrap());
    let (keys, requests) = (minio.temporary_access(0), Arc::new(AtomicUsize::new(0)));
    let count = requests.clone();
    let answer = async move || {
        count.fetch_add(1, SeqCst);
        instance_answer(&keys, Duration::from_hours(1))
    };
    let shell = shell_with_instance_role(&serve(&runtime, instance_routes(get(answer))));
    assert_eq!(requests_of_a_run(&minio, shell, &requests), 0);
}

#[test]
fn a_web_identity_outlasts_passing_errors_of_sts_on_minio() {
    const PASSING: [&str; 3] = ["Throttling", "IDPCommunicationError", "InvalidIdentityToken"];
    let (minio, runtime) = (Minio::start(1), Runtime::new().unwrap());
    let (keys, requests) = (minio.temporary_access(0), Arc::new(AtomicUsize::new(0)));
    let count = requests.clone();
    // `init` meets each error once, and then the three nodes meet five each.
    let answer = async move || match count.fetch_add(1, SeqCst) {
        number @ (0..=2 | 4..=18) => (
            StatusCode::BAD_REQUEST,
            format!("<Error><Code>{}</Code></Error>", PASSING[number % 3]),
        ),
        _ => (StatusCode::OK, sts_answer("AssumeRoleWithWebIdentity", &keys)),
    };
    let shell = shell_with_instance_role(&serve(&runtime, Router::new().route("/", post(answer))));
    shell.write("token", "a token");
    let token = shell.path("token");
    let shell = (shell.env("AWS_WEB_IDENTITY_TOKEN_FILE", token))
        .env("AWS_ROLE_ARN", "arn:aws:iam::111122223333:role/nodes");
    assert_eq!(requests_of_a_run(&minio, shell, &requests), 0);
}
