//! Ends a stage, and gives the scan by which later stages read it.

use std::sync::Arc;

use arrow::datatypes::{Field, Schema, SchemaRef};
use datafusion::common::TableReference;
use datafusion::datasource::provider_as_source;
use datafusion::error::Result;
use datafusion::logical_expr::{Expr, LogicalPlan, LogicalPlanBuilder};
use itertools::Itertools;
use rebundle_model::stages::{Cut, Stage};
use rebundle_sql::any_node;

use super::cutter::{Cutter, Fragment, Spread};
use super::placing::Placing;
use super::windows::is_drawn;
use super::{columns, named_as, position, project};
use crate::sql::table::SourceTable;

#[derive(PartialEq)]
pub struct StagePlan {
    pub stage: Stage,
    /// A scan of an earlier stage is a source, whose index follows those of the run's own.
    pub plan: LogicalPlan,
    /// So many nodes at the top of the plan may be given any piece of their input.
    pub piecewise: usize,
    /// Only the task that has bucket 0 runs it.
    pub is_single: bool,
    /// None for the last stage.
    pub placing: Option<Placing>,
    /// Its rows go to the jobs of their own bundles, and nowhere else.
    pub is_for_jobs: bool,
}

impl Cutter<'_> {
    /// Brings together the rows that agree in `keys`, unless they are together.
    pub fn together(&mut self, rows: Fragment, keys: &[Expr]) -> Result<Fragment> {
        if rows.has_together(keys) { Ok(rows) } else { self.by_hash(rows, keys) }
    }

    /// The stage whose rows these are, if they have just been sent.
    pub fn sender_of(&self, rows: &Fragment) -> Option<usize> {
        let LogicalPlan::TableScan(scan) = rows.plan.inputs().first()? else { return None };
        SourceTable::of(scan)?.index.checked_sub(self.sources.len())
    }

    /// Two fragments whose keys have the same types are spread alike.
    pub fn by_hash(&mut self, rows: Fragment, keys: &[Expr]) -> Result<Fragment> {
        let keys = keys.iter().filter(|it| !it.is_volatile()).cloned().collect_vec();
        let names = Arc::clone(rows.plan.schema());
        let (rows, keys) = self.with_columns(rows, &keys)?;
        let scan = self.send(rows, Placing::Hash(keys.clone()), |_| {})?;
        let spread = match keys.iter().all(|at| *at < names.fields().len()) {
            _ if keys.is_empty() => Spread::Single,
            true => Spread::Keys(keys),
            false => Spread::Anyhow,
        };
        Ok(Fragment::new(named_as(scan.clone(), columns(&scan), &names)?, spread))
    }

    /// Spreads rows over the tasks of a stage that is cut by keys.
    pub fn scatter(&mut self, rows: Fragment) -> Result<Fragment> {
        if matches!(rows.spread, Spread::Keys(_) | Spread::Anyhow) {
            return Ok(rows);
        }
        let keys = columns(&rows.plan);
        self.by_hash(rows, &keys)
    }

    /// Sends each row to the bundle of its `block`.
    pub fn by_bundle(&mut self, rows: Fragment, block: &Expr) -> Result<Fragment> {
        let (names, is_sorted) = (Arc::clone(rows.plan.schema()), rows.is_in_bundle_of(block));
        let (rows, at) = self.with_columns(rows, std::slice::from_ref(block))?;
        let placing = Placing::Bundle(at[0]);
        let mut scan = self.send(rows, placing.clone(), |_| {})?;
        if !is_sorted {
            let copy = Fragment::new(scan, Spread::Bundles);
            scan = self.send(copy, placing, |it| it.gathers = true)?;
        }
        Ok(Fragment::new(named_as(scan.clone(), columns(&scan), &names)?, Spread::Bundles))
    }

    /// Gives all rows to every task.
    pub fn broadcast(&mut self, rows: Fragment) -> Result<Fragment> {
        if rows.spread == Spread::Everywhere {
            return Ok(rows);
        }
        let names = Arc::clone(rows.plan.schema());
        let scan = self.send(rows, Placing::Hash(Vec::new()), |it| it.broadcasts = true)?;
        Ok(Fragment::new(named_as(scan.clone(), columns(&scan), &names)?, Spread::Everywhere))
    }

    /// Adds a column for each of `exprs` that is none, and gives the places of all.
    pub fn with_columns(
        &mut self,
        rows: Fragment,
        exprs: &[Expr],
    ) -> Result<(Fragment, Vec<usize>)> {
        let mut all = columns(&rows.plan);
        let place = |expr: &Expr| {
            position(&rows.plan, expr).unwrap_or_else(|| {
                all.push(self.named(expr.clone()));
                all.len() - 1
            })
        };
        let places = exprs.iter().map(place).collect();
        if all.len() == rows.plan.schema().fields().len() {
            return Ok((rows, places));
        }
        Ok((rows.piecewise(|it| project(it, all))?, places))
    }

    fn send(
        &mut self,
        rows: Fragment,
        placing: Placing,
        adjust: impl FnOnce(&mut Stage),
    ) -> Result<LogicalPlan> {
        let schema = sent_schema(&rows.plan);
        let block = match placing {
            Placing::Bundle(at) => schema.field(at).name().clone(),
            Placing::Hash(_) => String::new(),
        };
        let mut new = self.stage(rows, Some(placing));
        adjust(&mut new.stage);
        let is_broadcast = new.stage.broadcasts;
        // A `WITH` that is read twice is computed once.
        let twin = self.stages.iter().position(|it| *it == new && !any_node(&it.plan, is_drawn));
        let at = twin.unwrap_or_else(|| {
            self.stages.push(new);
            self.stages.len() - 1
        });
        let table = SourceTable::new(self.sources.len() + at, schema, &block);
        let table = provider_as_source(Arc::new(SourceTable { is_broadcast, ..table }));
        let name = TableReference::bare(format!("stage {}", at + 1));
        LogicalPlanBuilder::scan(name, table, None)?.build()
    }

    pub fn stage(&self, rows: Fragment, placing: Option<Placing>) -> StagePlan {
        let Fragment { plan, spread, piecewise, .. } = rows;
        let mut scanned = Vec::new();
        any_node(&plan, |node| {
            if let LogicalPlan::TableScan(scan) = node {
                scanned.extend(SourceTable::of(scan).map(|it| it.index));
            }
            false
        });
        let scanned = scanned.into_iter().sorted().dedup().collect_vec();
        let stage = Stage {
            cut: if spread == Spread::Bundles { Cut::Blocks } else { Cut::Keys },
            tables: scanned
                .iter()
                .filter_map(|at| Some(self.sources.get(*at)?.name.clone()))
                .collect(),
            inputs: scanned.iter().filter_map(|at| at.checked_sub(self.sources.len())).collect(),
            gathers: false,
            broadcasts: false,
            summarises: false,
            looks_back: false,
        };
        let is_single = matches!(spread, Spread::Single | Spread::Everywhere);
        StagePlan { stage, plan, piecewise, is_single, placing, is_for_jobs: false }
    }
}

/// The columns of `plan`, named by their places, since two tables may each give one a name.
pub fn sent_schema(plan: &LogicalPlan) -> SchemaRef {
    let fields = plan.schema().fields().iter().enumerate();
    let fields = fields.map(|(at, it)| Field::clone(it).with_name(format!("c{at}")));
    Arc::new(Schema::new(fields.map(|it| it.with_nullable(true)).collect_vec()))
}
