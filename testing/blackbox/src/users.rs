//! Analysts who come and go, and use their tokens and web sessions before and after they are revoked.

use std::fs;

use parking_lot::Mutex;
use rand::RngExt;
use rand::seq::{IndexedRandom, IteratorRandom};
use rand_chacha::ChaCha8Rng;
use rebundle_model::api::nodes::Role;
use rebundle_model::connection::{Connection, StoreAccess};
use rebundle_testkit::Node;

use crate::record::{DONE, Request, name_of};
use crate::recorder::Recorder;

/// Every scheduler and catalog serves these. An analyst who may write nothing may only `GET`.
const ERRANDS: [(&str, &str); 4] =
    [("GET", "node"), ("GET", "tables"), ("DELETE", "tables/t0"), ("POST", "gc")];
/// Only schedulers know sessions. Even the operator's may only `GET`.
const SESSION_ERRANDS: [(&str, &str); 4] =
    [("GET", "workers"), ("GET", "tables"), ("DELETE", "tables/t0"), ("POST", "gc")];
const SERVERS: [Role; 2] = [Role::Scheduler, Role::Catalog];
const OPERATOR: &str = "operator";

/// A token or a web session.
#[derive(Clone)]
pub struct Pass {
    pub user: String,
    pub in_session: bool,
    pub secret: String,
    /// The store keys that came with a token, if the workload uses them.
    keys: Option<StoreAccess>,
}

pub struct Users<'a> {
    recorder: &'a Recorder<'a>,
    /// All that were given out, revoked or not.
    passes: Mutex<Vec<Pass>>,
    uses_keys: bool,
}

impl<'a> Users<'a> {
    /// Adds one analyst who is revoked, and one of the same name who stays.
    pub fn new(recorder: &'a Recorder<'a>, uses_keys: bool) -> Self {
        let users = Self { recorder, passes: Mutex::default(), uses_keys };
        users.begin_session(OPERATOR, "web");
        let name = recorder.fresh_name("user");
        users.add(&name).into_iter().for_each(|user| users.revoke(user));
        users.add(&name);
        users
    }

    pub fn come_and_go(&self, rng: &mut ChaCha8Rng) {
        let mut vacant = None;
        while self.recorder.pause(rng.random_range(0..2000)) {
            let name = vacant.take().unwrap_or_else(|| self.recorder.fresh_name("user"));
            let Some(user) = self.add(&name) else { continue };
            self.visit(rng, &user);
            if rng.random_bool(0.7) {
                self.revoke(user.clone());
                self.recorder.pause(rng.random_range(900..1300));
                self.visit(rng, &user);
                vacant = rng.random_bool(0.5).then(|| name_of(&user).to_owned());
            }
            let earlier = self.passes.lock().choose(rng).map(|pass| pass.user.clone());
            earlier.iter().for_each(|user| self.visit(rng, user));
        }
    }

    /// Everybody tries everything at the active nodes.
    pub fn visit_for_the_last_time(&self) {
        for node in SERVERS.map(|role| self.recorder.cluster.active(role)) {
            self.passes.lock().iter().for_each(|pass| self.run_errands(pass, node));
        }
    }

    fn visit(&self, rng: &mut ChaCha8Rng, user: &str) {
        for role in SERVERS {
            let node = self.recorder.cluster.of(role).choose(rng).unwrap();
            for pass in self.passes.lock().iter().filter(|pass| pass.user == user) {
                self.run_errands(pass, node);
            }
        }
    }

    fn run_errands(&self, pass: &Pass, node: &Node) {
        let errands = match (pass.in_session, node.role) {
            (false, _) => ERRANDS,
            (true, Role::Scheduler) => SESSION_ERRANDS,
            (true, _) => return,
        };
        errands.into_iter().for_each(|errand| self.recorder.send_as(pass, node, errand));
        if let (Some(keys), Role::Catalog) = (&pass.keys, node.role) {
            self.recorder.read_with_keys(&pass.user, keys, node);
        }
    }

    fn add(&self, name: &str) -> Option<String> {
        let user = self.recorder.fresh_bearer(name);
        if self.recorder.send(Request::AddUser(user.clone())).code != DONE {
            return None;
        }
        let file = fs::read(self.recorder.cluster.path(format!("{user}.json"))).unwrap();
        let Connection { token, store, .. } = serde_json::from_slice(&file).unwrap();
        let (secret, keys) = (token.expose().into(), self.uses_keys.then_some(store));
        self.passes.lock().push(Pass { user: user.clone(), in_session: false, secret, keys });
        self.begin_session(&user, &format!("web --cluster {user}.json"));
        Some(user)
    }

    fn begin_session(&self, user: &str, command: &str) {
        let output = self.recorder.run(command);
        if output.code == DONE {
            let link: serde_json::Value = output.json();
            let session = link["url"].as_str().and_then(|url| url.split_once("#session="));
            let secret = session.expect("the link holds a session").1.into();
            self.passes.lock().push(Pass {
                user: user.into(),
                in_session: true,
                secret,
                keys: None,
            });
        }
    }

    fn revoke(&self, user: String) {
        self.recorder.until_known(&Request::Revoke(user));
    }
}
