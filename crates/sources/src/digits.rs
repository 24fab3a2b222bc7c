//! Finds the columns of text whose digits are decimal.
//!
//! 64 digits alone may as well be a word in bare hex. They are not if their whole column has shorter
//! numbers, and nothing but decimal ones.

use std::collections::{BTreeMap, HashSet};
use std::sync::Arc;

use arrow::array::AsArray;
use arrow::datatypes::{DataType, Field, Schema};
use itertools::Itertools;
use rebundle_columnar::{Input, Scan, ScanOptions};
use rebundle_model::Problem;
use rebundle_model::api::tables::Import;
use rebundle_model::connection::StoreAccess;
use rebundle_model::inspection::Precheck;
use rebundle_model::schema::{ColumnKind, Columns, Digits};
use rebundle_model::table::SourceFile;

use crate::columns::find;
use crate::precheck::{self, identity};
use crate::steps::scanning;
use crate::stores::{inputs, read_problem, unless_unreadable};

/// What is known before any value has been read.
pub fn unread(columns: &Columns) -> Result<Digits, Problem> {
    let schema = rebundle_columnar::scan_schema(columns)?;
    let text = schema.fields().iter().filter(|it| it.data_type().is_string());
    Ok(Digits(text.map(|it| (it.name().clone(), false)).collect()))
}

/// Gives each column of a source's next version the kind that its values show, whatever it claims.
pub async fn mark(
    access: &StoreAccess,
    import: &mut Import,
    previous: Option<&Import>,
    found: Option<&Precheck>,
) -> anyhow::Result<()> {
    let [own, earlier] = import.unshared(previous);
    let earlier: HashSet<_> = earlier.iter().map(identity).collect();
    let new = own.iter().filter(|it| !earlier.contains(&identity(it))).collect_vec();
    let found = match precheck::of(found, new.iter().copied()) {
        Some(found) => found.digits.clone(),
        None => {
            read_new(
                access,
                new.iter().copied().cloned().collect(),
                unread(&Columns::Imported(import.columns.clone()))?,
            )
            .await?
        }
    };

    // While all of the earlier files are kept, what they showed stands.
    let before = previous
        .filter(|_| own.len() - new.len() == earlier.len())
        .map_or(&[][..], |it| &it.columns);
    let was_decimal = |name: &str| find(before, name).is_some_and(|it| it.kind.is_some());
    let (still, open): (BTreeMap<_, _>, _) =
        found.0.into_iter().partition(|(name, _)| was_decimal(name));
    let new: HashSet<_> = new.into_iter().map(identity).collect();
    let is_due = |it: &&SourceFile| !open.is_empty() && !new.contains(&identity(it));
    let kept = import.listing.files.iter().filter(is_due).cloned().collect();
    let found = read(access, kept, Digits(open)).await?;
    for column in &mut import.columns {
        let is_decimal = still.contains_key(&column.name) || found.is_decimal(&column.name);
        column.kind = is_decimal.then_some(ColumnKind::DecimalText);
    }
    Ok(())
}

/// Adds what `files` show to what is `known`. A column is read only until a value rules it out, and a
/// lost or damaged file rules out all.
pub async fn read(
    access: &StoreAccess,
    files: Vec<SourceFile>,
    known: Digits,
) -> anyhow::Result<Digits> {
    let of_file = |input: Input, known: Digits| {
        let access = access.clone();
        async move {
            let read = || of_file(input.clone(), known.clone());
            Ok(unless_unreadable(&access, &input, read).await?.unwrap_or_default())
        }
    };
    read_each(access, files, known, of_file).await
}

/// As [`read`], for the new files of an import, which fails if it cannot read one.
pub(crate) async fn read_new(
    access: &StoreAccess,
    files: Vec<SourceFile>,
    known: Digits,
) -> anyhow::Result<Digits> {
    read_each(access, files, known, |input, known| async { Ok(of_file(input, known).await?) }).await
}

async fn read_each<F: Future<Output = anyhow::Result<Digits>> + Send + 'static>(
    access: &StoreAccess,
    files: Vec<SourceFile>,
    mut known: Digits,
    of_file: impl Fn(Input, Digits) -> F,
) -> anyhow::Result<Digits> {
    let mut files = inputs(access, files.into_iter().filter(|it| it.rows > 0))?.into_iter();
    // The first file rules most columns out.
    let mut at_once = 1;
    while !known.0.is_empty() && files.len() > 0 {
        let of_file = |input| of_file(input, known.clone());
        for found in scanning(files.by_ref().take(at_once).collect(), || (), of_file).await? {
            known.merge(&found);
        }
        at_once *= 8;
    }
    Ok(known)
}

async fn of_file(input: Input, mut known: Digits) -> Result<Digits, Problem> {
    let fields = known.0.keys().map(|name| Field::new(name, DataType::Utf8View, true));
    let mut scan =
        Scan::start(vec![input], ScanOptions::new(Arc::new(Schema::new(fields.collect_vec()))));
    while !known.0.is_empty()
        && let Some(read) = scan.next().await.map_err(read_problem)?
    {
        known.0.retain(|name, has_shorter| {
            let mut texts =
                read.batch[name].as_string_view().iter().flatten().filter(|it| !it.is_empty());
            texts.all(|text| {
                *has_shorter |= text.len() < WORD_DIGITS;
                is_decimal(text)
            })
        });
    }
    Ok(known)
}

const WORD_DIGITS: usize = 64;

/// Whether it is a number, written as no program writes hex.
fn is_decimal(text: &str) -> bool {
    if text.bytes().all(|it| it.is_ascii_digit()) {
        return text == "0" || !text.starts_with('0');
    }
    text.contains(['-', '+', '.']) && text.parse::<f64>().is_ok()
}
