//! Keeps the orders of one group's calls in agreement while their [ties](super::repeats) are broken.
//!
//! DataFusion sorts a group's input for `nth_value` and `string_agg`, and refuses two orders unless one
//! begins the other, or its reverse.

use std::sync::Arc;

use arrow::datatypes::{DataType, FieldRef};
use datafusion::error::Result;
use datafusion::logical_expr::expr::AggregateFunction;
use datafusion::logical_expr::function::{AccumulatorArgs, StateFieldsArgs};
use datafusion::logical_expr::utils::AggregateOrderSensitivity;
use datafusion::logical_expr::{
    Accumulator, AggregateUDF, AggregateUDFImpl, Expr, Signature, SortExpr,
};

pub fn needs_sorted_input(call: &AggregateFunction) -> bool {
    matches!(call.func.name(), "nth_value" | "string_agg")
        && call.func.order_sensitivity().hard_requires()
}

/// That by which the input of these `calls` is sorted.
pub fn longest(calls: &[Expr]) -> Vec<SortExpr> {
    let orders = calls.iter().filter_map(|it| match it.clone().unalias() {
        Expr::AggregateFunction(it) if needs_sorted_input(&it) && !it.params.distinct => {
            Some(it.params.order_by)
        }
        _ => None,
    });
    orders.rev().max_by_key(Vec::len).unwrap_or_default()
}

/// Gives such a call all of the `shared` order, forwards or backwards. False if it has another.
pub fn follow(call: &mut AggregateFunction, shared: &[SortExpr]) -> bool {
    if !needs_sorted_input(call) {
        return false;
    } else if call.params.distinct {
        // It can have no order but that of its values.
        sort_itself(call);
        return false;
    }
    let mut both = [shared.to_vec(), shared.iter().map(SortExpr::reverse).collect()].into_iter();
    both.find(|it| it.starts_with(&call.params.order_by))
        .map(|it| call.params.order_by = it)
        .is_some()
}

/// Lets a `string_agg` have an order of its own. It sorts its rows anyway.
pub fn sort_itself(call: &mut AggregateFunction) {
    if call.func.name() == "string_agg" {
        call.func = Arc::new(SortsItself(Arc::clone(&call.func)).into());
    }
}

#[derive(Debug, PartialEq, Eq, Hash)]
struct SortsItself(Arc<AggregateUDF>);

impl AggregateUDFImpl for SortsItself {
    super::wrapped::same_name_and_types!();

    fn order_sensitivity(&self) -> AggregateOrderSensitivity {
        AggregateOrderSensitivity::SoftRequirement
    }

    fn with_beneficial_ordering(
        self: Arc<Self>,
        _: bool,
    ) -> Result<Option<Arc<dyn AggregateUDFImpl>>> {
        Ok(Some(self))
    }

    fn state_fields(&self, call: StateFieldsArgs) -> Result<Vec<FieldRef>> {
        self.0.state_fields(call)
    }

    fn accumulator(&self, call: AccumulatorArgs) -> Result<Box<dyn Accumulator>> {
        self.0.accumulator(call)
    }
}
