//! Turns CSV, as people and spreadsheets save it, into Parquet with the same values.
//!
//! The file is read twice: to choose each column's type from all of its cells, and to convert them.
//! Whatever could be read in two ways is refused, with its line.

mod cell;
mod column;
mod sheet;
#[cfg(test)]
mod tests;

use std::fs::File;
use std::iter::zip;
use std::path::Path;
use std::sync::Arc;

use arrow::array::RecordBatch;
use arrow::datatypes::{Field, Schema};
use csv::StringRecord;
use itertools::Itertools;
use parquet::arrow::ArrowWriter;
use parquet::basic::Compression;
use parquet::file::properties::WriterProperties;
use rebundle_model::Problem;

use self::column::{Census, Reading};
use self::sheet::Sheet;

const BATCH_ROWS: usize = 8192;
const GROUP_ROWS: usize = 16 * BATCH_ROWS;

/// The columns that `text` names stay text, whatever they hold. Gives the lines above the header
/// that it passed over.
pub fn to_parquet(csv: &Path, text: &[String], parquet: File) -> anyhow::Result<u64> {
    let in_file = |problem: Problem| Problem {
        message: format!("{}: {}", csv.display(), problem.message),
        ..problem
    };
    let sheet = Sheet::open(csv).map_err(in_file)?;
    let readings = choose_readings(&sheet, text).map_err(in_file)?;
    let field = |(name, reading): (&String, &Reading)| Field::new(name, reading.data_type(), true);
    let schema = Arc::new(Schema::new(zip(&sheet.names, &readings).map(field).collect_vec()));
    let properties = WriterProperties::builder()
        .set_compression(Compression::ZSTD(Default::default()))
        .set_max_row_group_row_count(Some(GROUP_ROWS));
    let mut writer = ArrowWriter::try_new(parquet, Arc::clone(&schema), Some(properties.build()))?;
    for rows in &sheet.rows().map_err(in_file)?.chunks(BATCH_ROWS) {
        let rows: Vec<StringRecord> = rows.try_collect().map_err(in_file)?;
        let column = |(at, name, reading): (usize, &String, &Reading)| {
            reading.convert(rows.iter().map(|row| sheet.cell(row, at))).map_err(|error| {
                in_file(Problem::invalid(format!("column `{name}`: {error}")).hint(as_text(name)))
            })
        };
        let columns = itertools::izip!(0.., &sheet.names, &readings).map(column);
        writer.write(&RecordBatch::try_new(Arc::clone(&schema), columns.try_collect()?)?)?;
    }
    writer.close()?;
    Ok(sheet.header_line - 1)
}

fn as_text(column: &str) -> String {
    format!("correct it, or pass `--text {column}` to keep the column as text")
}

fn choose_readings(sheet: &Sheet, text: &[String]) -> Result<Vec<Reading>, Problem> {
    let text = text.iter().map(|name| sheet::column_name(name)).collect_vec();
    if let Some(unknown) = text.iter().find(|name| !sheet.names.contains(name)) {
        return Err(Problem::invalid(format!("`--text` names `{unknown}`, which is no column"))
            .hint(format!("the columns are {}", sheet.names.join(", "))));
    }
    let census = |name| (!text.contains(name)).then(Census::default);
    let mut censuses = sheet.names.iter().map(census).collect_vec();
    let mut last = None;
    for row in sheet.rows()? {
        let row = row?;
        for (at, census) in censuses.iter_mut().enumerate() {
            let (Some(census), cell) = (census, sheet.cell(&row, at)) else { continue };
            if sheet.holds_a_row(cell) {
                let (line, name) = (sheet::line(&row), &sheet.names[at]);
                return Err(Problem::invalid(format!(
                    "a quote in line {line} seems not to be closed, as `{name}` takes in the next line"
                ))
                .hint(as_text(name)));
            }
            census.add(cell, sheet::line(&row));
        }
        last = Some(row);
    }
    let last = last.ok_or_else(|| Problem::invalid("it has column names, but no rows"))?;
    let label = sheet.cell(&last, 0).trim_end_matches(':').to_lowercase();
    if censuses[0].is_some() && ["total", "totals", "grand total"].contains(&&*label) {
        let message = format!("line {} is a row of totals", sheet::line(&last));
        return Err(Problem::invalid(message).hint(as_text(&sheet.names[0])));
    }
    let reading = |(name, census): (&String, Option<Census>)| {
        census.map_or(Ok(Reading::Text), |it| it.reading(sheet.separator)).map_err(|misfit| {
            Problem::invalid(format!("column `{name}`, {misfit}")).hint(as_text(name))
        })
    };
    zip(&sheet.names, censuses).map(reading).collect()
}
