//! A query's answer as text. Bytes are written as `0x` and hex digits in every format, and
//! 256-bit numbers in decimal.

use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, MapArray, RecordBatch, StructArray};
use arrow::datatypes::{DataType, Field, FieldRef};
use arrow::error::ArrowError;
use arrow::json::writer::{
    Encoder, EncoderFactory, EncoderOptions, JsonArray, NullableEncoder, make_encoder,
};
use futures::TryStreamExt;
use rebundle_columnar::to_text;
use rebundle_sql::problem;

use super::Answer;

/// The first rows of an answer.
pub struct Preview {
    pub columns: Vec<String>,
    pub rows: Vec<Vec<Option<String>>>,
    pub has_more: bool,
}

impl Answer {
    pub async fn preview(mut self, most_rows: usize) -> anyhow::Result<Preview> {
        let columns =
            self.rows.schema().fields().iter().map(|field| field.name().clone()).collect();
        let mut rows = Vec::new();
        while rows.len() <= most_rows
            && let Some(batch) = self.next().await?
        {
            let wanted = batch.num_rows().min(most_rows + 1 - rows.len());
            let batch = as_text(&batch.slice(0, wanted), |_| true)?;
            let columns = batch.columns().iter().map(|column| column.as_string::<i32>());
            let cells: Vec<Vec<_>> = columns.map(|column| column.iter().collect()).collect();
            let row = |row: usize| cells.iter().map(|cells| cells[row].map(Into::into)).collect();
            rows.extend((0..wanted).map(row));
        }
        let has_more = rows.len() > most_rows;
        rows.truncate(most_rows);
        Ok(Preview { columns, rows, has_more })
    }

    pub async fn write_csv(mut self, mut out: impl std::io::Write) -> anyhow::Result<()> {
        // An answer without rows still has its header.
        let mut next = Some(RecordBatch::new_empty(self.rows.schema()));
        let mut header = true;
        while let Some(batch) = next {
            let mut writer = arrow::csv::WriterBuilder::new().with_header(header).build(Vec::new());
            writer.write(&as_text(&batch, |ty| ty.is_binary() || ty.is_nested())?)?;
            out.write_all(&writer.into_inner())?;
            (next, header) = (self.next().await?, false);
        }
        Ok(())
    }

    /// A list of objects.
    pub async fn write_json(mut self, mut out: impl std::io::Write) -> anyhow::Result<()> {
        let builder = arrow::json::WriterBuilder::new()
            .with_explicit_nulls(true)
            .with_encoder_factory(Arc::new(JsonText));
        let mut writer = builder.build::<_, JsonArray>(Vec::new());
        while let Some(batch) = self.next().await? {
            writer.write(&batch)?;
            out.write_all(&std::mem::take(writer.get_mut()))?;
        }
        writer.finish()?;
        out.write_all(writer.get_ref())?;
        Ok(writeln!(out)?)
    }

    async fn next(&mut self) -> anyhow::Result<Option<RecordBatch>> {
        let batch = self.rows.try_next().await.map_err(problem)?;
        Ok(batch.map(|batch| self.kinds.with_digits(&batch)).transpose().map_err(problem)?)
    }
}

/// Turns the columns of the `chosen` types into text.
fn as_text(batch: &RecordBatch, chosen: fn(&DataType) -> bool) -> Result<RecordBatch, ArrowError> {
    let convert = |column: &ArrayRef| -> Result<ArrayRef, ArrowError> {
        Ok(if chosen(column.data_type()) { Arc::new(to_text(column)?) } else { column.clone() })
    };
    let columns = batch.columns().iter().map(convert).collect::<Result<Vec<_>, _>>()?;
    RecordBatch::try_from_iter(
        batch.schema().fields().iter().map(|field| field.name()).zip(columns),
    )
}

/// Makes text of what JSON lacks, at any depth: bytes, NaN, infinities and keys that are not text.
/// Decimals too, since many readers would round them.
#[derive(Debug)]
struct JsonText;

impl EncoderFactory for JsonText {
    fn make_default_encoder<'a>(
        &self,
        field: &'a FieldRef,
        array: &'a dyn Array,
        options: &'a EncoderOptions,
    ) -> Result<Option<NullableEncoder<'a>>, ArrowError> {
        let rows = match array.data_type() {
            ty if ty.is_binary() || ty.is_decimal() || ty.is_floating() => {
                let encode = |text: &str| {
                    let is_number =
                        ty.is_floating() && text.ends_with(|it: char| it.is_ascii_digit());
                    if is_number { text.into() } else { format!("\"{text}\"").into() }
                };
                to_text(array)?.iter().map(|text| text.map(encode).unwrap_or_default()).collect()
            }
            DataType::Map(..) if !array.as_map().key_type().is_string() => {
                let map = with_text_keys(array.as_map())?;
                let mut encoder = make_encoder(field, &map, options)?;
                let mut rows = vec![Vec::new(); map.len()];
                rows.iter_mut().enumerate().for_each(|(row, out)| encoder.encode(row, out));
                rows
            }
            _ => return Ok(None),
        };
        Ok(Some(NullableEncoder::new(Box::new(Encoded(rows)), array.logical_nulls())))
    }
}

fn with_text_keys(map: &MapArray) -> Result<MapArray, ArrowError> {
    let keys: ArrayRef = Arc::new(to_text(map.keys())?);
    let pairs = StructArray::try_from(vec![("key", keys), ("value", map.values().clone())])?;
    let field = Arc::new(Field::new("entries", pairs.data_type().clone(), false));
    MapArray::try_new(field, map.offsets().clone(), pairs, map.nulls().cloned(), false)
}

/// Each row's JSON.
struct Encoded(Vec<Vec<u8>>);

impl Encoder for Encoded {
    fn encode(&mut self, row: usize, out: &mut Vec<u8>) {
        out.extend(&self.0[row]);
    }
}
