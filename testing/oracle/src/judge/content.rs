//! What one bundle of a table holds, and which of the chain's rows are behind that.

use std::collections::BTreeSet;
use std::rc::Rc;

use itertools::Itertools;

use super::version::Version;
use crate::script::RunNo;
use crate::script::chain::{Row, in_blocks, in_bundle};
use crate::script::function::Function;

#[derive(Default)]
pub struct Content {
    /// In order.
    pub rows: Vec<Row>,
    /// The chain's rows that have a part in them, each under the key of the row that it went into.
    pub trace: Vec<Row>,
    /// The imports behind them, through any tables.
    pub reads: Vec<Rc<Version>>,
    /// How they were made, unless they were imported.
    pub making: Option<Making>,
    /// The contents behind them, each with its table.
    pub ancestors: Vec<Input>,
    /// The runs whose additions they carry.
    pub changes: BTreeSet<RunNo>,
}

pub type Input = (usize, Rc<Content>);

#[derive(Clone)]
pub struct Making {
    pub run: RunNo,
    /// The run that it redoes, through any redos, or itself.
    pub original: RunNo,
    pub table: usize,
    pub function: Function,
    pub inputs: Vec<Input>,
    /// The inputs were read up to this block.
    pub end: u32,
}

impl Making {
    /// What an update has read of its own table.
    pub fn updated(&self) -> Option<&Content> {
        self.inputs.iter().find(|(table, _)| *table == self.table).map(|(_, it)| &**it)
    }

    pub fn other_inputs(&self) -> impl Iterator<Item = &Input> {
        self.inputs.iter().filter(|(table, _)| *table != self.table)
    }

    fn cut<'a>(&self, inputs: impl Iterator<Item = &'a Vec<Row>>) -> Vec<&'a [Row]> {
        inputs.map(|rows| in_blocks(rows, 0..self.end)).collect()
    }
}

impl Content {
    pub fn imported(version: &Rc<Version>, bundle: usize) -> Self {
        let rows = in_bundle(&version.rows, bundle).to_vec();
        Self { trace: rows.clone(), rows, reads: vec![version.clone()], ..Self::default() }
    }

    pub fn made(making: Making) -> Self {
        let Making { function, inputs, .. } = &making;
        let contents = || inputs.iter().map(|(_, content)| &**content);
        let rows = function.apply(&making.cut(contents().map(|it| &it.rows)));
        let reads = contents().flat_map(|it| &it.reads).unique_by(|it| Rc::as_ptr(it));
        let ancestors = contents().flat_map(|it| &it.ancestors).chain(inputs);
        let mut changes = BTreeSet::new();
        if !rows.is_empty() {
            changes.extend(contents().flat_map(|it| &it.changes));
            changes.extend((function.plus != 0).then_some(making.original));
        }
        Self {
            rows,
            trace: function.shape.trace(&making.cut(contents().map(|it| &it.trace))),
            reads: reads.cloned().collect(),
            ancestors: ancestors.unique_by(|(_, it)| Rc::as_ptr(it)).cloned().collect(),
            changes,
            making: Some(making),
        }
    }

    /// The runs that gave its table these rows, the last update first.
    pub fn recipe(&self) -> impl Iterator<Item = &Making> {
        std::iter::successors(self.making.as_ref(), |it| it.updated()?.making.as_ref())
    }

    /// The first block of the chain that has a part in them, or `u32::MAX`.
    pub fn first_block(&self) -> u32 {
        let Some(own) = self.trace.first() else { return u32::MAX };
        // A total moves rows to an earlier block of their bundle.
        let (from, values) = (own.block, BTreeSet::from_iter(self.trace.iter().map(|it| it.value)));
        let rows = self.reads.iter().flat_map(|it| in_blocks(&it.rows, from..u32::MAX));
        rows.filter(|it| values.contains(&it.value)).map(|it| it.block).min().unwrap_or(u32::MAX)
    }

    pub fn imports(&self) -> BTreeSet<usize> {
        self.reads.iter().map(|it| it.table).collect()
    }

    /// The trace that they would have, had each import had `its_rows`. Whatever they took from `held` stays as it was.
    pub fn trace_with(&self, held: &Self, its_rows: &dyn Fn(&Version) -> Vec<Row>) -> Vec<Row> {
        match &self.making {
            _ if std::ptr::eq(self, held) => self.trace.clone(),
            None => its_rows(&self.reads[0]),
            Some(making) => {
                let inputs = making.inputs.iter().map(|(_, it)| it.trace_with(held, its_rows));
                making.function.shape.trace(&making.cut(inputs.collect_vec().iter()))
            }
        }
    }
}
