//! Makes a file's filter from its rows.

use std::iter::zip;
use std::sync::Arc;

use arrow::array::{AsArray, RecordBatch};
use arrow::datatypes::{Field, Schema, SchemaRef};
use foldhash::HashSet;
use rebundle_model::BlockRange;
use rebundle_model::table::SourceFile;

use super::keys::Kind;
use super::{DIRECTORY, Directory, PAGE_STARTS, cut_by, name, seal, to_bytes};
use crate::read::page_starts;
use crate::types::scan_type;
use crate::{Error, Footer, Input, Scan, ScanOptions};

/// Of one column in one row group. With more it would match most lists, and cost too much to fetch.
const MAX_KEYS: usize = 1 << 18;
/// Of one file. A filter is held whole, by a process whose death would refuse the file's import.
const MAX_FILE_KEYS: usize = 1 << 22;
/// So many are kept even beyond that. They take about as much memory as their column's part of the footer.
const FEW_KEYS: usize = 256;

pub struct FilterBuilder {
    block_column: String,
    columns: SchemaRef,
    /// For each column, the keys of the open row group, unless they cannot be told.
    open: Vec<(Kind, Option<Keys>)>,
    /// The rows that each open or later row group has left, the open one last.
    left: Vec<usize>,
    /// Those of every row group, if its statistics have them.
    blocks: Vec<Option<BlockRange>>,
    /// The keys of the row groups that have been seen whole.
    sections: Vec<Vec<u32>>,
    kept_keys: usize,
}

/// For each row group, the part of its section that has its [page starts](page_starts).
pub struct PageStarts(Vec<Vec<u32>>);

impl PageStarts {
    /// Reads the pages of any large row group.
    pub async fn find(input: &Input, footer: &Footer) -> Result<Self, Error> {
        let mut groups = Vec::new();
        for group in 0..footer.metadata().num_row_groups() {
            let leaves = page_starts::find(input, footer, group).await?.into_iter();
            let tagged = leaves.flat_map(|(leaf, words)| {
                [PAGE_STARTS + leaf as u32, words.len() as u32].into_iter().chain(words)
            });
            groups.push(tagged.collect());
        }
        Ok(Self(groups))
    }
}

#[derive(Default)]
struct Keys {
    distinct: HashSet<u32>,
    has_other_widths: bool,
}

impl FilterBuilder {
    /// Whether a table with this column gains by filters.
    pub fn takes(column: &Field) -> bool {
        Kind::of(column).is_some()
    }

    /// Takes the footer with the file's projection. The bytes of `reversed` columns are not those that SQL sees.
    pub fn new(footer: &Footer, block_column: &str, reversed: &[String]) -> Self {
        let fields = footer.schema().fields().iter().filter(|it| !reversed.contains(it.name()));
        let fields = fields.map(|it| Field::new(it.name(), scan_type(it.data_type()), true));
        let (open, fields): (_, Vec<_>) =
            fields.filter_map(|it| Some(((Kind::of(&it)?, Some(Keys::default())), it))).unzip();
        let groups = footer.metadata().row_groups();
        let mut builder = Self {
            block_column: block_column.to_owned(),
            columns: Arc::new(Schema::new(fields)),
            open,
            left: groups.iter().rev().map(|it| it.num_rows() as usize).collect(),
            blocks: (0..groups.len()).map(|at| footer.group_bounds(at, block_column)).collect(),
            sections: Vec::new(),
            kept_keys: 0,
        };
        builder.close_full_groups();
        builder
    }

    /// Those that it takes keys from, as they are to be scanned.
    pub fn columns(&self) -> &Schema {
        &self.columns
    }

    /// Reads its columns, and the pages of any large row group.
    pub async fn read(
        input: Input,
        block_column: &str,
        reversed: &[String],
    ) -> Result<Vec<u8>, Error> {
        let SourceFile { key, bytes, etag, origin, .. } = &input.file;
        let footer = Footer::read(&input.store, key, *bytes, etag).await?;
        let footer = footer.project(key, origin.projection.as_deref())?;
        let (mut builder, file) = (Self::new(&footer, block_column, reversed), input.file.clone());
        let page_starts = PageStarts::find(&input, &footer).await?;
        let mut scan = Scan::start(vec![input], ScanOptions::new(Arc::clone(&builder.columns)));
        while let Some(read) = scan.next().await? {
            builder.add(&read.batch);
        }
        builder
            .finish(&file, page_starts)
            .ok_or_else(|| Error::corrupt(&file.key, "it has fewer rows than its footer says"))
    }

    /// Takes every row of the file, in order. A column that `rows` lack, or have in another type, is left out.
    pub fn add(&mut self, rows: &RecordBatch) {
        let mut done = 0;
        while let Some(wanted) = self.left.last_mut().filter(|_| done < rows.num_rows()) {
            let part = rows.slice(done, (*wanted).min(rows.num_rows() - done));
            (*wanted, done) = (*wanted - part.num_rows(), done + part.num_rows());
            for (field, (kind, keys)) in self.columns.fields().iter().zip(&mut self.open) {
                let column = part.column_by_name(field.name());
                let column = column.filter(|it| it.data_type() == field.data_type());
                *keys = keys.take().zip(column).and_then(|(mut keys, column)| {
                    let values = match column.as_string_view_opt() {
                        Some(text) => text.clone().to_binary_view(),
                        None => column.as_binary_view().clone(),
                    };
                    let add = |value| {
                        keys.has_other_widths |= Kind::has_other_width(value);
                        kind.key(value).map(|key| keys.distinct.extend(key))
                    };
                    values.iter().flatten().try_for_each(add).ok()?;
                    (keys.distinct.len() <= MAX_KEYS).then_some(keys)
                });
            }
            self.close_full_groups();
        }
    }

    fn close_full_groups(&mut self) {
        while self.left.pop_if(|rows| *rows == 0).is_some() {
            let mut section = Vec::new();
            for (kind, keys) in &mut self.open {
                let room = MAX_FILE_KEYS.saturating_sub(self.kept_keys).max(FEW_KEYS);
                let keys = keys.replace(Keys::default()).filter(|it| it.distinct.len() <= room);
                let Some(keys) = keys else { continue };
                self.kept_keys += keys.distinct.len();
                let tag = kind.tag(keys.has_other_widths);
                let mut keys = Vec::from_iter(keys.distinct);
                keys.sort_unstable();
                section.extend([tag, keys.len() as u32].into_iter().chain(keys));
            }
            self.sections.push(section);
        }
    }

    /// Seals it for the `file` as its import lists it. None if it has missed rows.
    pub fn finish(self, file: &SourceFile, PageStarts(starts): PageStarts) -> Option<Vec<u8>> {
        let (name, mut words, mut sections) = (name(file), vec![self.blocks.len() as u32], vec![]);
        for (group, (mut section, starts)) in zip(self.sections, starts).enumerate() {
            section.extend(starts);
            section.push(seal(&section, name, group));
            let BlockRange { start, end } = self.blocks[group].unwrap_or(file.blocks);
            let [a, b, c, d] = [start >> 32, start, end >> 32, end].map(|it| it as u32);
            let entry: Directory = [a, b, c, d, section.len() as u32];
            words.extend(entry);
            sections.push(section);
        }
        words.push(seal(&words, cut_by(name, &self.block_column), DIRECTORY));
        let mut bytes = to_bytes(&words);
        sections.into_iter().for_each(|it| bytes.extend(to_bytes(&it)));
        self.left.is_empty().then_some(bytes)
    }
}
