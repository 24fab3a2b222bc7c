//! Approximate percentiles that are the same in any order of their rows, however those are divided.
//!
//! Values are counted by their leading bits, in as many bits as keep the counts few. DataFusion's
//! estimate is then made from those, in rising order.

use std::collections::BTreeMap;
use std::iter::repeat_n;
use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray, Float64Array};
use arrow::compute::cast;
use arrow::datatypes::{DataType, Field, FieldRef, Float64Type, UInt64Type};
use datafusion::common::{ScalarValue, internal_datafusion_err};
use datafusion::error::Result;
use datafusion::logical_expr::expr::AggregateFunction;
use datafusion::logical_expr::function::{AccumulatorArgs, StateFieldsArgs};
use datafusion::logical_expr::utils::AggregateOrderSensitivity;
use datafusion::logical_expr::{Accumulator, AggregateUDF, AggregateUDFImpl, Signature};
use datafusion::physical_expr::expressions::Literal;
use itertools::Itertools;

const MAX_COUNTS: usize = 1 << 16;
const BATCH_ROWS: usize = 8192;

/// Replaces the function of `call`, if it is such a percentile.
pub fn make_steady(AggregateFunction { func, params }: &mut AggregateFunction) {
    if matches!(func.name(), "approx_median" | "approx_percentile_cont")
        && params.args.iter().skip(1).all(|it| it.as_literal().is_some())
    {
        *func = Arc::new(Steady(Arc::clone(func)).into());
    }
}

#[derive(Debug, PartialEq, Eq, Hash)]
struct Steady(Arc<AggregateUDF>);

impl AggregateUDFImpl for Steady {
    fn name(&self) -> &str {
        self.0.name()
    }

    fn signature(&self) -> &Signature {
        self.0.signature()
    }

    fn return_type(&self, arguments: &[DataType]) -> Result<DataType> {
        self.0.return_type(arguments)
    }

    fn order_sensitivity(&self) -> AggregateOrderSensitivity {
        self.0.order_sensitivity()
    }

    fn supports_within_group_clause(&self) -> bool {
        self.0.supports_within_group_clause()
    }

    fn state_fields(&self, call: StateFieldsArgs) -> Result<Vec<FieldRef>> {
        let counts = DataType::new_list(DataType::UInt64, true);
        Ok(vec![Arc::new(Field::new(format!("{}[counts]", call.name), counts, true))])
    }

    fn accumulator(&self, call: AccumulatorArgs) -> Result<Box<dyn Accumulator>> {
        let options =
            call.exprs[1..].iter().map(|it| Some(it.downcast_ref::<Literal>()?.value().clone()));
        let options = options.collect::<Option<_>>();
        Ok(Box::new(Counts {
            options: options
                .ok_or_else(|| internal_datafusion_err!("a percentile was not folded"))?,
            ty: call.expr_fields[0].data_type().clone(),
            estimate: self.0.accumulator(call)?,
            cut: 0,
            counts: BTreeMap::new(),
        }))
    }
}

#[derive(Debug)]
struct Counts {
    /// How many last bits of a value are ignored.
    cut: u64,
    /// By the other bits: those of one such value, and how many there are.
    counts: BTreeMap<u64, (u64, u64)>,
    estimate: Box<dyn Accumulator>,
    /// Of the first argument, and the others.
    ty: DataType,
    options: Vec<ScalarValue>,
}

impl Counts {
    fn add(&mut self, bits: u64, count: u64) {
        let entry = self.counts.entry(bits >> self.cut).or_insert((bits, 0));
        *entry = (entry.0.min(bits), entry.1 + count);
        if self.counts.len() > MAX_COUNTS {
            self.coarsen(self.cut + 1);
        }
    }

    fn coarsen(&mut self, cut: u64) {
        if cut > self.cut {
            self.cut = cut;
            std::mem::take(&mut self.counts)
                .into_values()
                .for_each(|(bits, count)| self.add(bits, count));
        }
    }
}

impl Accumulator for Counts {
    fn update_batch(&mut self, columns: &[ArrayRef]) -> Result<()> {
        let values = cast(&columns[0], &DataType::Float64)?;
        values
            .as_primitive::<Float64Type>()
            .iter()
            .flatten()
            .for_each(|it| self.add(it.to_bits(), 1));
        Ok(())
    }

    fn merge_batch(&mut self, states: &[ArrayRef]) -> Result<()> {
        for state in states[0].as_list::<i32>().iter().flatten() {
            let mut numbers = state.as_primitive::<UInt64Type>().iter().flatten();
            self.coarsen(numbers.next().unwrap_or(0));
            numbers.tuples().for_each(|(bits, count)| self.add(bits, count));
        }
        Ok(())
    }

    fn state(&mut self) -> Result<Vec<ScalarValue>> {
        let counts = self.counts.values().copied().flat_map(<[u64; 2]>::from);
        let numbers = [self.cut].into_iter().chain(counts).map(ScalarValue::from).collect_vec();
        Ok(vec![ScalarValue::List(ScalarValue::new_list(&numbers, &DataType::UInt64, true))])
    }

    fn evaluate(&mut self) -> Result<ScalarValue> {
        let counts = std::mem::take(&mut self.counts).into_values();
        let counts = counts.map(|(bits, count)| (f64::from_bits(bits), count as usize));
        let values = counts
            .sorted_by(|a, b| a.0.total_cmp(&b.0))
            .flat_map(|(value, count)| repeat_n(value, count));
        for batch in &values.chunks(BATCH_ROWS) {
            let mut columns = vec![cast(&Float64Array::from_iter_values(batch), &self.ty)?];
            for option in &self.options {
                columns.push(option.to_array_of_size(columns[0].len())?);
            }
            self.estimate.update_batch(&columns)?;
        }
        self.estimate.evaluate()
    }

    fn size(&self) -> usize {
        // A tree's nodes may be half empty, and its first has room for eleven.
        let entries = 2 * self.counts.len() + 11;
        size_of_val(self) + self.estimate.size() + entries * size_of::<[u64; 3]>()
    }
}
