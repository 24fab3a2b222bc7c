//! Where an expression's values come from, and whether a total picks them.

use std::cell::RefCell;
use std::collections::{BTreeSet, HashMap};
use std::mem::take;
use std::rc::Rc;

use datafusion::common::DFSchema;
use datafusion::common::tree_node::{TreeNode, TreeNodeRecursion};
use datafusion::logical_expr::{Expr, LogicalPlan, SortExpr, TableScan};
use itertools::chain;
use rebundle_model::flow::picks::{Lead, Match, Pick, Way};
use rebundle_model::table::NO_BLOCK_COLUMN;
use rebundle_sql::subquery;

use super::Node;
use super::conditions::comparison;
use super::sums::Sum;
use crate::sql::flow::{drift, table_of};

#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
pub struct Trace {
    pub lead: Lead,
    pub is_bundled: bool,
}

#[derive(Clone, Default, PartialEq, Eq)]
pub struct Value {
    pub traces: BTreeSet<Trace>,
    /// Every table that has a say in it.
    pub givers: BTreeSet<String>,
    /// The tables and columns by whose groups it is totalled.
    pub keys: BTreeSet<(String, Way)>,
    /// What its row had to match.
    pub chosen_by: BTreeSet<Trace>,
    /// It is made from a block or a time.
    pub is_place: bool,
    /// It is of a single row that has a block.
    is_of_a_row: bool,
    /// It is made from its row's rank in this.
    pub ranking: Option<Rc<Ranking>>,
}

/// An order in which a new row can come first.
#[derive(PartialEq, Eq)]
pub struct Ranking {
    groups: Vec<Value>,
    key: Value,
    first: Pick,
    /// Its first rows are many, so only their blocks tell them from others.
    is_wide: bool,
}

/// What an expression can name.
pub struct Scope<'a> {
    pub schemas: Vec<&'a DFSchema>,
    pub columns: Vec<Value>,
    /// The keys of its `GROUP BY`.
    pub groups: &'a [Expr],
    /// With whether each is bundled.
    pub tables: BTreeSet<(String, bool)>,
    /// A comparison asks for its sides several times, and they may hold comparisons.
    pub flags: RefCell<HashMap<Expr, Value>>,
}

pub fn scanned(plan: &LogicalPlan, scan: &TableScan) -> ((String, bool), Vec<Value>) {
    let (name, block_column, is_bundled) = table_of(plan, scan);
    let table = (name, is_bundled);
    let each = scan.projected_schema.fields().iter().map(|field| Value {
        traces: [Trace::new(&table, Way::Copied(field.name().clone()))].into(),
        givers: [table.0.clone()].into(),
        is_place: drift::is_place(field, &block_column),
        is_of_a_row: block_column != NO_BLOCK_COLUMN,
        ..Value::default()
    });
    let columns = each.collect();
    (table, columns)
}

impl Trace {
    fn new((table, is_bundled): &(String, bool), way: Way) -> Self {
        let lead = Lead { table: table.clone(), way, offset: 0, within: BTreeSet::new() };
        Self { lead, is_bundled: *is_bundled }
    }

    /// What the other values of a row get from its match.
    pub fn of_chosen_row((mut trace, by): (Self, Match)) -> Option<Self> {
        trace.lead.way = match (trace.lead.way, by) {
            (Way::Copied(it) | Way::Computed(it), Match::Equal | Match::Unknown) => {
                Way::Computed(it)
            }
            // Only the catalog can tell whether a test of a stored column is a plain filter.
            (Way::Copied(it) | Way::Computed(it), _) => Way::Filtered(it, by),
            (Way::Tested(it, Match::Equal), _) => Way::Computed(it),
            (Way::Tested(it, by), _) => Way::Filtered(it, by),
            (Way::Distance(it), _) => Way::Filtered(it, Match::AtLeast),
            (Way::Picked(_), _) if !by.is_exact(trace.lead.offset) => return None,
            (way @ (Way::Filtered(..) | Way::Picked(Pick::Earliest | Pick::Summary)), _) => way,
            (Way::Picked(_), _) => Way::Picked(Pick::Other),
        };
        Some(trace)
    }
}

impl Value {
    pub fn any_of(all: impl IntoIterator<Item = Self>) -> Self {
        all.into_iter().fold(Self::default(), |a, b| Self {
            traces: &a.traces | &b.traces,
            givers: &a.givers | &b.givers,
            keys: &a.keys | &b.keys,
            chosen_by: &a.chosen_by | &b.chosen_by,
            is_place: a.is_place || b.is_place,
            is_of_a_row: a.is_of_a_row || b.is_of_a_row,
            ranking: a.ranking.or(b.ranking),
        })
    }

    pub fn given_by(tables: &BTreeSet<(String, bool)>) -> Self {
        Self { givers: tables.iter().map(|it| it.0.clone()).collect(), ..Self::default() }
    }

    /// Whether a row matches these.
    pub fn flag(matched: Vec<(Trace, Match)>) -> Self {
        let traces = matched.into_iter().filter_map(Trace::of_chosen_row).collect();
        let mut flag = Self { traces, ..Self::default() };
        flag.change(|lead| match &mut lead.way {
            Way::Computed(column) => lead.way = Way::Tested(take(column), Match::Equal),
            Way::Filtered(column, by) => lead.way = Way::Tested(take(column), *by),
            Way::Picked(pick @ Pick::Other) => *pick = Pick::Mark,
            Way::Copied(_) | Way::Tested(..) | Way::Distance(_) | Way::Picked(_) => {}
        });
        flag
    }

    pub fn origins(&self) -> BTreeSet<(String, Way)> {
        self.traces.iter().map(|it| (it.lead.table.clone(), it.lead.way.clone())).collect()
    }

    pub fn leads(&self) -> BTreeSet<Lead> {
        self.traces.union(&self.chosen_by).map(|it| it.lead.clone()).collect()
    }

    pub fn computed(mut self) -> Self {
        self.change(|lead| {
            let way = match &mut lead.way {
                Way::Copied(column) => Way::Computed(take(column)),
                Way::Picked(Pick::Greatest | Pick::Least) => Way::Picked(Pick::Other),
                Way::Picked(Pick::End) => Way::Picked(Pick::Blank),
                _ => return,
            };
            (lead.way, lead.offset) = (way, 0);
        });
        self
    }

    /// Its null has become a value, which may be the least.
    fn filled(mut self) -> Self {
        self.change(|lead| {
            if let Way::Picked(pick @ (Pick::End | Pick::Blank)) = &mut lead.way {
                *pick = Pick::Rank;
            }
        });
        self
    }

    pub fn plus(mut self, constant: i64) -> Self {
        self.change(|lead| {
            if let Way::Copied(_) | Way::Picked(_) = lead.way {
                lead.offset = lead.offset.saturating_add(constant);
            }
        });
        self
    }

    /// The difference between two values that it may be.
    fn distance(self) -> Self {
        let mut apart = self.clone();
        apart.change(|lead| match &mut lead.way {
            Way::Copied(column) => lead.way = Way::Distance(take(column)),
            Way::Picked(pick @ Pick::Greatest) => *pick = Pick::Blank,
            _ => {}
        });
        Self::any_of([self, apart]).computed()
    }

    /// The rows of that `table` end where any of these `others` does.
    pub fn end_with(&mut self, table: &str, others: &BTreeSet<String>) {
        self.change(|it| it.within.extend(others.iter().filter(|_| it.table == table).cloned()));
    }

    fn is_computed(&self) -> bool {
        self.traces
            .iter()
            .any(|it| !matches!(it.lead.way, Way::Copied(_) | Way::Picked(Pick::Earliest)))
    }

    fn picked(mut self, pick: Pick) -> Self {
        self.change(|it| (it.way, it.offset) = (Way::Picked(pick), 0));
        Self { is_of_a_row: false, ranking: None, ..self }
    }

    fn change(&mut self, change: impl Fn(&mut Lead)) {
        for mut trace in take(&mut self.traces) {
            change(&mut trace.lead);
            self.traces.insert(trace);
        }
    }
}

impl Ranking {
    /// A `value` of the rows that come first.
    pub fn first(&self, value: &Value) -> Value {
        if self.groups.iter().any(|it| it.traces == value.traces) || self.is_wide && !value.is_place
        {
            return value.clone();
        }
        let is_key =
            value.traces == self.key.traces || value.is_place && self.first == Pick::Greatest;
        value.clone().picked(if is_key || self.first == Pick::Earliest {
            self.first
        } else {
            Pick::Other
        })
    }

    /// A value that tells the rows which come first.
    fn mark(self, kind: Pick) -> Value {
        let pick = if self.first == Pick::Earliest { self.first } else { kind };
        let mark = self.key.clone().picked(pick);
        Value { is_place: false, ranking: Some(Rc::new(self)), ..mark }
    }
}

impl Scope<'_> {
    pub fn value(&self, expr: &Expr) -> Value {
        if let Some((a, _, b)) = comparison(expr) {
            return self.flag(expr, [a, b]);
        }
        if let Some(Sum { added, subtracted, constant }) = Sum::of(expr) {
            match (&added[..], &subtracted[..]) {
                ([only], []) => return self.value(only).plus(constant),
                ([a], [b]) => return Value::any_of([a, b].map(|it| self.value(it))).distance(),
                _ => {}
            }
        }
        match expr {
            Expr::Column(column) => {
                let mut start = 0;
                for schema in &self.schemas {
                    if let Some(at) = schema.maybe_index_of_column(column) {
                        return self.columns[start + at].clone();
                    }
                    start += schema.fields().len();
                }
                Value::default()
            }
            Expr::Alias(_) | Expr::Cast(_) | Expr::TryCast(_) | Expr::ScalarSubquery(_) => {
                self.operands(expr)
            }
            Expr::ScalarFunction(it) if matches!(it.name(), "greatest" | "least") => {
                self.operands(expr)
            }
            Expr::Case(it) => {
                let results = it.when_then_expr.iter().map(|it| &it.1).chain(&it.else_expr);
                let results = results.map(|it| self.value(it));
                Value::any_of(results.chain([self.operands(expr).computed().filled()]))
            }
            Expr::AggregateFunction(it) => {
                self.total(it.func.name(), &it.params.args, self.groups, &it.params.order_by)
            }
            Expr::WindowFunction(it) => {
                let (name, it) = (it.fun.name(), &it.params);
                self.total(name, &it.args, &it.partition_by, &it.order_by)
            }
            Expr::Negative(_) => Value { is_place: false, ..self.operands(expr).computed() },
            _ => self.operands(expr).computed(),
        }
    }

    /// Its reader may ask for either outcome.
    fn flag(&self, comparison: &Expr, sides: [&Expr; 2]) -> Value {
        if let Some(known) = self.flags.borrow().get(comparison) {
            return known.clone();
        }
        let Value { givers, ranking, keys, .. } = Value::any_of(sides.map(|it| self.value(it)));
        let matched = [true, false].map(|holds| self.matched(comparison, holds)).concat();
        let flag = Value { givers, ranking, keys, ..Value::flag(matched) };
        self.flags.borrow_mut().insert(comparison.clone(), flag.clone());
        flag
    }

    fn operands(&self, expr: &Expr) -> Value {
        let mut all = subquery(expr).map_or(Vec::new(), |it| Node::of(&it.subquery, false).columns);
        let _cannot_fail = expr.apply_children(|it| {
            all.push(self.value(it));
            Ok(TreeNodeRecursion::Continue)
        });
        Value::any_of(all)
    }

    fn total(&self, name: &str, arguments: &[Expr], groups: &[Expr], order: &[SortExpr]) -> Value {
        let mut read = arguments.first().map(|it| self.value(it)).unwrap_or_default();
        read.givers.extend(Value::given_by(&self.tables).givers);
        read.keys.extend(groups.iter().flat_map(|it| self.value(it).origins()));
        let backwards = Vec::from_iter(order.iter().map(SortExpr::reverse));
        let first = |order: &[SortExpr], read: Value| match self.ranking(groups, order, true) {
            Some(ranking) => ranking.first(&read),
            None => Value { is_of_a_row: false, ..read },
        };
        let mark = |order, kind| Some(self.ranking(groups, order, !groups.is_empty())?.mark(kind));
        let rank = |order| mark(order, Pick::Rank);
        match name {
            "row_number" | "rank" | "dense_rank" => Value::any_of(chain!([read], rank(order))),
            // The last row has none.
            "lead" => {
                let is_key =
                    order.first().is_some_and(|it| self.value(&it.expr).traces == read.traces);
                let kind = if read.is_place || is_key { Pick::End } else { Pick::Blank };
                let mark = mark(&backwards, kind);
                let filled = mark.clone().filter(|_| arguments.len() > 2).map(Value::filled);
                Value { ranking: None, ..Value::any_of(chain!([read], mark, filled)) }
            }
            "lag" => read,
            "first_value" => first(order, read),
            "array_agg" | "nth_value" => read.picked(Pick::Other),
            "last_value" => first(&backwards, read),
            "min" if read.is_place && !read.is_computed() => read.picked(Pick::Earliest),
            "min" => read.picked(Pick::Least),
            "max" => read.picked(Pick::Greatest),
            _ => {
                if read.traces.is_empty() {
                    let each = self.tables.iter();
                    read.traces.extend(each.map(|it| Trace::new(it, Way::Picked(Pick::Summary))));
                }
                // One that runs backwards is a rank too.
                let rank = rank(order)
                    .filter(|it| it.ranking.as_ref().is_some_and(|it| it.first == Pick::Greatest));
                Value { ranking: None, ..Value::any_of(chain!([read.picked(Pick::Summary)], rank)) }
            }
        }
    }

    /// An order of totals names no row. One `is_narrow` if it is by groups, or for one row.
    pub fn ranking(&self, groups: &[Expr], order: &[SortExpr], is_narrow: bool) -> Option<Ranking> {
        let SortExpr { expr, asc, .. } = order.iter().find(|it| !groups.contains(&it.expr))?;
        let key = Some(self.value(expr)).filter(|it| it.is_place || it.is_of_a_row)?;
        let first = match (asc, key.is_place && !key.is_computed()) {
            (true, true) => Pick::Earliest,
            (true, false) => Pick::Least,
            (false, _) => Pick::Greatest,
        };
        let groups = groups.iter().map(|it| self.value(it)).collect();
        Some(Ranking { groups, is_wide: !is_narrow && !key.is_place, key, first })
    }
}
