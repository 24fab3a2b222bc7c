//! Reads a local file with the columns and types that the `parquet` crate gives it, for a copy.
//!
//! Only its pages are opened here, since that crate cannot decompress all that a scan can.

use std::fs::File;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::sync::Arc;

use bytes::Bytes;
use parquet::arrow::arrow_reader::{
    ArrowReaderMetadata, ParquetRecordBatchReader, RowGroups, RowSelection,
};
use parquet::arrow::{ProjectionMask, parquet_to_arrow_field_levels};
use parquet::column::page::{Page, PageIterator, PageMetadata, PageReader};
use parquet::errors::Result;
use parquet::file::metadata::{ColumnChunkMetaData, ParquetMetaData, RowGroupMetaData};

use super::page::{decode, invalid};
use super::pages::MAX_PAGE_BYTES;
use crate::page_header::{PageHeader, PageKind, Unreadable};

const BATCH_ROWS: usize = 1024;
const USUAL_HEADER_BYTES: u64 = 1024;

pub fn rows_as_stored(
    file: File,
    footer: &ArrowReaderMetadata,
    selection: RowSelection,
) -> Result<ParquetRecordBatchReader> {
    let fields = Some(footer.schema().fields());
    let levels =
        parquet_to_arrow_field_levels(footer.parquet_schema(), ProjectionMask::all(), fields)?;
    let groups = Groups { file: Arc::new(file), metadata: footer.metadata() };
    ParquetRecordBatchReader::try_new_with_row_groups(&levels, &groups, BATCH_ROWS, Some(selection))
}

struct Groups<'a> {
    file: Arc<File>,
    metadata: &'a ParquetMetaData,
}

impl RowGroups for Groups<'_> {
    fn num_rows(&self) -> usize {
        self.row_groups().map(|it| it.num_rows() as usize).sum()
    }

    fn column_chunks(&self, column: usize) -> Result<Box<dyn PageIterator>> {
        let chunks = self.row_groups().map(|group| {
            let metadata = group.column(column).clone();
            let (start, length) = metadata.byte_range();
            let values_left = metadata.num_values();
            Chunk { file: self.file.clone(), metadata, left: start..start + length, values_left }
        });
        Ok(Box::new(Chunks(Vec::from_iter(chunks).into_iter())))
    }

    fn row_groups(&self) -> Box<dyn Iterator<Item = &RowGroupMetaData> + '_> {
        Box::new(self.metadata.row_groups().iter())
    }

    fn metadata(&self) -> &ParquetMetaData {
        self.metadata
    }
}

struct Chunks(std::vec::IntoIter<Chunk>);

impl Iterator for Chunks {
    type Item = Result<Box<dyn PageReader>>;

    fn next(&mut self) -> Option<Self::Item> {
        Some(Ok(Box::new(self.0.next()?)))
    }
}

impl PageIterator for Chunks {}

struct Chunk {
    file: Arc<File>,
    metadata: ColumnChunkMetaData,
    left: Range<u64>,
    values_left: i64,
}

impl Chunk {
    fn read(&self, range: Range<u64>) -> Result<Bytes> {
        let mut bytes = vec![0; range.end.saturating_sub(range.start) as usize];
        self.file.read_exact_at(&mut bytes, range.start)?;
        Ok(bytes.into())
    }

    /// The next dictionary, or page with values, and where its body is.
    fn peek(&mut self) -> Result<Option<(PageHeader, Range<u64>)>> {
        let mut wanted = USUAL_HEADER_BYTES;
        while self.values_left > 0 {
            let Range { start, end } = self.left;
            match PageHeader::read(&self.read(start..end.min(start + wanted))?) {
                Ok((header, length)) => {
                    if header.compressed_bytes.max(header.uncompressed_bytes) as usize
                        > MAX_PAGE_BYTES
                    {
                        return Err(invalid("a page is too large"));
                    }
                    let start = start + length as u64;
                    let body = start..start + u64::from(header.compressed_bytes);
                    if header.kind == PageKind::Dictionary
                        || header.kind != PageKind::Index && header.values > 0
                    {
                        return Ok(Some((header, body)));
                    }
                    self.left.start = body.end;
                }
                Err(Unreadable::Short) if start + wanted < end => wanted *= 2,
                Err(_) => return Err(invalid("a page header is damaged")),
            }
        }
        Ok(None)
    }

    fn advance(&mut self) -> Result<Option<(PageHeader, Range<u64>)>> {
        Ok(self.peek()?.inspect(|(header, body)| {
            self.left.start = body.end;
            if header.kind != PageKind::Dictionary {
                self.values_left -= i64::from(header.values);
            }
        }))
    }
}

impl Iterator for Chunk {
    type Item = Result<Page>;

    fn next(&mut self) -> Option<Self::Item> {
        self.get_next_page().transpose()
    }
}

impl PageReader for Chunk {
    fn get_next_page(&mut self) -> Result<Option<Page>> {
        let Some((header, body)) = self.advance()? else { return Ok(None) };
        let (codec, column) = (self.metadata.compression(), self.metadata.column_descr());
        decode(&header, self.read(body)?, codec, column).map(Some)
    }

    fn peek_next_page(&mut self) -> Result<Option<PageMetadata>> {
        Ok(self.peek()?.map(|(header, _)| PageMetadata {
            num_rows: None,
            num_levels: Some(header.values as usize),
            is_dict: header.kind == PageKind::Dictionary,
        }))
    }

    fn skip_next_page(&mut self) -> Result<()> {
        self.advance().map(drop)
    }
}
