//! A part of a plan that reads lookups and no source. It is computed once for each worker.

use std::sync::Arc;

use arrow::datatypes::{Field, Schema};
use datafusion::common::tree_node::{Transformed, TransformedResult};
use datafusion::datasource::{TableType, provider_as_source};
use datafusion::execution::SessionState;
use datafusion::logical_expr::{Expr, LogicalPlan, LogicalPlanBuilder, TableScan};
use futures::{StreamExt, TryStreamExt};
use itertools::Itertools;
use rebundle_model::plan::Splitting;
use rebundle_sql::any_node;

use super::LookupTable;
use crate::lookup::{Fetcher, Keys, Layout, Lookup, Lookups};
use crate::sql::class::is_constant;
use crate::sql::operators::Operators;
use crate::sql::table::{Scans, SourceTable};
use crate::{Batches, Call, Fault};

#[derive(Clone)]
pub struct Side {
    pub plan: LogicalPlan,
    /// The columns to keep.
    pub columns: Vec<usize>,
    pub keys: Option<(Vec<Expr>, Arc<Keys>)>,
    pub order: Option<(Expr, Arc<Keys>)>,
}

/// Whether it reads a lookup, and gives the same rows wherever it stands.
pub fn is_side(plan: &LogicalPlan) -> bool {
    let needs_context = |node: &LogicalPlan| match node {
        // The rows of a recursion so far, or of a `WITH` that is computed elsewhere.
        LogicalPlan::TableScan(scan) => scan.source.table_type() != TableType::Base,
        other => other.contains_outer_reference(),
    };
    !tables(plan).is_empty() && is_constant(plan) && !any_node(plan, needs_context)
}

fn tables(plan: &LogicalPlan) -> Vec<LookupTable> {
    let mut tables = Vec::new();
    any_node(plan, |node| {
        if let LogicalPlan::TableScan(scan) = node {
            tables.extend(LookupTable::of(scan));
        }
        false
    });
    tables
}

impl Side {
    pub fn whole(plan: &LogicalPlan) -> Self {
        let columns = (0..plan.schema().fields().len()).collect();
        Self { plan: plan.clone(), columns, keys: None, order: None }
    }

    pub fn name(&self) -> String {
        let names = tables(&self.plan).into_iter().map(|table| format!("`{}`", table.pin.name));
        names.unique().join(" and ")
    }

    /// The kept columns, and then what rows are found by.
    fn outputs(&self) -> Vec<Expr> {
        let column = |at: &usize| Expr::from(self.plan.schema().qualified_field(*at));
        let keys = self.keys.iter().flat_map(|(keys, _)| keys);
        let finding = keys.chain(self.order.iter().map(|(order, _)| order));
        self.columns.iter().map(column).chain(finding.cloned()).collect()
    }

    /// `within_run` tells it from the sides of every run. One that only picks columns of a table
    /// does not need that, and so serves all runs that pick the same.
    pub async fn load(
        &self,
        within_run: &str,
        session: &SessionState,
        lookups: &mut Lookups<'_>,
    ) -> Result<Lookup, Fault> {
        let field = |at: &usize| Field::clone(self.plan.schema().field(*at)).with_name("");
        let layout = Layout {
            columns: Arc::new(Schema::new(self.columns.iter().map(field).collect_vec())),
            keys: self.keys.as_ref().map(|(_, keys)| Arc::clone(keys)),
            order: self.order.as_ref().map(|(_, keys)| Arc::clone(keys)),
        };
        let outputs = self.outputs();
        let picked = outputs.iter().map(|output| origin(output, &self.plan));
        let identity = match picked.collect::<Option<Vec<_>>>().filter(|it| !it.is_empty()) {
            Some(columns) => format!("{columns:?}"),
            None => format!("{within_run} {} {outputs:?}", self.plan.display_indent_schema()),
        };
        let mut frugal = false;
        loop {
            let rows = self.compute(session, &lookups.fetcher, frugal);
            match lookups.room.load(&identity, &self.name(), &layout, rows).await {
                Err(Fault::Memory(_)) if !frugal => frugal = true,
                loaded => return loaded,
            }
        }
    }

    async fn compute(
        &self,
        session: &SessionState,
        fetcher: &Fetcher<'_>,
        frugal: bool,
    ) -> Result<Batches, Fault> {
        let outputs = self.outputs().into_iter().enumerate();
        let outputs = outputs.map(|(at, output)| output.unalias().alias(at.to_string()));
        let projection = datafusion::logical_expr::Projection::try_new(
            outputs.collect(),
            Arc::new(self.plan.clone()),
        )?;
        let mut plan = LogicalPlanBuilder::from(LogicalPlan::Projection(projection));
        if self.order.is_some() {
            let order = Expr::from(plan.schema().iter().last().expect("the order is a column"));
            plan = plan.filter(order.clone().is_not_null())?.sort([order.sort(true, false)])?;
        }
        // Here each scan is a source, whose one bundle is the whole table.
        let mut scans = Vec::new();
        let plan = plan.build()?.transform_down_with_subqueries(|node| match node {
            LogicalPlan::TableScan(scan) if let Some(table) = LookupTable::of(&scan) => {
                let source = SourceTable::new(scans.len(), table.schema, "");
                scans.push((table.pin, Arc::clone(scan.projected_schema.inner())));
                let source = provider_as_source(Arc::new(source));
                Ok(Transformed::yes(LogicalPlan::TableScan(TableScan { source, ..scan })))
            }
            other => Ok(Transformed::no(other)),
        });
        let plan = plan.data()?;
        let pipelines = Scans::of(&plan, false, session)?;
        let operators = Operators::compile(plan, pipelines, session, Splitting::Never).await?;
        let (mut tables, mut rows) = (Vec::new(), Vec::new());
        for (table, columns) in scans {
            let (input, count) = fetcher.rows(&table, columns).await?;
            tables.push(input);
            rows.push(count);
        }
        let routed = &operators.scans.routed;
        let inputs = routed.sources.iter().zip(&routed.reads);
        let inputs = inputs.map(|(table, read)| tables[*table].select(read)).collect();
        let call = Call { inputs, rows, frugal, memory: None, print: Arc::new(drop) };
        Ok(operators.execute(call).await?.err_into().boxed())
    }
}

/// The table, version and column that `expr` is, if `plan` has every row of that table as it is.
fn origin(expr: &Expr, plan: &LogicalPlan) -> Option<String> {
    let at = plan.schema().maybe_index_of_column(expr.clone().unalias().try_as_col()?)?;
    match plan {
        LogicalPlan::TableScan(scan) if scan.fetch.is_none() && scan.skip.is_none() => {
            let (pin, column) = (LookupTable::of(scan)?.pin, plan.schema().field(at));
            Some(format!("{} {:?} {column:?}", pin.id, pin.version))
        }
        LogicalPlan::SubqueryAlias(alias) => {
            origin(&alias.input.schema().qualified_field(at).into(), &alias.input)
        }
        LogicalPlan::Projection(select) => origin(&select.expr[at], &select.input),
        _ => None,
    }
}
