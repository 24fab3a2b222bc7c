//! Probing a [`Side`], as scalar functions. So a join to one is a projection and a filter, which
//! the rest of the engine already splits, routes and shares.

use std::fmt;
use std::hash::{Hash, Hasher};
use std::ops::Range;
use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray, ListArray, StructArray, UInt64Array};
use arrow::buffer::{NullBuffer, OffsetBuffer};
use arrow::compute::take_arrays;
use arrow::datatypes::{DataType, Field, FieldRef, SchemaRef};
use datafusion::error::Result;
use datafusion::execution::memory_pool::{MemoryConsumer, MemoryPool, MemoryReservation};
use datafusion::logical_expr::{
    ColumnarValue, Expr, ReturnFieldArgs, ScalarFunctionArgs, ScalarUDF, ScalarUDFImpl, Signature,
    Volatility, lit,
};
use datafusion::physical_expr::PhysicalExpr;
use itertools::Itertools;
use parking_lot::Mutex;
use rebundle_columnar::is_true;

use super::Sides;
use super::cache::Cache;
use super::side::Side;
use crate::batches::assemble;

/// The function that gives matches. Its first argument is at least the bytes that a row's take.
pub const MATCHES: &str = "matches";
/// Matches of this weight are not worth estimating key by key.
const LIGHT_BYTES: usize = 4 << 10;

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
pub fn matches(
    side: &Arc<Side>,
    keys: Vec<Expr>,
    condition: Option<Condition>,
    all: bool,
    sides: &Sides,
) -> Expr {
    let weight = match side.index.heaviest {
        light @ ..=LIGHT_BYTES => lit(light as u64),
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
    let probe = Probe {
        side: Arc::clone(side),
        condition,
        all,
        cache: Mutex::default(),
        memory: MemoryConsumer::new("a lookup's cache").register(sides.pool()),
        pool: (Arc::clone(sides.pool()), sides.memory()),
    };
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
    cache: Mutex<Option<Cache>>,
    memory: MemoryReservation,
    /// With its limit.
    pool: (Arc<dyn MemoryPool>, usize),
}

impl Probe {
    fn find(&self, keys: &[ArrayRef], others: &[ArrayRef]) -> Result<ArrayRef> {
        // An error may leave it half filled, and then drops it.
        let cache = self.cache.lock().take();
        let mut cache = cache.map_or_else(|| Cache::new(&self.side, keys), Ok)?;
        let mut found = cache.find(&self.side, keys)?;
        let result = match &self.condition {
            None => self.result(&cache, &found, |row| row)?,
            Some(condition) => {
                let passed = condition.narrow(&cache, &mut found, others)?;
                self.result(&cache, &found, |at| passed[at])?
            }
        };
        // The caches of all runs together leave half of the pool to the operators.
        let (pool, limit) = &self.pool;
        self.memory.resize(cache.bytes());
        if cache.bytes() <= limit / 4 && pool.reserved() <= limit / 2 {
            *self.cache.lock() = Some(cache);
        } else {
            self.memory.free();
        }
        Ok(result)
    }

    /// `row` turns what `found` counts into the cache's rows.
    fn result(
        &self,
        cache: &Cache,
        found: &[Range<usize>],
        row: impl Fn(usize) -> usize,
    ) -> Result<ArrayRef> {
        let (fields, has_any) = (self.side.fields.clone(), found.iter().map(|it| !it.is_empty()));
        let nulls = Some(NullBuffer::from_iter(has_any));
        if !self.all {
            let columns = cache.gather(found.iter().map(|it| it.clone().next().map(&row)))?;
            return Ok(Arc::new(StructArray::try_new(fields, columns, nulls)?));
        }
        let columns = cache.gather(found.iter().cloned().flatten().map(|it| Some(row(it))))?;
        let item = Field::new_list_field(DataType::Struct(fields.clone()), true);
        let items = Arc::new(StructArray::try_new(fields, columns, None)?);
        let offsets = OffsetBuffer::from_lengths(found.iter().map(Range::len));
        Ok(Arc::new(ListArray::try_new(item.into(), offsets, items, nulls)?))
    }
}

impl Condition {
    /// Gives the cache's rows in the pairs that pass, and makes `found` count through those.
    fn narrow(
        &self,
        cache: &Cache,
        found: &mut [Range<usize>],
        others: &[ArrayRef],
    ) -> Result<Vec<usize>> {
        let pairs = (0..).zip(&*found).flat_map(|(own, its)| its.clone().map(move |it| (own, it)));
        let (own, theirs): (Vec<u64>, Vec<_>) = pairs.unzip();
        if own.is_empty() {
            found.fill(0..0);
            return Ok(Vec::new());
        }
        let mut columns = take_arrays(others, &UInt64Array::from(own), None)?;
        columns.extend(cache.gather(theirs.iter().copied().map(Some))?);
        let pairs = assemble(&self.input, columns, theirs.len())?;
        let answers = self.test.evaluate(&pairs)?.into_array(theirs.len())?;
        // An untyped NULL is no array of booleans.
        let answers = answers.as_boolean_opt().map(is_true);
        let (mut pairs, mut passed) = (theirs.into_iter().enumerate(), Vec::new());
        for its in found {
            let (start, own) = (passed.len(), pairs.by_ref().take(its.len()));
            let passes = |(pair, _): &(_, _)| answers.as_ref().is_some_and(|it| it.value(*pair));
            passed.extend(own.filter(passes).map(|(_, row)| row));
            *its = start..passed.len();
        }
        Ok(passed)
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
