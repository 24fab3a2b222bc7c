//! Whether a model is what a run of its table was given.

use std::collections::{BTreeMap, BTreeSet};

use rebundle_model::api::runs::{FunctionRun, RunStatus};
use rebundle_model::plan::Function;
use rebundle_model::schema::Column;
use rebundle_model::slot_link::ColumnsRead;
use rebundle_model::state::Record;
use rebundle_model::table::TablePin;
use rebundle_model::{Problem, TableName};

use crate::repair;
use crate::stored::FunctionSpec;

/// A run whose function some bundles of a table are to have.
pub struct Recipe {
    spec: FunctionSpec,
    slot_ms_per_bundle: Option<f64>,
}

impl Recipe {
    /// From its status, and the record at its [`crate::stored::spec_key`].
    pub fn new((status, records): &(RunStatus, Vec<Record>)) -> Result<Self, Problem> {
        let computed = Some(status.counts.committed).filter(|it| *it > 0);
        Ok(Self {
            spec: repair::spec(&status.run, records)?,
            slot_ms_per_bundle: computed.map(|it| status.work.slot_ms as f64 / it as f64),
        })
    }

    pub fn function(&self) -> &Function {
        &self.spec.function
    }

    pub fn lock(&self) -> Option<&String> {
        self.spec.lock.as_ref()
    }

    /// Those that it returns.
    pub fn columns(&self) -> &[Column] {
        &self.spec.columns
    }

    /// Those of them that only stamp `now()`.
    pub fn stamps(&self) -> &[String] {
        &self.spec.stamps
    }

    /// As they were when it was run.
    pub fn sources(&self) -> impl Iterator<Item = &TablePin> {
        self.spec.sources.iter().chain(&self.spec.whole)
    }

    pub fn slot_ms(&self, bundles: u64) -> Option<u64> {
        self.slot_ms_per_bundle.map(|it| (it * bundles as f64) as u64)
    }

    /// Whether it agrees with a `model` that reads these `inputs`, in all but its text, blocks and checks.
    pub fn has_options_of(&self, model: &FunctionRun, inputs: &[TableName]) -> bool {
        let spec = &self.spec;
        let asked = spec.mandate.as_ref().and_then(|it| it.ask());
        let text = spec.function.text.clone();
        spec.function == Function { text, ..model.function.clone() }
            && BTreeSet::from_iter(self.sources().map(|it| &it.name)) == BTreeSet::from_iter(inputs)
            && spec.per_bundle == model.per_bundle
            && asked.is_some_and(|it| it.skip_gaps) == model.skip_gaps
            && model.block_column.as_ref().is_none_or(|it| *it == spec.block_column)
            // The default is the cluster's, whose change is no reason to run every model.
            && model.task_timeout.is_none_or(|it| it == spec.task_timeout)
    }

    /// Whether it read just these columns of those `sources`. A new one can give SQL another meaning.
    pub fn has_read(&self, columns: &ColumnsRead, sources: &[TablePin]) -> bool {
        let by_name = |read: &ColumnsRead, pins: &mut dyn Iterator<Item = &TablePin>| {
            BTreeMap::from_iter(pins.map(|it| (it.name.clone(), read.get(&it.id).cloned())))
        };
        by_name(&self.spec.columns_read, &mut self.sources())
            == by_name(columns, &mut sources.iter())
    }
}
