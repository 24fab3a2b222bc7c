//! Reads the text of an import: which columns are hex, and whether those declared decimal are.
//!
//! A mark of hex only makes SQL refuse more, so a column's first values may set it. Being decimal
//! permits a reading, so every value is checked for that.

use std::collections::{HashMap, HashSet};
use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray};
use arrow::datatypes::{DataType, Field, FieldRef, Schema};
use itertools::Itertools;
use rebundle_columnar::{Input, Scan, ScanOptions};
use rebundle_model::Problem;
use rebundle_model::api::tables::Import;
use rebundle_model::connection::StoreAccess;
use rebundle_model::inspection::{CheckDecimals, FileFacts, FileId, NotDecimal};
use rebundle_model::schema::{ColumnKind, Columns, SourceColumn};
use rebundle_model::table::SourceFile;

use crate::columns::find;
use crate::steps::scanning;
use crate::stores::{inputs, read_problem};

const WORD_DIGITS: usize = 64;
/// So many files may be read in vain, after the one that settles a column.
const MOST_AT_ONCE: usize = 256;

/// The files of `import` that the `previous` version lacks.
pub fn new_files(import: &Import, previous: Option<&Import>) -> Vec<SourceFile> {
    let [own, earlier] = import.unshared(previous);
    let earlier: HashSet<_> = earlier.iter().map(SourceFile::id).collect();
    own.iter().filter(|it| !earlier.contains(&it.id())).cloned().collect()
}

/// The names of those that functions get as text.
pub fn text_columns(columns: &[SourceColumn]) -> Result<Vec<String>, Problem> {
    let schema = rebundle_columnar::scan_schema(&Columns::Imported(columns.to_vec()))?;
    let text = schema.fields().iter().filter(|it| it.data_type().is_string());
    Ok(text.map(|it| it.name().clone()).collect())
}

/// For each examined file that has any, the columns in which it has no values.
pub struct Blanks(HashMap<FileId, Vec<String>>);

impl Blanks {
    pub fn of(facts: &[FileFacts]) -> Self {
        let some = facts.iter().filter(|it| !it.blank.is_empty());
        Self(some.map(|it| (it.id.clone(), it.blank.clone())).collect())
    }

    fn cover(&self, file: &SourceFile, columns: &[FieldRef]) -> bool {
        self.0
            .get(&file.id())
            .is_some_and(|blank| columns.iter().all(|it| blank.contains(it.name())))
    }
}

/// Marks the columns of hex in a source's next version, and leaves no other kind that it claims, but the type of
/// a lookup's numbers.
pub async fn mark_hex(
    access: &StoreAccess,
    import: &mut Import,
    previous: Option<&Import>,
    blanks: &Blanks,
) -> anyhow::Result<()> {
    let new = new_files(import, previous);
    let kept = previous.filter(|_| new.len() < import.listing.files.len());
    let is_lookup = import.is_lookup();
    let is_word = |kind: &ColumnKind| matches!(kind, ColumnKind::Uint256 | ColumnKind::Int256);
    for column in &mut import.columns {
        let earlier = kept.and_then(|it| find(&it.columns, &column.name)?.kind);
        let has_bytes = column.ty.parse().is_ok_and(|it: DataType| it.is_binary());
        let declared = column.kind.filter(|it| is_lookup && has_bytes && is_word(it));
        column.kind =
            declared.or(earlier.filter(|it| *it != ColumnKind::DecimalText && !is_word(it)));
    }
    let unmarked = import.columns.iter().filter(|it| it.kind.is_none()).cloned().collect();
    let schema = rebundle_columnar::scan_schema(&Columns::Imported(unmarked))?;
    let mut open = schema.fields().iter().filter(|it| has_text(it)).cloned().collect_vec();
    let mut files = inputs(access, new.into_iter().filter(|it| it.rows > 0))?.into_iter();
    // The first file settles most columns.
    let mut at_once = 1;
    while !open.is_empty() && files.len() > 0 {
        let of_file = |input| first_values(input, open.clone());
        // A column that is null everywhere would have every file read again.
        let telling = files.by_ref().filter(|it| !blanks.cover(&it.file, &open));
        let found = scanning(telling.take(at_once).collect(), || (), of_file).await?;
        for (name, is_hex) in found.into_iter().flatten() {
            open.retain(|it| *it.name() != name);
            for column in import.columns.iter_mut().filter(|it| is_hex && it.name == name) {
                column.kind = Some(ColumnKind::HexText);
            }
        }
        at_once = MOST_AT_ONCE.min(at_once * 8);
    }
    Ok(())
}

fn has_text(field: &Field) -> bool {
    match field.data_type() {
        DataType::List(item) => has_text(item),
        ty => *ty == DataType::Utf8View,
    }
}

/// Those that are not empty, also in lists.
fn texts(column: &ArrayRef) -> impl Iterator<Item = &str> {
    let mut items = column;
    while let Some(list) = items.as_list_opt::<i32>() {
        items = list.values();
    }
    items.as_string_view().iter().flatten().map(str::trim).filter(|it| !it.is_empty())
}

/// Each of the `open` columns that has values here, and whether its first batch of them is mostly hex.
async fn first_values(
    input: Input,
    mut open: Vec<FieldRef>,
) -> anyhow::Result<Vec<(String, bool)>> {
    let mut scan = Scan::start(vec![input], ScanOptions::new(Arc::new(Schema::new(open.clone()))));
    let mut found = Vec::new();
    while !open.is_empty()
        && let Some(read) = scan.next().await.map_err(read_problem)?
    {
        open.retain(|field| {
            let texts = || texts(&read.batch[field.name()]);
            let has_prefix = |text: &&str| matches!(text.get(..2), Some("0x" | "0X" | "\\x"));
            let (all, hex) = (texts().count(), texts().filter(has_prefix).count());
            found.extend((all > 0).then(|| (field.name().clone(), 2 * hex >= all)));
            all == 0
        });
    }
    Ok(found)
}

pub async fn check_decimals(
    access: &StoreAccess,
    CheckDecimals { files, columns }: CheckDecimals,
) -> anyhow::Result<Vec<NotDecimal>> {
    let fields = columns.iter().map(|name| Field::new(name, DataType::Utf8View, true));
    let schema = Arc::new(Schema::new(fields.collect_vec()));
    let of_file = |input| first_other_value(input, Arc::clone(&schema));
    let found = scanning(inputs(access, files)?, || (), of_file).await?;
    Ok(found.into_iter().flatten().take(1).collect())
}

async fn first_other_value(
    input: Input,
    schema: Arc<Schema>,
) -> anyhow::Result<Option<NotDecimal>> {
    let mut scan = Scan::start(vec![input], ScanOptions::new(Arc::clone(&schema)));
    while let Some(read) = scan.next().await.map_err(read_problem)? {
        for column in schema.fields().iter().map(|it| it.name()) {
            if let Some(value) = texts(&read.batch[column]).find(|it| !is_decimal(it)) {
                return Ok(Some(NotDecimal {
                    column: column.clone(),
                    value: format!("{value:.80}"),
                }));
            }
        }
    }
    Ok(None)
}

/// Digits that are padded to a word are hex wherever else they stand.
fn is_decimal(text: &str) -> bool {
    let is_padded = text.starts_with('0') && text.len().is_multiple_of(WORD_DIGITS);
    match text.bytes().all(|it| it.is_ascii_hexdigit()) {
        true if text.len() >= WORD_DIGITS => {
            !is_padded && text.bytes().all(|it| it.is_ascii_digit())
        }
        _ => text.parse::<f64>().is_ok(),
    }
}
