//! Tables that a function reads whole: lookups, and the bundled tables that [`footprints`] picks.
//!
//! A join becomes a [`probe`] of its [`side`] that reads only such tables, so the plan which is left reads
//! nothing but its bundle. The side is computed when the function is loaded, and held [`flat`] in memory, or
//! else [`indexed`] on disk. A long one with a time is read by [`periods`], as probes come to them.

mod arms;
mod bloom;
mod cache;
mod flat;
mod footprints;
mod index;
mod indexed;
mod joins;
mod keys;
mod listed;
mod matches;
mod openings;
mod part;
mod per_bundle;
mod periods;
mod probe;
mod reach;
mod shared;
mod side;
mod sought;
mod streak;
mod table;
mod witness;
mod zones;

use std::collections::HashSet;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use datafusion::common::tree_node::{Transformed, TransformedResult, TreeNode, TreeNodeRecursion};
use datafusion::common::{Column, DFSchema, ScalarValue};
use datafusion::error::DataFusionError;
use datafusion::execution::SessionState;
use datafusion::execution::memory_pool::{MemoryLimit, MemoryPool};
use datafusion::logical_expr::expr_rewriter::NamePreserver;
use datafusion::logical_expr::{Expr, LogicalPlan, lit};
use futures::future::BoxFuture;
use futures::{FutureExt, TryStreamExt};
use itertools::Itertools;
use rebundle_model::slot_link::Footprints;
use rebundle_model::table::{TablePin, WholeInput};
use rebundle_model::{Problem, ProblemKind, TableName};
use rebundle_sql::{Table, any_node, problem};

pub use self::bloom::Bloom;
use self::footprints::Candidates;
pub use self::footprints::{reads_a_bundle, with_inputs};
use self::joins::LookupJoin;
pub use self::listed::Listed;
pub use self::per_bundle::{PerBundle, settle_shared};
pub use self::probe::MATCHES;
pub use self::shared::Lookups;
pub(super) use self::table::WholeTable;
pub use self::witness::{Sought, Witness, fingerprint};
use super::cross_bundle::{REQUIRE_HASH, is_block, prove};
use super::order::ROW_PLACE;
use super::table::SourceTable;
use crate::Fault;
use crate::task::Stores;

/// What every slot may read to compute one side.
const MAX_SIDE_ROWS: u64 = 200_000_000;
/// What every bundle or period may read again.
const MAX_REREAD_ROWS: u64 = 10_000_000;
const SMALLER_SIDE: &str = "if matching rows are always in one block, add `a.block_number = \
    b.block_number`. Otherwise write just the rows and columns that the join needs to a table, with \
    a run of its own, and join that. Only a join on a time takes a table of any size";

/// What one function may read whole.
#[derive(Clone)]
pub struct Whole {
    tables: Vec<WholeTable>,
    /// The output's.
    block_column: String,
    lookups: Arc<Lookups>,
    scratch: PathBuf,
    witness: Option<Arc<Witness>>,
}

/// Where sides are computed.
#[derive(Clone)]
struct Sides {
    session: SessionState,
    lookups: Arc<Lookups>,
    scratch: PathBuf,
    witness: Option<Arc<Witness>>,
}

enum Unbound {
    /// Says which limit the side is past.
    TooLarge(String),
    Fault(Fault),
}

impl From<Fault> for Unbound {
    fn from(fault: Fault) -> Self {
        Self::Fault(fault)
    }
}

impl From<DataFusionError> for Unbound {
    fn from(error: DataFusionError) -> Self {
        Self::Fault(error.into())
    }
}

impl Whole {
    pub fn new(
        inputs: &[WholeInput],
        block_column: &str,
        stores: &Stores,
        scratch: &Path,
    ) -> Result<Self, Problem> {
        let lookups = stores.lookups();
        let tables = inputs.iter().map(|it| WholeTable::new(it, &lookups.stores)).try_collect()?;
        Ok(Self {
            tables,
            lookups,
            block_column: block_column.to_owned(),
            scratch: scratch.to_owned(),
            witness: None,
        })
    }

    pub fn seen_by(&self, witness: Option<Arc<Witness>>) -> Self {
        Self { witness, ..self.clone() }
    }

    pub fn only_lookups(mut self) -> Self {
        self.tables.retain(|it| it.version.pin.is_lookup());
        self
    }

    pub fn block_column(&self) -> &str {
        &self.block_column
    }

    /// For the planner. A source of the same name takes the place of one.
    pub fn tables(&self) -> impl Iterator<Item = (TableName, Table)> {
        self.tables.iter().map(|table| {
            let TablePin { name, columns, .. } = table.version.pin.clone();
            (name, Table { rows: Arc::new(table.clone()), columns })
        })
    }

    /// Gives each scan of one of the `sources` its footprint.
    pub fn assign(&self, plan: LogicalPlan, sources: &[TablePin]) -> Result<LogicalPlan, Problem> {
        if self.tables.is_empty() {
            return Ok(plan);
        }
        let whole = |pin: &TablePin| self.tables.iter().find(|it| it.version.pin.name == pin.name);
        let candidates = Candidates(sources.iter().map(|it| whole(it).cloned()).collect());
        let anchors = self.block_of(&plan).into_iter().collect();
        let named =
            plan.transform_up_with_subqueries(|node| match (WholeTable::of(&node), &node) {
                (Some(table), LogicalPlan::TableScan(scan)) => {
                    Ok(Transformed::yes(table.in_place_of(scan)))
                }
                _ => Ok(Transformed::no(node)),
            });
        named.data().and_then(|plan| candidates.assign(plan, &anchors)).map_err(problem)
    }

    pub fn is_read_by(&self, plan: &LogicalPlan) -> bool {
        !self.tables.is_empty() && any_node(plan, |node| WholeTable::of(node).is_some())
    }

    fn block_of(&self, plan: &LogicalPlan) -> Option<usize> {
        plan.schema().fields().iter().position(|it| *it.name() == self.block_column)
    }

    /// Refuses an assigned plan whose rows would not be those of one query, before any side is read.
    pub fn check(&self, plan: &LogicalPlan) -> Result<(), Problem> {
        let tables = WholeTable::all_in(plan);
        if tables.is_empty() {
            return Ok(());
        }
        prove(plan)?;
        let block = self.block_of(plan).map(|at| Expr::from(plan.schema().qualified_field(at)));
        if block.is_some_and(|it| !is_block(plan, &it)) {
            return Err(Problem::invalid(format!(
                "the function reads {} whole, and `{}` is not the block of the rows that it joins to \
                 that, so a row could belong to another bundle",
                names(&tables),
                self.block_column
            ))
            .hint(hint(&tables, "output the block column of the table whose rows the join keeps, unchanged")));
        }
        Ok(())
    }

    /// Computes each side that it can, and puts probes in the place of its join. If any table is
    /// still read whole after that, the plan needs [`PerBundle`].
    pub async fn bind(
        &self,
        plan: LogicalPlan,
        session: &SessionState,
        is_called_once: bool,
    ) -> Result<LogicalPlan, Problem> {
        let tables = WholeTable::all_in(&plan);
        if tables.is_empty() {
            return Ok(plan);
        }
        if any_node(&plan, |node| is_side(node) && draws(node)) {
            return Err(Problem::invalid(format!(
                "`random()` or the like is applied to {}, which each slot reads whole, so each would \
                 draw other rows",
                names(&tables)
            ))
            .hint(hint(&tables, "choose the rows by a hash of their key, or draw after the join")));
        }
        let bound = self.sides(session).bind(plan, None).await.and_then(|plan| {
            let rows = rows_read_whole(&plan);
            let excess = format!(
                "this kind of join or subquery reads {rows} rows again for each bundle, and the limit \
                 is {MAX_REREAD_ROWS}"
            );
            if rows > MAX_REREAD_ROWS && !is_called_once { Err(Unbound::TooLarge(excess)) } else { Ok(plan) }
        });
        bound.map_err(|unbound| {
            let said = |cause: &dyn ToString| {
                format!("the function cannot read {} whole: {}", names(&tables), cause.to_string())
            };
            let kind = match &unbound {
                _ if tables.iter().any(|it| *it.version.is_collected.lock()) => {
                    ProblemKind::Outdated
                }
                Unbound::Fault(Fault::Store(_)) => ProblemKind::Overloaded,
                Unbound::Fault(Fault::Node(_)) => ProblemKind::Unavailable,
                Unbound::Fault(_) | Unbound::TooLarge(_) => ProblemKind::Invalid,
            };
            match unbound {
                Unbound::TooLarge(cause) | Unbound::Fault(Fault::Memory(cause)) => {
                    Problem::new(kind, said(&cause)).hint(hint(&tables, SMALLER_SIDE))
                }
                Unbound::Fault(fault) => Problem::new(kind, said(&fault)),
            }
        })
    }

    fn sides(&self, session: &SessionState) -> Sides {
        Sides {
            session: session.clone(),
            scratch: self.scratch.clone(),
            witness: self.witness.clone(),
            lookups: Arc::clone(&self.lookups),
        }
    }
}

/// Of an assigned plan. A source that the optimiser has found no use for still gives its bundles.
pub fn footprints(plan: &LogicalPlan, sources: &[TablePin]) -> Footprints {
    // If nothing would be left to give its rows a block, the proof's refusal says more.
    let (tables, has_bundles) = (WholeTable::all_in(plan), reads_a_bundle(plan));
    let pins = tables.iter().map(|it| &it.version.pin);
    let whole = pins.filter(|it| has_bundles || it.is_lookup()).map(|it| it.name.clone());
    let whole = whole.sorted().dedup().collect_vec();
    let is_own = |(at, pin): &(usize, &TablePin)| {
        let reads_it = |node: &LogicalPlan| matches!(node, LogicalPlan::TableScan(it) if SourceTable::of(it).is_some_and(|it| it.index == *at));
        !whole.contains(&pin.name) || any_node(plan, reads_it)
    };
    let own = sources.iter().enumerate().filter(is_own).map(|(_, pin)| pin.name.clone()).collect();
    Footprints { own, whole, stages: Vec::new(), arms: arms::of(plan, sources) }
}

/// The bundled tables that an assigned plan reads whole, for a group or a window.
pub fn regrouped_whole(plan: &LogicalPlan) -> Vec<TableName> {
    let mut tables = Vec::new();
    any_node(plan, |node| {
        if matches!(node, LogicalPlan::Aggregate(_) | LogicalPlan::Window(_)) && is_side(node) {
            tables.extend(WholeTable::all_in(node));
        }
        false
    });
    let pins = tables.iter().map(|it| &it.version.pin).filter(|it| !it.is_lookup());
    pins.map(|it| it.name.clone()).sorted().dedup().collect()
}

impl Sides {
    fn pool(&self) -> &Arc<dyn MemoryPool> {
        &self.session.runtime_env().memory_pool
    }

    fn memory(&self) -> usize {
        match self.pool().memory_limit() {
            MemoryLimit::Finite(bytes) => bytes,
            MemoryLimit::Infinite | MemoryLimit::Unknown => usize::MAX,
        }
    }

    /// Of a side that is read by the period, at most about so many are read at once. A slot has room for several.
    fn part_rows(&self) -> u64 {
        (self.memory() as u64 / 256).min(1 << 21)
    }

    /// The parent of `plan` uses only the `wanted` columns.
    fn bind(
        &self,
        plan: LogicalPlan,
        wanted: Option<HashSet<Column>>,
    ) -> BoxFuture<'_, Result<LogicalPlan, Unbound>> {
        // Their inputs read rows that exist only while they run.
        let is_closed =
            matches!(plan, LogicalPlan::RecursiveQuery(_) | LogicalPlan::MaterializedCte(_));
        let bound = async move {
            if is_closed || is_side(&plan) || WholeTable::all_in(&plan).is_empty() {
                return Ok(plan);
            }
            let plan = self.with_scalars(plan).await?;
            let mut used = HashSet::new();
            plan.expressions()
                .iter()
                .for_each(|it| used.extend(it.column_refs().into_iter().cloned()));
            let beneath = match &plan {
                LogicalPlan::Projection(_) => Some(used),
                LogicalPlan::Filter(_) => wanted.as_ref().map(|it| it | &used),
                _ => None,
            };
            let mut inputs = Vec::new();
            for input in plan.inputs() {
                inputs.push(self.bind(input.clone(), beneath.clone()).await?);
            }
            let plan = with_inputs(plan, inputs)?;
            match LookupJoin::of(&plan)? {
                None => Ok(plan),
                Some(join) => join.bind(wanted.as_ref(), self).await,
            }
        };
        bound.boxed()
    }

    /// Puts its value in the place of each scalar subquery that reads only whole tables.
    async fn with_scalars(&self, node: LogicalPlan) -> Result<LogicalPlan, Unbound> {
        let mut found = Vec::new();
        node.apply_expressions(|expr| {
            expr.apply(|expr| {
                if let Expr::ScalarSubquery(it) = expr
                    && it.outer_ref_columns.is_empty()
                    && is_side(&it.subquery)
                {
                    found.push((expr.clone(), LogicalPlan::clone(&it.subquery)));
                }
                Ok(TreeNodeRecursion::Continue)
            })
        })?;
        let mut values = Vec::new();
        for (subquery, plan) in found {
            let value = self.scalar(plan).await?;
            if let Some(witness) = &self.witness {
                witness.fix_value(&value)?;
            }
            values.push((subquery, lit(value)));
        }
        let names = NamePreserver::new(&node);
        let replace = |expr: Expr| match values.iter().find(|(subquery, _)| *subquery == expr) {
            Some((_, value)) => Ok(Transformed::yes(value.clone())),
            None => Ok(Transformed::no(expr)),
        };
        let replaced = node.map_expressions(|expr| {
            let name = names.save(&expr);
            Ok(expr.transform_down(replace)?.update_data(|it| name.restore(it)))
        });
        Ok(replaced.data()?)
    }

    async fn scalar(&self, plan: LogicalPlan) -> Result<ScalarValue, Unbound> {
        if let rows @ MAX_SIDE_ROWS.. = rows_read_whole(&plan) {
            return Err(too_many(rows, MAX_SIDE_ROWS));
        }
        let mut value = ScalarValue::try_from(plan.schema().field(0).data_type())?;
        let (mut batches, mut rows) = (self.run_alone(plan, true).await?, 0);
        while let Some(batch) = batches.try_next().await? {
            rows += batch.num_rows();
            if rows > 1 {
                return Err(
                    Fault::failed("a subquery that is used as a value gives several rows").into()
                );
            } else if batch.num_rows() == 1 {
                value = ScalarValue::try_from_array(batch.column(0), 0)?;
            }
        }
        Ok(value)
    }
}

/// Whether it is a join that becomes a probe of its side.
pub fn is_probed(node: &LogicalPlan) -> Result<bool, DataFusionError> {
    Ok(LookupJoin::of(node)?.is_some())
}

fn too_many(rows: u64, most: u64) -> Unbound {
    Unbound::TooLarge(format!("each slot would read {rows} rows, and the limit is {most}"))
}

/// Whether it reads some table whole, and none by the bundle.
fn is_side(plan: &LogicalPlan) -> bool {
    !reads_a_bundle(plan) && any_node(plan, |node| WholeTable::of(node).is_some())
}

fn rows_read_whole(plan: &LogicalPlan) -> u64 {
    WholeTable::all_in(plan).iter().map(WholeTable::rows).sum()
}

fn draws(plan: &LogicalPlan) -> bool {
    let draws = |expr: &Expr| {
        expr.is_volatile()
            && !matches!(expr.clone().unalias(), Expr::ScalarFunction(it)
                if [REQUIRE_HASH, ROW_PLACE].contains(&it.name()))
    };
    any_node(plan, |node| node.expressions().iter().any(draws))
}

/// Unlike the schema's own search, this takes a column without a table for just that.
fn place(schema: &DFSchema, column: &Column) -> Option<usize> {
    schema
        .iter()
        .position(|(table, it)| (table, it.name()) == (column.relation.as_ref(), &column.name))
}

fn hint(tables: &[WholeTable], remedy: &str) -> String {
    match tables.iter().all(|it| it.version.pin.is_lookup()) {
        true => remedy.to_owned(),
        false => format!("{remedy}; or pass `--per-bundle` if each bundle by itself is meant"),
    }
}

fn names(tables: &[WholeTable]) -> String {
    tables.iter().map(|it| format!("`{it:?}`")).unique().join(" and ")
}
