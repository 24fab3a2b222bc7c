//! Gives each column of an import's CSV files its type, or asks for `--types` where the values leave it open.

use std::borrow::Cow;
use std::collections::BTreeMap;

use arrow::array::StringArray;
use arrow::datatypes::{DataType, Field, Schema};
use itertools::Itertools;
use rebundle_model::api::tables::Import;
use rebundle_model::schema::{Columns, CsvType, SourceColumn};
use rebundle_model::{Problem, TableName};
use rebundle_sources::draft;

use super::MAX_SHOWN_CHARS;
use super::looks::Looks;
use super::spellings::respell;
use super::table::Table;
use super::types::{Shape, convert, is_null};
use crate::import::{ImportOptions, quoted};
use crate::stores::Buckets;

/// Those that read a value as something else than text.
const FIGURES: [CsvType; 3] = [CsvType::Number, CsvType::Mdy, CsvType::Dmy];

const ALL_ROWS: &str = "import the earlier rows and the new ones together, without `--append`";

/// By the column's name.
pub type Choices = BTreeMap<String, CsvType>;

/// What the files have under one name.
#[derive(Default)]
pub struct Column {
    pub name: String,
    pub shape: Shape,
    pub looks: Looks,
}

/// One import of CSV files.
pub struct Typing<'a> {
    pub name: &'a TableName,
    pub options: &'a ImportOptions,
    pub access: &'a dyn Buckets,
    pub tables: &'a [Table<'a>],
}

impl Typing<'_> {
    /// Columns keep the types that they have shown in the `previous` version, which loses the others.
    pub async fn schema(
        &self,
        chosen: &Choices,
        mut previous: Option<&mut Import>,
    ) -> Result<Schema, Problem> {
        let mut columns = Vec::new();
        self.tables.iter().try_for_each(|it| it.survey(chosen, &mut columns))?;
        let names = || columns.iter().map(|it| it.name.clone());
        if let Some(unknown) = self.options.types.keys().find(|it| !names().contains(*it)) {
            let message = format!("no CSV file has the column `{unknown}`, which `--types` names");
            return Err(Problem::invalid(message).suggest(unknown, names()));
        }
        let known =
            previous.iter().flat_map(|it| &it.columns).map(|it| &it.name).chain(chosen.keys());
        let shown = columns.iter().filter(|it| it.looks.show_a_header()).map(|it| &it.name);
        self.refuse_unsure_header(&known.chain(shown).collect_vec())?;

        let mut open = Vec::new();
        if let Some(previous) = &mut previous {
            draft::forget_unshown_types(self.access, previous).await?;
        }
        for column in &columns {
            let choice = chosen.get(&column.name).copied();
            let is_open = match previous.as_deref_mut() {
                Some(previous) => self.meet(column, choice, previous).await?,
                None => None,
            };
            let is_text = column.shape.data_type(None, None) == DataType::Utf8;
            if choice.is_none() && is_open.unwrap_or(is_text && column.looks.are_figures()) {
                open.push(&*column.name);
            }
        }
        let earlier = previous.map(|it| it.columns.clone()).unwrap_or_default();
        let earlier = rebundle_columnar::scan_schema(&Columns::Imported(earlier))?;
        let is_fixed = |name: &str| {
            self.options.draft.flags.append
                && earlier.field_with_name(name).is_ok_and(|it| !it.data_type().is_null())
        };
        self.refuse_open(&open, is_fixed)?;
        let field = |Column { name, shape, .. }: &Column| {
            let earlier = earlier.field_with_name(name).ok().map(Field::data_type);
            Field::new(name, shape.data_type(earlier, chosen.get(name).copied()), true)
        };
        Ok(Schema::new(columns.iter().map(field).collect_vec()))
    }

    /// Takes from the `previous` version a type that the `column` is not to keep. If it keeps one, says whether
    /// that is text which mostly looks like figures.
    async fn meet(
        &self,
        Column { name, looks, .. }: &Column,
        choice: Option<CsvType>,
        Import { columns, listing, .. }: &mut Import,
    ) -> Result<Option<bool>, Problem> {
        let Some(earlier) = columns.iter_mut().find(|it| it.name == *name) else { return Ok(None) };
        let (ty, is_append) =
            (earlier.ty.parse().unwrap_or(DataType::Binary), self.options.draft.flags.append);
        if let Some((was, is)) = earlier.csv_type.zip(choice)
            && is_append
            && matches!((was, is), (CsvType::Mdy, CsvType::Dmy) | (CsvType::Dmy, CsvType::Mdy))
        {
            let message = format!(
                "`{name:.MAX_SHOWN_CHARS$}` has been read as `{was}`, and an append would leave the earlier rows so"
            );
            return Err(Problem::invalid(message).hint(ALL_ROWS));
        }
        let is_kept = match choice {
            _ if ty.is_null() => return Ok(None),
            Some(CsvType::Text) => ty.is_string(),
            Some(CsvType::Number) => ty.is_numeric(),
            Some(CsvType::Mdy | CsvType::Dmy) => ty.is_temporal(),
            // Parquet says what its columns are.
            None if !ty.is_string()
                || !looks.are_figures()
                || listing.files.iter().any(|it| it.origin.csv_digest.is_none()) =>
            {
                true
            }
            None => {
                let mut had = Looks::default();
                let is_read =
                    draft::read_texts(self.access, &listing.files, name, |it| had.add(it)).await?;
                if is_append || !is_read || !had.is_empty() {
                    return Ok(Some(!is_append || had.and(*looks).are_figures()));
                }
                // It was text for want of anything but words such as `NA`.
                false
            }
        };
        if is_kept {
            return Ok(Some(false));
        } else if is_append {
            let message = format!(
                "`{name:.MAX_SHOWN_CHARS$}` is {}, and an append cannot change that",
                crate::type_name(earlier)
            );
            return Err(Problem::invalid(message).hint(ALL_ROWS));
        }
        *earlier = SourceColumn::new(name, DataType::Null.to_string());
        Ok(None)
    }

    /// A row of words is a header only if one of them is `confirmed` to name a column.
    fn refuse_unsure_header(&self, confirmed: &[&String]) -> Result<(), Problem> {
        let is_confirmed = |name: &str| confirmed.iter().any(|it| *it == name);
        let unsure = self.tables.iter().find(|table| !table.names().any(is_confirmed));
        let Some(table) = unsure else { return Ok(()) };
        let first = table.names().next().expect("it has a name");
        // As text, a column without values would misorder its first numbers.
        let has_words = |name: &&str| table.values(name).any(|it| !is_null(&it, &DataType::Null));
        let answer = table
            .names()
            .find(has_words)
            .map_or((first, CsvType::Number), |it| (it, CsvType::Text));
        Err(Problem::invalid(format!(
            "{}: nothing shows whether its first row, which begins with `{first:.MAX_SHOWN_CHARS$}`, names \
             the columns or is one of the list",
            table.name
        ))
        .hint(format!(
            "if it names them, run `{}`. Otherwise add a row of names",
            self.command([answer])
        )))
    }

    /// For the columns that would be text, though they mostly look like figures. One that `is_fixed` can only stay so.
    fn refuse_open(&self, names: &[&str], is_fixed: impl Fn(&str) -> bool) -> Result<(), Problem> {
        let (mut causes, mut answers, mut others) = (Vec::new(), Vec::new(), Vec::new());
        for &name in names {
            let values = || {
                let all = self.tables.iter().flat_map(|it| it.values(name));
                all.filter(|it| !is_null(it, &DataType::Null))
            };
            let fits = |ty: &CsvType| can_hold(*ty, values());
            let fitting = FIGURES.into_iter().filter(fits).collect_vec();
            let is_odd = |it: &str| {
                let mut shape = Shape::default();
                shape.add(it);
                shape.data_type(None, None) == DataType::Utf8
            };
            let is_unfit = |it: &str| FIGURES.iter().all(|ty| respell(it, *ty).is_none());
            let odd = values().find(|it| is_unfit(it));
            let odd = odd.or_else(|| values().find_or_first(|it| is_odd(it))).unwrap_or_default();
            causes.push(format!("`{name:.MAX_SHOWN_CHARS$}` (with `{odd:.MAX_SHOWN_CHARS$}`)"));
            let best = fitting.first().filter(|_| !is_fixed(name));
            answers.push((name, best.copied().unwrap_or(CsvType::Text)));
            others.push(match (best, &fitting[..]) {
                (None, []) => "To order a column as numbers or times, first mend the value that is shown",
                (None, _) => "To have numbers or times, import the earlier rows and the new ones together, without `--append`",
                (_, [CsvType::Mdy, CsvType::Dmy]) => "Write `dmy` for `mdy` if the day comes first",
                (_, [CsvType::Number]) => "`number` takes `1,500` for 1500, and `text` keeps values as they are written",
                _ => "`text` keeps values as they are written",
            });
        }
        if causes.is_empty() {
            return Ok(());
        }
        Err(Problem::invalid(format!(
            "{} would be text and be ordered by its letters, though most values look like numbers or times",
            causes.join(" and ")
        ))
        .hint(format!("say what is meant, as in `{}`. {}", self.command(answers), others.iter().unique().join(". "))))
    }

    /// This import's, with these `answers` too.
    fn command<'n>(&self, answers: impl IntoIterator<Item = (&'n str, CsvType)>) -> String {
        let mut all = self.options.types.clone();
        all.extend(answers.into_iter().map(|(name, ty)| (name.to_owned(), ty)));
        let all = all.iter().map(|(name, ty)| format!("{}={ty}", quoted(name))).join(",");
        format!("{} --types {all}", self.options.command(self.name))
    }
}

/// Whether an import would take these `values` under that choice.
fn can_hold<'a>(choice: CsvType, values: impl Iterator<Item = Cow<'a, str>>) -> bool {
    let texts: Option<StringArray> = values.map(|it| respell(&it, choice).map(Some)).collect();
    texts.is_some_and(|texts| {
        let mut shape = Shape::default();
        texts.iter().flatten().for_each(|it| shape.add(it));
        convert(&texts, &shape.data_type(None, Some(choice))).is_some()
    })
}
