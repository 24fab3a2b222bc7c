//! Keeps input so that it can be read again: in memory up to a limit, and the rest on scratch disk.

use std::fs::File;
use std::io::BufWriter;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use arrow::array::RecordBatch;
use arrow::ipc::reader::StreamReader;
use arrow::ipc::writer::StreamWriter;
use futures::{StreamExt, TryStreamExt, stream};
use tempfile::{NamedTempFile, TempPath};

use crate::batches::{unpin, visible_bytes};
use crate::{Batches, Fault, Input};

pub struct Spool {
    scratch: PathBuf,
    memory: usize,
    held: Vec<RecordBatch>,
    spill: Option<(StreamWriter<BufWriter<File>>, TempPath)>,
    bytes: usize,
}

impl Spool {
    pub fn new(scratch: &Path, memory: usize) -> Self {
        Self { scratch: scratch.to_owned(), memory, held: Vec::new(), spill: None, bytes: 0 }
    }

    pub fn bytes(&self) -> usize {
        self.bytes
    }

    pub fn push(&mut self, batch: RecordBatch) -> Result<(), Fault> {
        self.push_adjacent(unpin(batch)?)
    }

    /// For rows that follow the last ones in their file. Together they fill the pages that they
    /// pin, so they are kept without a copy.
    pub fn push_adjacent(&mut self, batch: RecordBatch) -> Result<(), Fault> {
        if batch.num_rows() == 0 {
            return Ok(());
        }
        self.bytes += visible_bytes(&batch);
        if self.bytes <= self.memory {
            self.held.push(batch);
            return Ok(());
        }
        let (writer, _) = match &mut self.spill {
            Some(spill) => spill,
            None => {
                let file = NamedTempFile::new_in(&self.scratch).map_err(Fault::scratch)?;
                let (file, path) = file.into_parts();
                let writer = StreamWriter::try_new_buffered(file, batch.schema_ref());
                self.spill.insert((writer.map_err(Fault::scratch)?, path))
            }
        };
        writer.write(&unpin(batch)?).map_err(Fault::scratch)
    }

    /// The file goes when the input and its readers do.
    pub fn finish(self) -> Result<Input, Fault> {
        let held = Input::of(self.held);
        let Some((mut writer, path)) = self.spill else { return Ok(held) };
        writer.finish().and_then(|()| writer.flush()).map_err(Fault::scratch)?;
        let path = Arc::new(path);
        Ok(Input::new(move || held.open().chain(read(&path)).boxed()))
    }
}

fn read(path: &Path) -> Batches {
    let file = File::open(path).map_err(Into::into);
    match file.and_then(|file| StreamReader::try_new_buffered(file, None)) {
        Ok(reader) => stream::iter(reader).map_err(Fault::scratch).boxed(),
        Err(error) => stream::iter([Err(Fault::scratch(error))]).boxed(),
    }
}
