//! The walk over a plan, and what it knows of each node's rows.

use std::collections::BTreeMap;
use std::sync::Arc;

use datafusion::common::tree_node::{Transformed, TransformedResult};
use datafusion::common::{internal_err, not_impl_err};
use datafusion::error::Result;
use datafusion::execution::SessionState;
use datafusion::logical_expr::{
    Expr, FetchType, Limit, LogicalPlan, LogicalPlanBuilder, SkipType, Sort, Subquery, ident,
};
use itertools::Itertools;
use rebundle_model::table::TablePin;

use super::exchange::StagePlan;
use super::guards::with_own_guards;
use super::windows::Ranks;
use super::{column, position};
use crate::sql::cross_bundle::{is_own_block, prove};
use crate::sql::order::Order;
use crate::sql::pipeline::{self, positional, substitute};
use crate::sql::whole::{reads_a_bundle, with_inputs};

pub struct Cutter<'a> {
    pub sources: &'a [TablePin],
    pub session: &'a SessionState,
    pub stages: Vec<StagePlan>,
    /// For some stages, a plan on a scan of their own rows that gives fewer, which mean the same.
    pub merges: BTreeMap<usize, LogicalPlan>,
    /// The stages that send the summaries of a [carry](super::carry)'s bundles, with any merge of those.
    pub summaries: BTreeMap<usize, Option<LogicalPlan>>,
    /// So many of the stages bring a bundle only what its own or earlier blocks have.
    pub looking_back: usize,
    /// Whether the query's output has a block column.
    pub has_blocks: bool,
    /// Whether a group, a window or a limit has needed rows of several bundles.
    pub regroups: bool,
    names: usize,
}

/// A plan for each task of a stage that has not ended. Their rows together are those of a query's node.
#[derive(Clone)]
pub struct Fragment {
    pub plan: LogicalPlan,
    pub spread: Spread,
    /// See [`StagePlan::piecewise`].
    pub piecewise: usize,
    /// The same rows, without the columns that carried windows have added.
    pub beneath: Option<Arc<LogicalPlan>>,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Spread {
    /// Every task has all rows.
    Everywhere,
    Bundles,
    /// By the hash of these columns.
    Keys(Vec<usize>),
    /// Over the tasks of a stage that is cut by keys, which are not among its columns.
    Anyhow,
    /// One task has all rows.
    Single,
}

/// What the nodes above make of a node's rows.
#[derive(Clone, Copy, Default)]
struct Use {
    /// A limit counts them off, in their order.
    is_counted: bool,
    ranks: Option<Ranks>,
}

/// Whether each bundle can be computed alone. A tie by a hash is no proof, as no run with stages has its
/// hashes checked.
pub fn is_within_bundles(plan: &LogicalPlan) -> bool {
    prove(plan).is_ok_and(|needs| needs.is_empty())
}

impl Fragment {
    pub fn new(plan: LogicalPlan, spread: Spread) -> Self {
        Self { plan, spread, piecewise: 0, beneath: None }
    }

    /// Adds one node, which is right on any pieces of the rows, given what a later stage does.
    pub fn piecewise(self, node: impl FnOnce(LogicalPlan) -> Result<LogicalPlan>) -> Result<Self> {
        let piecewise = self.piecewise + 1;
        Ok(Self { piecewise, ..self.then(node)? })
    }

    /// Adds one node, which has all the rows that it needs in each task.
    pub fn then(self, node: impl FnOnce(LogicalPlan) -> Result<LogicalPlan>) -> Result<Self> {
        let plan = node(self.plan)?;
        let among = |exprs: &[Expr], at| {
            exprs.iter().position(|it| position(plan.inputs()[0], it) == Some(at))
        };
        let spread = self.spread.moved(|at| match &plan {
            LogicalPlan::Projection(it) => among(&it.expr, at),
            LogicalPlan::Aggregate(it) => among(&it.group_expr, at),
            LogicalPlan::Unnest(_) => None,
            _ => Some(at),
        });
        let beneath = self.beneath.filter(|beneath| {
            let LogicalPlan::Projection(it) = &plan else { return false };
            it.expr.iter().zip(it.schema.columns()).all(|(expr, name)| {
                !beneath.schema().has_column(&name) || expr.clone().unalias() == Expr::Column(name)
            })
        });
        Ok(Self { beneath, ..Self::new(plan, spread) })
    }

    /// As [`Self::then`], for a node of the query.
    pub fn under(self, node: &LogicalPlan) -> Result<Self> {
        self.then(|input| with_inputs(node.clone(), vec![input]))
    }

    /// Whether rows that agree in `keys` are in one task of a stage that is cut by keys.
    pub fn has_together(&self, keys: &[Expr]) -> bool {
        let is_key = |at: &usize| keys.iter().any(|it| position(&self.plan, it) == Some(*at));
        match &self.spread {
            Spread::Single => true,
            Spread::Keys(ours) => ours.iter().all(is_key),
            Spread::Everywhere | Spread::Bundles | Spread::Anyhow => false,
        }
    }

    /// Whether `node`, which works on the rows that agree in `keys`, needs no exchange.
    pub fn serves(&self, node: &LogicalPlan, keys: &[Expr]) -> Result<bool> {
        Ok(self.has_together(keys)
            || self.spread == Spread::Bundles && is_within_bundles(&self.clone().under(node)?.plan))
    }

    pub fn is_in_bundle_of(&self, block: &Expr) -> bool {
        self.spread == Spread::Bundles && is_own_block(&self.plan, block)
    }
}

impl Spread {
    /// Takes the new place of each column that is still there.
    pub fn moved(self, place: impl Fn(usize) -> Option<usize>) -> Self {
        let Self::Keys(keys) = self else { return self };
        keys.into_iter().map(place).collect::<Option<_>>().map_or(Self::Anyhow, Self::Keys)
    }
}

impl<'a> Cutter<'a> {
    pub fn new(sources: &'a [TablePin], session: &'a SessionState) -> Self {
        Self {
            sources,
            session,
            stages: Vec::new(),
            merges: BTreeMap::new(),
            summaries: BTreeMap::new(),
            looking_back: 0,
            has_blocks: false,
            regroups: false,
            names: 0,
        }
    }

    /// Under a name that no other column has.
    pub fn named(&mut self, expr: Expr) -> Expr {
        self.names += 1;
        expr.unalias().alias(format!("#s{}", self.names))
    }

    /// Gives the column that `expr` will be among these `outputs`.
    pub fn add(&mut self, outputs: &mut Vec<Expr>, expr: Expr) -> Expr {
        outputs.push(self.named(expr));
        ident(format!("#s{}", self.names))
    }

    /// Cuts a whole query, whose output has its `block` in this column, if in any.
    pub fn finish(&mut self, plan: &LogicalPlan, block: Option<usize>) -> Result<()> {
        self.has_blocks = block.is_some();
        let rows = match block {
            Some(at) if Order::of(plan) == Order::Asked => {
                self.in_bundles(plan, pipeline::column(at))?
            }
            // Readers are quicker on files that are in the order of their blocks.
            Some(at) => self.in_bundles(plan, pipeline::column(at))?.then(|it| {
                let expr = vec![column(&it, at).sort(true, false)];
                Ok(LogicalPlan::Sort(Sort { expr, input: Arc::new(it), fetch: None }))
            })?,
            None => match self.cut(plan)? {
                rows if rows.spread == Spread::Bundles => self.scatter(rows)?,
                rows => rows,
            },
        };
        self.stages.push(self.stage(rows, None));
        Ok(())
    }

    /// `block` names columns by position. A final `ORDER BY` is left for each bundle to do.
    fn in_bundles(&mut self, plan: &LogicalPlan, block: Expr) -> Result<Fragment> {
        if !matches!(under_row_wise(plan), LogicalPlan::Sort(Sort { fetch: None, .. })) {
            let (rows, block) = (self.cut(plan)?, substitute(block, |at| column(plan, at))?);
            return if rows.is_in_bundle_of(&block) {
                Ok(rows)
            } else {
                self.by_bundle(rows, &block)
            };
        }
        let node = self.with_subqueries(plan)?;
        let block = match &node {
            LogicalPlan::Projection(it) => {
                let values = positional(&it.expr, it.input.schema())?;
                substitute(block, |at| values[at].clone())?
            }
            LogicalPlan::Unnest(it) => {
                substitute(block, |at| pipeline::column(it.dependency_indices[at]))?
            }
            _ => block,
        };
        self.in_bundles(plan.inputs()[0], block)?.under(&node)
    }

    pub fn cut(&mut self, plan: &LogicalPlan) -> Result<Fragment> {
        self.cut_for(plan, Use::default())
    }

    fn cut_for(&mut self, plan: &LogicalPlan, used: Use) -> Result<Fragment> {
        if !reads_a_bundle(plan) {
            return Ok(Fragment::new(plan.clone(), Spread::Everywhere));
        }
        stacker::maybe_grow(256 << 10, 2 << 20, || {
            let node = with_own_guards(self.with_subqueries(plan)?)?;
            self.node(&node, used)
        })
    }

    fn node(&mut self, node: &LogicalPlan, used: Use) -> Result<Fragment> {
        use LogicalPlan::*;
        let mut input = |used| self.cut_for(node.inputs()[0], used);
        let rows = match node {
            TableScan(_) | RecursiveQuery(_) => {
                return Ok(Fragment::new(node.clone(), Spread::Bundles));
            }
            Values(_) => return Ok(Fragment::new(node.clone(), Spread::Everywhere)),
            Join(_) | AsOfJoin(_) => return self.join(node),
            Union(_) => return self.union(node),
            Projection(_) | Filter(_) | SubqueryAlias(_) | Unnest(_) | Subquery(_) => {
                input(Use { ranks: Ranks::beneath(node, used.ranks), ..used })?
            }
            Limit(_) => input(Use { is_counted: true, ranks: None })?,
            Sort(_) | Aggregate(_) | Window(_) => input(Use::default())?,
            _ => return not_impl_err!("{} across bundles", node.display()),
        };
        let stages = self.stages.len();
        let rows = match node {
            _ if matches!(rows.spread, Spread::Everywhere | Spread::Single) => rows.under(node),
            Aggregate(it) => self.group(node, it, rows),
            Window(it) => self.window(it, rows, used.ranks),
            Limit(it) => self.single(first_rows(it, rows)?, node),
            Sort(it) if it.fetch.is_some() => {
                self.single(rows.piecewise(|it| with_inputs(node.clone(), vec![it]))?, node)
            }
            Sort(_) if used.is_counted => self.single(rows, node),
            _ => rows.under(node),
        }?;
        self.regroups |= matches!(node, Aggregate(_) | Window(_)) && rows.spread != Spread::Bundles
            || self.stages.len() > stages;
        Ok(rows)
    }

    fn single(&mut self, rows: Fragment, node: &LogicalPlan) -> Result<Fragment> {
        self.by_hash(rows, &[])?.under(node)
    }

    fn with_subqueries(&mut self, node: &LogicalPlan) -> Result<LogicalPlan> {
        let shared = |subquery| {
            let LogicalPlan::Subquery(it) = subquery else { return internal_err!("no subquery") };
            let rows = self.cut(&it.subquery)?;
            let subquery = Arc::new(self.broadcast(rows)?.plan);
            Ok(Transformed::yes(LogicalPlan::Subquery(Subquery { subquery, ..it })))
        };
        node.clone().map_subqueries(shared).data()
    }

    fn union(&mut self, node: &LogicalPlan) -> Result<Fragment> {
        let mut arms: Vec<_> = node.inputs().into_iter().map(|it| self.cut(it)).try_collect()?;
        let all = |spreads: &[Spread]| arms.iter().all(|it| spreads.contains(&it.spread));
        let spread = if all(&[Spread::Bundles]) {
            Spread::Bundles
        } else if all(&[Spread::Single, Spread::Everywhere]) {
            Spread::Single
        } else {
            arms = arms.into_iter().map(|it| self.scatter(it)).try_collect()?;
            Spread::Anyhow
        };
        let arms = arms.into_iter().map(|it| it.plan).collect();
        Ok(Fragment::new(with_inputs(node.clone(), arms)?, spread))
    }
}

/// No piece need send more rows than the limit takes.
fn first_rows(limit: &Limit, rows: Fragment) -> Result<Fragment> {
    let (SkipType::Literal(skip), FetchType::Literal(Some(fetch))) =
        (limit.get_skip_type()?, limit.get_fetch_type()?)
    else {
        return Ok(rows);
    };
    let most = skip.saturating_add(fetch).min(isize::MAX.cast_unsigned());
    rows.piecewise(|it| LogicalPlanBuilder::from(it).limit(0, Some(most))?.build())
}

fn under_row_wise(plan: &LogicalPlan) -> &LogicalPlan {
    match plan {
        LogicalPlan::Projection(_)
        | LogicalPlan::Filter(_)
        | LogicalPlan::SubqueryAlias(_)
        | LogicalPlan::Unnest(_) => under_row_wise(plan.inputs()[0]),
        _ => plan,
    }
}
