//! Takes the lookups out of a plan, so that no call fetches or indexes them.
//!
//! Each [`side`] is computed beforehand. A [`join`] to one then only [`probe`]s its index, and so a
//! row-wise plan stays filters and projections. Anything else scans the side's rows.

mod join;
mod probe;
mod side;
mod table;

use std::collections::HashSet;
use std::sync::Arc;

use datafusion::common::Column;
use datafusion::common::tree_node::{Transformed, TransformedResult, TreeNode};
use datafusion::error::{DataFusionError, Result};
use datafusion::execution::SessionState;
use datafusion::logical_expr::{Expr, LogicalPlan};

use self::join::LookupJoin;
pub use self::probe::takes_dense;
use self::side::{Side, is_side};
pub use self::table::LookupTable;
use crate::Fault;
use crate::lookup::{Lookup, Lookups};

/// Gives a plan with the same rows that needs no store but for its sources, and a line for each
/// side. `run` tells this plan from every other.
pub async fn load(
    plan: &LogicalPlan,
    run: &str,
    session: &SessionState,
    lookups: &mut Lookups<'_>,
) -> Result<(LogicalPlan, Vec<String>), Fault> {
    let (mut loaded, mut notes) = (Vec::new(), Vec::new());
    if lookups.tables.is_empty() {
        return Ok((plan.clone(), notes));
    }
    // How a join is restated depends on its side's rows, and a rewrite cannot wait for them. So it
    // stops at the first side that it lacks, and starts again with that one.
    loop {
        let mut rewrite = Rewrite { session, loaded: &loaded, met: 0, missing: None };
        let rewritten = rewrite.plan(plan.clone(), None);
        let Some(side) = rewrite.missing else { return Ok((rewritten?, notes)) };
        let lookup = side.load(&format!("{run} {}", loaded.len()), session, lookups).await?;
        notes.push(lookup.describe(&side.name()));
        loaded.push(Arc::new(lookup));
    }
}

struct Rewrite<'a> {
    session: &'a SessionState,
    /// In the order in which their sides are met.
    loaded: &'a [Arc<Lookup>],
    met: usize,
    missing: Option<Side>,
}

impl Rewrite<'_> {
    fn rows_of(&mut self, side: &Side) -> Result<(Arc<Lookup>, usize)> {
        self.met += 1;
        let Some(lookup) = self.loaded.get(self.met - 1) else {
            self.missing = Some(side.clone());
            return Err(DataFusionError::Internal("a lookup is not loaded yet".into()));
        };
        Ok((Arc::clone(lookup), self.met))
    }

    /// `used` has the columns of its output that are read, if those are not all.
    fn plan(&mut self, plan: LogicalPlan, used: Option<&HashSet<&Column>>) -> Result<LogicalPlan> {
        if !matches!(plan, LogicalPlan::Subquery(_)) && is_side(&plan) {
            let (lookup, number) = self.rows_of(&Side::whole(&plan))?;
            return table::scan_of(&plan, lookup, number);
        }
        if let Some(join) = LookupJoin::of(&plan, used) {
            let (lookup, number) = self.rows_of(&join.side)?;
            if join.suits(&lookup) {
                let input = self.deeper(LogicalPlan::clone(&join.input), None)?;
                return join.restate(input, &lookup, number, self.session);
            }
        }
        let read: Option<Vec<Column>> = match &plan {
            LogicalPlan::Projection(select) => {
                let columns = select.expr.iter().flat_map(Expr::column_refs);
                let exact = |it| select.input.schema().qualified_field_from_column(it).ok();
                columns.map(|column| exact(column).map(Column::from)).collect()
            }
            _ => None,
        };
        let read = read.as_ref().map(|columns| columns.iter().collect());
        let plan = plan.map_subqueries(|it| self.deeper(it, None).map(Transformed::yes)).data()?;
        plan.map_children(|it| self.deeper(it, read.as_ref()).map(Transformed::yes)).data()
    }

    fn deeper(
        &mut self,
        plan: LogicalPlan,
        used: Option<&HashSet<&Column>>,
    ) -> Result<LogicalPlan> {
        stacker::maybe_grow(256 << 10, 4 << 20, || self.plan(plan, used))
    }
}
