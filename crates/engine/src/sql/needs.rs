//! Which of a plan's inputs must have rows for it to give any.
//!
//! A model of one protocol has no logs in most steps. It then needs no transactions or blocks either.

use datafusion::common::JoinType;
use datafusion::logical_expr::{Expr, LogicalPlan};

use super::leaf::Leaf;

pub enum Needs {
    /// In the input at this place.
    Rows(usize),
    All(Vec<Needs>),
    Any(Vec<Needs>),
}

impl Needs {
    pub const NOTHING: Self = Self::All(Vec::new());

    /// Takes a plan with leaves. Whatever it does not know may give rows from none.
    pub fn of(plan: &LogicalPlan) -> Self {
        Self::with(plan, &|_| Vec::new())
    }

    /// Where each node needs `more` than its kind says.
    pub fn with(plan: &LogicalPlan, more: &dyn Fn(&LogicalPlan) -> Vec<Self>) -> Self {
        use JoinType::*;
        use LogicalPlan::*;
        let of = |input| stacker::maybe_grow(64 << 10, 1 << 20, || Self::with(input, more));
        let each = || plan.inputs().into_iter().map(of).collect();
        let is_set = |key: &Expr| matches!(key, Expr::GroupingSet(_));
        let own = match plan {
            TableScan(scan) => Leaf::of(scan).map_or(Self::NOTHING, |it| Self::Rows(it.input)),
            EmptyRelation(it) if !it.produce_one_row => Self::Any(Vec::new()),
            Projection(_) | Filter(_) | SubqueryAlias(_) | Window(_) | Sort(_) | Limit(_)
            | Unnest(_) | Distinct(_) | Union(_) => Self::Any(each()),
            Aggregate(it) if !it.group_expr.is_empty() && !it.group_expr.iter().any(is_set) => {
                of(&it.input)
            }
            AsOfJoin(join) => of(&join.left),
            Join(join) => match join.join_type {
                Inner | LeftSemi | RightSemi => Self::All(each()),
                Left | LeftAnti | LeftMark => of(&join.left),
                Right | RightAnti | RightMark => of(&join.right),
                Full => Self::Any(each()),
            },
            _ => Self::NOTHING,
        };
        Self::All(more(plan).into_iter().chain([own]).collect())
    }

    pub fn are_met(&self, has_rows: &dyn Fn(usize) -> bool) -> bool {
        let is_met = |it: &Self| stacker::maybe_grow(64 << 10, 1 << 20, || it.are_met(has_rows));
        match self {
            Self::Rows(input) => has_rows(*input),
            Self::All(all) => all.iter().all(is_met),
            Self::Any(any) => any.iter().any(is_met),
        }
    }
}
