//! Tells whether two outputs are the same rows, in any order, without keeping either.

use std::collections::{BTreeMap, BTreeSet};
use std::hash::{DefaultHasher, Hash, Hasher};
use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray, Float32Array, RecordBatch};
use arrow::compute::cast;
use arrow::datatypes::{DataType, FieldRef, Float32Type, Schema};
use arrow::error::ArrowError;
use arrow::util::display::{ArrayFormatter, FormatOptions};
use rebundle_columnar::conform;

/// Some ten times the rounding of one 32-bit float.
const TOLERANCE: f64 = 1e-6;

/// One way in which outputs can differ. Each is judged alone, so that a column of random numbers
/// does not hide a running total beside it.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Aspect {
    RowCount,
    Column(String),
    /// Which values are in a row together.
    Rows,
}

#[derive(Default)]
pub struct Digest {
    hashes: BTreeMap<Aspect, u64>,
    /// For columns of 32-bit floats, which have no spare bits to round away.
    totals: BTreeMap<Aspect, Total>,
}

#[derive(Clone, Copy, Default)]
struct Total {
    sum: f64,
    magnitude: f64,
}

impl Digest {
    /// Values count as they would be `stored`, since a library infers each batch's types anew.
    pub fn add(&mut self, batch: &RecordBatch, stored: &Schema) -> Result<(), ArrowError> {
        let mut rows = vec![0u64; batch.num_rows()];
        let (options, mut text) = (FormatOptions::new().with_null("\0"), String::new());
        for (index, field) in batch.schema_ref().fields().iter().enumerate() {
            let aspect = Aspect::Column(field.name().clone());
            let column = match batch.column(index).as_primitive_opt::<Float32Type>() {
                Some(floats) => self.totals.entry(aspect.clone()).or_default().take_in(floats),
                None => as_stored(batch, index, stored).unwrap_or(batch.column(index).clone()),
            };
            let column = cast(&column, &rounded(column.data_type()))?;
            let values = ArrayFormatter::try_new(&column, &options)?;
            let mut sum = 0u64;
            for (at, row) in rows.iter_mut().enumerate() {
                text.clear();
                values.value(at).write(&mut text)?;
                let cell = hash((field.name(), significant(&text, column.data_type())));
                (sum, *row) = (sum.wrapping_add(cell), row.wrapping_add(cell));
            }
            self.note(aspect, sum);
        }
        self.note(Aspect::RowCount, rows.len() as u64);
        self.note(Aspect::Rows, rows.iter().map(hash).fold(0, u64::wrapping_add));
        Ok(())
    }

    pub fn differences(&self, other: &Self) -> BTreeSet<Aspect> {
        let differs = |aspect: &&Aspect| {
            let total = |digest: &Self| digest.totals.get(aspect).copied().unwrap_or_default();
            let (ours, theirs) = (total(self), total(other));
            self.get(aspect) != other.get(aspect)
                || (ours.sum - theirs.sum).abs() > TOLERANCE * ours.magnitude
        };
        self.hashes.keys().chain(other.hashes.keys()).filter(differs).cloned().collect()
    }

    pub fn rows(&self) -> u64 {
        self.get(&Aspect::RowCount)
    }

    fn get(&self, aspect: &Aspect) -> u64 {
        self.hashes.get(aspect).copied().unwrap_or(0)
    }

    fn note(&mut self, aspect: Aspect, amount: u64) {
        let sum = self.hashes.entry(aspect).or_default();
        *sum = sum.wrapping_add(amount);
    }
}

impl Total {
    /// Adds the finite values, and gives the column with zeros in their place.
    fn take_in(&mut self, floats: &Float32Array) -> ArrayRef {
        // Flattened, so that one huge value does not hide the others.
        let finite = floats.iter().flatten().filter(|value| value.is_finite());
        for value in finite.map(|value| f64::from(value).asinh()) {
            (self.sum, self.magnitude) = (self.sum + value, self.magnitude + value.abs());
        }
        Arc::new(floats.unary::<_, Float32Type>(|it| if it.is_finite() { 0.0 } else { it }))
    }
}

/// `None` if the column does not fit, which is for the run to report.
fn as_stored(batch: &RecordBatch, column: usize, stored: &Schema) -> Option<ArrayRef> {
    let field = stored.field_with_name(batch.schema_ref().field(column).name()).ok()?;
    let alone = Arc::new(Schema::new(vec![field.clone()]));
    Some(conform(&batch.project(&[column]).ok()?, &alone).ok()?.column(0).clone())
}

/// A decimal's scale may be inferred for each batch too, so its last zeros do not count.
fn significant<'a>(text: &'a str, ty: &DataType) -> &'a str {
    match ty.is_decimal() && text.contains('.') {
        true => text.trim_end_matches('0').trim_end_matches('.'),
        false => text,
    }
}

/// Vectorised arithmetic rounds the last bit differently for batches of other lengths.
fn rounded(ty: &DataType) -> DataType {
    let field = |field: &FieldRef| {
        Arc::new(field.as_ref().clone().with_data_type(rounded(field.data_type())))
    };
    match ty {
        DataType::Float64 => DataType::Float32,
        DataType::List(item) => DataType::List(field(item)),
        DataType::LargeList(item) => DataType::LargeList(field(item)),
        DataType::FixedSizeList(item, size) => DataType::FixedSizeList(field(item), *size),
        DataType::Struct(fields) => DataType::Struct(fields.iter().map(field).collect()),
        other => other.clone(),
    }
}

fn hash(value: impl Hash) -> u64 {
    let mut hasher = DefaultHasher::new();
    value.hash(&mut hasher);
    hasher.finish()
}
