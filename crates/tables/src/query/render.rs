//! A query's answer as text. Bytes are written as `0x` and hex digits in every format.

use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, MapArray, RecordBatch, StringArray, StructArray};
use arrow::datatypes::{DataType, Field, FieldRef, Fields};
use arrow::error::ArrowError;
use arrow::json::writer::{
    Encoder, EncoderFactory, EncoderOptions, JsonArray, NullableEncoder, make_encoder,
};
use futures::TryStreamExt;
use rebundle_columnar::to_text;

use super::{Answer, second_try};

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
            let batch = batch.slice(0, wanted);
            let columns =
                batch.columns().iter().map(|it| to_text(it)).collect::<Result<Vec<_>, _>>()?;
            let cells: Vec<Vec<_>> = columns.iter().map(|column| column.iter().collect()).collect();
            let row = |row: usize| cells.iter().map(|cells| cells[row].map(Into::into)).collect();
            rows.extend((0..wanted).map(row));
        }
        let has_more = rows.len() > most_rows;
        rows.truncate(most_rows);
        Ok(Preview { columns, rows, has_more })
    }

    /// A null is nothing and an empty text is `""`, as in PostgreSQL. Lists, structs and maps are JSON.
    pub async fn write_csv(mut self, mut out: impl std::io::Write) -> anyhow::Result<()> {
        let mut text = String::new();
        csv_line(self.rows.schema().fields().iter().map(|it| Some(it.name().as_str())), &mut text);
        out.write_all(text.as_bytes())?;
        while let Some(batch) = self.next().await? {
            let fields = batch.schema_ref().fields().iter().zip(batch.columns());
            let columns = fields.map(csv_cells).collect::<Result<Vec<_>, _>>()?;
            text.clear();
            for row in 0..batch.num_rows() {
                csv_line(
                    columns.iter().map(|it| it.is_valid(row).then(|| it.value(row))),
                    &mut text,
                );
            }
            out.write_all(text.as_bytes())?;
        }
        Ok(())
    }

    /// A list of objects. A column with the name of an earlier one gets a number after it.
    pub async fn write_json(mut self, mut out: impl std::io::Write) -> anyhow::Result<()> {
        let builder = arrow::json::WriterBuilder::new()
            .with_explicit_nulls(true)
            .with_encoder_factory(Arc::new(JsonText));
        let names = unique_names(self.rows.schema().fields());
        let mut writer = builder.build::<_, JsonArray>(Vec::new());
        while let Some(batch) = self.next().await? {
            writer.write(&RecordBatch::try_from_iter(
                names.iter().zip(batch.columns().iter().cloned()),
            )?)?;
            out.write_all(&std::mem::take(writer.get_mut()))?;
        }
        writer.finish()?;
        out.write_all(writer.get_ref())?;
        Ok(writeln!(out)?)
    }

    pub(super) async fn next(&mut self) -> anyhow::Result<Option<RecordBatch>> {
        Ok(self.rows.try_next().await.map_err(second_try::problem)?)
    }
}

fn csv_cells((field, column): (&FieldRef, &ArrayRef)) -> Result<StringArray, ArrowError> {
    if !column.data_type().is_nested() {
        return to_text(column);
    }
    let options = EncoderOptions::default()
        .with_explicit_nulls(true)
        .with_encoder_factory(Arc::new(JsonText));
    let mut encoder = make_encoder(field, column, &options)?;
    let cell = |row| {
        column.is_valid(row).then(|| {
            let mut json = Vec::new();
            encoder.encode(row, &mut json);
            String::from_utf8(json).expect("JSON is UTF-8")
        })
    };
    Ok((0..column.len()).map(cell).collect())
}

/// The writers of Arrow and of the `csv` crate cannot quote an empty text and leave a null bare.
fn csv_line<'a>(cells: impl Iterator<Item = Option<&'a str>>, out: &mut String) {
    for (at, cell) in cells.enumerate() {
        out.push_str(if at == 0 { "" } else { "," });
        match cell {
            Some(text) if text.is_empty() || text.contains([',', '"', '\r', '\n']) => {
                out.extend(["\"", &text.replace('"', "\"\""), "\""]);
            }
            _ => out.extend(cell),
        }
    }
    out.push('\n');
}

pub(super) fn unique_names(fields: &Fields) -> Vec<String> {
    let mut names = Vec::<String>::new();
    for name in fields.iter().map(|field| field.name()) {
        let mut numbered = (1..).map(|number| format!("{name}_{number}"));
        names.push(match names.contains(name) {
            false => name.clone(),
            true => numbered
                .find(|it| !names.contains(it) && fields.find(it).is_none())
                .expect("the numbers have no end"),
        });
    }
    names
}

/// Makes text of what JSON lacks, at any depth: bytes, NaN, infinities and keys that are not text.
/// Decimals too, since many readers would round them, and times, for which Arrow would write its
/// errors as values.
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
            ty if ty.is_binary() || ty.is_decimal() || ty.is_floating() || ty.is_temporal() => {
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
