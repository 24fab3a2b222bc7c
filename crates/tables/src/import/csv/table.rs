//! One CSV file: its header, its values, and the Parquet file that is made of them.

use std::borrow::Cow;
use std::cell::LazyCell;
use std::fs::File;
use std::sync::Arc;

use arrow::array::{RecordBatch, StringArray};
use arrow::datatypes::{DataType, Field, Schema, SchemaRef};
use itertools::Itertools;
use parquet::arrow::ArrowWriter;
use parquet::basic::Compression;
use parquet::file::properties::WriterProperties;
use rebundle_model::Problem;
use rebundle_model::schema::CsvType;
use xxhash_rust::xxh3::Xxh3;

use super::columns::{Choices, Column};
use super::records::{Flaw, Record, Sheet};
use super::spellings::respell;
use super::totals::Totals;
use super::{MAX_SHOWN_CHARS, looks, types};

const BATCH_ROWS: usize = 8192;
const GROUP_ROWS: usize = 128 << 10;
const INDEX: &str = "unnamed";
const NAMING: &str = "the first row must give each column a name of its own, which is no number, \
    time or hex. Add such a row, or rename the column";

pub struct Table<'a> {
    pub name: String,
    text: &'a str,
    sheet: Sheet<'a>,
    /// Whether its first column has values and no name, as pandas and R write their index.
    has_index: bool,
}

fn refusal(name: &str, before: &str, cause: &str, hint: &str) -> Problem {
    let line = 1 + before.matches(['\n', '\r']).count() - before.matches("\r\n").count();
    Problem::invalid(format!("{name}, line {line}: {cause}")).hint(hint)
}

impl<'a> Table<'a> {
    pub fn new(name: &str, bytes: &'a [u8]) -> Result<Self, Problem> {
        let text = bytes.utf8_chunks().next().map_or("", |it| it.valid());
        // UTF-16 without a mark has a zero in every other byte. Some tokens' symbols have zeros too.
        let header = text.split(['\r', '\n']).next().unwrap_or_default();
        if let Some(end) = header.find('\0').or((text.len() < bytes.len()).then_some(text.len())) {
            let hint = "a lookup is Parquet, or uncompressed CSV that is saved as UTF-8. Convert the \
                        file, or leave it out with `--only`";
            return Err(refusal(name, &text[..end], "it is not UTF-8 text", hint));
        }
        let text = text.trim_start_matches('\u{feff}');
        let sheet =
            Sheet::new(text).map_err(|it| refusal(name, &text[..it.at], &it.cause, it.hint))?;
        let is_empty = |field: &Option<Cow<str>>| field.as_deref().is_none_or(str::is_empty);
        let has_index = is_empty(&sheet.header[0])
            && sheet.rows().map_while(Result::ok).any(|(_, row)| !is_empty(&row[0]));
        let table = Self { name: name.to_owned(), text, sheet, has_index };
        match table.flaw_of_header() {
            Some(cause) => Err(Problem::invalid(format!("{name}: {cause}")).hint(NAMING)),
            None => Ok(table),
        }
    }

    /// Each with its place in a row.
    fn columns(&self) -> impl Iterator<Item = (usize, &str)> {
        let names = self.sheet.header.iter().enumerate();
        let named =
            names.filter_map(|(at, name)| Some((at, name.as_deref().filter(|it| !it.is_empty())?)));
        self.has_index.then_some((0, INDEX)).into_iter().chain(named)
    }

    pub fn names(&self) -> impl Iterator<Item = &str> {
        self.columns().map(|(_, name)| name)
    }

    /// As they are written, if it has that column.
    pub fn values(&self, name: &str) -> impl Iterator<Item = Cow<'a, str>> + use<'_, 'a> {
        let place = self.columns().find(|it| it.1 == name).map(|it| it.0).into_iter();
        place.flat_map(|at| {
            self.sheet.rows().map_while(Result::ok).filter_map(move |mut it| it.1[at].take())
        })
    }

    fn flaw_of_header(&self) -> Option<String> {
        let names = || self.names();
        let is_header = LazyCell::new(|| self.shows_its_header());
        let is_value = |name| looks::is_value(name) || types::NULLS.contains(&name) && !*is_header;
        let shown =
            |name: &str, what| Some(format!("the column name `{name:.MAX_SHOWN_CHARS$}` {what}"));
        if names().nth(self.has_index.into()).is_none() {
            Some("its first row has no column names".into())
        } else if let Some(value) = names().find(|it| is_value(it.trim())) {
            Some(format!(
                "its first row seems to have no column names: `{value:.MAX_SHOWN_CHARS$}` is a value"
            ))
        } else if let Some(name) = names().duplicates_by(|it| it.to_lowercase()).next() {
            shown(name, "is there twice")
        } else if let Some(name) = names().find(|it| it.trim() != *it) {
            shown(
                name,
                "has a space around it. Spaces beside a delimiter would be part of each value",
            )
        } else {
            let piped = names().exactly_one().ok().filter(|it| it.contains('|'))?;
            shown(piped, "has a `|`, but only commas, semicolons and tabs divide columns")
        }
    }

    fn refuse(&self, Flaw { at, cause, hint }: Flaw) -> Problem {
        refusal(&self.name, &self.text[..at], &cause, hint)
    }

    /// Gives the values of the columns whose types are `chosen` the spelling that needs no choice.
    fn respell(
        &self,
        chosen: &[(usize, &str, CsvType)],
        (at, row): &mut (usize, Record),
    ) -> Result<(), Problem> {
        for &(column, name, ty) in chosen {
            let Some(text) = row[column].as_mut().filter(|it| !types::is_null(it, &DataType::Null))
            else {
                continue;
            };
            *text = respell(text, ty).map(Cow::Owned).ok_or_else(|| {
                self.refuse(Flaw {
                    at: *at,
                    cause: format!("`{name}` is read as `{ty}`, which `{text:.MAX_SHOWN_CHARS$}` is not"),
                    hint: "mend the value, or give the column another of `--types`. A number is like `-1,234.5`, \
                           and a time like `1/2/2024 3:04 PM`",
                })
            })?;
        }
        Ok(())
    }

    /// Each column that is to be [respelt](Self::respell).
    fn chosen(&self, all: &Choices) -> Vec<(usize, &str, CsvType)> {
        let chosen = self.columns().filter_map(|(at, name)| Some((at, name, *all.get(name)?)));
        chosen.filter(|it| it.2 != CsvType::Text).collect()
    }

    /// Adds its values to `all` the columns of an import.
    pub fn survey(&self, chosen: &Choices, all: &mut Vec<Column>) -> Result<(), Problem> {
        let mut places = vec![None; self.sheet.header.len()];
        for (at, name) in self.columns() {
            places[at] = all.iter().position(|it| it.name == name).or_else(|| {
                all.push(Column { name: name.to_owned(), ..Column::default() });
                Some(all.len() - 1)
            });
        }
        let (mut totals, chosen) = (Totals::new(self.columns()), self.chosen(chosen));
        for row in self.sheet.rows() {
            let mut row = row.map_err(|it| self.refuse(it))?;
            self.respell(&chosen, &mut row)?;
            let (at, row) = row;
            for (column, (value, place)) in row.iter().zip(&places).enumerate() {
                match (value, place) {
                    (Some(value), Some(place)) => {
                        all[*place].shape.add(value);
                        all[*place].looks.add(value);
                    }
                    // A spreadsheet may add columns with neither a name nor values.
                    (Some(value), None) if !value.is_empty() => {
                        let cause = format!("column {} has a value, but no name", column + 1);
                        return Err(self.refuse(Flaw { at, cause, hint: NAMING }));
                    }
                    _ => {}
                }
            }
            totals.add(at, &row).map_err(|it| self.refuse(it))?;
        }
        totals.finish().map_err(|it| self.refuse(it))
    }

    /// Whether a word stands above a number or a time, as no value of that column would.
    fn shows_its_header(&self) -> bool {
        let written = self.columns().skip(self.has_index.into());
        let words = written.filter(|(_, name)| !types::is_null(name, &DataType::Null));
        let words = words.map(|(at, _)| at).collect_vec();
        let mut rows = self.sheet.rows().map_while(Result::ok);
        rows.any(|(_, row)| words.iter().any(|at| row[*at].as_deref().is_some_and(looks::is_value)))
    }

    /// `all` has the types of its columns. Returns a digest of its cells, which no type changes.
    pub fn write(&self, all: &Schema, chosen: &Choices, file: File) -> anyhow::Result<u128> {
        let (mut digest, chosen) = (Xxh3::new(), self.chosen(chosen));
        self.hash(&self.sheet.header, &mut digest);
        let fields = self.columns().map(|(_, name)| all.field_with_name(name).cloned());
        let schema: SchemaRef = Arc::new(Schema::new(fields.collect::<Result<Vec<_>, _>>()?));
        let properties = WriterProperties::builder()
            .set_compression(Compression::ZSTD(Default::default()))
            .set_max_row_group_row_count(Some(GROUP_ROWS));
        let mut writer = ArrowWriter::try_new(file, Arc::clone(&schema), Some(properties.build()))?;
        for rows in &self.sheet.rows().chunks(BATCH_ROWS) {
            let mut rows: Vec<_> = rows.try_collect().map_err(|it| self.refuse(it))?;
            rows.iter().for_each(|(_, row)| self.hash(row, &mut digest));
            rows.iter_mut().try_for_each(|row| self.respell(&chosen, row))?;
            let column = |((column, name), field): ((usize, &str), &Arc<Field>)| {
                let ty = field.data_type();
                let texts = rows.iter().map(|(_, row)| row[column].as_deref());
                let texts: StringArray =
                    texts.map(|text| text.filter(|it| !types::is_null(it, ty))).collect();
                types::convert(&texts, ty).ok_or_else(|| {
                    let is_unfit =
                        |row: &usize| types::convert(&texts.slice(*row, 1), ty).is_none();
                    let row = (0..rows.len()).find(is_unfit).unwrap_or(0);
                    self.refuse(Flaw {
                        at: rows[row].0,
                        cause: format!(
                            "`{name}` is {ty}, which cannot hold `{:.MAX_SHOWN_CHARS$}`",
                            texts.value(row)
                        ),
                        hint: "a lookup's columns keep their types. Mend the value, or import all of the \
                               lookup's rows with `--types COLUMN=text`",
                    })
                })
            };
            let columns = self.columns().zip(schema.fields()).map(column).try_collect()?;
            writer.write(&RecordBatch::try_new(Arc::clone(&schema), columns)?)?;
        }
        writer.close()?;
        Ok(digest.digest128())
    }

    /// No text has the bytes that stand for a null and for a cell's end.
    fn hash(&self, row: &Record, digest: &mut Xxh3) {
        for (at, _) in self.columns() {
            digest.update(row[at].as_deref().map_or(&[0xfe], str::as_bytes));
            digest.update(&[0xff]);
        }
    }
}
