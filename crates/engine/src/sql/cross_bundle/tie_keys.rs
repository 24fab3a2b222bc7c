//! Computes the keys that really reach a join, a group or a window that only hashes tie.

use arrow::array::RecordBatch;
use datafusion::logical_expr::{Expr, LogicalPlan, LogicalPlanBuilder};
use futures::TryStreamExt;
use rebundle_model::hash_keys::TieKeys;
use rebundle_model::plan::Splitting;
use rebundle_model::{BundleId, Problem};
use rebundle_sql::any_node;

use super::null_hashes::NeedsHash;
use super::walk::{Step, Walk};
use crate::sql::SqlFunction;
use crate::sql::leaf::Routes;
use crate::sql::operators::Operators;
use crate::task::Stores;
use crate::{Call, Fault};

/// Why the keys of a bundle are not known.
pub enum Unknown {
    /// The store or the disk failed, or a file is damaged.
    Unread(Problem),
    /// Says what in the function is the cause.
    Function(String),
}

pub struct TieInputs<'a> {
    pub need: &'a NeedsHash,
    question: &'a TieKeys,
    sql: &'a SqlFunction,
    walk: Walk<'a>,
}

impl<'a> TieInputs<'a> {
    pub fn new(question: &'a TieKeys, sql: &'a SqlFunction, stores: &'a Stores) -> Self {
        let walk = Walk::new(question, sql.reads(), stores);
        Self { need: &sql.needs[question.tie], question, sql, walk }
    }

    /// Shows `visit` each batch of one input's keys, some perhaps twice.
    pub async fn visit(
        &mut self,
        input: usize,
        mut visit: impl AsyncFnMut(BundleId, &RecordBatch) -> Result<(), Fault>,
    ) -> Result<(), Unknown> {
        let keys = self.keys(self.need, input).await?;
        for bundle in self.question.bundles.iter() {
            scan(&mut self.walk, &keys, bundle, async |batch| visit(bundle, batch).await).await?;
        }
        Ok(())
    }

    /// Computes the hashes that reach `need`'s node from one input.
    async fn keys(&self, need: &NeedsHash, input: usize) -> Result<Operators, Unknown> {
        let rows = need.node.inputs()[input];
        // The run would draw other rows, and a recursion's are known only inside it.
        let varies = |node: &LogicalPlan| node.expressions().iter().any(Expr::is_volatile);
        if need.is_in_recursion {
            return Err(Unknown::Function("they are inside a recursion".into()));
        }
        if any_node(rows, varies) {
            return Err(Unknown::Function("they depend on `random()` or the like".into()));
        }
        let named = need.hashes[input].iter().zip(1..);
        let named = named.map(|(hash, at)| hash.clone().alias(format!("key {at}")));
        let plan = LogicalPlanBuilder::from(rows.clone()).project(named).and_then(|it| it.build());
        let (session, routes) = (&self.sql.session, &mut Routes::after(self.sql.reads().len()));
        let keys = async { Operators::compile(plan?, session, Splitting::Never, routes).await };
        keys.await.map_err(|error| Unknown::Function(format!("they cannot be planned: {error}")))
    }
}

async fn scan(
    walk: &mut Walk<'_>,
    keys: &Operators,
    bundle: BundleId,
    mut visit: impl AsyncFnMut(&RecordBatch) -> Result<(), Fault>,
) -> Result<(), Unknown> {
    let step = walk.step(bundle).await.map_err(Unknown::Unread)?;
    let Some(Step { inputs, rows, tables }) = step else { return Ok(()) };
    let mut attempt = async |frugal| {
        let mut batches = keys.execute(Call::alone(inputs.clone(), rows.clone(), frugal)).await?;
        while let Some(batch) = batches.try_next().await? {
            visit(&batch).await?;
        }
        Ok(())
    };
    let outcome = match attempt(false).await {
        Err(Fault::Memory(_)) => attempt(true).await,
        outcome => outcome,
    };
    outcome.map_err(|fault| match (tables.and_then(|it| it.unread()), &fault) {
        (Some(problem), _) => Unknown::Unread(problem),
        (None, Fault::Store(cause)) => Unknown::Unread(Problem::outage(cause)),
        (None, Fault::Node(_)) => Unknown::Unread(Problem::unavailable(fault.to_string())),
        (None, _) => Unknown::Function(format!("blocks {} fail: {fault}", bundle.blocks())),
    })
}
