//! What one bundle of a table holds, and which of the chain's rows are behind that.

use std::collections::BTreeSet;
use std::rc::Rc;

use itertools::Itertools;

use super::Table;
use super::version::Version;
use crate::script::RunNo;
use crate::script::chain::{Chain, Row, blocks_of, in_blocks, in_bundle};
use crate::script::function::{Function, Shape};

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
    /// Those of `reads` that did not come in by an update alone, of any table on the way.
    pub bases: Vec<Rc<Version>>,
    /// Those of `reads` that have a part in the rows or their values.
    pub givers: Vec<Rc<Version>>,
    /// By how many paths each dataset is behind them.
    pub paths: [u64; 2],
    /// How they were made, unless they were imported.
    recipe: Option<(Shape, Vec<Rc<Content>>)>,
    /// The contents behind them, each with its table.
    pub ancestors: Vec<Input>,
    /// The runs whose additions they carry.
    pub changes: BTreeSet<RunNo>,
}

pub type Input = (usize, Rc<Content>);

impl Content {
    pub fn imported(chain: &Chain, version: &Rc<Version>, bundle: usize) -> Self {
        let rows = in_bundle(&version.rows, bundle).to_vec();
        let (whole, reads) = (mended(chain, [&**version; 2], bundle), vec![version.clone()]);
        let (bases, givers) = (reads.clone(), reads.clone());
        let paths = [0, 1].map(|it| (it == version.dataset as usize).into());
        Self { trace: rows.clone(), rows, whole, bases, givers, paths, reads, ..Self::default() }
    }

    pub fn made(run: RunNo, function: &Function, inputs: &[Input], target: usize) -> Self {
        let contents = || inputs.iter().map(|(_, content)| &**content);
        let each = |part: fn(&Self) -> &[Row]| contents().map(part).collect_vec();
        let rows = function.apply(&each(|it| &it.rows));
        let reads = contents().flat_map(|it| &it.reads).unique_by(|it| Rc::as_ptr(it));
        let is_update = inputs.iter().any(|(table, _)| *table == target);
        let bases = inputs.iter().filter(|(table, _)| !is_update || *table == target);
        let bases = bases.flat_map(|(_, it)| &it.bases).unique_by(|it| Rc::as_ptr(it));
        let givers =
            contents().take(if function.shape == Shape::Enrich { 1 } else { inputs.len() });
        let givers = givers.flat_map(|it| &it.givers).unique_by(|it| Rc::as_ptr(it));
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
            bases: bases.cloned().collect(),
            givers: givers.cloned().collect(),
            paths: [0, 1].map(|at| contents().map(|it| it.paths[at]).sum()),
            recipe: Some((function.shape, inputs.iter().map(|(_, it)| it.clone()).collect())),
            ancestors: ancestors.unique_by(|(_, it)| Rc::as_ptr(it)).cloned().collect(),
            changes,
        }
    }

    /// As `whole`, but the user's word no longer holds for a block in which its source has gained rows.
    pub fn whole_by_now(&self, chain: &Chain, tables: &[Table], bundle: usize) -> Vec<Row> {
        let present = |it: &Version| it.present(tables);
        let blocks = blocks_of(bundle..bundle + 1);
        if self.reads.iter().all(|it| it.compares(present(it), blocks.clone(), |was, is| was >= is))
        {
            return self.whole.clone();
        }
        let Some((shape, inputs)) = &self.recipe else {
            return mended(chain, [&self.reads[0], present(&self.reads[0])], bundle);
        };
        let inputs = inputs.iter().map(|it| it.whole_by_now(chain, tables, bundle)).collect_vec();
        shape.trace(&inputs.iter().map(Vec::as_slice).collect_vec())
    }

    /// The earliest rows of a target from which these follow, and from nothing else.
    pub fn root(&self) -> &Self {
        match self.recipe.as_ref().map(|(_, inputs)| &inputs[..]) {
            Some([only]) if only.recipe.is_some() => only.root(),
            _ => self,
        }
    }

    /// By how many paths that import is behind them.
    pub fn paths_of(&self, table: usize) -> u64 {
        match &self.recipe {
            Some((_, inputs)) => inputs.iter().map(|it| it.paths_of(table)).sum(),
            None => self.reads_table(table).into(),
        }
    }

    /// Whether their number can depend on that import.
    pub fn is_shaped_by(&self, table: usize) -> bool {
        match &self.recipe {
            Some((Shape::LeftJoin | Shape::Lookup | Shape::Enrich, inputs)) => {
                inputs[0].is_shaped_by(table)
            }
            Some((_, inputs)) => inputs.iter().any(|it| it.is_shaped_by(table)),
            None => self.reads_table(table),
        }
    }

    /// Whether they have all of the `old` rows, as they are or with an import's values added. Those must never have
    /// been thinned, or what is added could stand in for what was taken out.
    pub fn adds_to(&self, old: &Self) -> bool {
        let is_addition = matches!(&self.recipe, Some((Shape::Union | Shape::LeftJoin, inputs))
            if std::ptr::eq(&*inputs[0], old) && inputs[1].recipe.is_none());
        let mut own = self.rows.iter();
        !old.is_thinned() && (is_addition || old.rows.iter().all(|it| own.contains(it)))
    }

    fn is_thinned(&self) -> bool {
        self.recipe.as_ref().is_some_and(|(shape, inputs)| {
            !matches!(shape, Shape::Copy | Shape::Union | Shape::Enrich)
                || inputs.iter().any(|it| it.is_thinned())
        })
    }

    pub fn is_based_on(&self, table: usize) -> bool {
        self.bases.iter().any(|version| version.table == table)
    }

    pub fn rows_in(&self, block: u32) -> usize {
        in_blocks(&self.rows, block..block + 1).len()
    }

    pub fn reads_table(&self, table: usize) -> bool {
        self.reads.iter().any(|version| version.table == table)
    }
}

/// The rows of a version that was `read`, with the chain's in the blocks where it is short.
fn mended(chain: &Chain, [read, present]: [&Version; 2], bundle: usize) -> Vec<Row> {
    let is_short = |row: &&Row| read.lacks_rows(row.block, present);
    let mended = in_bundle(chain.rows(read.dataset), bundle).iter().filter(is_short);
    in_bundle(&read.rows, bundle)
        .iter()
        .filter(|row| !is_short(row))
        .merge(mended)
        .copied()
        .collect()
}
