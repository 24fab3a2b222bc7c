//! The functions that share a task's scan. Each gets every step, and fails alone.
//!
//! All live consumers stand at the same position, so a checkpoint is one result from each. But one
//! whose rows are [`Held`] has a single result, for the whole bundle.

mod turns;

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use futures::FutureExt;
use futures::future::join_all;
use itertools::Itertools;
use rebundle_model::Span;
use rebundle_model::plan::Splitting;
use rebundle_model::worker_link::Ending;

use super::Runner;
use super::backlog::Backlog;
use super::consumer::{Consumer, Terms, Usage, ending};
use super::gather::{Size, Step};
use super::held::{Held, Rows};
use super::lease::{Checkpoint, LeasedTask};
use super::pace::Pieces;
use crate::{Fault, Input, StepCache};

/// A consumer leaves the scan once it has cost this many times what the scan and an average other
/// consumer have. By then sharing saves it little, and it holds up the rest.
const SLOW_FACTOR: u32 = 4;
/// Below this, the difference is noise and not worth a second read.
const SLOW_FLOOR: Duration = Duration::from_secs(2);
/// How many of the others a consumer's time is compared with.
const PEERS: usize = 16;
/// What a call on rows should give at most, since it may build all of it at once.
pub const OUTPUT_BYTES: usize = 16 << 20;

pub struct SharedScan<'a> {
    pub runner: &'a Runner,
    pub lease: &'a Arc<LeasedTask>,
    consumers: Vec<Consumer>,
    backlog: Backlog,
    /// It began with a `transform` that reads the backlog, and so cannot begin again.
    has_transforms: bool,
    /// What their writers may hold together, if they could each take more than their part.
    writers: Option<usize>,
    /// The input that has been computed since the last result.
    done: Span,
    pub frugal: bool,
    started: Instant,
    last_result: Instant,
    /// Time in consumers, those that have left included.
    in_consumers: Duration,
    /// What the last call gave.
    pub output_bytes: usize,
}

/// What decided the size of a step.
#[derive(Clone, Copy)]
pub enum Load {
    /// The rows that each function can take in one call.
    Rows,
    /// The pace of steps. Its blocks have so many rows of the largest source.
    Blocks {
        rows: u64,
    },
    Fixed,
}

/// The only consumer ran out of memory, and will be called frugally from its last result on.
pub struct Again;

impl<'a> SharedScan<'a> {
    pub fn new(
        runner: &'a Runner,
        lease: &'a Arc<LeasedTask>,
        mut consumers: Vec<Consumer>,
        writers: Option<usize>,
    ) -> Self {
        let (spool, bundle, has_company) =
            (runner.spool(), lease.task.bundle.blocks(), consumers.len() > 1);
        for Consumer { run, held, .. } in &mut consumers {
            let query = run.function.query().map(|_| Rows::Query(spool.sibling().into()));
            let table =
                run.sections().filter(|_| has_company).map(|_| Rows::Table { next: bundle.start });
            *held = query.or(table).map(Held::new);
        }
        let transforms = consumers.iter().filter(|it| it.next_block().is_some());
        let routes =
            transforms.map(|it| (it.inputs[0], it.run.plan.sources[0].block_column.clone()));
        let (has_transforms, backlog) =
            (routes.clone().next().is_some(), Backlog::new(bundle, routes));
        for Consumer { run, .. } in &consumers {
            run.calls.lock().begin_task();
            run.steps.lock().begin_task();
        }
        let (start, now) = (lease.task.span.start, Instant::now());
        Self {
            runner,
            lease,
            consumers,
            backlog,
            has_transforms,
            writers,
            done: Span { start, end: start },
            frugal: false,
            started: now,
            last_result: now,
            in_consumers: Duration::ZERO,
            output_bytes: 0,
        }
    }

    pub fn is_shared(&self) -> bool {
        // One that holds rows cannot start again from a checkpoint of those that have left.
        let has_missed = |it: &Consumer| it.held.is_some() && self.done.start > 0;
        self.consumers.len() > 1 || self.has_transforms || self.consumers.iter().any(has_missed)
    }

    /// The rows that every consumer can take in one step of blocks.
    pub fn pace(&self) -> u64 {
        self.consumers.iter().map(|consumer| consumer.run.steps.lock().rows()).min().unwrap_or(1)
    }

    /// Each input of each consumer, with the rows of it that the consumer can take in one call.
    pub fn paces(&self) -> impl Iterator<Item = (usize, usize)> {
        self.consumers.iter().flat_map(|consumer| {
            let rows =
                (consumer.run.calls.lock().rows() as usize).div_ceil(consumer.inputs.len().max(1));
            consumer.inputs.iter().map(move |input| (*input, rows))
        })
    }

    /// Gives every consumer its part of the step, one after the other.
    pub async fn feed(&mut self, step: &Step, load: Load) -> Result<(), Again> {
        let (lease, cache) = (self.lease, StepCache::default());
        self.dismiss_holders_of_a_part();
        for turn in 0..self.consumers.len() {
            let at = self.consumers[turn].at;
            match lease.ended(at).run_until_cancelled(self.serve(turn, step, load, &cache)).await {
                Some(Ok(())) => {}
                Some(Err(Fault::Memory(_))) if !self.frugal && !self.is_shared() => {
                    return Err(self.start_again());
                }
                Some(Err(fault)) => self.fail(turn, fault).await,
                None => self.consumers[turn].discard(),
            }
            self.fit_writers().await;
        }
        self.drop_ended();
        Ok(())
    }

    async fn fail(&mut self, turn: usize, fault: Fault) {
        self.consumers[turn].discard();
        self.lease.with_store(self.consumers[turn].reported()).await;
        self.lease.end(self.consumers[turn].at, ending(fault, self.is_shared()));
    }

    /// Takes memory back from those that hold the most, so the many that write little keep theirs.
    async fn fit_writers(&mut self) {
        let (lease, runner) = (self.lease, self.runner);
        let is_short = self.consumers.len() > 1 && runner.stores.io.is_short_of_memory();
        let most = is_short.then(|| runner.budget.writers_when_short()).or(self.writers);
        let Some(most) = most else { return };
        while self.consumers.iter().map(|it| it.files.held()).sum::<usize>() > most
            && let Some(turn) = self.consumers.iter().position_max_by_key(|it| it.files.held())
        {
            let (started, consumer) = (Instant::now(), &mut self.consumers[turn]);
            let shrink = lease.with_store(consumer.files.shrink());
            match lease.ended(consumer.at).run_until_cancelled(shrink).await {
                Some(Ok(())) => {}
                Some(Err(fault)) => self.fail(turn, fault).await,
                None => consumer.discard(),
            }
            self.in_consumers += started.elapsed();
        }
    }

    /// One consumer's turn, from which it learns its pace.
    async fn serve(
        &mut self,
        turn: usize,
        step: &Step,
        load: Load,
        cache: &StepCache,
    ) -> Result<(), Fault> {
        let (consumer, sharers) = (&self.consumers[turn], self.consumers.len() as u32);
        let (run, before) = (Arc::clone(&consumer.run), consumer.spent);
        let own: Size = consumer.inputs.iter().filter_map(|at| step.sizes.get(*at)).copied().sum();
        // Only a huge or costly block exceeds the pace. Leased by its rows, it could be split.
        let is_stuck = matches!(load, Load::Blocks { rows } if rows > run.steps.lock().rows());
        let until =
            (is_stuck && run.plan.splitting == Splitting::Rows).then_some(before + SLOW_FLOOR);
        let note_call = |rows, usage: Usage| {
            let fullness = usage.output_bytes as f64 / OUTPUT_BYTES as f64;
            run.calls.lock().observe(rows, usage.time, fullness, sharers);
        };
        let inputs = || (consumer.select(&step.inputs), cache.for_inputs(&consumer.inputs));
        let has_rows = |input: usize| step.sizes[consumer.inputs[input]].rows > 0;
        let reads_backlog = consumer.next_block().is_some();
        let is_idle = || reads_backlog || own.rows == 0 || !run.function.may_give_rows(&has_rows);
        match load {
            Load::Rows | Load::Blocks { .. } if is_idle() => {}
            Load::Blocks { .. } if run.is_row_wise() && own.rows > run.calls.lock().rows() => {
                let mut pieces = Pieces::new(inputs().0);
                while let most = { run.calls.lock().rows() }
                    && let Some((piece, rows)) = pieces.next(most).await?
                {
                    note_call(rows, self.call(turn, (piece, StepCache::default()), until).await?);
                }
            }
            Load::Rows | Load::Blocks { .. } | Load::Fixed => {
                note_call(own.rows, self.call(turn, inputs(), until).await?);
            }
        }
        if let Load::Blocks { rows } = load {
            let (consumer, budget) = (&self.consumers[turn], self.runner.budget);
            let bytes = |size: Size, most: usize| size.bytes as f64 / most as f64;
            let own = consumer.inputs.iter().unique().filter(|_| !reads_backlog);
            let own = own.map(|at| step.sizes[*at]).sum();
            // Operators hold several copies of their input.
            let own = bytes(own, budget.operators() / if self.frugal { 32 } else { 8 });
            let all = bytes(step.sizes.iter().copied().sum(), budget.spool() * 3 / 4);
            run.steps.lock().observe(rows, consumer.spent - before, own.max(all), sharers);
        }
        Ok(())
    }

    /// The consumer may not have spent more than `until` in all when the call ends.
    async fn call(
        &mut self,
        turn: usize,
        (inputs, cache): (Vec<Input>, StepCache),
        until: Option<Duration>,
    ) -> Result<Usage, Fault> {
        let (at, spent) = (self.consumers[turn].at, self.consumers[turn].spent);
        let shared = self.live().any(|other| other.at != at);
        let times =
            [shared.then(|| self.time_left(at, spent)), until.map(|it| it.saturating_sub(spent))];
        let terms = Terms {
            since: self.done.start,
            frugal: self.frugal,
            time: times.into_iter().flatten().min(),
            batch_bytes: shared.then(|| self.runner.budget.operators() / 2),
        };
        let outcome = self.consumers[turn].feed(inputs, cache, terms).await;
        self.in_consumers += self.consumers[turn].spent - spent;
        outcome.inspect(|usage| self.output_bytes = usage.output_bytes)
    }

    fn time_left(&self, at: usize, spent: Duration) -> Duration {
        let others = self.live().filter(|other| other.at != at);
        // In a crowd, most have next to nothing to do, and would make any broad function look slow.
        let busiest = others.map(|it| it.spent).k_largest(PEERS);
        let (count, total) = busiest.fold((0, Duration::ZERO), |(n, t), it| (n + 1, t + it));
        let scan = self.started.elapsed().saturating_sub(self.in_consumers);
        let allowed = (scan + total / count.max(1)) * SLOW_FACTOR;
        allowed.max(SLOW_FLOOR).saturating_sub(spent)
    }

    fn start_again(&mut self) -> Again {
        self.discard();
        self.frugal = true;
        self.lease.rewind(self.done.start);
        Again
    }

    /// Throws away the output since the last result.
    pub fn discard(&mut self) {
        self.consumers.iter_mut().for_each(Consumer::discard);
        self.done.end = self.done.start;
    }

    /// Notes that all input before `position` has been fed, and checkpoints if it is time.
    pub fn reach(&mut self, position: u64) {
        self.done.end = position;
        let due = self.last_result.elapsed() >= self.runner.checkpoint_interval;
        let has_output = self.consumers.iter().any(|consumer| consumer.held.is_none());
        if due && has_output && !self.lease.unclaimed().is_empty() {
            self.report();
            self.last_result = Instant::now();
        }
    }

    /// Reports the rest and ends every attempt. The last uploads go on behind the next task.
    pub fn finish(mut self, fault: Option<Fault>) {
        let reached_end = self.done.end == self.lease.unclaimed().end;
        let ending = match fault {
            // The input failed, perhaps in a column that only some consumers read.
            Some(Fault::Failed(_)) if self.is_shared() => Ending::Unshared,
            Some(fault) => ending(fault, self.is_shared()),
            None if reached_end => Ending::Finished,
            None => Ending::Released,
        };
        let keeps_output = matches!(ending, Ending::Finished) || self.lease.stop.is_cancelled();
        if keeps_output && !self.done.is_empty() {
            self.report();
        }
        self.consumers.iter_mut().filter(|it| it.held.is_some()).for_each(Consumer::discard);
        for Consumer { run, spent, .. } in &self.consumers {
            run.was_idle.store(spent.is_zero(), Relaxed);
        }
        let (lease, io) = (Arc::clone(self.lease), &self.runner.stores.io);
        let end = |consumer: &Consumer| {
            let is_cut_short = consumer.held.is_some() && ending == Ending::Finished;
            let ending = if is_cut_short { Ending::Released } else { ending.clone() };
            let (lease, at) = (Arc::clone(&lease), consumer.at);
            consumer.reported().map(move |()| lease.end(at, ending))
        };
        let mut ends = join_all(self.consumers.iter().map(end)).boxed();
        let cork = lease.cork();
        if (&mut ends).now_or_never().is_some() {
            return;
        }
        drop(cork);
        // Behind a slow line, more tasks would only wait where no other machine can take them.
        if !io.uploads_are_slow() {
            lease.leave_slot();
        }
        io.spawn(self.runner.uploads.track_future(async move { lease.with_store(ends).await }));
    }

    fn report(&mut self) {
        let pieces = self.pieces();
        // Closing a file takes a while, which the jobs without one need not wait for.
        let mut cork = Some(self.lease.cork());
        let turns = self.consumers.iter_mut().zip(pieces);
        for (consumer, piece) in turns.sorted_by_key(|it| !it.0.files.is_empty()) {
            cork.take_if(|_| !consumer.files.is_empty());
            match &mut consumer.held {
                Some(held) => {
                    held.cost += piece.cost;
                    held.bytes_read += piece.bytes_read;
                }
                None => consumer.report(piece, &self.runner.uploads),
            }
        }
    }

    /// Closes the span that is done. Each consumer pays its own time and a share of the rest.
    fn pieces(&mut self) -> Vec<Checkpoint> {
        let span = self.done;
        self.done.start = span.end;
        let count = self.consumers.len().max(1) as u32;
        let own: Duration =
            self.consumers.iter().map(|consumer| consumer.spent - consumer.charged).sum();
        let share = self.last_result.elapsed().saturating_sub(own) / count;
        let bytes_read = self.lease.take_bytes_read() / u64::from(count);
        let piece = |consumer: &mut Consumer| {
            let own = consumer.spent - std::mem::replace(&mut consumer.charged, consumer.spent);
            Checkpoint { span, cost: own + share, bytes_read }
        };
        self.consumers.iter_mut().map(piece).collect()
    }

    fn live(&self) -> impl Iterator<Item = &Consumer> {
        self.consumers.iter().filter(|consumer| !self.lease.ended(consumer.at).is_cancelled())
    }

    fn drop_ended(&mut self) {
        self.consumers.retain(|consumer| !self.lease.ended(consumer.at).is_cancelled());
    }
}
