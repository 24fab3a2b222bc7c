//! Totals of doubles that are the same in any order of their rows, however those are divided.
//!
//! Sums are kept [without rounding](Unrounded). A spread or a slope follows from such sums of the
//! values and of their products.

use std::collections::HashSet;
use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray};
use arrow::datatypes::{DataType, Field, FieldRef, Float64Type};
use datafusion::common::{DFSchema, ScalarValue, internal_datafusion_err};
use datafusion::error::Result;
use datafusion::logical_expr::function::{AccumulatorArgs, StateFieldsArgs};
use datafusion::logical_expr::{
    Accumulator, AggregateUDF, AggregateUDFImpl, Expr, ExprSchemable, Signature, Volatility, cast,
};

use super::unrounded::Unrounded;

/// Replaces `function`, if it is a total that is computed in doubles.
pub fn make_exact(function: &mut Arc<AggregateUDF>, arguments: &mut [Expr], input: &DFSchema) {
    if let Ok(total) = function.name().parse::<Total>()
        && function.call(arguments.to_vec()).get_type(input).is_ok_and(|it| it == DataType::Float64)
        && arguments.iter().all(|it| it.get_type(input).is_ok_and(|from| from.is_numeric()))
    {
        for value in &mut *arguments {
            if value.get_type(input).is_ok_and(|from| from != DataType::Float64) {
                *value = cast(std::mem::take(value), DataType::Float64);
            }
        }
        let signature =
            Signature::uniform(arguments.len(), vec![DataType::Float64], Volatility::Immutable);
        *function = Arc::new(Exactly { name: format!("{total}_exactly"), total, signature }.into());
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, strum::Display, strum::EnumString)]
#[strum(serialize_all = "snake_case")]
enum Total {
    Avg,
    Corr,
    CovarPop,
    CovarSamp,
    RegrAvgx,
    RegrAvgy,
    RegrIntercept,
    #[strum(serialize = "regr_r2")]
    RegrR2,
    RegrSlope,
    RegrSxx,
    RegrSxy,
    RegrSyy,
    Stddev,
    StddevPop,
    Sum,
    Var,
    VarPop,
}

#[derive(Debug, PartialEq, Eq, Hash)]
struct Exactly {
    /// It begins as the original's, by which totals are known. Kernels go by the whole name.
    name: String,
    total: Total,
    signature: Signature,
}

impl AggregateUDFImpl for Exactly {
    fn name(&self) -> &str {
        &self.name
    }

    fn signature(&self) -> &Signature {
        &self.signature
    }

    fn return_type(&self, _: &[DataType]) -> Result<DataType> {
        Ok(DataType::Float64)
    }

    fn state_fields(&self, call: StateFieldsArgs) -> Result<Vec<FieldRef>> {
        let parts = DataType::new_list(DataType::Binary, true);
        Ok(vec![Arc::new(Field::new(format!("{}[parts]", call.name), parts, true))])
    }

    fn accumulator(&self, call: AccumulatorArgs) -> Result<Box<dyn Accumulator>> {
        let count = match self.total {
            Total::Sum | Total::Avg => 2,
            _ => 3 * call.exprs.len(),
        };
        let (sums, seen) = (vec![Unrounded::default(); count], call.is_distinct.then(HashSet::new));
        Ok(Box::new(Moments { total: self.total, sums, seen }))
    }
}

#[derive(Debug)]
struct Moments {
    total: Total,
    /// Of 1, y, y * y, x, x * x and x * y, as far as the total needs them. The first argument is y.
    sums: Vec<Unrounded>,
    /// The bits of its values, if each counts once. Then they are its state.
    seen: Option<HashSet<u64>>,
}

impl Moments {
    fn add(&mut self, y: f64, x: f64) {
        if self.seen.as_mut().is_some_and(|seen| !seen.insert(y.to_bits())) {
            return;
        }
        let terms = [(1.0, None), (y, None), (y, Some(y)), (x, None), (x, Some(x)), (x, Some(y))];
        for (sum, (term, factor)) in self.sums.iter_mut().zip(terms) {
            let term = Unrounded::from(term);
            sum.add(if let Some(factor) = factor { term.times(&factor.into()) } else { term });
        }
    }

    fn value(&self) -> Option<f64> {
        let sums = &self.sums;
        let (count, y) = (&sums[0], &sums[1]);
        let unless_zero = |it: Unrounded| (!it.is_zero()).then_some(it);
        let all = unless_zero(count.times(count))?;
        let sample = || unless_zero(all.clone().minus(count.clone()));
        // Each is `count` times a sum of products of distances from the means.
        let spread = |a: usize, b: usize, both| count.times(both).minus(sums[a].times(&sums[b]));
        let yy = || spread(1, 1, &sums[2]);
        let (xx, xy) = (|| spread(3, 3, &sums[4]), || spread(3, 1, &sums[5]));
        Some(match self.total {
            Total::Sum => y.rounded(),
            Total::Avg | Total::RegrAvgy => y.over(count),
            Total::RegrAvgx => sums[3].over(count),
            Total::Var => yy().over(&sample()?),
            Total::VarPop => yy().over(&all),
            Total::Stddev => yy().root_over(&sample()?),
            Total::StddevPop => yy().root_over(&all),
            Total::CovarSamp => xy().over(&sample()?),
            Total::CovarPop => xy().over(&all),
            Total::Corr => {
                let both = unless_zero(xx().times(&yy()))?;
                xy().times(&xy()).root_over(&both).copysign(xy().rounded())
            }
            Total::RegrR2 => xy().times(&xy()).over(&unless_zero(xx().times(&yy()))?),
            Total::RegrSlope => xy().over(&unless_zero(xx())?),
            Total::RegrIntercept => {
                y.times(&xx()).minus(sums[3].times(&xy())).over(&unless_zero(count.times(&xx()))?)
            }
            Total::RegrSxx => xx().over(count),
            Total::RegrSxy => xy().over(count),
            Total::RegrSyy => yy().over(count),
        })
    }
}

impl Accumulator for Moments {
    fn update_batch(&mut self, columns: &[ArrayRef]) -> Result<()> {
        let [ys, xs] = [0, columns.len() - 1].map(|at| columns[at].as_primitive::<Float64Type>());
        ys.iter().zip(xs).filter_map(|(y, x)| y.zip(x)).for_each(|(y, x)| self.add(y, x));
        Ok(())
    }

    fn merge_batch(&mut self, states: &[ArrayRef]) -> Result<()> {
        for parts in states[0].as_list::<i32>().iter().flatten() {
            for (at, part) in parts.as_binary::<i32>().iter().enumerate() {
                let part = part.and_then(Unrounded::from_bytes);
                let part =
                    part.ok_or_else(|| internal_datafusion_err!("a total's state is cut"))?;
                match self.seen {
                    Some(_) => self.add(part.rounded(), 0.0),
                    None => self.sums[at].add(part),
                }
            }
        }
        Ok(())
    }

    fn state(&mut self) -> Result<Vec<ScalarValue>> {
        let part = |it: &Unrounded| ScalarValue::Binary(Some(it.to_bytes()));
        let parts: Vec<_> = match &self.seen {
            Some(seen) => seen.iter().map(|bits| part(&f64::from_bits(*bits).into())).collect(),
            None => self.sums.iter().map(part).collect(),
        };
        Ok(vec![ScalarValue::List(ScalarValue::new_list(&parts, &DataType::Binary, true))])
    }

    fn evaluate(&mut self) -> Result<ScalarValue> {
        Ok(ScalarValue::Float64(self.value()))
    }

    fn size(&self) -> usize {
        let seen = self.seen.as_ref().map_or(0, HashSet::capacity) * 2 * size_of::<u64>();
        size_of_val(self) + seen + self.sums.iter().map(Unrounded::size).sum::<usize>()
    }
}
