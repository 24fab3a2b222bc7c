//! Python's part in a shared scan. Its functions take turns, each on the rows that are [`Held`] for it.

use std::sync::Arc;
use std::time::{Duration, Instant};

use itertools::Itertools;
use rebundle_model::Span;
use rebundle_model::worker_link::Ending;

use super::SharedScan;
use crate::task::calls::{Calls, Parts};
use crate::task::consumer::{Consumer, Terms, ending};
use crate::task::gather::Step;
use crate::task::held::{Held, Pass, Rows};
use crate::task::lease::Checkpoint;
use crate::{Fault, StepCache};

/// Below this a turn is not slow, since it may have to start an interpreter.
const SLOW_FLOOR: Duration = Duration::from_secs(10);

impl SharedScan<'_> {
    /// They go on alone, where no split is granted.
    pub(super) fn dismiss_holders_of_a_part(&mut self) {
        let (task, end) = (&self.lease.task, self.lease.unclaimed().end);
        for consumer in self.consumers.iter().filter(|consumer| consumer.held.is_some()) {
            let unit = consumer.run.plan.splitting.unit(task.by_blocks);
            if task.span.start > 0 || end < unit.extent([]) {
                self.lease.end(consumer.at, Ending::Unshared);
            }
        }
        self.drop_ended();
    }

    /// Adds the step that has just been fed to the backlog, and works that off if the next would not fit.
    pub async fn keep(&mut self, step: Step) -> Result<(), Fault> {
        if self.consumers.iter().all(|it| it.next_block().is_none()) {
            return self.trim_backlog();
        }
        let (most, added) = (self.runner.budget.backlog(), self.backlog.bytes_of(&step));
        if added > most {
            return self.dismiss_transforms(|_| true);
        }
        self.backlog.add(&step, self.lease.task.bundle.first_block() + self.done.end).await?;
        drop(step);
        if self.backlog.bytes() + added <= most || self.lease.unclaimed().is_empty() {
            return Ok(());
        }
        for turn in 0..self.consumers.len() {
            let Some(mut next) = self.consumers[turn].next_block() else { continue };
            let catch_up = async |scan: &mut Self| {
                scan.give_sections(turn, &mut next, true).await?;
                // Another process is to have its folder.
                scan.consumers[turn].run.function.pause().then_some(()).ok_or(Fault::Slow)
            };
            if self.take_turn(turn, catch_up).await
                && let Some(held) = &mut self.consumers[turn].held
            {
                held.rows = Rows::Table { next };
            }
            self.fit_writers().await;
        }
        self.trim_backlog()?;
        while self.backlog.bytes() + added > most {
            // One section of theirs is too wide.
            let first = self.consumers.iter().filter_map(Consumer::next_block).min();
            self.dismiss_transforms(|next| Some(next) == first)?;
        }
        Ok(())
    }

    fn dismiss_transforms(&mut self, by_next_block: impl Fn(u64) -> bool) -> Result<(), Fault> {
        for consumer in &mut self.consumers {
            if consumer.next_block().is_some_and(&by_next_block) {
                consumer.discard();
                self.lease.end(consumer.at, Ending::Unshared);
            }
        }
        self.trim_backlog()
    }

    fn trim_backlog(&mut self) -> Result<(), Fault> {
        self.drop_ended();
        let consumers = &self.consumers;
        self.backlog.trim(|route| {
            consumers
                .iter()
                .filter_map(|it| it.next_block().filter(|_| it.inputs[0] == route))
                .min()
        })
    }

    /// After the last step, runs each Python function on the rows that are held for it.
    pub async fn call_on_held(&mut self) -> Result<(), Fault> {
        self.dismiss_holders_of_a_part();
        if self.consumers.iter().all(|it| it.held.is_none())
            || self.done.end < self.lease.unclaimed().end
        {
            return Ok(());
        }
        self.report();
        // Those that keep the backlog in memory go first.
        let turns = (0..self.consumers.len())
            .sorted_by_key(|it| self.consumers[*it].next_block().is_none());
        for turn in turns {
            if self.consumers[turn].next_block().is_none() {
                self.backlog.trim(|_| None)?;
            }
            let Some(Held { rows, cost, bytes_read }) = self.consumers[turn].held.take() else {
                continue;
            };
            let (started, is_awaited) = (Instant::now(), self.live().any(|it| it.held.is_some()));
            let pass = async move |scan: &mut Self| match rows {
                Rows::Table { mut next } => scan.give_sections(turn, &mut next, is_awaited).await,
                Rows::Query(rows) => {
                    let (run, bundle) =
                        (&scan.consumers[turn].run, scan.lease.task.bundle.blocks());
                    let query = run.function.query().expect("these are its query's rows");
                    let (batching, spool) = (run.function.whole_blocks(), scan.runner.spool());
                    let pass = Pass::new(*rows, query, batching, bundle, &spool).await?;
                    scan.give(turn, pass, scan.end_of_turn(turn, is_awaited)).await
                }
            };
            if self.take_turn(turn, pass).await {
                let (span, cost) =
                    (Span { start: 0, end: self.done.end }, cost + started.elapsed());
                self.consumers[turn].run.function.forget();
                self.consumers[turn]
                    .report(Checkpoint { span, cost, bytes_read }, &self.runner.uploads);
            }
        }
        Ok(())
    }

    /// False if the consumer's attempt has ended instead.
    async fn take_turn(
        &mut self,
        turn: usize,
        work: impl AsyncFnOnce(&mut Self) -> Result<(), Fault>,
    ) -> bool {
        let (lease, at, started) = (self.lease, self.consumers[turn].at, Instant::now());
        let work = lease.ended(at).run_until_cancelled(work(self));
        let outcome = lease.stop.run_until_cancelled(work).await.flatten();
        self.in_consumers += started.elapsed();
        if let Some(Ok(())) = outcome {
            return true;
        }
        let (is_shared, consumer) = (self.is_shared(), &mut self.consumers[turn]);
        consumer.run.function.forget();
        consumer.discard();
        let fault = outcome.and_then(Result::err);
        lease.end(at, fault.map_or(Ending::Released, |it| ending(it, is_shared)));
        false
    }

    /// Gives a `transform` the backlog's whole sections from the block `next` on.
    async fn give_sections(
        &mut self,
        turn: usize,
        next: &mut u64,
        is_awaited: bool,
    ) -> Result<(), Fault> {
        let (run, route) = (Arc::clone(&self.consumers[turn].run), self.consumers[turn].inputs[0]);
        let batching = run.sections().expect("only a `transform` reads the backlog");
        let (column, schema) = (&run.plan.sources[0].block_column, run.columns_of_sections());
        let until = self.end_of_turn(turn, is_awaited && self.live().count() > 1);
        for blocks in self.backlog.sections(route, *next, batching) {
            let rows = self.backlog.rows(route, blocks)?.select(&schema);
            let parts = Parts::new(rows, blocks, column, None, &self.runner.spool()).await?;
            self.give(turn, Pass::Transform(Box::new(Calls::new(parts, batching))), until).await?;
            *next = blocks.end;
        }
        Ok(())
    }

    /// What the consumer may have spent in all when its turn ends.
    fn end_of_turn(&self, turn: usize, is_awaited: bool) -> Option<Duration> {
        let Consumer { at, spent, .. } = self.consumers[turn];
        is_awaited.then(|| spent + self.time_left(at, spent).max(SLOW_FLOOR))
    }

    async fn give(
        &mut self,
        turn: usize,
        mut pass: Pass,
        until: Option<Duration>,
    ) -> Result<(), Fault> {
        let (consumer, mut output_bytes) = (&mut self.consumers[turn], 0);
        while let Some(input) = pass.next(output_bytes).await? {
            let input = match consumer.run.function.query() {
                Some(_) => input,
                None => input.select(&consumer.run.function.routes()[0].schema),
            };
            let time = until.map(|it| it.saturating_sub(consumer.spent));
            let terms = Terms { since: 0, frugal: false, time, batch_bytes: None };
            output_bytes =
                consumer.feed(vec![input], StepCache::default(), terms).await?.output_bytes;
        }
        Ok(())
    }
}
