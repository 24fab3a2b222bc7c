//! Feeds a Python `transform` batches of whole blocks, in order. Every attempt makes the same calls.
//!
//! The rows of each block decide how a bundle falls into sections. A section belongs to the span
//! that has its first block, and is cut into [calls](super::calls) by itself.
//!
//! A task may start with the function as it was loaded. So a result may end inside the bundle only
//! if the function's author has said that it keeps no state.

use std::sync::Arc;

use rebundle_columnar::Scan;
use rebundle_model::plan::Splitting;
use rebundle_model::worker_link::Ending;
use rebundle_model::{BlockRange, Span};

use super::by_block::{Histogram, block_numbers, divide};
use super::calls::{Calls, Parts};
use super::gather::Step;
use super::shared_scan::{Load, SharedScan};
use super::shelves::{Scans, Shelves};
use super::source::{Reader, Source};
use super::{Halt, LeasedTask, Loaded};
use crate::Fault;
use crate::function::Batching;

/// So that a bundle which is costly, but not large, can still be shared among slots.
const MIN_SECTIONS: u64 = 8;
/// With fewer, a small bundle would pay for many calls.
const MIN_SECTION_ROWS: u64 = 128;

pub struct Start {
    first: First,
    batching: Batching,
}

enum First {
    Bundle(Scans),
    /// A part of the bundle does not know its blocks until all have been counted.
    Count(Scan),
}

impl Start {
    pub fn new(
        source: &Source,
        lease: &LeasedTask,
        splitting: Splitting,
        batching: Batching,
    ) -> Self {
        if !batching.is_stateless {
            lease.keep_whole();
        }
        let blocks = lease.task.bundle.blocks();
        let first = match lease.unclaimed().len() == splitting.extent([]) {
            true => First::Bundle(Scans::start(source, blocks)),
            false => First::Count(source.scan_blocks(blocks)),
        };
        Self { first, batching }
    }
}

/// A `transform` needs all of the bundle if it has company or is never split. Those that get less go on alone.
pub fn dismiss_misplaced(lease: &LeasedTask, runs: &mut Vec<(usize, Arc<Loaded>)>) {
    let (has_company, by_blocks) = (runs.len() > 1, lease.task.by_blocks);
    runs.retain(|(at, run)| {
        let splitting = run.plan.splitting;
        let Some(batching) =
            run.sections().filter(|_| has_company || splitting == Splitting::Never)
        else {
            return true;
        };
        lease.keep_whole();
        // Other sections depend on how many rows the bundle has, which a backlog learns last.
        let can_share = by_blocks && (batching.by_block || batching.has_full_sections);
        let all = Span { start: 0, end: splitting.unit(by_blocks).extent([]) };
        let fits = lease.unclaimed() == all && (can_share || !has_company);
        if !fits {
            lease.end(*at, Ending::Unshared);
        }
        fits
    });
}

pub async fn feed(
    shared_scan: &mut SharedScan<'_>,
    source: &Source,
    start: Start,
) -> Result<(), Halt> {
    let (lease, batching) = (shared_scan.lease, start.batching);
    let opened = lease.stop.run_until_cancelled(open(shared_scan, source, start)).await;
    let Some((shelves, sections)) = opened.transpose()? else { return Ok(()) };
    let mut feeder = Feeder { shared_scan, source, shelves, batching };
    let outcome = match batching.is_stateless {
        true => feeder.section_by_section(sections.into_iter()).await,
        false => feeder.in_one_pass(sections.into_iter()).await,
    };
    if outcome.is_err() {
        // The open file may have rows from past the last position that was reached.
        shared_scan.discard();
    }
    outcome
}

/// The rows of the task's sections, and those sections.
async fn open(
    shared_scan: &SharedScan<'_>,
    source: &Source,
    Start { first, batching }: Start,
) -> Result<(Shelves, Vec<BlockRange>), Fault> {
    let (lease, runner) = (shared_scan.lease, shared_scan.runner);
    let bundle = lease.task.bundle.blocks();
    let sections = |histogram: &Histogram| {
        let rows = histogram.rows(bundle).div_ceil(MIN_SECTIONS).max(MIN_SECTION_ROWS);
        let rows = if batching.has_full_sections { batching.rows } else { rows.min(batching.rows) };
        divide(bundle, rows, |block| histogram.rows_in(block))
    };
    let spool = runner.spool();
    let shelve = |scans, blocks| Shelves::open(source, scans, blocks, lease, &spool);
    match first {
        First::Bundle(scans) => {
            let shelves = shelve(scans, bundle).await?;
            let sections = sections(shelves.histogram());
            Ok((shelves, sections))
        }
        First::Count(scan) => {
            let (mut histogram, mut reader) = (Histogram::new(bundle), Reader::new(scan, lease));
            while let Some(read) = reader.next().await? {
                histogram.add(&block_numbers(&read.batch, &source.block_column)?)?;
            }
            let (mut own, span) = (sections(&histogram), lease.unclaimed());
            own.retain(|it| (span.start..span.end).contains(&(it.start - bundle.start)));
            let start = own.first().map_or(bundle.start, |first| first.start);
            let blocks = BlockRange { start, end: own.last().map_or(start, |last| last.end) };
            Ok((shelve(Scans::start(source, blocks), blocks).await?, own))
        }
    }
}

struct Feeder<'a, 'b> {
    shared_scan: &'a mut SharedScan<'b>,
    source: &'a Source,
    shelves: Shelves,
    batching: Batching,
}

impl Feeder<'_, '_> {
    async fn section_by_section(
        &mut self,
        sections: impl Iterator<Item = BlockRange>,
    ) -> Result<(), Halt> {
        let (lease, bundle) = (self.shared_scan.lease, self.shared_scan.lease.task.bundle.blocks());
        for section in sections.map(Some).chain([None]) {
            let end = section.unwrap_or(bundle).end;
            let Some(claimed) = lease.claim(end - bundle.start) else { break };
            // A split may have left the section's first block to another task.
            if let Some(section) = section.filter(|it| it.start - bundle.start < claimed.end)
                && !self.section(section).await?
            {
                self.shared_scan.discard();
                break;
            }
            self.shared_scan.reach(claimed.end);
        }
        Ok(())
    }

    /// One result for all that is left, or none.
    async fn in_one_pass(
        &mut self,
        sections: impl Iterator<Item = BlockRange>,
    ) -> Result<(), Halt> {
        let lease = self.shared_scan.lease;
        for section in sections {
            if !self.section(section).await? {
                self.shared_scan.discard();
                return Ok(());
            }
        }
        // Claimed last, so that progress never shows a running pass as complete.
        lease.claim(lease.task.span.end);
        match lease.unclaimed() {
            rest if rest.is_empty() => self.shared_scan.reach(rest.end),
            _ => self.shared_scan.discard(),
        }
        Ok(())
    }

    /// False if the task was stopped first.
    async fn section(&mut self, blocks: BlockRange) -> Result<bool, Halt> {
        let (lease, runner) = (self.shared_scan.lease, self.shared_scan.runner);
        let parts = async {
            let input = self.shelves.take(blocks, &runner.spool()).await?.inputs.remove(0);
            Parts::new(input, blocks, &self.source.block_column, None, &runner.spool()).await
        };
        let Some(parts) = lease.stop.run_until_cancelled(parts).await else { return Ok(false) };
        let mut calls = Calls::new(parts?, self.batching);
        while let Some(input) = calls.next(self.shared_scan.output_bytes).await? {
            self.shared_scan.feed(&Step::of(vec![input]), Load::Fixed).await?;
            if lease.ended(0).is_cancelled() {
                return Ok(false);
            }
        }
        Ok(true)
    }
}
