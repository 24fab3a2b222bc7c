//! Keeps input so that it can be read again: in memory up to a limit, and the rest on scratch disk.

use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use arrow::array::{ArrayRef, RecordBatch, make_array};
use arrow::compute::concat_batches;
use arrow::error::ArrowError;
use arrow::ipc::reader::StreamReader;
use arrow::ipc::writer::StreamWriter;
use datafusion::common::scalar::copy_array_data;
use futures::{StreamExt, TryStreamExt, stream};
use rebundle_columnar::{Scale, unpinned, weight};
use rebundle_columnar::{ScratchFile, ScratchWriter};

use super::gather::Size;
use crate::batches::{BATCH_BYTES, assemble, unpin, visible_bytes};
use crate::{Batches, Fault, Input};

pub struct Spool {
    scratch: Arc<Path>,
    /// The bytes that it and its siblings may yet hold.
    room: Arc<AtomicUsize>,
    held: Vec<RecordBatch>,
    spill: Option<(StreamWriter<ScratchWriter>, ScratchFile)>,
    size: Size,
}

impl Spool {
    pub fn new(scratch: &Path, memory: usize) -> Self {
        Self::with_room(scratch.into(), Arc::new(memory.into()))
    }

    fn with_room(scratch: Arc<Path>, room: Arc<AtomicUsize>) -> Self {
        Self { scratch, room, held: Vec::new(), spill: None, size: Size::default() }
    }

    /// An empty one, which shares this one's memory.
    pub fn sibling(&self) -> Self {
        Self::with_room(Arc::clone(&self.scratch), Arc::clone(&self.room))
    }

    /// An empty one, with one of so many parts of the memory that this one has left.
    pub fn part(&self, of: usize) -> Self {
        Self::new(&self.scratch, self.room.load(Relaxed) / of)
    }

    /// The bytes that it and its siblings may yet hold in memory.
    pub fn room(&self) -> usize {
        self.room.load(Relaxed)
    }

    pub fn size(&self) -> Size {
        self.size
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
        let bytes = visible_bytes(&batch);
        self.size.rows += batch.num_rows() as u64;
        self.size.bytes += bytes;
        if self.spill.is_none() && bytes <= self.room.load(Relaxed) {
            self.room.fetch_sub(bytes, Relaxed);
            self.held.push(batch);
            return Ok(());
        }
        let (writer, _) = match &mut self.spill {
            Some(spill) => spill,
            None => {
                let file = ScratchFile::new_in(&self.scratch).map_err(Fault::scratch)?;
                let writer = file.writer().map_err(Fault::scratch)?;
                let writer = StreamWriter::try_new(writer, batch.schema_ref());
                self.spill.insert((writer.map_err(Fault::scratch)?, file))
            }
        };
        writer.write(&unpin(batch)?).map_err(Fault::scratch)
    }

    /// Every batch costs a function something, however few its rows.
    pub fn join_small_batches(&mut self) -> Result<(), Fault> {
        let mut small = std::mem::take(&mut self.held).into_iter().peekable();
        while let Some(first) = small.next() {
            let (mut bytes, mut some) = (visible_bytes(&first), vec![first]);
            while let Some(next) = small.next_if(|_| bytes < BATCH_BYTES) {
                bytes += visible_bytes(&next);
                some.push(next);
            }
            self.held.push(concat_batches(some[0].schema_ref(), &some)?);
        }
        Ok(())
    }

    /// The file goes when the input and its readers do.
    pub fn finish(self) -> Result<Input, Fault> {
        let held = Input::of(self.held);
        let Some((mut writer, file)) = self.spill else { return Ok(held) };
        writer.finish().and_then(|()| writer.flush()).map_err(Fault::scratch)?;
        Ok(Input::new(move || held.open().chain(read(&file)).boxed()))
    }
}

fn read(file: &ScratchFile) -> Batches {
    match file.reader().map_err(Into::into).and_then(|file| StreamReader::try_new(file, None)) {
        Ok(reader) => stream::iter(reader).map(|it| apart(&it?)).map_err(Fault::scratch).boxed(),
        Err(error) => stream::iter([Err(Fault::scratch(error))]).boxed(),
    }
}

/// All columns of a batch are read into one buffer. A narrow one must not keep that alive.
fn apart(batch: &RecordBatch) -> Result<RecordBatch, ArrowError> {
    let (rows, narrow) = (batch.num_rows(), visible_bytes(batch) / 2);
    let column = |it: &ArrayRef| match weight(std::slice::from_ref(it), 0..rows, Scale::Memory) {
        bytes if bytes < narrow => unpinned(&make_array(copy_array_data(&it.to_data()))),
        _ => Arc::clone(it),
    };
    assemble(batch.schema_ref(), batch.columns().iter().map(column).collect(), rows)
}

#[cfg(test)]
mod tests {
    use arrow::array::{BinaryViewArray, Int64Array, ListArray, StructArray};
    use arrow::buffer::OffsetBuffer;
    use arrow::datatypes::{DataType, Field};

    use super::*;

    #[tokio::test]
    async fn nested_views_take_no_more_of_their_pages_to_disk_than_they_show() {
        let topics = BinaryViewArray::from_iter_values((0..30_000).map(|at| [at as u8; 32]));
        let item = Arc::new(Field::new_list_field(DataType::BinaryView, true));
        let offsets = OffsetBuffer::from_repeated_length(3, 10_000);
        let lists = ListArray::new(item, offsets, Arc::new(topics), None);
        let logs = StructArray::try_from(vec![("topics", Arc::new(lists) as _)]).unwrap();
        let few = RecordBatch::try_from_iter([("log", Arc::new(logs) as _)]).unwrap().slice(70, 10);

        let folder = tempfile::tempdir().unwrap();
        let mut spool = Spool::new(folder.path(), 0);
        spool.push(few.clone()).unwrap();
        let input = spool.finish().unwrap();
        assert_eq!(input.open().try_collect::<Vec<_>>().await.unwrap(), [few]);
        let file = folder.path().read_dir().unwrap().next().unwrap().unwrap();
        assert!(file.metadata().unwrap().len() < 10_000);
    }

    #[tokio::test]
    async fn input_that_changed_on_disk_is_a_fault() {
        let damages: [fn(&mut Vec<u8>); 2] =
            [|file| file[5000] ^= 1, |file| file.truncate(file.len() - 8)];
        for damage in damages {
            let folder = tempfile::tempdir().unwrap();
            let mut spool = Spool::new(folder.path(), 0);
            let column = Arc::new(Int64Array::from_iter_values(0..1000));
            spool.push(RecordBatch::try_from_iter([("n", column as _)]).unwrap()).unwrap();
            let input = spool.finish().unwrap();
            assert_eq!(input.open().try_collect::<Vec<_>>().await.unwrap()[0].num_rows(), 1000);

            let path = folder.path().read_dir().unwrap().next().unwrap().unwrap().path();
            let mut file = std::fs::read(&path).unwrap();
            damage(&mut file);
            std::fs::write(path, file).unwrap();
            let fault = input.open().try_collect::<Vec<_>>().await.unwrap_err();
            assert!(fault.to_string().contains("the scratch file"), "{fault}");
        }
    }
}
