//! Frames between a slot and a function's process: a kind, a length and that many bytes.
//!
//! They travel on a socket of their own, so nothing that a function prints can get among them.
//! A batch goes by [`Shared`] memory instead if there is room, and its frame only says where.
//! That memory and the socket's buffer are the function's whole credit: once they are full, it
//! waits for the slot to read.
//! What the process sends is untrusted, so its size is bounded and its Arrow data validated.

use std::io::{self, IoSlice};
use std::mem::MaybeUninit;
use std::ops::Range;
use std::os::fd::{AsFd, BorrowedFd};
use std::sync::Arc;

use arrow::array::RecordBatch;
use arrow::buffer::Buffer;
use arrow::error::ArrowError;
use arrow::ipc::reader::StreamDecoder;
use arrow::ipc::writer::StreamEncoder;
use rustix::net::{SendAncillaryBuffer, SendAncillaryMessage, SendFlags};
use tokio::io::{AsyncReadExt, AsyncWriteExt, BufStream};
use tokio::net::UnixStream;

use crate::plain::plain;
use crate::shared::{INPUT_BYTES, Shared};

/// The runner cuts output into slices far below this, unless one row is larger.
const MAX_FRAME_BYTES: u32 = 64 << 20;
/// A function often keeps its last batch or two until it has the next. One that keeps more gets copies.
const MOST_LOANS: usize = 3;
/// Of a shared batch, as Arrow's allocators give.
const ALIGNMENT: usize = 64;

/// The kinds of frame. runner.py has the same list.
pub mod kind {
    /// To a new interpreter: run the start-up hooks, and answer whether it may be a template. The
    /// second time: import pyarrow.
    pub const START: u8 = b'A';
    /// To the process: set the tripwire, and answer with its page.
    pub const TRIPWIRE: u8 = b'T';
    /// To the process: a function's text. It answers with the modules to import for that.
    pub const MODULES: u8 = b'M';
    /// To the process: import these modules. It answers whether it may be a template.
    pub const IMPORT: u8 = b'I';
    /// To the process: fork. The fork waits on this socket for a link and a pipe of its own.
    pub const FORK: u8 = b'K';
    /// To the process: answer, wait for the memory to share, and answer again.
    pub const MEMORY: u8 = b'H';
    /// To the process: the function's text and its sources' names, as JSON.
    pub const LOAD: u8 = b'L';
    /// To the process: call `transform_bundle`. An empty batch of each source follows.
    pub const BUNDLE: u8 = b'W';
    /// Either way: an Arrow IPC stream. Unasked for, it calls `transform` on each of its batches.
    /// One from the process has one batch.
    pub const BATCH: u8 = b'B';
    /// Either way: stands for a batch in shared memory, by two `u32`s: its start and its length.
    pub const SHARED: u8 = b'S';
    /// From the process: nothing refers any more to the shared input with this start, a `u32`.
    pub const VACANT: u8 = b'V';
    /// To the process: the source has no more batches. From it: a request is over,
    /// with the answer as JSON.
    pub const END: u8 = b'E';
    /// From the process: it wants the next batch of the source with this number.
    pub const NEED: u8 = b'N';
    /// From the process: it has taken input or made output that no other frame shows yet.
    pub const PULSE: u8 = b'P';
    /// From the process: the load or the call failed, as JSON.
    pub const FAILED: u8 = b'F';
}

pub struct Link {
    socket: BufStream<UnixStream>,
    /// None until the process is to get rows.
    shared: Option<Arc<Shared>>,
    /// In order. The process reads a shared batch in place, and may keep it for as long as it likes.
    loans: Vec<Range<usize>>,
}

impl Link {
    pub fn new(socket: std::os::unix::net::UnixStream) -> io::Result<Self> {
        socket.set_nonblocking(true)?;
        let socket = BufStream::new(UnixStream::from_std(socket)?);
        Ok(Self { socket, shared: None, loans: Vec::new() })
    }

    /// The process must be waiting for them, or it would take their byte for a frame's.
    pub fn send_files(&self, files: &[BorrowedFd]) -> io::Result<()> {
        send_files(self.socket.get_ref().as_fd(), files)
    }

    pub fn share(&mut self, shared: Arc<Shared>) -> io::Result<()> {
        self.send_files(&[shared.file()])?;
        self.shared = Some(shared);
        Ok(())
    }

    pub async fn send(&mut self, kind: u8, payload: &[u8]) -> io::Result<()> {
        self.write(kind, &[payload]).await
    }

    pub async fn send_batches(&mut self, batches: &[RecordBatch]) -> io::Result<()> {
        let parts = encode(batches).map_err(invalid)?;
        let parts: Vec<_> = parts.iter().map(Buffer::as_slice).collect();
        let length = length_of(&parts);
        let Some((shared, (place, start))) = self.shared.as_ref().zip(self.room_for(length)) else {
            return self.write(kind::BATCH, &parts).await;
        };
        let mut end = start;
        for part in parts {
            shared.write(end, part);
            end += part.len();
        }
        self.loans.insert(place, start..end.next_multiple_of(ALIGNMENT));
        let frame = [start as u32, length as u32].map(u32::to_le_bytes);
        self.send(kind::SHARED, frame.as_flattened()).await
    }

    /// The first gap that is long enough: its place among the loans, and its start.
    fn room_for(&self, length: usize) -> Option<(usize, usize)> {
        let starts = [0].into_iter().chain(self.loans.iter().map(|it| it.end));
        let ends = self.loans.iter().map(|it| it.start).chain([INPUT_BYTES]);
        let (place, (start, _)) =
            starts.zip(ends).enumerate().find(|(_, it)| it.0 + length <= it.1)?;
        (self.loans.len() < MOST_LOANS).then_some((place, start))
    }

    /// Never gives the kinds that are about shared memory.
    pub async fn receive(&mut self) -> io::Result<(u8, Vec<u8>)> {
        loop {
            match self.read().await? {
                (kind::VACANT, start) => {
                    self.loans.retain(|it| start != (it.start as u32).to_le_bytes())
                }
                (kind::SHARED, place) => {
                    let number = |bytes: &[u8; 4]| u32::from_le_bytes(*bytes) as usize;
                    let payload = match (&self.shared, place.as_chunks()) {
                        (Some(shared), ([at, length], [])) => {
                            shared.read(number(at), number(length))
                        }
                        _ => None,
                    };
                    return Ok((kind::BATCH, payload.ok_or_else(|| invalid("no such memory"))?));
                }
                frame => return Ok(frame),
            }
        }
    }

    async fn read(&mut self) -> io::Result<(u8, Vec<u8>)> {
        let (kind, length) = (self.socket.read_u8().await?, self.socket.read_u32_le().await?);
        if length > MAX_FRAME_BYTES {
            let most = bytesize::ByteSize(MAX_FRAME_BYTES.into());
            return Err(invalid(format!("a row of output takes more than {most}")));
        }
        let mut payload = Vec::with_capacity(length as usize);
        let mut rest = (&mut self.socket).take(length.into());
        while rest.limit() > 0 {
            if rest.read_buf(&mut payload).await? == 0 {
                return Err(io::ErrorKind::UnexpectedEof.into());
            }
        }
        Ok((kind, payload))
    }

    async fn write(&mut self, kind: u8, parts: &[&[u8]]) -> io::Result<()> {
        let [a, b, c, d] = u32::try_from(length_of(parts)).map_err(invalid)?.to_le_bytes();
        self.socket.write_all(&[kind, a, b, c, d]).await?;
        for part in parts {
            self.socket.write_all(part).await?;
        }
        self.socket.flush().await
    }
}

/// Sends two at most, with one byte. It does not allocate.
pub fn send_files(socket: BorrowedFd, files: &[BorrowedFd]) -> io::Result<()> {
    let mut room = [MaybeUninit::uninit(); rustix::cmsg_space!(ScmRights(2))];
    let mut attached = SendAncillaryBuffer::new(&mut room);
    if !attached.push(SendAncillaryMessage::ScmRights(files)) {
        return Err(io::ErrorKind::InvalidInput.into());
    }
    rustix::net::sendmsg(socket, &[IoSlice::new(&[0])], &mut attached, SendFlags::NOSIGNAL)?;
    Ok(())
}

fn length_of(parts: &[&[u8]]) -> usize {
    parts.iter().map(|part| part.len()).sum()
}

pub fn invalid(why: impl ToString) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, why.to_string())
}

/// The parts of an IPC stream of at least one batch. Most are the arrays' own buffers.
fn encode(batches: &[RecordBatch]) -> Result<Vec<Buffer>, ArrowError> {
    let batches = batches.iter().map(plain).collect::<Result<Vec<_>, _>>()?;
    let (mut encoder, mut parts) = (StreamEncoder::try_new(batches[0].schema_ref())?, Vec::new());
    for batch in &batches {
        parts.extend(encoder.encode(batch)?);
    }
    parts.extend(encoder.finish()?);
    Ok(parts)
}

pub fn decode(payload: Vec<u8>) -> io::Result<RecordBatch> {
    let batch = StreamDecoder::new().decode(&mut Buffer::from_vec(payload)).map_err(invalid)?;
    batch.ok_or_else(|| invalid("a frame holds no batch"))
}
