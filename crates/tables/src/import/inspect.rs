//! Learns one file's columns, rows and blocks, or names what is wrong with it.

use std::sync::Arc;

use arrow::array::{Array, AsArray, Int64Array};
use arrow::compute::{CastOptions, cast_with_options, max, min};
use arrow::datatypes::{DataType, FieldRef, SchemaRef};
use rebundle_columnar::{Content, Footer, Input, Scan, ScanOptions};
use rebundle_model::schema::Columns;
use rebundle_model::table::SourceFile;
use rebundle_model::{BlockRange, Problem};

use super::find::Found;
use super::names::{self, Named};
use crate::stores::read_problem;

pub struct Inspected {
    pub name: String,
    pub is_local: bool,
    pub schema: SchemaRef,
    /// For each of its columns.
    contents: Vec<Content>,
    /// Its blocks run from the lowest in the file to the highest.
    pub input: Input,
    /// What the name says, if the rows agree.
    pub named: Option<Named>,
    /// The blocks that the file stands for, with rows or not.
    pub covers: Option<BlockRange>,
}

impl Inspected {
    pub fn contents(&self) -> impl Iterator<Item = (&FieldRef, Content)> {
        self.schema.fields().iter().zip(self.contents.iter().copied())
    }

    pub fn has_column(&self, name: &str) -> bool {
        self.schema.column_with_name(name).is_some()
    }
}

pub async fn inspect(found: Found, block_column: String) -> anyhow::Result<Inspected> {
    let Found { name, bucket, store, meta } = found;
    let (key, etag) = (meta.location.to_string(), meta.e_tag.unwrap_or_default());
    // Errors name a file by its key, which for a local file is not how the user knows it.
    let naming = |problem: Problem| Problem {
        message: match problem.message.contains(&key) {
            true => problem.message.replace(&key, &name),
            false => format!("{name}: {}", problem.message),
        },
        hint: problem.hint.or(Some("fix the file or move it away; nothing was imported".into())),
        ..problem
    };
    let footer = Footer::read(&store, &key, meta.size, &etag).await;
    let footer = footer.map_err(read_problem).map_err(naming)?;
    let schema = footer.schema().clone();
    check_block_column(&schema, &block_column).map_err(naming)?;

    let is_local = bucket.is_none();
    let file = SourceFile {
        bucket: bucket.unwrap_or_default(),
        key: key.clone(),
        bytes: meta.size,
        rows: footer.rows(),
        etag,
        blocks: BlockRange { start: 0, end: 0 },
    };
    let mut input = Input { store, file };
    let held = match footer.block_bounds(&block_column) {
        Some(bounds) if !is_local => Some(bounds),
        // A local file is about to be read whole anyway, so damage inside it is found now.
        _ => read_bounds(&input, &schema, &block_column, is_local).await.map_err(naming)?,
    };

    // An end that is a multiple of 1,000 is exclusive, unless a row shows that it is not.
    let agrees = |named: &Named| {
        held.is_none_or(|held| named.blocks.start <= held.start && held.end - 1 <= named.blocks.end)
    };
    let named = names::parse(&name).or_else(|| names::parse(&key)).filter(agrees);
    let covers = match (named, held) {
        (Some(Named { blocks, .. }), Some(held)) => {
            Some(BlockRange { end: blocks.end.max(held.end), ..blocks })
        }
        (named, held) => held.or(named.map(|named| named.blocks)),
    };
    input.file.blocks = held.unwrap_or(input.file.blocks);
    let contents = schema.fields().iter().map(|field| footer.content(field.name())).collect();
    Ok(Inspected { name, is_local, schema, contents, input, named, covers })
}

fn check_block_column(schema: &SchemaRef, column: &str) -> Result<(), Problem> {
    let Ok(field) = schema.field_with_name(column) else {
        let mut names = schema.fields().iter().map(|field| field.name());
        let hint = match names.find(|name| name.to_ascii_lowercase().contains("block")) {
            Some(likely) => format!("name the block column, such as `--block-column {likely}`"),
            None => {
                "name the block column with `--block-column`, or choose files with `--only`".into()
            }
        };
        return Err(Problem::invalid(format!("there is no column `{column}`")).hint(hint));
    };
    let ty = match field.data_type() {
        DataType::Dictionary(_, values) => values,
        ty => ty,
    };
    if ty.is_integer() {
        return Ok(());
    }
    Err(Problem::invalid(format!("the block column `{column}` is {ty}, not an integer"))
        .hint("name another with `--block-column`"))
}

/// A block column's values, all of which fit a target's `long`.
pub fn block_numbers(column: &dyn Array) -> Result<Int64Array, Problem> {
    let exactly = CastOptions { safe: false, ..Default::default() };
    let blocks = cast_with_options(column, &DataType::Int64, &exactly)
        .map_err(|error| Problem::invalid(format!("a block number is too large: {error}")))?;
    let blocks: &Int64Array = blocks.as_primitive();
    if blocks.null_count() > 0 || min(blocks).is_some_and(i64::is_negative) {
        return Err(Problem::invalid("a row's block number is null or negative"));
    }
    Ok(blocks.clone())
}

async fn read_bounds(
    input: &Input,
    schema: &SchemaRef,
    block_column: &str,
    every_column: bool,
) -> Result<Option<BlockRange>, Problem> {
    let columns = rebundle_columnar::unify([(&*input.file.key, &**schema)])?;
    let wanted = columns.into_iter().filter(|column| every_column || column.name == block_column);
    let schema = rebundle_columnar::scan_schema(&Columns::Imported(wanted.collect()))?;
    let input = Input { store: Arc::clone(&input.store), file: input.file.clone() };
    let mut scan = Scan::start(vec![input], ScanOptions::new(schema));
    let mut bounds: Option<BlockRange> = None;
    while let Some(read) = scan.next().await.map_err(read_problem)? {
        let blocks = block_numbers(&read.batch[block_column])?;
        if let Some((lowest, highest)) = min(&blocks).zip(max(&blocks)) {
            let (start, end) = (lowest as u64, highest as u64 + 1);
            let before = bounds.unwrap_or(BlockRange { start, end });
            bounds = Some(BlockRange { start: before.start.min(start), end: before.end.max(end) });
        }
    }
    Ok(bounds)
}
