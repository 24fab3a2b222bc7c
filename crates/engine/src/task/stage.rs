//! Runs a task of a [stage](rebundle_model::stages). It has one job and one result, and is never split.
//!
//! Nothing here depends on the clock, so a task that is run again gives the same partial unless its SQL
//! gives other rows.

use std::panic::AssertUnwindSafe;
use std::sync::Arc;
use std::time::Instant;

use arrow::array::RecordBatch;
use arrow::compute::filter_record_batch;
use futures::{FutureExt, TryStreamExt};
use parking_lot::Mutex;
use rebundle_columnar::PartialWriter;
use rebundle_model::stages::NOT_SPARED;
use rebundle_model::worker_link::Ending;
use rebundle_model::{BlockRange, layout};

use super::consumer::Consumer;
use super::lease::Checkpoint;
use super::output::Output;
use super::ranges::Ranges;
use super::sieve::Sieve;
use super::stage_inputs::StageInputs;
use super::{LeasedTask, Loaded, Runner, ending};
use crate::batches::{unpin, visible_bytes};
use crate::sql::{StageFunction, fingerprint};
use crate::{Call, Fault, Function, Input};

/// One stage of a run. The function of `run` is `function`.
#[derive(Clone)]
pub struct LoadedStage {
    pub run: Arc<Loaded>,
    pub function: Arc<StageFunction>,
    sieve: Arc<Mutex<LastSieve>>,
}

/// The last that a task has made, with a fingerprint of the files that it was made from.
type LastSieve = Option<(u128, Arc<Sieve>)>;

impl LoadedStage {
    pub fn new(run: Arc<Loaded>, function: Arc<StageFunction>) -> Self {
        Self { run, function, sieve: Arc::default() }
    }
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
    /// Where the function's rows go for now, if not to the sink.
    detour: Option<Detour>,
    sieve: Option<Arc<Sieve>>,
}

enum Detour {
    /// Rows that are not sent on yet, and their bytes.
    Held(Vec<RecordBatch>, usize),
    Sought(Sieve),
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
        let StageInputs { lease, stage: LoadedStage { run, function, .. }, task, .. } = inputs;
        if function.sent().is_none() && !task.wanted_blocks().overlaps(task.places) {
            return Err(Fault::failed(NOT_SPARED));
        }
        let (store, io) = (self.stores.data()?, self.stores.io.clone());
        let memory = self.budget.writer(false, 1);
        let sink = match function.sent() {
            Some(schema) => {
                let key =
                    format!("{}/partial", layout::attempt(run.plan.target, &lease.attempt(0)));
                let writer = PartialWriter::new(store, &key, schema, memory, io)?;
                let is_hashed = !function.keys().is_empty();
                Sink::Partial(Box::new(if is_hashed {
                    writer.merging_in(&self.scratch)
                } else {
                    writer
                }))
            }
            None => {
                let output = Output { store, io, memory, share: memory };
                Sink::Target(Box::new(Consumer::new(lease, 0, Arc::clone(run), Vec::new(), output)))
            }
        };
        let mut pass = Pass { inputs, sink, frugal, calls: 0, detour: None, sieve: None };
        if !function.is_single || inputs.task.places.start == 0 {
            match Ranges::of(inputs, self.stores.data()?) {
                Some(ranges) => {
                    ranges.feed(&mut pass).await?;
                    // The partial must not show which ranges were computed.
                    pass.calls = 0;
                }
                None => {
                    for (places, is_wanted) in inputs.parts() {
                        if !is_wanted {
                            pass.begin_sifting().await?;
                        }
                        inputs.feed(places, &mut pass).await?;
                    }
                }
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
        self.detour = Some(Detour::Held(Vec::new(), 0));
        self.inputs.feed(places, self).await?;
        Ok(if let Some(Detour::Held(rows, _)) = self.detour.take() { Some(rows) } else { None })
    }

    /// From now on, a stage that summarises sends only the rows of keys that the wanted blocks may have.
    pub async fn begin_sifting(&mut self) -> Result<(), Fault> {
        let StageInputs { stage, task, .. } = self.inputs;
        let (keys, wanted) = (
            stage.function.keys(),
            task.wanted.filter(|it| it.has_files && self.inputs.summarises()),
        );
        let Some(wanted) = wanted.filter(|_| !keys.is_empty() && self.sieve.is_none()) else {
            return Ok(());
        };
        let terms = fingerprint(&(wanted.blocks, self.inputs.files(wanted.blocks)));
        self.sieve = stage.sieve.lock().clone().filter(|it| it.0 == terms).map(|it| it.1);
        if self.sieve.is_none() {
            let calls = self.calls;
            self.detour = Some(Detour::Sought(Sieve::new(keys.to_vec())));
            self.inputs.feed(wanted.blocks, self).await?;
            let Some(Detour::Sought(sieve)) = self.detour.take() else { unreachable!("it stays") };
            (self.sieve, self.calls) = (Some(Arc::new(sieve.finish())), calls);
            *stage.sieve.lock() = self.sieve.clone().map(|it| (terms, it));
        }
        Ok(())
    }

    async fn give(&mut self, rows: RecordBatch) -> Result<(), Fault> {
        let (held, bytes) = match &mut self.detour {
            None => return self.send(Some(vec![rows])).await,
            Some(Detour::Sought(sieve)) => return sieve.add(&rows),
            Some(Detour::Held(held, bytes)) => (held, bytes),
        };
        *bytes += visible_bytes(&rows);
        held.push(unpin(rows)?);
        if *bytes <= self.inputs.held_bytes() {
            return Ok(());
        }
        let excess = std::mem::take(held);
        self.detour = None;
        self.send(Some(excess)).await
    }

    /// Writes any `rows` to the partial, but for those that no wanted bundle needs.
    pub async fn send(&mut self, rows: Option<Vec<RecordBatch>>) -> Result<(), Fault> {
        let Sink::Partial(writer) = &mut self.sink else {
            unreachable!("a last stage sends nothing")
        };
        let (function, wanted) = (&self.inputs.stage.function, self.inputs.task.wanted_blocks());
        let is_wanted = |place: &u64| (wanted.start..wanted.end).contains(place);
        for mut rows in rows.into_iter().flatten() {
            if let Some(sieve) = &self.sieve {
                rows = sieve.sift(&rows)?;
            }
            let mut places = function.places(&rows)?;
            if function.is_for_jobs && !places.iter().all(is_wanted) {
                let stay = Vec::from_iter(places.iter().map(is_wanted));
                rows = filter_record_batch(&rows, &stay.into())?;
                places.retain(is_wanted);
            }
            self.inputs.lease.with_store(writer.write(&rows, &places)).await?;
        }
        Ok(())
    }

    /// As few as mean the same to the next stage.
    pub async fn merged(&self, rows: Vec<RecordBatch>) -> Result<Vec<RecordBatch>, Fault> {
        let given = self.inputs.summarises().then(|| rows.clone());
        match (self.inputs.stage.function.merged(rows, self.frugal).await, given) {
            // The total of a range can overflow though no running total does.
            (Err(Fault::Failed(_)), Some(given)) => Ok(given),
            (merged, _) => merged,
        }
    }
}
