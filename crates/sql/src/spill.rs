//! The files that operators spill to. They are checked, and read on the thread that computes.
//!
//! DataFusion's own have no checksum. They are also read through Tokio's blocking pool, which costs
//! two changes of thread and a copy for every piece.

use std::io::{self, Write};
use std::path::PathBuf;
use std::sync::Arc;

use bytes::Bytes;
use datafusion::error::Result;
use datafusion::execution::DiskManager;
use datafusion::execution::disk_manager::DiskManagerBuilder;
use datafusion::execution::spill_file::{SpillFile, SpillWriter, TempFileFactory};
use futures::StreamExt;
use futures::stream::{self, BoxStream};
use rebundle_columnar::{ScratchFile, ScratchWriter};

/// It does not bound their size.
pub fn spill_to(folder: PathBuf) -> DiskManagerBuilder {
    DiskManager::builder().with_temp_file_factory(Arc::new(Folder(folder)))
}

struct Folder(PathBuf);

impl TempFileFactory for Folder {
    fn create_temp_file(&self, _description: &str) -> Result<Arc<dyn SpillFile>> {
        Ok(Arc::new(Spill(ScratchFile::new_in(&self.0)?)))
    }
}

struct Spill(ScratchFile);

impl SpillFile for Spill {
    fn size(&self) -> Option<u64> {
        Some(self.0.bytes())
    }

    fn read_stream(&self) -> Result<BoxStream<'static, Result<Bytes>>> {
        let mut reader = self.0.reader()?;
        let frames = std::iter::from_fn(move || reader.next_frame().transpose());
        Ok(stream::iter(frames.map(|frame| Ok(frame?.into()))).boxed())
    }

    fn open_writer(&self) -> Result<Box<dyn SpillWriter>> {
        Ok(Box::new(Writer(self.0.writer()?)))
    }
}

struct Writer(ScratchWriter);

impl Write for Writer {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.0.write(bytes)
    }

    fn flush(&mut self) -> io::Result<()> {
        self.0.flush()
    }
}

impl SpillWriter for Writer {
    fn finish(&mut self) -> Result<()> {
        Ok(self.flush()?)
    }
}
