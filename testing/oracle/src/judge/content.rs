//! What one bundle of a table holds, and which of the chain's rows are behind that.

use std::collections::BTreeSet;
use std::rc::Rc;

use itertools::Itertools;

use super::version::Version;
use crate::script::RunNo;
use crate::script::chain::{Chain, Row, in_blocks, in_bundle};
use crate::script::function::Function;

#[derive(Default)]
pub struct Content {
    /// In order.
    pub rows: Vec<Row>,
    /// The chain's rows that have a part in them, each under the key of the row that it went into.
    pub trace: Vec<Row>,
    /// The trace that they would have, had no export lacked a row.
    pub whole: Vec<Row>,
    /// The imports behind them, through any tables.
    pub reads: Vec<Rc<Version>>,
    /// The contents behind them, each with its table.
    pub ancestors: Vec<Input>,
    /// The runs whose additions they carry.
    pub changes: BTreeSet<RunNo>,
}

pub type Input = (usize, Rc<Content>);

impl Content {
    pub fn imported(chain: &Chain, version: &Rc<Version>, bundle: usize) -> Self {
        let rows = in_bundle(&version.rows, bundle).to_vec();
        let is_short = |row: &&Row| version.block(row.block).lacks_rows();
        let mended = in_bundle(chain.rows(version.dataset), bundle).iter().filter(is_short);
        let whole = rows.iter().filter(|row| !is_short(row)).merge(mended).copied().collect();
        Self { trace: rows.clone(), rows, whole, reads: vec![version.clone()], ..Self::default() }
    }

    pub fn made(run: RunNo, function: &Function, inputs: &[Input]) -> Self {
        let contents = || inputs.iter().map(|(_, content)| &**content);
        let each = |part: fn(&Self) -> &[Row]| contents().map(part).collect_vec();
        let rows = function.apply(&each(|it| &it.rows));
        let reads = contents().flat_map(|it| &it.reads).unique_by(|it| Rc::as_ptr(it));
        let ancestors = contents().flat_map(|it| &it.ancestors).chain(inputs);
        let mut changes = BTreeSet::new();
        if !rows.is_empty() {
            changes.extend(contents().flat_map(|it| &it.changes));
            changes.extend((function.plus != 0).then_some(run));
        }
        Self {
            rows,
            trace: function.shape.trace(&each(|it| &it.trace)),
            whole: function.shape.trace(&each(|it| &it.whole)),
            reads: reads.cloned().collect(),
            ancestors: ancestors.unique_by(|(_, it)| Rc::as_ptr(it)).cloned().collect(),
            changes,
        }
    }

    pub fn rows_in(&self, block: u32) -> usize {
        in_blocks(&self.rows, block..block + 1).len()
    }

    pub fn reads_table(&self, table: usize) -> bool {
        self.reads.iter().any(|version| version.table == table)
    }
}
