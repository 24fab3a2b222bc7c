//! Approximate percentiles that are the same in any order of their rows, however those are divided.
//!
//! Values are counted by their leading bits, in as many bits as keep the counts few. DataFusion's
//! estimate is then made from those, in rising order.

use std::collections::BTreeMap;
use std::iter::repeat_n;
use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, Float64Array};
use arrow::compute::cast;
use arrow::datatypes::{DataType, Field, FieldRef, Float64Type, UInt64Type};
use datafusion::common::{ScalarValue, exec_err, internal_datafusion_err};
use datafusion::error::Result;
use datafusion::logical_expr::function::{AccumulatorArgs, StateFieldsArgs};
use datafusion::logical_expr::utils::AggregateOrderSensitivity;
use datafusion::logical_expr::{Accumulator, AggregateUDF, AggregateUDFImpl, Signature};
use itertools::Itertools;

use super::unrounded::Unrounded;

const WEIGHTED: &str = "approx_percentile_cont_with_weight";
const MAX_COUNTS: usize = 1 << 16;
const BATCH_ROWS: usize = 8192;

/// Replaces `function`, if it is such a percentile.
pub fn make_steady(function: &mut Arc<AggregateUDF>) {
    if matches!(function.name(), "approx_median" | "approx_percentile_cont" | WEIGHTED)
        && function.inner().downcast_ref::<Steady>().is_none()
    {
        *function = Arc::new(Steady(Arc::clone(function)).into());
    }
}

#[derive(Debug, PartialEq, Eq, Hash)]
struct Steady(Arc<AggregateUDF>);

impl AggregateUDFImpl for Steady {
    super::wrapped::same_name_and_types!();

    fn order_sensitivity(&self) -> AggregateOrderSensitivity {
        self.0.order_sensitivity()
    }

    fn supports_within_group_clause(&self) -> bool {
        self.0.supports_within_group_clause()
    }

    fn state_fields(&self, call: StateFieldsArgs) -> Result<Vec<FieldRef>> {
        let list = |(part, item)| {
            let name = format!("{}[{part}]", call.name);
            Arc::new(Field::new(name, DataType::new_list(item, true), true))
        };
        Ok([("counts", DataType::UInt64), ("weights", DataType::Binary)].map(list).into())
    }

    fn accumulator(&self, call: AccumulatorArgs) -> Result<Box<dyn Accumulator>> {
        Ok(Box::new(Counts {
            types: call.expr_fields.iter().map(|it| it.data_type().clone()).collect(),
            is_weighted: self.name() == WEIGHTED,
            options: Vec::new(),
            estimate: self.0.accumulator(call)?,
            cut: 0,
            counts: BTreeMap::new(),
        }))
    }
}

/// Of the rows since it was last evaluated, which a window does at the end of each frame.
#[derive(Debug)]
struct Counts {
    /// How many last bits of a value are ignored.
    cut: u64,
    /// By the other bits.
    counts: BTreeMap<u64, Alike>,
    estimate: Box<dyn Accumulator>,
    /// Of the arguments: a value, any weight, and the options.
    types: Vec<DataType>,
    is_weighted: bool,
    /// As the bits of doubles, once a row has been seen.
    options: Vec<u64>,
}

#[derive(Debug)]
struct Alike {
    /// Those of one of the values.
    bits: u64,
    count: u64,
    /// Of all together.
    weight: Option<Box<Unrounded>>,
}

impl Counts {
    fn add(&mut self, Alike { bits, count, weight }: Alike) {
        let all =
            self.counts.entry(bits >> self.cut).or_insert(Alike { bits, count: 0, weight: None });
        (all.bits, all.count) = (all.bits.min(bits), all.count + count);
        if let Some(weight) = weight {
            all.weight.get_or_insert_default().add(*weight);
        }
        if self.counts.len() > MAX_COUNTS {
            self.coarsen(self.cut + 1);
        }
    }

    fn coarsen(&mut self, cut: u64) {
        if cut > self.cut {
            self.cut = cut;
            std::mem::take(&mut self.counts).into_values().for_each(|it| self.add(it));
        }
    }

    fn first_option(&self) -> usize {
        1 + usize::from(self.is_weighted)
    }

    fn set_options(&mut self, options: impl Iterator<Item = u64>) -> Result<()> {
        if self.options.is_empty() {
            self.options.extend(options);
        } else if !options.eq(self.options.iter().copied()) {
            return exec_err!("a percentile must be the same for all rows of its group");
        }
        Ok(())
    }
}

impl Accumulator for Counts {
    fn update_batch(&mut self, columns: &[ArrayRef]) -> Result<()> {
        // Those of `WITHIN GROUP` follow.
        let columns = &columns[..self.types.len()];
        let columns: Vec<_> =
            columns.iter().map(|it| cast(it, &DataType::Float64)).try_collect()?;
        let columns = columns.iter().map(|it| it.as_primitive::<Float64Type>()).collect_vec();
        let (own, options) = columns.split_at(self.first_option());
        for row in (0..own[0].len()).filter(|row| own.iter().all(|it| it.is_valid(*row))) {
            let option =
                |it: &&Float64Array| if it.is_valid(row) { it.value(row) } else { f64::NAN };
            self.set_options(options.iter().map(option).map(f64::to_bits))?;
            let weight = own.get(1).map(|it| Box::new(it.value(row).into()));
            self.add(Alike { bits: own[0].value(row).to_bits(), count: 1, weight });
        }
        Ok(())
    }

    fn merge_batch(&mut self, states: &[ArrayRef]) -> Result<()> {
        let [counts, weights] = [0, 1].map(|at| states[at].as_list::<i32>().iter().flatten());
        for (numbers, weights) in counts.zip(weights).filter(|(numbers, _)| numbers.len() > 1) {
            let mut numbers = numbers.as_primitive::<UInt64Type>().iter().flatten();
            self.coarsen(numbers.next().unwrap_or(0));
            self.set_options(numbers.by_ref().take(self.types.len() - self.first_option()))?;
            let mut weights = weights.as_binary::<i32>().iter().map(|it| {
                let weight = it.and_then(Unrounded::from_bytes).map(Box::new);
                weight.ok_or_else(|| internal_datafusion_err!("a percentile's state is cut"))
            });
            for (bits, count) in numbers.tuples() {
                self.add(Alike { bits, count, weight: weights.next().transpose()? });
            }
        }
        Ok(())
    }

    fn state(&mut self) -> Result<Vec<ScalarValue>> {
        let counts = self.counts.values().flat_map(|it| [it.bits, it.count]);
        let numbers = [self.cut].into_iter().chain(self.options.iter().copied()).chain(counts);
        let weights = self.counts.values().flat_map(|it| &it.weight);
        let weights = weights.map(|it| ScalarValue::Binary(Some(it.to_bytes())));
        let list = |items: Vec<_>, ty| ScalarValue::List(ScalarValue::new_list(&items, &ty, true));
        Ok(vec![
            list(numbers.map(ScalarValue::from).collect(), DataType::UInt64),
            list(weights.collect(), DataType::Binary),
        ])
    }

    fn evaluate(&mut self) -> Result<ScalarValue> {
        let rows = std::mem::take(&mut self.counts).into_values().flat_map(|it| {
            let weight = it.weight.map_or(1.0, |all| all.over(&(it.count as f64).into()));
            repeat_n([f64::from_bits(it.bits), weight], it.count as usize)
        });
        for batch in &rows.chunks(BATCH_ROWS) {
            let batch = batch.collect_vec();
            let column = |(at, ty): (usize, _)| {
                let option = at.checked_sub(self.first_option()).map(|at| self.options[at]);
                let values = batch.iter().map(|row| option.map_or_else(|| row[at], f64::from_bits));
                cast(&Float64Array::from_iter_values(values), ty)
            };
            let columns: Vec<_> = self.types.iter().enumerate().map(column).try_collect()?;
            self.estimate.update_batch(&columns)?;
        }
        self.estimate.evaluate()
    }

    fn size(&self) -> usize {
        // A tree's nodes may be half empty, and its first has room for eleven.
        let entries = (2 * self.counts.len() + 11) * size_of::<(u64, Alike)>();
        let weights =
            usize::from(self.is_weighted) * self.counts.len() * 2 * size_of::<Unrounded>();
        size_of_val(self) + self.estimate.size() + entries + weights
    }
}
