//! Proves that a plan, run on each bundle alone, gives the rows of one query over whole tables.
//!
//! It does if every join, group and window brings together only rows that have a bundle
//! [key](keys) in common. A hash will do. Only its name says that a column is one, so
//! [`rebundle_hashes`] checks that against the tables. If no hash lies in two blocks,
//! [`class`](super::class) counts those places as local to a block too.

mod keys;
mod null_hashes;
mod tie_keys;
mod walk;
mod words;

use datafusion::common::tree_node::TreeNodeRecursion;
use datafusion::common::{DFSchema, JoinType, NullEquality};
use datafusion::logical_expr::{
    Aggregate, Expr, ExprSchemable, GroupingSet, LogicalPlan, RecursiveQuery, TableScan,
};
use itertools::Itertools;
use rebundle_hashes::words::refusal;
use rebundle_model::Problem;

use self::keys::{BLOCK, Key, Keys, Kind, joined};
pub use self::null_hashes::{NeedsHash, REQUIRE_HASH, has_checks, with_checks};
use self::null_hashes::{is_only_tested, list_may_have_null};
pub use self::tie_keys::{TieInputs, Unknown};
pub use self::walk::block_first;
use self::words::{limit, untied};
use super::table::SourceTable;

/// Each gives the value of one of its rows.
pub const PICKING: [&str; 5] = ["any_value", "first_value", "last_value", "max", "min"];

/// Takes an optimised plan. Gives the places where the proof holds only for hashes that lie in one bundle.
pub fn prove(plan: &LogicalPlan) -> Result<Vec<NeedsHash>, Problem> {
    let mut proof = Proof::of(plan);
    proof.rows(plan)?;
    Ok(proof.needs)
}

/// Whether the rows of `plan` that agree in `expr` are all of one bundle.
pub fn is_key(plan: &LogicalPlan, expr: &Expr) -> bool {
    kind_of(plan, expr).is_some()
}

/// The output columns that are hashes from rows of their own bundle, as bytes or as hex.
pub fn hash_columns(plan: &LogicalPlan) -> Vec<String> {
    let mut proof = Proof::of(plan);
    let keys = proof.rows(plan).ok().flatten().filter(|_| !proof.is_respelt);
    named(plan, keys.as_ref(), |it| it == Kind::Hash)
}

/// The output columns that are hashes from the bundle of their row's `block_column`, though windows and
/// limits look at other bundles.
pub fn hashes_beside(plan: &LogicalPlan, block_column: &str) -> Vec<String> {
    let mut proof = Proof { may_look_across: true, ..Proof::of(plan) };
    let keys = proof.rows(plan).ok().flatten().filter(|keys| {
        !proof.is_respelt
            && proof.needs.is_empty()
            && named(plan, Some(keys), is_in_bundle).iter().any(|it| it == block_column)
    });
    named(plan, keys.as_ref(), |it| it == Kind::Hash)
}

fn named(plan: &LogicalPlan, keys: Option<&Keys>, is_wanted: fn(Kind) -> bool) -> Vec<String> {
    let columns = keys.into_iter().flat_map(|it| &it.columns).zip(plan.schema().fields());
    let wanted = columns.filter(|(key, _)| key.is_some_and(|it| is_wanted(it.kind)));
    wanted.map(|(_, field)| field.name().clone()).collect()
}

/// Whether `expr` is a block of the bundle that its row comes from.
pub fn is_block(plan: &LogicalPlan, expr: &Expr) -> bool {
    kind_of(plan, expr).is_some_and(is_in_bundle)
}

/// The key of a window over whatever rows one call is given, which needs no others. No SQL can write it.
pub fn one_call() -> Expr {
    let mark = std::collections::BTreeMap::from([("one call".to_owned(), String::new())]);
    Expr::Literal(0.into(), Some(mark.into()))
}

/// As [`is_block`], for an integer that no outer join has made null.
pub fn is_own_block(plan: &LogicalPlan, expr: &Expr) -> bool {
    let keys = Proof::of(plan).rows(plan).ok().flatten();
    keys.and_then(|it| it.present(expr, plan.schema())).is_some_and(is_in_bundle)
        && expr.get_type(plan.schema()).is_ok_and(|it| it.is_integer())
}

/// Whether `expr` lies in the bundle of one of the columns that are marked as `blocks`.
pub fn stays_in_bundle(expr: &Expr, schema: &DFSchema, blocks: &[bool]) -> bool {
    let keys = Keys::new(blocks.iter().map(|it| it.then_some((BLOCK, true))));
    keys.of(expr, schema).is_some_and(|it| is_in_bundle(it.kind))
}

fn is_in_bundle(kind: Kind) -> bool {
    matches!(kind, Kind::Block { divisor, factor } if divisor == factor)
}

fn kind_of(plan: &LogicalPlan, expr: &Expr) -> Option<Kind> {
    Some(Proof::of(plan).rows(plan).ok()??.of(expr, plan.schema())?.kind)
}

pub fn is_hash(table: &str, column: &str) -> bool {
    Kind::of_hash(table, column).is_some()
}

/// `None` for constants and the rows of tables that are read whole, which are the same in every bundle.
type Rows = Option<Keys>;

struct Proof<'a> {
    whole: &'a LogicalPlan,
    needs: Vec<NeedsHash>,
    work_tables: Vec<(String, Rows)>,
    /// Whether a node so far [respells](Keys::respells) a hash.
    is_respelt: bool,
    /// Windows and limits need no tie, since they leave each row its keys.
    may_look_across: bool,
}

impl<'a> Proof<'a> {
    fn of(whole: &'a LogicalPlan) -> Self {
        Self {
            whole,
            needs: Vec::new(),
            work_tables: Vec::new(),
            is_respelt: false,
            may_look_across: false,
        }
    }

    fn rows(&mut self, plan: &LogicalPlan) -> Result<Rows, Problem> {
        let mut subqueries = Vec::new();
        let found = plan.apply_subqueries(|subquery| {
            subqueries.push(subquery.clone());
            Ok(TreeNodeRecursion::Continue)
        });
        found.expect("the visit cannot fail");
        if subqueries.iter().any(|subquery| !matches!(self.rows(subquery), Ok(None))) {
            return Err(refusal(
                "a subquery is tied neither to the block nor to a transaction or block hash",
                "it would read only the rows of the same bundle",
                "tie it to the outer row, as in `WHERE s.block_number = t.block_number`",
            ));
        }
        match plan {
            LogicalPlan::TableScan(scan) => Ok(self.scan(scan)),
            LogicalPlan::Join(join) => {
                let is_tested = |mark| is_only_tested(&mark, self.whole);
                let ignores_null = join.join_type == JoinType::LeftMark
                    && join.schema.columns().pop().is_some_and(is_tested);
                let nulls_count = join.null_aware && !ignores_null
                    || join.null_equality == NullEquality::NullEqualsNull;
                self.join(plan, join.join_type, &join.on, nulls_count)
            }
            LogicalPlan::AsOfJoin(join) => self.join(plan, JoinType::Left, &join.on, false),
            LogicalPlan::Union(union) => {
                let arms: Vec<_> = union.inputs.iter().map(|arm| self.rows(arm)).try_collect()?;
                arms[1..].iter().try_fold(arms[0].clone(), |all, arm| united(&all, arm))
            }
            LogicalPlan::RecursiveQuery(query) => self.recursion(query),
            _ => match plan.inputs().first().map(|input| self.rows(input)).transpose()? {
                Some(Some(input)) => self.over_one_input(plan, input).map(Some),
                _ => Ok(None),
            },
        }
    }

    fn scan(&self, scan: &TableScan) -> Rows {
        let Some(source) = SourceTable::of(scan).filter(|it| !it.is_broadcast) else {
            let name = scan.table_name.table();
            let mut keys = self.work_tables.iter().rfind(|(work, _)| work == name)?.1.clone()?;
            if let Some(columns) = &scan.projection {
                keys.columns = columns.iter().map(|at| keys.columns[*at]).collect();
            }
            return Some(keys);
        };
        Some(Keys::new(scan.projected_schema.fields().iter().map(|field| {
            let block = (*field.name() == source.block_column).then_some(BLOCK);
            Some((block.or(Kind::of_hash(scan.table_name.table(), field.name()))?, true))
        })))
    }

    fn over_one_input(&mut self, plan: &LogicalPlan, input: Keys) -> Result<Keys, Problem> {
        let schema = plan.inputs()[0].schema();
        if !matches!(plan, LogicalPlan::Filter(_) | LogicalPlan::Sort(_)) {
            self.is_respelt |= plan.expressions().iter().any(|it| input.respells(it, schema));
        }
        let mut columns = match plan {
            LogicalPlan::Filter(_) | LogicalPlan::SubqueryAlias(_) | LogicalPlan::Subquery(_) => {
                return Ok(input);
            }
            LogicalPlan::Sort(sort) if sort.fetch.is_none() => return Ok(input),
            LogicalPlan::Sort(_) | LogicalPlan::Limit(_) | LogicalPlan::Window(_)
                if self.may_look_across =>
            {
                input.columns
            }
            LogicalPlan::Aggregate(aggregate) => return self.aggregate(plan, aggregate, &input),
            LogicalPlan::Projection(select) => {
                select.expr.iter().map(|it| input.of(it, schema)).collect()
            }
            LogicalPlan::Unnest(unnest) => {
                unnest.dependency_indices.iter().map(|at| input.columns[*at]).collect()
            }
            LogicalPlan::Window(window) => {
                for expr in &window.window_expr {
                    let keys = match expr.clone().unalias_nested().data {
                        Expr::WindowFunction(call) => call.params.partition_by,
                        _ => Vec::new(),
                    };
                    if keys != [one_call()] && !self.groups_within_bundles(plan, &keys, &input) {
                        return Err(refusal(
                            &untied("a window", "partitioned by", &keys),
                            "it would start again in each bundle",
                            "add the block column or the transaction's hash to PARTITION BY",
                        ));
                    }
                }
                input.columns
            }
            // The optimiser has made groups of `DISTINCT`, so only a limit is left.
            _ => return Err(limit()),
        };
        columns.resize(plan.schema().fields().len(), None);
        Ok(Keys { columns, origins: input.origins })
    }

    fn aggregate(
        &mut self,
        plan: &LogicalPlan,
        aggregate: &Aggregate,
        input: &Keys,
    ) -> Result<Keys, Problem> {
        let (keys, sets) = match &aggregate.group_expr[..] {
            [Expr::GroupingSet(all @ GroupingSet::GroupingSets(sets))] => {
                (all.distinct_expr(), sets.clone())
            }
            // `ROLLUP` and `CUBE` end with a grand total.
            [Expr::GroupingSet(_)] => (Vec::new(), vec![Vec::new()]),
            keys => (keys.iter().collect(), vec![keys.to_vec()]),
        };
        if let Some(set) = sets.iter().find(|set| !self.groups_within_bundles(plan, set, input)) {
            return Err(refusal(
                &untied("an aggregate or a DISTINCT", "grouped by", set),
                "a group would give one row for each bundle, with only that bundle's share",
                "add the block column or the transaction's hash to the keys, and total the result \
                 with `rebundle query`",
            ));
        }
        let key = |expr: &Expr, in_every_row: bool| {
            let Key { kind, present } = input.of(expr, aggregate.input.schema())?;
            Some((kind, in_every_row && present == input.origins))
        };
        let mut columns: Vec<_> = keys
            .into_iter()
            .map(|expr| key(expr, sets.iter().all(|set| set.contains(expr))))
            .collect();
        columns.resize(plan.schema().fields().len() - aggregate.aggr_expr.len(), None);
        columns.extend(aggregate.aggr_expr.iter().map(|expr| {
            match expr.clone().unalias_nested().data {
                Expr::AggregateFunction(call) if PICKING.contains(&call.func.name()) => {
                    key(call.params.args.first()?, call.params.filter.is_none())
                }
                _ => None,
            }
        }));
        Ok(Keys::new(columns))
    }

    /// Whether the rows of `node`'s input that agree in `exprs` are all of one bundle.
    fn groups_within_bundles(&mut self, node: &LogicalPlan, exprs: &[Expr], input: &Keys) -> bool {
        let schema = node.inputs()[0].schema();
        let keys =
            exprs.iter().filter_map(|expr| Some((expr, input.of(expr, schema)?))).collect_vec();
        let covers = |keys: &[(&Expr, Key)]| {
            keys.iter().fold(0, |all, (_, key)| all | key.present) == input.origins
        };
        let blocks = keys.iter().copied().filter(|(_, key)| key.kind != Kind::Hash).collect_vec();
        if covers(&keys) && !covers(&blocks) {
            let need = self.need(node, [keys.iter().map(|(expr, _)| *expr).collect()], true);
            // Where a hash is null, a stretch of blocks would be all that ties a row.
            let is_narrow = keys.iter().all(|(_, key)| [Kind::Hash, BLOCK].contains(&key.kind));
            self.needs
                .push(NeedsHash { is_of_one_block: need.is_of_one_block && is_narrow, ..need });
        }
        covers(&keys)
    }

    fn need<const INPUTS: usize>(
        &self,
        node: &LogicalPlan,
        hashes: [Vec<&Expr>; INPUTS],
        nulls_count: bool,
    ) -> NeedsHash {
        let bare = |hashes: Vec<&Expr>| hashes.into_iter().cloned().map(Expr::unalias).collect();
        NeedsHash {
            node: node.clone(),
            hashes: hashes.map(bare).into(),
            nulls_count,
            list_may_have_null: false,
            is_in_recursion: !self.work_tables.is_empty(),
            is_respelt: self.is_respelt,
            is_of_one_block: !self.is_respelt,
        }
    }

    /// With `nulls_count`, a null key is not simply a row without a match.
    fn join(
        &mut self,
        plan: &LogicalPlan,
        kind: JoinType,
        on: &[(Expr, Expr)],
        nulls_count: bool,
    ) -> Result<Rows, Problem> {
        use JoinType::*;
        let [left_plan, right_plan] = plan.inputs()[..] else {
            unreachable!("a join has two sides")
        };
        let (left_schema, right_schema) = (left_plan.schema(), right_plan.schema());
        // Whether every row of the output has a row of that side.
        let from_left = matches!(kind, Inner | Left | LeftSemi | LeftAnti | LeftMark);
        let from_right = matches!(kind, Inner | Right | RightSemi | RightAnti | RightMark);
        let no_keys = |schema: &DFSchema| Keys::new(vec![None; schema.fields().len()]);
        let (left, right) = match (self.rows(left_plan)?, self.rows(right_plan)?) {
            (None, None) => return Ok(None),
            (Some(left), None) if from_left => (left, no_keys(right_schema)),
            (None, Some(right)) if from_right => (no_keys(left_schema), right),
            (Some(left), Some(right)) => {
                let tie = |(l, r): &&(Expr, Expr)| {
                    let kinds = match nulls_count {
                        true => (left.present(l, left_schema)?, right.present(r, right_schema)?),
                        false => (left.of(l, left_schema)?.kind, right.of(r, right_schema)?.kind),
                    };
                    (kinds.0 == kinds.1).then_some(kinds.0)
                };
                let ties = on.iter().filter(|pair| tie(pair).is_some()).collect_vec();
                if ties.is_empty() {
                    let keys = on.iter().map(|(l, r)| l.clone().eq(r.clone())).collect_vec();
                    return Err(refusal(
                        &untied("a join or a subquery", "on", &keys),
                        "a row would meet only the rows of its own bundle, and miss its matches in any other",
                        "if matching rows are always in one block, add `a.block_number = b.block_number`",
                    ));
                }
                if ties.iter().all(|pair| tie(pair) == Some(Kind::Hash)) {
                    self.is_respelt |= ties.iter().any(|(l, r)| {
                        left.respells(l, left_schema) || right.respells(r, right_schema)
                    });
                    let is_doubted = nulls_count
                        && matches!(plan, LogicalPlan::Join(join) if list_may_have_null(join, &ties));
                    let (ours, theirs) = ties.iter().map(|(l, r)| (l, r)).unzip();
                    let need = self.need(plan, [ours, theirs], nulls_count);
                    self.needs.push(NeedsHash { list_may_have_null: is_doubted, ..need });
                }
                (left, right)
            }
            _ => {
                return Err(refusal(
                    "a join or a subquery keeps constant rows or a lookup's, by whether a table has a match for them",
                    "each bundle would give them again, by its own matches",
                    "start from the table, and join the constants or the lookup to it",
                ));
            }
        };
        Ok(Some(joined(kind, left, right, plan.schema().fields().len())))
    }

    fn recursion(&mut self, query: &RecursiveQuery) -> Result<Rows, Problem> {
        let mut rows = self.rows(&query.static_term)?;
        // Each round loses a key, or is the last.
        loop {
            self.work_tables.push((query.name.clone(), rows.clone()));
            let step = self.rows(&query.recursive_term);
            self.work_tables.pop();
            let next = united(&rows, &step?)?;
            if next == rows {
                break;
            }
            rows = next;
        }
        let has_block =
            |keys: &Keys| keys.plain().any(|key| matches!(key, Some((Kind::Block { .. }, true))));
        if query.is_distinct && rows.as_ref().is_some_and(|keys| !has_block(keys)) {
            return Err(refusal(
                "a recursive UNION does not keep the block column",
                "it would drop repeated rows only inside each bundle",
                "keep the block column, with UNION ALL",
            ));
        }
        Ok(rows)
    }
}

fn united(a: &Rows, b: &Rows) -> Result<Rows, Problem> {
    match (a, b) {
        (Some(a), Some(b)) => Ok(Some(a.union(b))),
        (None, None) => Ok(None),
        _ => Err(refusal(
            "a UNION adds constant rows or a lookup's to a table's",
            "each bundle would give them again",
            "leave them out, or join them to the table",
        )),
    }
}
