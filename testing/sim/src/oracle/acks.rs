//! A worker forgets a result that is acknowledged, so it or a rival must be durable by then.
//!
//! A rival overlaps it, or counts the other unit, and came after its lease. A stored result from
//! before the lease is none: it was out of the way, or was dropped and only waits to be overwritten.
//!
//! There is one exception. Once a job's results cover its input and its rows prove to have changed,
//! those that were only digested are dropped, and their spans are leased again.

use std::collections::BTreeMap;

use itertools::Itertools;
use rebundle_model::worker_link::{Report, SpanResult, ToScheduler};
use rebundle_model::{AttemptId, BUNDLE_BLOCKS, JobId, Span, TaskId};

use super::messages::{is_past_work, stored_results};
use super::{Oracle, Promise, Verdict, ensure};
use crate::coverage::Seen;
use crate::env::state::Records;

/// What one scheduler has recovered or heard of.
pub struct Heard {
    /// The results without files.
    digested: Vec<(TaskId, JobId, Span)>,
    arrivals: Arrivals,
}

/// The order in which one scheduler heard of results and gave out leases.
#[derive(Default)]
struct Arrivals {
    count: usize,
    /// The last time that each was heard of.
    results: BTreeMap<(JobId, TaskId, Span), usize>,
    leases: BTreeMap<TaskId, usize>,
}

impl Arrivals {
    fn hear(&mut self, AttemptId { task, job }: &AttemptId, span: Span) {
        self.count += 1;
        self.results.insert((job.clone(), *task, span), self.count);
    }

    fn leased(&mut self, task: TaskId) {
        self.leases.insert(task, self.count);
    }

    /// Anything may have, if an earlier scheduler gave the lease.
    fn came_after_lease(&self, (task, span): (TaskId, Span), of: &AttemptId) -> bool {
        let heard = self.results.get(&(of.job.clone(), task, span));
        self.leases.get(&of.task).is_none_or(|leased| heard > Some(leased))
    }
}

fn lacks_files(result: &SpanResult) -> bool {
    result.files.is_empty() && result.digest.is_some_and(|digest| digest.rows > 0)
}

impl Heard {
    pub fn recovered(oracle: &Oracle, durable: &Records) -> Self {
        let stored = oracle.fileless.iter().filter(|(task, job, span)| {
            stored_results(durable, job).is_some_and(|kept| kept.contains(&(*task, *span)))
        });
        Self { digested: stored.cloned().collect(), arrivals: Arrivals::default() }
    }

    pub fn hear(&mut self, message: &ToScheduler) {
        let results = match message {
            ToScheduler::Hello(hello) => &hello.results[..],
            ToScheduler::Report(Report::Result(result)) => std::slice::from_ref(result),
            _ => &[],
        };
        let digested = results.iter().filter(|result| lacks_files(result));
        results.iter().for_each(|result| self.arrivals.hear(&result.attempt, result.span));
        self.digested.extend(digested.map(|it| (it.attempt.task, it.attempt.job.clone(), it.span)));
    }

    pub fn leased(&mut self, task: TaskId) {
        self.arrivals.leased(task);
    }

    /// Whether `other` is this result, or one in whose favour it may have been ignored.
    fn is_rival(
        &self,
        oracle: &Oracle,
        other: (TaskId, Span),
        attempt: &AttemptId,
        span: Span,
    ) -> bool {
        oracle.overlap(other, (attempt.task, span))
            && self.arrivals.came_after_lease(other, attempt)
    }

    fn has_digested_rival(&self, oracle: &Oracle, attempt: &AttemptId, span: Span) -> bool {
        self.digested.iter().any(|(task, job, its)| {
            *job == attempt.job && self.is_rival(oracle, (*task, *its), attempt, span)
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
        heard: &Heard,
    ) -> Verdict {
        let job = &attempt.job;
        let (span, told) = (self.results[job][&(attempt.task, start)], &self.told[&job.run]);
        let is_kept =
            |kept: Vec<(_, Span)>| kept.iter().any(|it| heard.is_rival(self, *it, attempt, span));
        // A partial is of no use once all of its run's bundles are sealed or have failed.
        let is_useless = job.bundle.as_partial().is_some()
            && self.runs[&job.run]
                .open
                .bundles
                .iter()
                .all(|it| is_past_work(durable, &job.run, it));
        if told.cancels + told.resumes > 0
            || is_useless
            || stored_results(durable, job).is_none_or(is_kept)
            || self.cannot_finish(&job.run)
        {
            return Ok(());
        }
        ensure!(
            heard.has_digested_rival(self, attempt, span) && self.is_covered(job),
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
