//! Runs a task of a [stage](rebundle_model::stages). It has one job and one result, and is never split.
//!
//! Nothing here depends on the clock, so a task that is run again gives the same partial unless its SQL
//! gives other rows.

use std::panic::AssertUnwindSafe;
use std::sync::Arc;
use std::time::Instant;

use arrow::array::RecordBatch;
use futures::{FutureExt, TryStreamExt};
use rebundle_columnar::PartialWriter;
use rebundle_model::worker_link::Ending;
use rebundle_model::{BlockRange, layout};

use super::consumer::Consumer;
use super::lease::Checkpoint;
use super::output::Output;
use super::ranges::Ranges;
use super::stage_inputs::StageInputs;
use super::{LeasedTask, Loaded, Runner, ending};
use crate::batches::{unpin, visible_bytes};
use crate::sql::StageFunction;
use crate::{Call, Fault, Function, Input};

/// One stage of a run. The function of `run` is `function`.
#[derive(Clone)]
pub struct LoadedStage {
    pub run: Arc<Loaded>,
    pub function: Arc<StageFunction>,
}

enum Sink {
    Partial(Box<PartialWriter>),
    Target(Box<Consumer>),
}

/// One try at a task.
pub struct Pass<'a> {
    pub inputs: &'a StageInputs<'a>,
    sink: Sink,
    pub frugal: bool,
    calls: usize,
    /// Rows that are not sent on yet, and their bytes.
    held: Option<(Vec<RecordBatch>, usize)>,
}

impl Runner {
    pub async fn stage(&self, lease: &Arc<LeasedTask>, stage: &LoadedStage) {
        lease.start();
        let writer = self.budget.writer(false, 1);
        self.stores.io.set_limits(self.budget.pool(false, writer));
        let (started, inputs) = (Instant::now(), StageInputs::new(self, lease, stage));
        let work = async {
            match self.pass(&inputs, false, started).await {
                Err(Fault::Memory(_)) => self.pass(&inputs, true, started).await,
                outcome => outcome,
            }
        };
        let outcome = lease.stop.run_until_cancelled(AssertUnwindSafe(work).catch_unwind()).await;
        let ending = match outcome.map(|it| it.unwrap_or_else(|it| Err(Fault::panicked(&*it)))) {
            None => Ending::Released,
            Some(Ok(())) => Ending::Finished,
            Some(Err(fault)) => {
                inputs.lost().map_or_else(|| ending(fault, false), Ending::LostPartial)
            }
        };
        lease.end(0, ending);
    }

    async fn pass(
        &self,
        inputs: &StageInputs<'_>,
        frugal: bool,
        started: Instant,
    ) -> Result<(), Fault> {
        let StageInputs { lease, stage: LoadedStage { run, function }, .. } = inputs;
        let (store, io) = (self.stores.data()?, self.stores.io.clone());
        let memory = self.budget.writer(false, 1);
        let sink = match function.sent() {
            Some(schema) => {
                let key =
                    format!("{}/partial", layout::attempt(run.plan.target, &lease.attempt(0)));
                Sink::Partial(Box::new(PartialWriter::new(store, &key, schema, memory, io)?))
            }
            None => {
                let output = Output { store, io, memory, share: memory };
                Sink::Target(Box::new(Consumer::new(lease, 0, Arc::clone(run), Vec::new(), output)))
            }
        };
        let mut pass = Pass { inputs, sink, frugal, calls: 0, held: None };
        if !function.is_single || inputs.task.places.start == 0 {
            match Ranges::of(inputs, self.stores.data()?) {
                Some(ranges) => {
                    ranges.feed(&mut pass).await?;
                    // The partial must not show which ranges were computed.
                    pass.calls = 0;
                }
                None => inputs.feed(inputs.task.places, &mut pass).await?,
            }
            // A total of no rows is a row.
            if pass.calls == 0 {
                let count = inputs.task.partials.len() + function.routes().len();
                pass.call(vec![Input::of(Vec::new()); count], inputs.rows(inputs.task.places))
                    .await?;
            }
        }
        let whole = || Checkpoint {
            span: lease.task.span,
            cost: started.elapsed(),
            bytes_read: lease.take_bytes_read(),
        };
        match pass.sink {
            Sink::Partial(writer) => {
                let file = lease.with_store(writer.finish()).await?;
                lease.result(0, whole(), file, None, false);
            }
            Sink::Target(mut consumer) => {
                consumer.report(whole(), &self.uploads);
                lease.with_store(consumer.reported()).await;
            }
        }
        Ok(())
    }
}

impl Pass<'_> {
    /// Calls the function on one piece of the task's input, and writes its output.
    pub async fn call(&mut self, inputs: Vec<Input>, rows: Vec<u64>) -> Result<(), Fault> {
        let (lease, function) = (self.inputs.lease, &self.inputs.stage.function);
        self.calls += 1;
        let mut output = Arc::clone(function).call(Call::alone(inputs, rows, self.frugal));
        while let Some(batch) = output.try_next().await? {
            lease.beat();
            match &mut self.sink {
                _ if batch.num_rows() == 0 => {}
                Sink::Partial(_) => self.give(function.as_sent(&batch)?).await?,
                Sink::Target(consumer) => consumer.write(batch, lease.task.span.start).await?,
            }
        }
        Ok(())
    }

    /// The rows of these `places`. None if they are too many, and have been sent on.
    pub async fn hold(&mut self, places: BlockRange) -> Result<Option<Vec<RecordBatch>>, Fault> {
        self.held = Some(Default::default());
        self.inputs.feed(places, self).await?;
        Ok(self.held.take().map(|it| it.0))
    }

    async fn give(&mut self, rows: RecordBatch) -> Result<(), Fault> {
        let Some((held, bytes)) = &mut self.held else { return self.send(Some(vec![rows])).await };
        *bytes += visible_bytes(&rows);
        held.push(unpin(rows)?);
        let excess = self.held.take_if(|it| it.1 > self.inputs.held_bytes());
        self.send(excess.map(|it| it.0)).await
    }

    /// Writes any `rows` to the partial.
    pub async fn send(&mut self, rows: Option<Vec<RecordBatch>>) -> Result<(), Fault> {
        let Sink::Partial(writer) = &mut self.sink else {
            unreachable!("a last stage sends nothing")
        };
        for rows in rows.into_iter().flatten() {
            let places = self.inputs.stage.function.places(&rows)?;
            self.inputs.lease.with_store(writer.write(&rows, &places)).await?;
        }
        Ok(())
    }

    /// As few as mean the same to the next stage.
    pub async fn merged(&self, rows: Vec<RecordBatch>) -> Result<Vec<RecordBatch>, Fault> {
        self.inputs.stage.function.merged(rows, self.frugal).await
    }
}
