//! Window functions within each stretch.

use arrow::datatypes::DataType;
use datafusion::error::Result;
use datafusion::functions_aggregate::count::count_udaf;
use datafusion::functions_window::row_number::row_number_udwf;
use datafusion::logical_expr::expr::WindowFunction;
use datafusion::logical_expr::{
    Expr, LogicalPlan, SortExpr, WindowFrame, WindowFrameUnits, WindowFunctionDefinition, cast, lit,
};
use itertools::Itertools;

use super::Carry;
use crate::sql::cross_bundle::one_call;
use crate::sql::stages::column;
use crate::sql::stages::cutter::{Cutter, Fragment};
use crate::sql::stages::windows::with_windows;

/// The calls of one window node.
pub struct Calls {
    keys: Vec<Expr>,
    order: Vec<SortExpr>,
    named: Vec<Expr>,
}

/// A row's number among some rows, from 1, and their count.
#[derive(Clone)]
pub struct Place {
    pub number: Expr,
    count: Expr,
}

/// Rows, and what is to be computed for them.
pub struct Within {
    rows: Fragment,
    pub keys: Vec<Expr>,
    /// The first key of the order.
    pub leading: Expr,
    /// The second has the calls that must see which rows tie, if the first has broken those ties.
    nodes: [Calls; 2],
    breaks_ties: bool,
}

impl Calls {
    pub fn new(keys: &[Expr], order: &[SortExpr]) -> Self {
        Self { keys: keys.to_vec(), order: order.to_vec(), named: Vec::new() }
    }

    /// Gives the call's column.
    pub fn add(&mut self, mut call: WindowFunction, cutter: &mut Cutter) -> Expr {
        (call.params.partition_by, call.params.order_by) = (self.keys.clone(), self.order.clone());
        cutter.add(&mut self.named, call.into())
    }

    pub fn number(&mut self, cutter: &mut Cutter) -> Expr {
        self.add(over(row_number_udwf(), Vec::new(), false), cutter)
    }

    pub fn place(&mut self, cutter: &mut Cutter) -> Place {
        let count = self.add(over(count_udaf(), vec![lit(1)], true), cutter);
        Place { number: self.number(cutter), count: cast(count, DataType::UInt64) }
    }

    pub fn onto(self, rows: LogicalPlan) -> Result<LogicalPlan> {
        with_windows(rows, self.named)
    }
}

/// Over all earlier rows, or all rows.
pub fn over(
    function: impl Into<WindowFunctionDefinition>,
    args: Vec<Expr>,
    all: bool,
) -> WindowFunction {
    let mut call = WindowFunction::new(function, args);
    call.params.window_frame = WindowFrame::new((!all).then_some(true));
    call
}

impl Place {
    /// Whether it is among so many first or last rows.
    pub fn is_edge(&self, (first, last): (u64, u64)) -> Expr {
        let number = || self.number.clone();
        number().lt_eq(lit(first)).or((number() + lit(last)).gt(self.count.clone()))
    }

    pub fn count(&self) -> Expr {
        self.count.clone()
    }
}

impl Within {
    pub fn new(carry: &Carry, rows: Fragment, cutter: &mut Cutter) -> Result<Self> {
        let computed = carry.keys.iter().chain([&carry.first.expr]).cloned().collect_vec();
        let (mut rows, places) = cutter.with_columns(rows, &computed)?;
        let mut keys = places.into_iter().map(|at| column(&rows.plan, at)).collect_vec();
        let leading = keys.pop().expect("it was added");
        let of_stretch = carry.of_stretch(&keys, &leading);
        let mut nodes = [(); 2].map(|()| Calls::new(&of_stretch, &carry.order));
        if carry.minds_ties() {
            // A sort that spills is not stable, and both passes must have the same rows at the edges.
            let mut as_read = Calls::new(&[one_call()], &[]);
            nodes[0].order.push(as_read.number(cutter).sort(true, false));
            rows = rows.then(|it| as_read.onto(it))?;
        }
        Ok(Self { rows, keys, leading, nodes, breaks_ties: carry.minds_ties() })
    }

    pub fn add(&mut self, call: &WindowFunction, cutter: &mut Cutter) -> Expr {
        let minds_peers = match call.fun.name() {
            "lag" | "lead" | "row_number" => false,
            "rank" | "dense_rank" => true,
            _ => call.params.window_frame.units != WindowFrameUnits::Rows,
        };
        self.nodes[usize::from(self.breaks_ties && minds_peers)].add(call.clone(), cutter)
    }

    pub fn place(&mut self, cutter: &mut Cutter) -> Place {
        self.nodes[0].place(cutter)
    }

    pub fn finish(self) -> Result<Fragment> {
        let [first, second] = self.nodes;
        Ok(Fragment::new(second.onto(first.onto(self.rows.plan)?)?, self.rows.spread))
    }
}
