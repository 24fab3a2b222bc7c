//! When an inspection has taken so long that another worker should begin it too.
//!
//! It is compared with its *peers*: the questions of its kind that the same asker has open, or has lately had
//! answered. So a slow store makes none late, and a large file is not late for being large.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use itertools::Itertools;
use rebundle_model::inspection::EXAMINED_AT_ONCE;
use rebundle_model::inspection_link::{Asker, InspectJob};

/// For each [`size`] of a question.
const LEAST_PATIENCE: Duration = Duration::from_secs(2);
/// Times the median of its peers.
const LATE: u32 = 3;
/// Each further backup waits so many times as long as the one before it.
const BACKOFF: u32 = 4;
/// A question of this length, such as the check of 8,000 files, takes as long as a batch.
const LIST_BYTES: f64 = 8e6;
const REMEMBERED_ANSWERS: usize = 32;

/// A group is forgotten with its last question.
#[derive(Default)]
pub(super) struct Peers(BTreeMap<(Asker, String), Group>);

#[derive(Default)]
struct Group {
    open: u32,
    /// How long the latest answers took, for each [`size`].
    paces: VecDeque<Duration>,
}

impl Peers {
    pub fn add(&mut self, job: &InspectJob) {
        self.0.entry(key(job)).or_default().open += 1;
    }

    pub fn remove(&mut self, job: &InspectJob) {
        let key = key(job);
        let group = self.0.get_mut(&key).expect("it was added");
        group.open -= 1;
        if group.open == 0 {
            self.0.remove(&key);
        }
    }

    pub fn note_answer(&mut self, job: &InspectJob, took: Duration) {
        let paces = &mut self.0.get_mut(&key(job)).expect("it was added").paces;
        paces.push_front(took.div_f64(size(job)));
        paces.truncate(REMEMBERED_ANSWERS);
    }

    /// How long the newest of a job's `leases` may take.
    pub fn patience(&self, job: &InspectJob, leases: usize) -> Duration {
        let Group { open, paces } = &self.0[&key(job)];
        let pace = match paces.iter().sorted().nth(paces.len() / 2) {
            Some(median) => (*median * LATE).max(LEAST_PATIENCE),
            // Nothing says yet how long they take, and a wrong guess would double them all.
            None => LEAST_PATIENCE * *open,
        };
        pace.mul_f64(size(job)).saturating_mul(BACKOFF.saturating_pow(leases as u32 - 1))
    }
}

fn key(job: &InspectJob) -> (Asker, String) {
    (job.asker.clone(), job.work.kind.clone())
}

/// In ordinary batches of files. A smaller one may take as long, since it mostly waits.
fn size(job: &InspectJob) -> f64 {
    let of_files = job.work.bytes as f64 / EXAMINED_AT_ONCE.1 as f64;
    of_files.max(job.question.bytes() as f64 / LIST_BYTES).clamp(1.0, 1e4)
}
