//! Runs plans that still read tables whole: sides, and functions with a join that no probe can make.

use std::sync::Arc;

use datafusion::common::TableReference;
use datafusion::common::tree_node::{Transformed, TransformedResult};
use datafusion::datasource::provider_as_source;
use datafusion::execution::SessionState;
use datafusion::logical_expr::{LogicalPlan, TableScan};
use futures::{StreamExt, TryStreamExt, stream};
use rebundle_model::plan::Splitting;
use rebundle_sql::any_node;

use super::table::WholeTable;
use super::{Sides, Whole};
use crate::sql::function::Executor;
use crate::sql::leaf::Routes;
use crate::sql::operators::{Operators, Steady, minds_order};
use crate::sql::pipeline::Pipeline;
use crate::sql::table::SourceTable;
use crate::{Batches, Call, Fault};

/// Each call has a fixed cost, so it must be given a whole bundle.
pub struct PerBundle {
    plan: LogicalPlan,
    sides: Sides,
}

impl PerBundle {
    /// Fails now if no call could plan it. The function has this many `sources`.
    pub async fn new(
        plan: LogicalPlan,
        sources: usize,
        whole: &Whole,
        session: &SessionState,
    ) -> datafusion::error::Result<Self> {
        let sides = whole.sides(session);
        for table in WholeTable::all_in(&plan) {
            sides.witness.iter().for_each(|it| it.fix(&Vec::from_iter(table.files())));
        }
        sides.compile(plan.clone(), sources).await?;
        Ok(Self { plan, sides })
    }

    pub fn run(self: Arc<Self>, call: Call) -> Batches {
        let start = async move { self.sides.run(self.plan.clone(), &call).await };
        stream::once(start).try_flatten().boxed()
    }
}

impl Sides {
    pub(super) async fn run_alone(
        &self,
        side: LogicalPlan,
        frugal: bool,
    ) -> Result<Batches, Fault> {
        let call = Call::alone(Vec::new(), Vec::new(), frugal);
        self.run(side, &call).await
    }

    /// Its bytes and text may come in any layout.
    pub(super) async fn run_dense(
        &self,
        side: LogicalPlan,
        frugal: bool,
    ) -> Result<Batches, Fault> {
        let (plan, scans) = as_sources(side.clone(), 0)?;
        if !Pipeline::is_all_of(&plan) {
            return self.run_alone(side, frugal).await;
        }
        let mut routes = Routes::default();
        let leaves = Executor::compile(&plan, &self.session, Splitting::Never, &mut routes).await?;
        let inputs = routes.finish().into_iter().map(|route| scans[route.source].input(route));
        Ok(leaves.call(Call::alone(
            inputs.collect(),
            scans.iter().map(WholeTable::rows).collect(),
            frugal,
        )))
    }

    async fn run(&self, plan: LogicalPlan, call: &Call) -> Result<Batches, Fault> {
        let (own, frugal) = (call.inputs.len(), call.frugal || needs_steadying(&plan));
        let (operators, routes, scans) = self.compile(plan, own).await?;
        let routed =
            routes.finish().into_iter().map(|route| scans[route.source - own].input(route));
        let inputs = call.inputs.iter().cloned().chain(routed).collect();
        let rows = call.rows.iter().copied().chain(scans.iter().map(WholeTable::rows)).collect();
        let call = Call::alone(inputs, rows, frugal);
        Ok(operators.execute(call).await?.err_into().boxed())
    }

    async fn compile(
        &self,
        mut plan: LogicalPlan,
        own: usize,
    ) -> datafusion::error::Result<(Operators, Routes, Vec<WholeTable>)> {
        let mut session = self.session.clone();
        if needs_steadying(&plan) {
            session.config_mut().set_extension(Arc::new(Steady));
            plan = plan
                .transform_up_with_subqueries(|it| {
                    Steady::limit(rebundle_sql::keep_places(it)?).map(Transformed::yes)
                })?
                .data;
        }
        let (plan, scans) = as_sources(plan, own)?;
        let mut routes = Routes::after(own);
        let operators = Operators::compile(plan, &session, Splitting::Never, &mut routes).await?;
        Ok((operators, routes, scans))
    }
}

/// Each scan of a whole table becomes one more source, after the function's `own`.
fn as_sources(
    plan: LogicalPlan,
    own: usize,
) -> datafusion::error::Result<(LogicalPlan, Vec<WholeTable>)> {
    let mut scans = Vec::new();
    let as_source = |node: LogicalPlan| {
        let (Some(table), LogicalPlan::TableScan(scan)) = (WholeTable::of(&node), &node) else {
            return Ok(Transformed::no(node));
        };
        let (index, name) = (own + scans.len(), &scan.table_name);
        scans.push(table);
        Ok(Transformed::yes(LogicalPlan::TableScan(TableScan {
            table_name: TableReference::bare(format!("{name} {index}")),
            source: provider_as_source(Arc::new(SourceTable::new(index, scan.source.schema(), ""))),
            ..scan.clone()
        })))
    };
    let plan = plan.transform_up_with_subqueries(as_source).data()?;
    Ok((plan, scans))
}

/// Whether rows that must be the same each time that they are computed could differ.
fn needs_steadying(plan: &LogicalPlan) -> bool {
    any_node(plan, |node| minds_order(node) && is_shared(node))
}

/// For a plan that reads no table whole: gives every call the same rows of constants and broadcasts.
pub fn settle_shared(plan: LogicalPlan) -> datafusion::error::Result<LogicalPlan> {
    plan.transform_up_with_subqueries(|node| match minds_order(&node) && is_shared(&node) {
        true => rebundle_sql::settle(node).map(Transformed::yes),
        false => Ok(Transformed::no(node)),
    })
    .data()
}

/// Whether every bundle or task computes all of its rows for itself.
fn is_shared(plan: &LogicalPlan) -> bool {
    !any_node(plan, |node| {
        matches!(node, LogicalPlan::TableScan(scan)
            if SourceTable::of(scan).is_some_and(|it| !it.is_broadcast))
    })
}
