//! Refuses columns whose declared types would misread the files' values, or fail on them.

use arrow::datatypes::{DataType, Field};
use itertools::Itertools;
use rebundle_columnar::{Content, LITTLE_ENDIAN, WORD};
use rebundle_model::Problem;
use rebundle_model::api::tables::Import;
use rebundle_model::schema::SourceColumn;

use crate::columns::{self, find, reads_as};
use crate::steps::scanning;
use crate::stores::{footer, read_problem};
use crate::{File, Version, blocks};

pub(crate) async fn check(version: &Version<'_>, previous: Option<&Import>) -> anyhow::Result<()> {
    let before = previous.map_or(&[][..], |previous| &previous.columns);
    for file in version.files {
        let mut undecided = Vec::new();
        for (field, content) in file.contents() {
            let Some(column) = find(version.columns, field.name()) else { continue };
            if !is_decided(file, field, content, column, before)? {
                undecided.push(field.name());
            }
        }
        if !undecided.is_empty() {
            return Err(Problem::invalid(format!(
                "ClickHouse wrote {}, and does not record whether `{}` holds integers, which it \
                 stores backwards, or bytes such as a hash",
                file.name,
                undecided.iter().join("`, `"),
            ))
            .hint(format!(
                "name integers of 128 or 256 bits with `--little-endian {}`, and the others with \
                 `--raw-bytes`",
                undecided.iter().join(","),
            ))
            .into());
        }
    }
    refuse_bytes_as_text(version, before).await?;
    refuse_unreadable(version, before).await
}

/// A column may turn out to be text, but not while it has bytes, though they be valid UTF-8.
async fn refuse_bytes_as_text(
    version: &Version<'_>,
    before: &[SourceColumn],
) -> Result<(), Problem> {
    let (before, declared) = (columns::schema(before)?, columns::schema(version.columns)?);
    for (name, ty) in declared.fields().iter().map(|it| (it.name(), it.data_type())).collect_vec() {
        let was_binary = before.field_with_name(name).is_ok_and(|it| reads_as(it.data_type(), ty));
        if was_binary
            && !ty.is_binary()
            && let Some(file) = with_bytes(version.files, name).await?
        {
            let message = format!("`{name}` is bytes in {}, but text in the new files", file.name);
            return Err(Problem::invalid(message)
                .hint("import the two kinds of file as separate sources, or rewrite one kind"));
        }
    }
    Ok(())
}

/// The first of these files that is kept, and has a value in this column that is no hex text.
pub async fn with_bytes<'a>(files: &'a [File], column: &str) -> Result<Option<&'a File>, Problem> {
    for file in files.iter().filter(|file| file.schema.is_none()).collect_vec() {
        let footer = footer(&file.input).await?;
        if let Ok(field) = footer.schema().field_with_name(column) {
            let content = Content::of(&file.input, &footer, field).await;
            if content.map_err(read_problem)? >= Content::Bytes {
                return Ok(Some(file));
            }
        }
    }
    Ok(None)
}

/// False for one of ClickHouse's columns that may hold integers, and has not been named.
fn is_decided(
    File { name: file, .. }: &File,
    field: &Field,
    content: Content,
    SourceColumn { name, ty, raw_bytes, .. }: &SourceColumn,
    before: &[SourceColumn],
) -> Result<bool, Problem> {
    use DataType::{Decimal256, FixedSizeBinary, Null};
    let refuse = |message: String, hint: String| Err(Problem::invalid(message).hint(hint));
    let stored = field.data_type();
    let is_binary = ty.contains("Binary");
    match (&**ty, stored) {
        (LITTLE_ENDIAN, FixedSizeBinary(16 | 32) | Null) | (WORD, Decimal256(_, 0) | Null) => {
            Ok(true)
        }
        (LITTLE_ENDIAN, _) => refuse(
            format!("`{name}` in {file} is not 16 or 32 fixed bytes"),
            "`--little-endian` takes a plain column of integers; export nested ones as text, with \
             `toString`"
                .into(),
        ),
        (WORD, _) => refuse(
            format!("`{name}` is a decimal of 256 bits in other files, but not in {file}"),
            "import the two kinds of file as separate sources".into(),
        ),
        (_, Decimal256(..)) if content == Content::Word || is_binary => refuse(
            format!(
                "`{name}` in {file} is labelled a decimal, but may hold any integer of 256 bits"
            ),
            format!(
                "pass `--raw-bytes {name}` to read it as a word, such as `uint256_to_text` takes"
            ),
        ),
        _ if content == Content::Word => refuse(
            format!(
                "part of `{name}` in {file} is labelled a decimal, but may hold any integer of 256 bits"
            ),
            "export such nested integers as text".into(),
        ),
        _ if *raw_bytes => Ok(true),
        _ if content == Content::Ambiguous => Ok(false),
        _ if is_binary && content == Content::HexText => refuse(
            format!(
                "`{name}` is hex text in {file}, but would be read as bytes, as in other files"
            ),
            format!(
                "import the two kinds of file as separate sources, or pass `--raw-bytes {name}`"
            ),
        ),
        _ if is_binary && find(before, name).is_some_and(|it| it.ty == LITTLE_ENDIAN) => refuse(
            format!("`{name}` has been little-endian so far, and {file} does not say what it is"),
            format!("pass `--little-endian {name}` if it still is, or else `--raw-bytes {name}`"),
        ),
        _ => Ok(true),
    }
}

/// Whether a value of the one type may not fit the other, which is the nearest to hold both.
fn may_not_fit(stored: &DataType, declared: &DataType) -> bool {
    use DataType::*;
    match (stored, declared) {
        (UInt64, Int64) => true,
        (Decimal128(..), Decimal128(..)) => columns::trades_digits_for_places(stored, declared),
        (Timestamp(a, _), Timestamp(b, _)) => a != b,
        (List(a), List(b)) | (Map(a, _), Map(b, _)) => may_not_fit(a.data_type(), b.data_type()),
        (Struct(a), Struct(b)) => a.iter().any(|field| {
            let other = b.find(field.name());
            other.is_some_and(|(_, other)| may_not_fit(field.data_type(), other.data_type()))
        }),
        _ => false,
    }
}

/// Reads each column whose type is not its file's own, where that can fail.
async fn refuse_unreadable(version: &Version<'_>, before: &[SourceColumn]) -> anyhow::Result<()> {
    let declared = columns::schema(version.columns)?;
    let at_risk = |stored: &[SourceColumn], is_kept: bool| {
        let stored = columns::schema(stored)?;
        let is_at_risk = |(column, field): &(&SourceColumn, &arrow::datatypes::FieldRef)| {
            let Ok(own) = stored.field_with_name(&column.name) else { return false };
            let (own, ty) = (own.data_type(), field.data_type());
            column.name != version.block_column
                && (may_not_fit(own, ty) || is_kept && reads_as(own, ty))
        };
        let columns = version.columns.iter().zip(declared.fields()).filter(is_at_risk);
        Ok::<_, Problem>(columns.map(|(column, _)| column.clone()).collect_vec())
    };
    let (of_kept, mut reads) = (at_risk(before, true)?, Vec::new());
    for files in version.files.chunk_by(|a, b| a.schema == b.schema) {
        let columns = match &files[0].schema {
            Some(schema) => {
                at_risk(&rebundle_columnar::unify([(&*files[0].name, &**schema)])?, false)?
            }
            None => of_kept.clone(),
        };
        if !columns.is_empty() {
            reads.extend(files.iter().map(|file| (file.clone(), columns.clone())));
        }
    }
    let read = |(file, mut columns): (File, Vec<SourceColumn>)| {
        let names = columns.iter().map(|column| &column.name).join("`, `");
        columns.extend(blocks::column(version.columns, version.block_column));
        let block_column = version.block_column.to_owned();
        async move {
            let read = blocks::scan(file.input, columns, &block_column, None, |_, _| Ok(())).await;
            Ok(read.map_err(|problem| match problem.kind {
                rebundle_model::ProblemKind::Invalid => Problem::invalid(format!(
                    "no type holds `{names}` of both {} and the other files: {problem}",
                    file.name
                ))
                .hint("import the two kinds of file as separate sources, or rewrite one kind"),
                _ => problem,
            })?)
        }
    };
    scanning(reads, || (), read).await.map(drop)
}
