//! A worker forgets a result that is acknowledged, so it or a rival must be durable by then.
//!
//! There is one exception. Once a job's results cover its input and its rows prove to have changed,
//! those that were only digested are dropped, and their spans are leased again.

use std::collections::BTreeMap;

use itertools::Itertools;
use rebundle_model::worker_link::{Report, SpanResult, ToScheduler};
use rebundle_model::{AttemptId, BUNDLE_BLOCKS, JobId, Span, TaskId};

use super::messages::stored_results;
use super::{Oracle, Promise, Verdict, ensure};
use crate::coverage::Seen;
use crate::env::state::Records;

/// The results without files that one scheduler has recovered or heard of, in order.
pub struct Digested {
    spans: Vec<(TaskId, JobId, Span)>,
    /// How many came before each of its leases. Those were out of that task's way.
    before: BTreeMap<TaskId, usize>,
}

fn lacks_files(result: &SpanResult) -> bool {
    result.files.is_empty() && result.digest.is_some_and(|digest| digest.rows > 0)
}

impl Digested {
    pub fn recovered(oracle: &Oracle, durable: &Records) -> Self {
        let stored = oracle.fileless.iter().filter(|(task, job, span)| {
            stored_results(durable, job).is_some_and(|kept| kept.contains(&(*task, *span)))
        });
        let spans = stored.cloned().collect();
        Self { spans, before: BTreeMap::new() }
    }

    pub fn hear(&mut self, message: &ToScheduler) {
        let results = match message {
            ToScheduler::Hello(hello) => &hello.results[..],
            ToScheduler::Report(Report::Result(result)) => std::slice::from_ref(result),
            _ => &[],
        };
        let digested = results.iter().filter(|result| lacks_files(result));
        self.spans.extend(digested.map(|it| (it.attempt.task, it.attempt.job.clone(), it.span)));
    }

    pub fn leased(&mut self, task: TaskId) {
        self.before.insert(task, self.spans.len());
    }

    /// Whether this result is one of them, or may have been ignored in favour of one.
    fn stood_for(&self, oracle: &Oracle, attempt: &AttemptId, span: Span) -> bool {
        let since = self.before.get(&attempt.task).copied().unwrap_or(0);
        self.spans[since..].iter().any(|(task, job, its)| {
            *job == attempt.job && oracle.overlap((*task, *its), (attempt.task, span))
        })
    }
}

impl Oracle {
    pub fn reported(&mut self, result: &SpanResult) {
        let (AttemptId { task, job }, span) = (&result.attempt, result.span);
        self.results.entry(job.clone()).or_default().insert((*task, span.start), span);
        if lacks_files(result) {
            self.fileless.insert((*task, job.clone(), span));
        }
    }

    pub fn acknowledged(
        &mut self,
        attempt: &AttemptId,
        start: u64,
        durable: &Records,
        digested: &Digested,
    ) -> Verdict {
        let job = &attempt.job;
        let (span, told) = (self.results[job][&(attempt.task, start)], &self.told[&job.run]);
        let is_kept =
            |kept: Vec<(_, Span)>| kept.iter().any(|it| self.overlap(*it, (attempt.task, span)));
        if told.cancels + told.resumes > 0
            || stored_results(durable, job).is_none_or(is_kept)
            || self.cannot_finish(&job.run)
        {
            return Ok(());
        }
        ensure!(
            digested.stood_for(self, attempt, span) && self.is_covered(job),
            Promise::Rule3,
            "{span} of {job} was acknowledged before it was durable"
        );
        self.coverage.hit(Seen::DroppedResultAcknowledged);
        Ok(())
    }

    fn is_covered(&self, job: &JobId) -> bool {
        let rows = self.whole_input(&self.runs[&job.run], job.bundle).end;
        [(false, rows), (true, BUNDLE_BLOCKS)].into_iter().any(|(by_blocks, extent)| {
            let results = self.results[job].iter();
            let alike = results.filter(|((task, _), _)| self.by_blocks.contains(task) == by_blocks);
            let spans = alike.map(|(_, span)| span).sorted_by_key(|span| span.start);
            spans.fold(0, |end, it| if it.start <= end { end.max(it.end) } else { end }) >= extent
        })
    }
}
