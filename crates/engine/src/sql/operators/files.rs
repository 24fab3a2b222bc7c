//! The files that operators spill to. They are read on the thread that computes.
//!
//! DataFusion's own are read through Tokio's blocking pool, which costs two changes of thread and a
//! copy for every piece. The worker bounds their size.

use std::fs::File;
use std::io::{self, BufWriter, Read, Write};
use std::path::PathBuf;
use std::sync::Arc;

use bytes::Bytes;
use datafusion::error::Result;
use datafusion::execution::spill_file::{SpillFile, SpillWriter, TempFileFactory};
use futures::StreamExt;
use futures::stream::{self, BoxStream};
use tempfile::{NamedTempFile, TempPath};

/// A merge holds this much of each run, uncounted.
const READ_BYTES: usize = 128 << 10;

pub struct ScratchFolder(pub PathBuf);

impl TempFileFactory for ScratchFolder {
    fn create_temp_file(&self, _description: &str) -> Result<Arc<dyn SpillFile>> {
        Ok(Arc::new(ScratchFile(NamedTempFile::new_in(&self.0)?.into_temp_path())))
    }
}

/// Open only while it is written or read, and removed when dropped.
struct ScratchFile(TempPath);

impl SpillFile for ScratchFile {
    fn size(&self) -> Option<u64> {
        self.0.metadata().ok().map(|file| file.len())
    }

    fn read_stream(&self) -> Result<BoxStream<'static, Result<Bytes>>> {
        let next = |file: File| async move {
            let mut piece = Vec::with_capacity(READ_BYTES);
            let read = (&file).take(READ_BYTES as u64).read_to_end(&mut piece)?;
            Ok((read > 0).then(|| (piece.into(), file)))
        };
        Ok(stream::try_unfold(File::open(&self.0)?, next).boxed())
    }

    fn open_writer(&self) -> Result<Box<dyn SpillWriter>> {
        Ok(Box::new(Writer(BufWriter::new(File::options().append(true).open(&self.0)?))))
    }
}

struct Writer(BufWriter<File>);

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
