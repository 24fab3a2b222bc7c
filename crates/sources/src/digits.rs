//! Finds the columns of text whose digits are decimal, and those whose digits are hex.
//!
//! 64 digits alone may as well be a word in bare hex. They are not if their whole column has shorter
//! numbers, and nothing but decimal ones. Likewise, `12` is not twelve among quantities such as `ff`.

use std::collections::HashSet;
use std::sync::Arc;

use arrow::array::AsArray;
use arrow::datatypes::{DataType, Field, Schema};
use itertools::Itertools;
use rebundle_columnar::{Input, Scan, ScanOptions};
use rebundle_model::Problem;
use rebundle_model::api::tables::Import;
use rebundle_model::connection::StoreAccess;
use rebundle_model::inspection::Precheck;
use rebundle_model::schema::{Base, ColumnKind, Columns, Digits};
use rebundle_model::table::SourceFile;

use crate::columns::find;
use crate::precheck::{self, identity};
use crate::steps::scanning;
use crate::stores::{inputs, read_problem, unless_unreadable};

/// What is known before any value has been read.
pub fn unread(columns: &Columns) -> Result<Digits, Problem> {
    let schema = rebundle_columnar::scan_schema(columns)?;
    let text = schema.fields().iter().filter(|it| it.data_type().is_string());
    Ok(Digits(text.map(|it| (it.name().clone(), Base::Open)).collect()))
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
    let (mut still, mut open) = (Digits::default(), Digits::default());
    for (name, base) in found.0 {
        match find(before, &name).and_then(|it| it.kind) {
            Some(ColumnKind::BareHex) => still.0.insert(name, Base::Hex),
            Some(_) => still.0.insert(name, base.max(Base::Decimal)),
            None => open.0.insert(name, base),
        };
    }
    let new: HashSet<_> = new.into_iter().map(identity).collect();
    let is_due = |it: &&SourceFile| !open.0.is_empty() && !new.contains(&identity(it));
    let kept = import.listing.files.iter().filter(is_due).cloned().collect();
    let found = read_stored(access, kept, open, !before.is_empty()).await?;
    for column in &mut import.columns {
        column.kind = still.kind(&column.name).or(found.kind(&column.name));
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
    read_stored(access, files, known, false).await
}

/// If each column of these files `was_read` and got no kind, they alone cannot make it hex.
async fn read_stored(
    access: &StoreAccess,
    files: Vec<SourceFile>,
    mut known: Digits,
    was_read: bool,
) -> anyhow::Result<Digits> {
    known.0.retain(|_, base| *base != Base::Unclear || !was_read);
    let of_file = |input: Input, known: Digits| {
        let access = access.clone();
        async move {
            let read = || of_file(input.clone(), known.clone(), was_read);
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
    read_each(access, files, known, |input, known| async {
        Ok(of_file(input, known, false).await?)
    })
    .await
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

async fn of_file(input: Input, mut known: Digits, was_read: bool) -> Result<Digits, Problem> {
    let fields = known.0.keys().map(|name| Field::new(name, DataType::Utf8View, true));
    let mut scan =
        Scan::start(vec![input], ScanOptions::new(Arc::new(Schema::new(fields.collect_vec()))));
    while !known.0.is_empty()
        && let Some(read) = scan.next().await.map_err(read_problem)?
    {
        known.0.retain(|name, base| {
            let texts =
                || read.batch[name].as_string_view().iter().flatten().filter(|it| !it.is_empty());
            if texts().all(is_decimal) {
                if texts().any(|it| it.len() < WORD_DIGITS) {
                    *base = Base::Decimal.max(*base);
                }
                return true;
            }
            *base =
                (*base).max(if texts().any(is_hex_quantity) { Base::Hex } else { Base::Unclear });
            (*base != Base::Unclear || !was_read)
                && texts().all(|it| it.bytes().all(|it| it.is_ascii_hexdigit()))
        });
    }
    Ok(known)
}

const WORD_DIGITS: usize = 64;
const ADDRESS_DIGITS: usize = 40;

/// Takes hex digits. An address or a hash may well stand among decimal numbers.
fn is_hex_quantity(digits: &str) -> bool {
    digits.len() < ADDRESS_DIGITS && digits.parse::<f64>().is_err()
}

/// Whether it is a number, written as no program writes hex.
fn is_decimal(text: &str) -> bool {
    if text.bytes().all(|it| it.is_ascii_digit()) {
        return text == "0" || !text.starts_with('0');
    }
    text.contains(['-', '+', '.']) && text.parse::<f64>().is_ok()
}
