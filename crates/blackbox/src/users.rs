//! Analysts who come and go, and use their tokens before and after they are revoked.

use parking_lot::Mutex;
use rand::RngExt;
use rand::seq::{IndexedRandom, IteratorRandom};
use rand_chacha::ChaCha8Rng;
use rebundle_model::api::nodes::Role;

use crate::record::{DONE, Request};
use crate::recorder::Recorder;

/// Every scheduler and catalog serves these. An analyst who may write nothing may only `GET`.
const ERRANDS: [(&str, &str); 4] =
    [("GET", "node"), ("GET", "tables"), ("DELETE", "tables/t0"), ("POST", "gc")];
const SERVERS: [Role; 2] = [Role::Scheduler, Role::Catalog];

pub struct Users<'a> {
    recorder: &'a Recorder<'a>,
    /// All who were given a token, revoked or not.
    added: Mutex<Vec<String>>,
}

impl<'a> Users<'a> {
    /// Adds one analyst who stays, and one who is revoked.
    pub fn new(recorder: &'a Recorder<'a>) -> Self {
        let users = Self { recorder, added: Mutex::default() };
        users.add();
        users.add().into_iter().for_each(|user| users.revoke(user));
        users
    }

    pub fn come_and_go(&self, rng: &mut ChaCha8Rng) {
        while self.recorder.pause(rng.random_range(0..2000)) {
            let Some(user) = self.add() else { continue };
            self.visit(rng, &user);
            if rng.random_bool(0.7) {
                self.revoke(user.clone());
                self.recorder.pause(rng.random_range(900..1300));
                self.visit(rng, &user);
            }
            let earlier = self.added.lock().choose(rng).cloned();
            earlier.iter().for_each(|user| self.visit(rng, user));
        }
    }

    /// Everybody tries everything at the active nodes.
    pub fn visit_for_the_last_time(&self) {
        for node in SERVERS.map(|role| self.recorder.cluster.active(role)) {
            for user in &*self.added.lock() {
                ERRANDS.into_iter().for_each(|errand| self.recorder.send_as(user, node, errand));
            }
        }
    }

    fn visit(&self, rng: &mut ChaCha8Rng, user: &str) {
        for role in SERVERS {
            let node = self.recorder.cluster.of(role).choose(rng).unwrap();
            ERRANDS.into_iter().for_each(|errand| self.recorder.send_as(user, node, errand));
        }
    }

    fn add(&self) -> Option<String> {
        let user = self.recorder.fresh_name("user");
        let is_added = self.recorder.send(Request::AddUser(user.clone())).code == DONE;
        is_added.then_some(user).inspect(|user| self.added.lock().push(user.clone()))
    }

    fn revoke(&self, user: String) {
        self.recorder.until_known(&Request::Revoke(user));
    }
}
