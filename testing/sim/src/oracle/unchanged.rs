//! A job keeps its bundle's files only if they hold the rows that it would have written, and fails
//! to keep them only if they did not, or seemed bad. No digest is believed here.

use itertools::Itertools;
use rebundle_model::JobId;
use rebundle_model::job::Manifest;

use super::{Oracle, Promise, Verdict, Violation, ensure};
use crate::coverage::Seen;

impl Oracle {
    /// The job under whose prefix this one's rows are.
    pub(super) fn stager<'a>(&'a self, job: &'a JobId) -> &'a JobId {
        self.kept.get(job).unwrap_or(job)
    }

    fn held_for(&self, id: &JobId) -> Option<&JobId> {
        self.holder(self.runs[&id.run].opened.table, id.bundle)?.content.as_ref()
    }

    /// Call it before a committed job's swap is noted.
    pub(super) fn note_kept(&mut self, id: &JobId, manifest: &Manifest) -> Verdict {
        if !matches!(manifest, Manifest::Unchanged(_)) {
            return Ok(());
        }
        let function = self.runs[&id.run].function;
        let rewrites = function.and_then(|it| it.fix).is_some_and(|fix| fix.rewrite);
        ensure!(!rewrites, Promise::P1, "{id} kept files that it was told to rewrite");
        let detail = format!("{id} kept the files of an absent bundle");
        let held = self.held_for(id).ok_or(Violation { promise: Promise::P1, detail })?;
        let (stager, is_again) = (self.stager(held).clone(), self.stager(held) != held);
        self.kept.insert(id.clone(), stager);
        self.coverage.hit(if is_again { Seen::KeptAgain } else { Seen::Kept });
        Ok(())
    }

    pub(super) fn have_same_rows(&self, jobs: [&JobId; 2]) -> bool {
        let [a, b] = jobs.map(|job| {
            let run = &self.runs[&job.run];
            let function = run.function.expect("only a function makes rows");
            let input = run.sources().iter().flat_map(|pin| self.input(pin, job.bundle));
            let has_rows = function.rows(self.whole_input(run, job.bundle)) > 0;
            let keys = input.map(|file| file.key).collect_vec();
            has_rows.then(|| (function.output_in(job.bundle), keys))
        });
        a == b
    }

    pub(super) fn check_same_rows(&self, id: &JobId) -> Verdict {
        let stager = self.stager(id);
        ensure!(self.have_same_rows([id, stager]), Promise::P1, "{id} kept the rows of {stager}");
        Ok(())
    }

    /// Call it once the write's swaps are noted. The job was decided before or after any of them.
    pub(super) fn check_not_kept(&mut self, id: &JobId) -> Verdict {
        let table = &self.tables[&self.runs[&id.run].opened.table];
        let history = self.history(table.id, id.bundle);
        let earlier = history.iter().rposition(|swap| swap.version < table.version);
        let mut held = history[earlier.unwrap_or(0)..].iter().map(|swap| swap.content.as_ref());
        let could_keep = |held: &JobId| {
            self.have_same_rows([id, held]) && !self.seemed_bad(self.files(held), id)
        };
        ensure!(
            history.is_empty() || !held.all(|held| held.is_some_and(could_keep)),
            Promise::Rule4,
            "{id} failed, though its bundle has its rows in sound files"
        );
        let has_rows = self.held_for(id).is_some_and(|held| self.have_same_rows([id, held]));
        self.coverage.hit(if has_rows { Seen::KeptFilesBad } else { Seen::KeptRowsGone });
        Ok(())
    }
}
