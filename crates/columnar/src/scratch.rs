//! Files on scratch disk that give back exactly what was written, or fail.
//!
//! The place, length and CRC of each frame stay in memory. So a file that was changed, cut short or
//! emptied is noticed before any of its bytes are used.

use std::fs::File;
use std::io::{self, Cursor, Read, Write};
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::Arc;

use parking_lot::Mutex;
use tempfile::{NamedTempFile, TempPath};

/// A reader holds one frame, so a merge holds this much of each run, uncounted.
const FRAME_BYTES: usize = 128 << 10;

/// Open only while it is written or read, and removed with its last handle.
#[derive(Clone)]
pub struct ScratchFile(Arc<Shared>);

struct Shared {
    path: TempPath,
    frames: Mutex<Vec<Frame>>,
}

#[derive(Clone, Copy)]
pub struct Frame {
    start: u64,
    len: usize,
    crc: u32,
}

impl ScratchFile {
    pub fn new_in(folder: &Path) -> io::Result<Self> {
        let path = NamedTempFile::new_in(folder)?.into_temp_path();
        Ok(Self(Arc::new(Shared { path, frames: Mutex::default() })))
    }

    /// How many have been written.
    pub fn bytes(&self) -> u64 {
        end(&self.0.frames.lock())
    }

    /// It appends. Readers see only what it has flushed.
    pub fn writer(&self) -> io::Result<ScratchWriter> {
        Ok(ScratchWriter { open: self.open()?, pending: Vec::new() })
    }

    pub fn reader(&self) -> io::Result<ScratchReader> {
        Ok(ScratchReader { open: self.open()?, next: 0, rest: Cursor::default() })
    }

    /// For frames that are read in any order.
    pub fn open(&self) -> io::Result<OpenScratch> {
        let file = File::options().read(true).write(true).open(&self.0.path)?;
        Ok(OpenScratch { file, shared: Arc::clone(&self.0) })
    }
}

fn end(frames: &[Frame]) -> u64 {
    frames.last().map_or(0, |last| last.start + last.len as u64)
}

pub struct OpenScratch {
    file: File,
    shared: Arc<Shared>,
}

impl OpenScratch {
    pub fn append(&self, bytes: &[u8]) -> io::Result<Frame> {
        let mut frames = self.shared.frames.lock();
        let frame = Frame { start: end(&frames), len: bytes.len(), crc: crc32fast::hash(bytes) };
        self.file.write_all_at(bytes, frame.start)?;
        frames.push(frame);
        Ok(frame)
    }

    pub fn read(&self, frame: Frame) -> io::Result<Vec<u8>> {
        let mut bytes = vec![0; frame.len];
        let fault = match self.file.read_exact_at(&mut bytes, frame.start) {
            Ok(()) if crc32fast::hash(&bytes) == frame.crc => return Ok(bytes),
            Ok(()) => "fails its checksum",
            // Arrow would take this kind of error for the end of the rows.
            Err(error) if error.kind() == io::ErrorKind::UnexpectedEof => "is cut short",
            Err(error) => return Err(error),
        };
        let message = format!("the scratch file {} {fault}", self.shared.path.display());
        Err(io::Error::new(io::ErrorKind::InvalidData, message))
    }
}

pub struct ScratchWriter {
    open: OpenScratch,
    pending: Vec<u8>,
}

impl Write for ScratchWriter {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        if self.pending.len() + bytes.len() > FRAME_BYTES {
            self.flush()?;
        }
        match bytes.get(..FRAME_BYTES) {
            Some(whole) => self.open.append(whole).map(|frame| frame.len),
            None => self.pending.write(bytes),
        }
    }

    fn flush(&mut self) -> io::Result<()> {
        if !self.pending.is_empty() {
            self.open.append(&self.pending)?;
            self.pending.clear();
        }
        Ok(())
    }
}

pub struct ScratchReader {
    open: OpenScratch,
    next: usize,
    rest: Cursor<Vec<u8>>,
}

impl ScratchReader {
    /// The next bytes without a copy, in place of [`Read`].
    pub fn next_frame(&mut self) -> io::Result<Option<Vec<u8>>> {
        let frame = self.open.shared.frames.lock().get(self.next).copied();
        let bytes = frame.map(|frame| self.open.read(frame)).transpose()?;
        self.next += usize::from(bytes.is_some());
        Ok(bytes)
    }
}

impl Read for ScratchReader {
    fn read(&mut self, out: &mut [u8]) -> io::Result<usize> {
        if self.rest.position() == self.rest.get_ref().len() as u64 {
            self.rest = Cursor::new(self.next_frame()?.unwrap_or_default());
        }
        self.rest.read(out)
    }
}
