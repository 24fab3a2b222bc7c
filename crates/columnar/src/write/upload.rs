//! Sends one object to the store, from a task of its own. The writer waits only for memory.
//!
//! A small object takes one PUT. A larger one goes in parts of one size, as Cloudflare R2 demands,
//! and is aborted if dropped.
//! Either way it counts only once the store has acknowledged it. A PUT that is late, or whose reply is lost, is made
//! again under a new key. A part or completion whose reply is lost fails the object, and so does a part
//! that cannot be read back.

use std::collections::VecDeque;
use std::sync::Arc;

use bytes::Bytes;
use futures::stream::FuturesUnordered;
use futures::{StreamExt, TryStreamExt, stream};
use object_store::path::Path;
use object_store::{MultipartUpload, ObjectStore, ObjectStoreExt, PutPayload};
use rebundle_model::{Problem, layout};
use tokio::sync::{mpsc, watch};
use tokio::task::JoinHandle;
use tokio_util::sync::{CancellationToken, DropGuard};
use xxhash_rust::xxh3::Xxh3Default;

use crate::io::{Credit, Use};
use crate::{Error, Io, Limits};

/// S3's limit.
const MAX_PARTS: usize = 10_000;
const PROBES_AT_ONCE: usize = 8;

pub(crate) struct Upload {
    store: Arc<dyn ObjectStore>,
    path: Path,
    io: Io,
    /// What has not been handed to the sender.
    unsent: VecDeque<Bytes>,
    unsent_bytes: usize,
    /// For that, and the open row group.
    credit: Credit,
    memory: usize,
    /// Fixed once there is a sender.
    part_bytes: usize,
    sender: Option<Link>,
    bytes: u64,
    checksum: Box<Xxh3Default>,
}

/// The writer's end of a running [`Sender`]. Dropping it abandons the object.
struct Link {
    batches: mpsc::UnboundedSender<Batch>,
    stored_bytes: watch::Receiver<u64>,
    object: JoinHandle<Result<Stored, Error>>,
    _abandon: DropGuard,
}

/// Holds only whole parts, so whatever a sender holds it can get rid of.
struct Batch {
    parts: Vec<Part>,
    /// How long the object is so far, with the rest that waits to fill a part.
    written: u64,
    is_last: bool,
}

struct Part {
    pieces: Vec<Bytes>,
    credit: Credit,
}

struct Stored {
    path: Path,
    etag: String,
}

pub(crate) struct Uploaded {
    pub key: String,
    pub bytes: u64,
    pub checksum: String,
    pub etag: String,
}

impl Upload {
    /// It has a pool of `memory` to itself, unless it is given another.
    pub fn new(store: Arc<dyn ObjectStore>, key: &str, memory: usize) -> Result<Self, Error> {
        let io = Io::default();
        io.set_limits(Limits { total: memory, read_ahead: 0 });
        Ok(Self {
            store,
            path: Path::parse(key).map_err(|error| Error::store(key, error))?,
            unsent: VecDeque::new(),
            unsent_bytes: 0,
            credit: io.credit(Use::Encoding, 0),
            memory,
            part_bytes: io.part_bytes(memory),
            sender: None,
            bytes: 0,
            checksum: Box::default(),
            io,
        })
    }

    pub fn set_io(&mut self, io: Io) {
        (self.credit, self.io) = (io.credit(Use::Encoding, self.credit.bytes()), io);
    }

    /// The offset of the next byte.
    pub fn bytes(&self) -> u64 {
        self.bytes
    }

    pub fn append(&mut self, bytes: Bytes) {
        self.checksum.update(&bytes);
        self.bytes += bytes.len() as u64;
        self.unsent_bytes += bytes.len();
        self.unsent.push_back(bytes);
    }

    /// These wait for enough to follow that they make a part.
    pub fn unsent_bytes(&self) -> usize {
        self.unsent_bytes
    }

    /// Passes on what makes a part, and waits while too much is not stored yet.
    pub async fn send(&mut self, open_group_bytes: usize) -> Result<(), Error> {
        if self.sender.is_none() {
            self.part_bytes = self.io.part_bytes(self.memory);
        }
        if self.unsent_bytes >= self.part_bytes {
            self.hand_over(false);
        }
        self.credit.resize(open_group_bytes + self.unsent_bytes);
        self.io.room().await;
        let Some(link) = &mut self.sender else { return Ok(()) };
        let handed_over = self.bytes - self.unsent_bytes as u64;
        let window = self.io.upload_window() as u64;
        let _ended =
            link.stored_bytes.wait_for(|stored| handed_over - stored < window).await.is_err();
        if link.stored_bytes.has_changed().is_err() {
            self.outcome().await?;
        }
        Ok(())
    }

    fn cut_part(&mut self) -> Part {
        let bytes = self.unsent_bytes.min(self.part_bytes);
        let (mut pieces, mut wanted) = (Vec::new(), bytes);
        while let Some(piece) = self.unsent.pop_front_if(|piece| piece.len() <= wanted) {
            wanted -= piece.len();
            pieces.push(piece);
        }
        pieces.extend(self.unsent.front_mut().map(|piece| take_start(piece, wanted)));
        self.unsent_bytes -= bytes;
        Part { pieces, credit: self.io.credit(Use::Buffered, bytes) }
    }

    fn hand_over(&mut self, is_last: bool) {
        self.credit.resize(0);
        let mut parts = Vec::new();
        while self.unsent_bytes >= if is_last { 1 } else { self.part_bytes } {
            parts.push(self.cut_part());
        }
        let link = self.sender.get_or_insert_with(|| {
            let (batches, received) = mpsc::unbounded_channel();
            let ((stored, stored_bytes), abandoned) = (watch::channel(0), CancellationToken::new());
            let (store, path, io) = (self.store.clone(), self.path.clone(), self.io.clone());
            let sender = Sender { store, path, io, multipart: None, stored };
            let object = self.io.spawn(sender.run(received, abandoned.clone()));
            Link { batches, stored_bytes, object, _abandon: abandoned.drop_guard() }
        });
        // If the sender has failed, its outcome says why.
        let _ = link.batches.send(Batch { parts, written: self.bytes, is_last });
    }

    async fn outcome(&mut self) -> Result<Stored, Error> {
        let mut link = self.sender.take().expect("something was handed over");
        (&mut link.object).await.map_err(|error| Error::store(&self.path, error))?
    }

    /// The rest is on its way before the future is first polled.
    pub fn finish(mut self) -> impl Future<Output = Result<Uploaded, Error>> + Send {
        self.hand_over(true);
        async move {
            let Stored { path, etag } = self.outcome().await?;
            let checksum = format!("{:016x}", self.checksum.digest());
            Ok(Uploaded { key: path.to_string(), bytes: self.bytes, checksum, etag })
        }
    }
}

struct Sender {
    store: Arc<dyn ObjectStore>,
    path: Path,
    io: Io,
    multipart: Option<Box<dyn MultipartUpload>>,
    stored: watch::Sender<u64>,
}

impl Sender {
    async fn run(
        mut self,
        batches: mpsc::UnboundedReceiver<Batch>,
        abandoned: CancellationToken,
    ) -> Result<Stored, Error> {
        let sent = abandoned.run_until_cancelled(self.send_all(batches)).await;
        if let Some(mut multipart) = self.multipart.take() {
            // Parts that this fails to remove are never visible, so nobody need hear of it.
            self.io.spawn(async move { multipart.abort().await });
        }
        sent.transpose()?.flatten().ok_or_else(|| {
            let source = "its reply has no ETag".into();
            Error::store(&self.path, object_store::Error::Generic { store: "data", source })
        })
    }

    async fn send_all(
        &mut self,
        mut batches: mpsc::UnboundedReceiver<Batch>,
    ) -> Result<Option<Stored>, Error> {
        let (io, path) = (self.io.clone(), self.path.clone());
        let failed = |error| Error::store(&path, error);
        let (mut held, mut is_whole) = (Vec::<Part>::new(), false);
        let (mut part_starts, mut end, mut bytes) = (Vec::new(), 0, 0);
        let mut in_flight = FuturesUnordered::new();
        while !is_whole || !in_flight.is_empty() {
            tokio::select! {
                biased;
                Some(sent) = in_flight.next() => {
                    let sent: object_store::Result<usize> = sent;
                    let sent = sent.map_err(failed)?;
                    self.stored.send_modify(|stored| *stored += sent as u64);
                    continue;
                }
                Some(batch) = batches.recv(), if !is_whole => {
                    (is_whole, bytes) = (batch.is_last, batch.written as usize);
                    held.extend(batch.parts);
                    if !is_whole && self.multipart.is_none() {
                        continue;
                    }
                }
                () = io.parts_are_due(bytes), if !held.is_empty() => {}
                else => std::future::pending().await,
            }
            if is_whole && self.multipart.is_none() {
                let (payload, _credits) = join(held);
                let created = io.racer.create(&*self.store, keys(&path), payload);
                let (path, put) = io.timed(Use::Sending, bytes, created).await.map_err(failed)?;
                return Ok(put.e_tag.map(|etag| Stored { path, etag }));
            }
            if part_starts.len() + held.len() > MAX_PARTS {
                let gigabytes = *self.stored.borrow() / 1_000_000_000;
                let message = format!("one file of output is over {gigabytes} GB");
                let hint =
                    "a function that can be split between rows or blocks writes smaller files";
                return Err(Problem::invalid(message).hint(hint).into());
            }
            let multipart = match &mut self.multipart {
                Some(multipart) => multipart,
                empty => empty.insert(begin(&*self.store, &path).await.map_err(failed)?),
            };
            for part in held.drain(..) {
                let (payload, credits) = join(vec![part]);
                let bytes = payload.content_length();
                part_starts.push(end);
                end += bytes as u64;
                let (part, io) = (multipart.put_part(payload), &io);
                in_flight.push(async move {
                    let _credits = credits;
                    io.timed(Use::Sending, bytes, part).await.map(|()| bytes)
                });
            }
        }
        let multipart = self.multipart.as_mut().expect("parts were sent");
        let stored = multipart.complete().await.map_err(failed)?;
        self.multipart = None;
        let Some(etag) = stored.e_tag else { return Ok(None) };
        // MinIO can complete an upload without a part that a load balancer has sent twice.
        let read = |start| rebundle_s3::read_range(&*self.store, &path, &etag, start..start + 1);
        let mut reads = stream::iter(part_starts).map(read).buffer_unordered(PROBES_AT_ONCE);
        while reads.try_next().await.map_err(failed)?.is_some() {}
        drop(reads);
        Ok(Some(Stored { path, etag }))
    }
}

/// Leaves a mark first, by which collection finds an upload that is never finished.
async fn begin(
    store: &dyn ObjectStore,
    path: &Path,
) -> object_store::Result<Box<dyn MultipartUpload>> {
    if layout::job_of(path.as_ref()).is_some() {
        let mark = Path::parse(format!("{path}{}", layout::BEGUN))?;
        let _there_either_way = rebundle_s3::create(store, &mark, PutPayload::new()).await?;
    }
    store.put_multipart(path).await
}

/// `path`, and then others like it in the same folder.
fn keys(path: &Path) -> impl Iterator<Item = Path> + use<> {
    let stem = path.as_ref().trim_end_matches(".parquet").to_owned();
    let other = move |n: u32| Path::parse(format!("{stem}.{n}.parquet")).ok();
    [path.clone()].into_iter().chain((1..).map_while(other))
}

/// Unlike `split_to`, it leaves a rest that does not keep the start's memory.
fn take_start(piece: &mut Bytes, bytes: usize) -> Bytes {
    let mut start = Vec::from(std::mem::take(piece));
    *piece = start.split_off(bytes).into();
    start.into_boxed_slice().into()
}

/// The body of one request, and the credit to give back once it has been sent.
fn join(mut parts: Vec<Part>) -> (PutPayload, Vec<Credit>) {
    parts.iter_mut().for_each(|part| part.credit.start_sending());
    let payload = parts.iter_mut().flat_map(|part| part.pieces.drain(..)).collect();
    (payload, parts.into_iter().map(|part| part.credit).collect())
}
