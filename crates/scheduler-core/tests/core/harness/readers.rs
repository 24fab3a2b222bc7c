//! Has the workers read kept files in their places for inspections, as the catalog's server does.

use std::collections::BTreeMap;

use rebundle_model::JobId;
use rebundle_model::inspection_link::{
    Asker, Encoded, InspectJob, InspectRequest, InspectionId, Work,
};
use uuid::Uuid;

/// For so long, a lookup stands for another reading.
const RENEWABLE_MS: u64 = 5000;

#[derive(Default)]
pub struct Readers {
    /// What one file takes in one place.
    pub file_ms: u64,
    /// The files that have been read, each as often as it has.
    pub readings: u64,
    /// The commits that have left with a reading too old to renew.
    pub sent_unread: u64,
    asked: BTreeMap<InspectionId, Vec<JobId>>,
    read_at: BTreeMap<JobId, u64>,
}

impl Readers {
    pub fn taking(file_ms: u64) -> Self {
        Self { file_ms, ..Self::default() }
    }

    /// None if all can be renewed.
    pub(super) fn prepare(&mut self, now: u64, jobs: &[JobId]) -> Option<InspectRequest> {
        let unread = Vec::from_iter(jobs.iter().filter(|it| !self.is_read(now, it)).cloned());
        let asker = Asker::Run(unread.first()?.run.clone());
        self.readings += unread.len() as u64;
        let id = InspectionId(Uuid::from_u128(self.readings.into()));
        self.asked.insert(id, jobs.to_vec());
        let (question, work) = (Encoded::new(&()), Work::default());
        Some(InspectRequest::Ask(InspectJob { id, asker, keys: None, question, work }))
    }

    pub(super) fn takes_ms(&self, id: InspectionId) -> Option<u64> {
        Some(self.asked.get(&id)?.len() as u64 * self.file_ms)
    }

    pub(super) fn answered(&mut self, now: u64, id: InspectionId) -> InspectRequest {
        let jobs = self.asked.remove(&id).expect("it was asked");
        self.read_at.extend(jobs.iter().map(|it| (it.clone(), now)));
        InspectRequest::Prepared(jobs)
    }

    pub(super) fn note_sent(&mut self, now: u64, job: &JobId) {
        self.sent_unread += u64::from(!self.is_read(now, job));
    }

    fn is_read(&self, now: u64, job: &JobId) -> bool {
        self.read_at.get(job).is_some_and(|at| now - at <= RENEWABLE_MS)
    }
}
