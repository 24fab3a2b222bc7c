//! Probing a [`Side`], as scalar functions. So a join to one is a projection and a filter, which
//! the rest of the engine already splits, routes and shares.

use std::fmt;
use std::hash::{Hash, Hasher};
use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray, ListArray, StructArray, UInt64Array};
use arrow::buffer::{BooleanBuffer, OffsetBuffer};
use arrow::compute::take_arrays;
use arrow::datatypes::{DataType, Field, FieldRef, Fields, SchemaRef};
use datafusion::error::Result;
use datafusion::logical_expr::{
    ColumnarValue, Expr, ReturnFieldArgs, ScalarFunctionArgs, ScalarUDF, ScalarUDFImpl, Signature,
    Volatility, lit,
};
use datafusion::physical_expr::PhysicalExpr;
use itertools::Itertools;
use rebundle_columnar::is_true;

use super::matches::Matches;
use super::side::Side;
use crate::batches::assemble;

/// The function that gives matches. Its first argument is at least the bytes that a row's take.
pub const MATCHES: &str = "matches";
/// Matches of this weight are not worth estimating key by key.
pub const LIGHT_BYTES: usize = 4 << 10;

/// What else a pair of rows must satisfy.
pub struct Condition {
    /// What it needs of the probing row.
    pub columns: Vec<Expr>,
    /// Those, and then the side's values.
    pub input: SchemaRef,
    pub test: Arc<dyn PhysicalExpr>,
}

/// A struct of the side's values in the first row that matches, or with `all`, a list of such
/// structs. Either is null if no row does.
pub fn matches(side: &Arc<Side>, keys: Vec<Expr>, condition: Option<Condition>, all: bool) -> Expr {
    let weight = match side.heaviest() {
        Some(light @ ..=LIGHT_BYTES) => lit(light as u64),
        _ => {
            let side = Arc::clone(side);
            let weigh = move |keys: &[_]| Ok(Arc::new(UInt64Array::from(side.weights(keys)?)) as _);
            call("weight", Field::new("", DataType::UInt64, false), keys.clone(), weigh)
        }
    };
    let row = DataType::Struct(side.fields.clone());
    let result = Field::new("", if all { DataType::new_list(row, true) } else { row }, true);
    let others = condition.iter().flat_map(|it| it.columns.clone());
    let arguments = [weight].into_iter().chain(keys.clone()).chain(others).collect();
    let probe = Probe { side: Arc::clone(side), condition, all };
    call(MATCHES, result, arguments, move |arguments| {
        let (keys, others) = arguments[1..].split_at(keys.len());
        probe.find(keys, others)
    })
}

/// One of the values in a struct that [`matches`] gave.
pub fn value(row: Expr, at: usize, field: Field) -> Expr {
    call("value", field, vec![row], move |row| Ok(Arc::clone(row[0].as_struct().column(at))))
}

struct Probe {
    side: Arc<Side>,
    condition: Option<Condition>,
    all: bool,
}

impl Probe {
    fn find(&self, keys: &[ArrayRef], others: &[ArrayRef]) -> Result<ArrayRef> {
        let (mut found, fields) = (self.side.find(keys)?, &self.side.fields);
        if let Some(condition) = self.condition.as_ref().filter(|_| !found.rows.is_empty()) {
            found.retain(&condition.test(&found, fields, others)?);
        }
        let nulls = Some(found.nulls());
        if !self.all {
            return Ok(Arc::new(StructArray::try_new(
                fields.clone(),
                found.firsts(fields)?,
                nulls,
            )?));
        }
        let item = Field::new_list_field(DataType::Struct(fields.clone()), true);
        let items = Arc::new(StructArray::try_new(fields.clone(), found.all(fields)?, None)?);
        let offsets = OffsetBuffer::from_lengths(found.each().map(|it| it.len()));
        Ok(Arc::new(ListArray::try_new(item.into(), offsets, items, nulls)?))
    }
}

impl Condition {
    /// Which of the pairs that were `found` pass.
    fn test(&self, found: &Matches, fields: &Fields, others: &[ArrayRef]) -> Result<BooleanBuffer> {
        let own = (0..).zip(found.each()).flat_map(|(own, its)| its.map(move |_| own));
        let mut columns = take_arrays(others, &UInt64Array::from_iter_values(own), None)?;
        columns.extend(found.all(fields)?);
        let pairs = assemble(&self.input, columns, found.rows.len())?;
        let answers = self.test.evaluate(&pairs)?.into_array(found.rows.len())?;
        // An untyped NULL is no array of booleans.
        Ok(answers
            .as_boolean_opt()
            .map_or_else(|| BooleanBuffer::new_unset(answers.len()), is_true))
    }
}

fn call(
    name: &'static str,
    result: Field,
    arguments: Vec<Expr>,
    body: impl Fn(&[ArrayRef]) -> Result<ArrayRef> + Send + Sync + 'static,
) -> Expr {
    let signature = Signature::variadic_any(Volatility::Immutable);
    let function = Closure { name, signature, result: Arc::new(result), body: Box::new(body) };
    ScalarUDF::from(function).call(arguments)
}

type Body = dyn Fn(&[ArrayRef]) -> Result<ArrayRef> + Send + Sync;

/// A function that equals only itself.
struct Closure {
    name: &'static str,
    signature: Signature,
    result: FieldRef,
    body: Box<Body>,
}

impl fmt::Debug for Closure {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str(self.name)
    }
}

impl PartialEq for Closure {
    fn eq(&self, other: &Self) -> bool {
        Arc::ptr_eq(&self.result, &other.result)
    }
}

impl Eq for Closure {}

impl Hash for Closure {
    fn hash<H: Hasher>(&self, state: &mut H) {
        self.name.hash(state);
    }
}

impl ScalarUDFImpl for Closure {
    fn name(&self) -> &str {
        self.name
    }

    fn signature(&self) -> &Signature {
        &self.signature
    }

    fn return_type(&self, _: &[DataType]) -> Result<DataType> {
        Ok(self.result.data_type().clone())
    }

    fn return_field_from_args(&self, _: ReturnFieldArgs) -> Result<FieldRef> {
        Ok(Arc::clone(&self.result))
    }

    fn invoke_with_args(&self, call: ScalarFunctionArgs) -> Result<ColumnarValue> {
        let columns = call.args.iter().map(|it| it.to_array(call.number_rows));
        Ok(ColumnarValue::Array((self.body)(&columns.try_collect::<_, Vec<_>, _>()?)?))
    }
}
