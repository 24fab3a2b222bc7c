//! Turns a lookup's CSV files into Parquet files, which are then imported as any others.

mod numbers;
mod records;
mod totals;
mod types;

use std::cell::LazyCell;
use std::fs::File;
use std::sync::Arc;

use arrow::array::{RecordBatch, StringArray};
use arrow::datatypes::{DataType, Field, Schema, SchemaRef};
use itertools::Itertools;
use object_store::local::LocalFileSystem;
use object_store::path::Path;
use object_store::{ObjectStore, ObjectStoreExt};
use parquet::arrow::ArrowWriter;
use parquet::basic::Compression;
use parquet::file::properties::WriterProperties;
use rebundle_model::Problem;
use rebundle_model::api::tables::Import;
use rebundle_model::schema::{Columns, SourceColumn};
use rebundle_sources::draft::{self, Found};
use xxhash_rust::xxh3::Xxh3;

use self::records::{Flaw, Record, Sheet};
use self::totals::Totals;
use self::types::Guess;
use super::find::is_csv;
use crate::stores::{Buckets, store_problem};

/// They are held in memory.
const MAX_BYTES: u64 = 1 << 30;
const BATCH_ROWS: usize = 8192;
const GROUP_ROWS: usize = 128 << 10;
const MAX_SHOWN_CHARS: usize = 80;
const NAMING: &str = "the first row must give each column a name of its own, which is no number, \
    time or hex. Add such a row, or rename the column";

/// Puts a file in `folder` in the place of each CSV file. Columns keep the types that they have
/// shown in the `previous` version, which loses the others.
pub async fn convert(
    found: &mut [Found],
    access: &dyn Buckets,
    mut previous: Option<&mut Import>,
    is_append: bool,
    folder: &std::path::Path,
) -> anyhow::Result<()> {
    let mut files = Vec::new();
    for file in found {
        if is_csv(file).await? {
            files.push(file);
        }
    }
    if files.iter().map(|it| it.meta.size).sum::<u64>() > MAX_BYTES {
        let message = format!("the CSV is over the limit of {} GiB", MAX_BYTES >> 30);
        return Err(Problem::invalid(message)
            .hint("convert it to Parquet, or append it in parts")
            .into());
    }
    let mut contents = Vec::new();
    for Found { store, meta, .. } in files.iter().map(|it| &**it) {
        let bytes = async { store.get(&meta.location).await?.bytes().await };
        contents.push(bytes.await.map_err(store_problem)?);
    }
    let tables = files.iter().zip(&contents).map(|(file, bytes)| Table::new(&file.name, bytes));
    let tables: Vec<_> = tables.try_collect()?;

    let mut guesses = Vec::new();
    tables.iter().try_for_each(|table| table.guess(&mut guesses))?;
    if let Some(previous) = &mut previous {
        draft::forget_unshown_types(access, previous).await?;
        forget_text_of_nulls(access, previous, &guesses, is_append).await?;
    }
    let earlier = previous.map(|it| it.columns.clone()).unwrap_or_default();
    let earlier = rebundle_columnar::scan_schema(&Columns::Imported(earlier))?;
    tables.iter().try_for_each(|table| table.refuse_recurring_name(&earlier))?;
    let field = |(name, guess): &(String, Guess)| {
        let earlier = earlier.field_with_name(name).ok().map(Field::data_type);
        if matches!(guess, Guess::DecimalCommas) && earlier.is_none_or(DataType::is_null) {
            let message = format!(
                "`{name:.MAX_SHOWN_CHARS$}` has values like `1,5`, which may be numbers or lists"
            );
            let hint = "write a number with a point, as `1.5`, and a list in quotes, as `\"1,5\"`. \
                        If commas divide the columns, a list also needs its column's name in quotes";
            return Err(Problem::invalid(message).hint(hint));
        }
        Ok(Field::new(name, guess.data_type(earlier), true))
    };
    let all = Schema::new(guesses.iter().map(field).collect::<Result<Vec<_>, _>>()?);
    let store: Arc<dyn ObjectStore> = Arc::new(LocalFileSystem::new());
    for (at, (table, file)) in tables.iter().zip(files).enumerate() {
        let path = folder.join(format!("{at}.parquet"));
        let digest = table.write(&all, File::create(&path)?)?;
        let meta = store.head(&Path::from_filesystem_path(path)?).await?;
        *file = Found {
            name: table.name.clone(),
            bucket: None,
            store: Arc::clone(&store),
            meta,
            projection: None,
            csv_digest: Some(format!("{digest:032x}").into()),
        };
    }
    Ok(())
}

/// Lets a column that has had nothing but words such as `NA` take the type of its first numbers or times.
async fn forget_text_of_nulls(
    access: &dyn Buckets,
    Import { columns, listing, .. }: &mut Import,
    guesses: &[(String, Guess)],
    is_append: bool,
) -> Result<(), Problem> {
    let is_typed = |guess: &Guess| {
        matches!(guess, Guess::DecimalCommas)
            || !matches!(guess.data_type(None), DataType::Null | DataType::Utf8)
    };
    let is_null =
        |text: &str| types::is_null(text, &DataType::Null) || numbers::is_not_finite(text);
    for column in columns.iter_mut().filter(|it| it.ty == DataType::Utf8View.to_string()) {
        let name = &column.name;
        if let Some((_, guess)) = guesses.iter().find(|(it, guess)| it == name && is_typed(guess))
            && draft::csvs_have_only(access, &listing.files, name, is_null).await?
        {
            // A decimal comma has a refusal of its own.
            if is_append && !matches!(guess, Guess::DecimalCommas) {
                let message = format!(
                    "`{name:.MAX_SHOWN_CHARS$}` is text, since it has had only values like `NA`, `NaN` or \
                     `\"\"`, so its new numbers or times would be text too"
                );
                let hint = "import the earlier rows and the new ones together, without `--append`";
                return Err(Problem::invalid(message).hint(hint));
            }
            *column = SourceColumn::new(name, DataType::Null.to_string());
        }
    }
    Ok(())
}

struct Table<'a> {
    name: String,
    text: &'a str,
    sheet: Sheet<'a>,
}

fn refusal(name: &str, before: &str, cause: &str, hint: &str) -> Problem {
    let line = 1 + before.matches(['\n', '\r']).count() - before.matches("\r\n").count();
    Problem::invalid(format!("{name}, line {line}: {cause}")).hint(hint)
}

impl<'a> Table<'a> {
    fn new(name: &str, bytes: &'a [u8]) -> Result<Self, Problem> {
        let text = bytes.utf8_chunks().next().map_or("", |it| it.valid());
        // UTF-16 without a mark has a zero in every other byte.
        if let Some(end) = text.find('\0').or((text.len() < bytes.len()).then_some(text.len())) {
            let hint = "a lookup is Parquet, or uncompressed CSV that is saved as UTF-8. Convert the \
                        file, or leave it out with `--only`";
            return Err(refusal(name, &text[..end], "it is not UTF-8 text", hint));
        }
        let text = text.trim_start_matches('\u{feff}');
        let sheet =
            Sheet::new(text).map_err(|it| refusal(name, &text[..it.at], &it.cause, it.hint))?;
        let table = Self { name: name.to_owned(), text, sheet };
        match table.flaw_of_header() {
            Some(cause) => Err(Problem::invalid(format!("{name}: {cause}")).hint(NAMING)),
            None => Ok(table),
        }
    }

    /// Each with its place in a row.
    fn columns(&self) -> impl Iterator<Item = (usize, &str)> {
        let names = self.sheet.header.iter().enumerate();
        names.filter_map(|(at, name)| Some((at, name.as_deref().filter(|it| !it.is_empty())?)))
    }

    fn flaw_of_header(&self) -> Option<String> {
        let names = || self.columns().map(|(_, name)| name);
        let is_header = LazyCell::new(|| self.shows_its_header());
        let is_value = |name| types::is_value(name) || types::NULLS.contains(&name) && !*is_header;
        let shown =
            |name: &str, what| Some(format!("the column name `{name:.MAX_SHOWN_CHARS$}` {what}"));
        if names().next().is_none() {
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

    /// A row of words often shares a category with another row. A first column is left out, since
    /// that of a list of fields may well have its own name.
    fn refuse_recurring_name(&self, earlier: &Schema) -> Result<(), Problem> {
        let is_known = |(_, name)| earlier.field_with_name(name).is_ok();
        if self.columns().any(is_known) || self.shows_its_header() {
            return Ok(());
        }
        let recurring = self.sheet.rows().map_while(Result::ok).find_map(|(_, row)| {
            self.columns().skip(1).find(|(at, name)| row[*at].as_deref() == Some(name))
        });
        let Some((_, name)) = recurring else { return Ok(()) };
        let message = format!(
            "{}: its first row seems to have no column names: `{name:.MAX_SHOWN_CHARS$}` is also a \
             value of its column",
            self.name
        );
        Err(Problem::invalid(message).hint(NAMING))
    }

    fn refuse(&self, Flaw { at, cause, hint }: Flaw) -> Problem {
        refusal(&self.name, &self.text[..at], &cause, hint)
    }

    fn guess(&self, guesses: &mut Vec<(String, Guess)>) -> Result<(), Problem> {
        let mut places = vec![None; self.sheet.header.len()];
        for (at, name) in self.columns() {
            places[at] = guesses.iter().position(|(it, _)| it == name).or_else(|| {
                guesses.push((name.to_owned(), Guess::default()));
                Some(guesses.len() - 1)
            });
        }
        let quotes_show_text = |column: usize| {
            !self.sheet.is_divided_by_commas()
                || self.sheet.header[column].as_ref().is_some_and(|name| name.is_quoted)
        };
        let mut totals = Totals::default();
        for row in self.sheet.rows() {
            let (at, row) = row.map_err(|it| self.refuse(it))?;
            for (column, (value, place)) in row.iter().zip(&places).enumerate() {
                match (value, place) {
                    (Some(value), Some(place)) => {
                        guesses[*place].1.add(value, quotes_show_text(column))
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
        Ok(())
    }

    /// Whether a word stands above a number or a time, as no value of that column would.
    fn shows_its_header(&self) -> bool {
        let words = self.columns().filter(|(_, name)| !types::is_null(name, &DataType::Null));
        let words = words.map(|(at, _)| at).collect_vec();
        let mut rows = self.sheet.rows().map_while(Result::ok);
        rows.any(|(_, row)| words.iter().any(|at| row[*at].as_deref().is_some_and(types::is_value)))
    }

    /// `all` has the types of its columns. Returns a digest of its cells, which no type changes.
    fn write(&self, all: &Schema, file: File) -> anyhow::Result<u128> {
        let mut digest = Xxh3::new();
        self.hash(&self.sheet.header, &mut digest);
        let fields = self.columns().map(|(_, name)| all.field_with_name(name).cloned());
        let schema: SchemaRef = Arc::new(Schema::new(fields.collect::<Result<Vec<_>, _>>()?));
        let properties = WriterProperties::builder()
            .set_compression(Compression::ZSTD(Default::default()))
            .set_max_row_group_row_count(Some(GROUP_ROWS));
        let mut writer = ArrowWriter::try_new(file, Arc::clone(&schema), Some(properties.build()))?;
        for rows in &self.sheet.rows().chunks(BATCH_ROWS) {
            let rows: Vec<_> = rows.try_collect().map_err(|it| self.refuse(it))?;
            rows.iter().for_each(|(_, row)| self.hash(row, &mut digest));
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
                        hint: "a lookup's columns keep their types. Mend the value, or drop the \
                               lookup and import it anew",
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
