//! Spares a cancelled run the wait for its backlog, which behind a choked catalog is half a minute long.
//!
//! A job that this scheduler has sealed and never sent cannot have reached the catalog, so it needs no
//! outcome. It is withheld, and becomes pending again in the write that ends its run. Until then a resume
//! puts it back in line, and a successor sends it like any other that it finds sealed.

use rebundle_model::RunId;

use crate::job::Stage;
use crate::{Rare, Scheduler};

impl Scheduler {
    /// For a run that seals no more. Jobs whose looks have begun go on, so that no answer outlives its manifest.
    pub(crate) fn withhold_commits(&mut self, run: &RunId) {
        if self.has_lane(run) {
            return;
        }
        let link = &mut self.catalog;
        let mut before_looks = Vec::new();
        let mut take = |job: &_| {
            let is_unsent = link.queue.was_never_sent(job);
            before_looks.extend(is_unsent.then(|| job.clone()));
            is_unsent
        };
        link.lookahead.remove_waiting(run, &mut take);
        link.looks.remove_waiting(run, &mut take);
        for job in link.queue.withhold(run, before_looks) {
            self.out.count(Rare::CommitWithheld);
            link.kept_files.leave_line(job);
        }
    }

    /// For a run that is resumed before it has ended.
    pub(crate) fn send_withheld(&mut self, run: &RunId) {
        for job in self.catalog.queue.take_withheld(run) {
            self.look_ahead(&job);
            if !self.catalog.queue.awaits_record(&job) {
                self.on_sealed(job);
            }
        }
    }

    /// Only once all its other jobs are settled. The run must then end in this step.
    pub(crate) fn unseal_withheld(&mut self, id: &RunId) {
        let run = self.runs.get_mut(id).expect("only an unfinished run ends");
        if run.sealed > self.catalog.queue.withheld_of(id) {
            return;
        }
        for job in self.catalog.queue.take_withheld(id) {
            self.catalog.queue.settle(&job);
            run.sealed -= 1;
            run.job_mut(job.bundle).stage = Stage::default();
            run.save_job(job.bundle, &mut self.out);
        }
    }
}
