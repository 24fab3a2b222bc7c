//! The two functions that a join to an indexed lookup is made of: one finds rows, one reads them.

use std::hash::{Hash, Hasher};
use std::iter::zip;
use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray, BinaryArray, ListArray, UInt32Array};
use arrow::buffer::{BooleanBuffer, NullBuffer, OffsetBuffer};
use arrow::compute::{cast, take};
use arrow::datatypes::{DataType, Field, FieldRef, SchemaRef};
use datafusion::common::resources_err;
use datafusion::error::Result;
use datafusion::logical_expr::{
    ColumnarValue, Expr, Operator, ReturnFieldArgs, ScalarFunctionArgs, ScalarUDF, ScalarUDFImpl,
    Signature, Volatility,
};
use datafusion::physical_expr::PhysicalExpr;
use rebundle_columnar::is_true;

use crate::batches::assemble;
use crate::lookup::{Keys, Lookup};

/// The pairs of rows that a condition is tested on at once.
const PAIRS_AT_ONCE: usize = 8192;
/// For one batch of input. Their numbers take 64 MiB.
pub const MAX_MATCHES: usize = 16 << 20;

/// Takes the keys, and then what [`Self::choice`] needs. Gives null for a row without a match.
#[derive(Debug)]
pub struct Probe {
    pub lookup: Arc<Lookup>,
    pub keys: Arc<Keys>,
    pub choice: Choice,
    /// It gives a list of all matching rows, and not just one of them.
    pub gives_all: bool,
}

/// Which of the rows with a key match.
#[derive(Debug)]
pub enum Choice {
    All,
    /// The condition's columns are the further arguments, and then `theirs` of the lookup.
    Passing {
        condition: Arc<dyn PhysicalExpr>,
        input: SchemaRef,
        theirs: Vec<usize>,
    },
    /// The nearest one whose order the last argument is `op` to.
    Nearest {
        op: Operator,
        order: Arc<Keys>,
    },
}

/// Takes what a [`Probe`] found.
#[derive(Debug)]
pub struct Fetch {
    pub lookup: Arc<Lookup>,
    pub column: usize,
    pub field: FieldRef,
}

#[derive(Debug)]
enum Job {
    Probe(Probe),
    Fetch(Fetch),
}

/// Equal only to itself.
#[derive(Debug)]
struct LookupFunction {
    job: Job,
    signature: Signature,
}

impl PartialEq for LookupFunction {
    fn eq(&self, other: &Self) -> bool {
        std::ptr::eq(self, other)
    }
}

impl Eq for LookupFunction {}

impl Hash for LookupFunction {
    fn hash<H: Hasher>(&self, state: &mut H) {
        self.name().hash(state);
    }
}

fn call(job: Job, args: Vec<Expr>) -> Expr {
    let signature = Signature::any(args.len(), Volatility::Volatile);
    let signature =
        if args.is_empty() { Signature::nullary(Volatility::Volatile) } else { signature };
    ScalarUDF::from(LookupFunction { job, signature }).call(args)
}

/// Whether `expr` is one of these calls, which take bytes and text in any layout.
pub fn takes_dense(expr: &Expr) -> bool {
    matches!(expr, Expr::ScalarFunction(call) if call.func.inner().is::<LookupFunction>())
}

impl ScalarUDFImpl for LookupFunction {
    fn name(&self) -> &str {
        match self.job {
            Job::Probe(_) => "lookup_probe",
            Job::Fetch(_) => "lookup_fetch",
        }
    }

    fn signature(&self) -> &Signature {
        &self.signature
    }

    fn return_type(&self, _: &[DataType]) -> Result<DataType> {
        Ok(self.field().data_type().clone())
    }

    fn return_field_from_args(&self, _: ReturnFieldArgs) -> Result<FieldRef> {
        Ok(self.field())
    }

    fn invoke_with_args(&self, args: ScalarFunctionArgs) -> Result<ColumnarValue> {
        let columns = args.args.into_iter().map(|arg| arg.into_array(args.number_rows));
        let columns = columns.collect::<Result<Vec<_>>>()?;
        Ok(ColumnarValue::Array(match &self.job {
            Job::Probe(probe) => probe.find(&columns, args.number_rows)?,
            Job::Fetch(fetch) => fetch.lookup.take(fetch.column, columns[0].as_primitive())?,
        }))
    }
}

impl LookupFunction {
    fn field(&self) -> FieldRef {
        match &self.job {
            Job::Fetch(fetch) => Arc::clone(&fetch.field),
            Job::Probe(probe) if probe.gives_all => Arc::new(Field::new_list("rows", row(), true)),
            Job::Probe(_) => row(),
        }
    }
}

fn row() -> FieldRef {
    Arc::new(Field::new_list_field(DataType::UInt32, true))
}

impl Fetch {
    pub fn call(self, row: Expr) -> Expr {
        call(Job::Fetch(self), vec![row])
    }
}

impl Probe {
    pub fn call(self, args: Vec<Expr>) -> Expr {
        call(Job::Probe(self), args)
    }

    fn find(&self, columns: &[ArrayRef], rows: usize) -> Result<ArrayRef> {
        let (keys, rest) = columns.split_at(self.keys.len());
        let mut found = self.lookup.index().find(&self.keys.encode(keys, rows)?);
        let passed;
        match &self.choice {
            Choice::All => {}
            Choice::Nearest { op, order } => {
                self.narrow(&mut found, *op, &order.encode(rest, rows)?)
            }
            Choice::Passing { condition, input, theirs } => {
                let ours = zip(rest, input.fields()).map(|(it, field)| cast(it, field.data_type()));
                let ours = ours.collect::<Result<Vec<_>, _>>()?;
                passed = self.passing(&found, |own: &UInt32Array, their: &UInt32Array| {
                    let ours = ours.iter().map(|column| take(column, own, None));
                    let theirs = theirs.iter().map(|column| self.lookup.take(*column, their));
                    let pairs = ours.chain(theirs).collect::<Result<_, _>>()?;
                    let answers = condition.evaluate(&assemble(input, pairs, own.len())?)?;
                    let answers = cast(&answers.into_array(own.len())?, &DataType::Boolean)?;
                    Ok(is_true(answers.as_boolean()))
                })?;
                let (counts, mut rows) = (&passed.0, &passed.1[..]);
                for (found, count) in zip(&mut found, counts) {
                    (*found, rows) = rows.split_at(*count);
                }
            }
        }
        let matched =
            NullBuffer::new(BooleanBuffer::collect_bool(rows, |at| !found[at].is_empty()));
        let matched = Some(matched).filter(|matched| matched.null_count() > 0);
        if !self.gives_all {
            let first = found.iter().map(|rows| rows.first().copied().unwrap_or(0));
            return Ok(Arc::new(UInt32Array::new(first.collect(), matched)));
        }
        check_matches(found.iter().map(|rows| rows.len()).sum())?;
        let offsets = OffsetBuffer::from_lengths(found.iter().map(|rows| rows.len()));
        let all = Arc::new(UInt32Array::from(found.concat()));
        Ok(Arc::new(ListArray::try_new(row(), offsets, all, matched)?))
    }

    /// Each key's rows are in rising order.
    fn narrow(&self, found: &mut [&[u32]], op: Operator, values: &BinaryArray) {
        for (rows, value) in zip(found, values) {
            let Some(value) = value else {
                *rows = &[];
                continue;
            };
            let cut = rows.partition_point(|row| match op {
                Operator::GtEq | Operator::Lt => self.lookup.order_of(*row) <= value,
                _ => self.lookup.order_of(*row) < value,
            });
            *rows = match op {
                Operator::GtEq | Operator::Gt => &rows[cut.saturating_sub(1)..cut],
                _ => &rows[cut..rows.len().min(cut + 1)],
            };
        }
    }

    /// How many of each row's candidates pass, and all of those end to end.
    fn passing(
        &self,
        candidates: &[&[u32]],
        test: impl Fn(&UInt32Array, &UInt32Array) -> Result<BooleanBuffer>,
    ) -> Result<(Vec<usize>, Vec<u32>)> {
        let (mut counts, mut passed) = (vec![0; candidates.len()], Vec::new());
        let mut pairs = zip(0_u32.., candidates)
            .flat_map(|(own, theirs)| theirs.iter().map(move |their| (own, *their)));
        loop {
            let (own, their): (Vec<_>, Vec<_>) = pairs.by_ref().take(PAIRS_AT_ONCE).unzip();
            if own.is_empty() {
                return Ok((counts, passed));
            }
            let (own, their) = (UInt32Array::from(own), UInt32Array::from(their));
            for pair in test(&own, &their)?.set_indices() {
                let count = &mut counts[own.value(pair) as usize];
                if self.gives_all || *count == 0 {
                    *count += 1;
                    passed.push(their.value(pair));
                }
            }
            check_matches(passed.len())?;
        }
    }
}

fn check_matches(count: usize) -> Result<()> {
    if count > MAX_MATCHES {
        return resources_err!("one batch of rows has over {MAX_MATCHES} matches in a lookup");
    }
    Ok(())
}
