//! Sends one object to the store with a bounded number of bytes in flight.
//!
//! A small object takes one PUT. A larger one goes in equal parts, and is aborted if dropped.
//! Either way the object is made once: a late copy of a request cannot give it another ETag.

use std::collections::VecDeque;
use std::sync::Arc;

use bytes::Bytes;
use object_store::path::Path;
use object_store::{MultipartUpload, ObjectStore, ObjectStoreExt, PutPayload};
use rebundle_model::Problem;
use tokio::runtime::Handle;
use tokio_util::task::AbortOnDropHandle;
use xxhash_rust::xxh3::Xxh3Default;

use crate::Error;

/// The least that S3 takes. Small parts leave memory sooner, and more of them travel at once.
const PART_BYTES: usize = 5 << 20;
/// S3's limit.
const MAX_PARTS: usize = 10_000;

/// A buffer that straddles two parts stays in memory until both are sent, so none may be large.
const MAX_PIECE_BYTES: usize = 512 << 10;

pub(super) struct Upload {
    store: Arc<dyn ObjectStore>,
    path: Path,
    /// An object of up to this size takes one PUT, which spares it two round trips.
    single_bytes: usize,
    unsent: VecDeque<Bytes>,
    unsent_bytes: usize,
    multipart: Option<Box<dyn MultipartUpload>>,
    in_flight: VecDeque<AbortOnDropHandle<object_store::Result<()>>>,
    parts: usize,
    bytes: u64,
    checksum: Box<Xxh3Default>,
}

pub(super) struct Uploaded {
    pub key: String,
    pub bytes: u64,
    pub checksum: String,
    pub etag: String,
}

impl Upload {
    pub fn new(store: Arc<dyn ObjectStore>, key: &str, single_bytes: usize) -> Result<Self, Error> {
        Ok(Self {
            store,
            path: Path::parse(key).map_err(|error| Error::store(key, error))?,
            single_bytes,
            unsent: VecDeque::new(),
            unsent_bytes: 0,
            multipart: None,
            in_flight: VecDeque::new(),
            parts: 0,
            bytes: 0,
            checksum: Box::default(),
        })
    }

    /// The offset of the next byte.
    pub fn bytes(&self) -> u64 {
        self.bytes
    }

    pub fn append(&mut self, bytes: Bytes) {
        self.checksum.update(&bytes);
        self.bytes += bytes.len() as u64;
        self.unsent_bytes += bytes.len();
        if bytes.len() <= MAX_PIECE_BYTES {
            self.unsent.push_back(bytes);
        } else {
            self.unsent.extend(bytes.chunks(MAX_PIECE_BYTES).map(Bytes::copy_from_slice));
        }
    }

    /// These wait for enough to follow that they make a part.
    pub fn unsent_bytes(&self) -> usize {
        self.unsent_bytes
    }

    /// Those, and the parts that may still be on their way.
    pub fn held_bytes(&self) -> usize {
        let sending = self.in_flight.iter().filter(|part| !part.is_finished());
        self.unsent_bytes + sending.count() * PART_BYTES
    }

    /// Sends every full part, and waits until it holds at most `room` bytes or can send no more.
    pub async fn send(&mut self, room: usize) -> Result<(), Error> {
        if self.unsent_bytes >= PART_BYTES && self.bytes > self.single_bytes as u64 {
            // Only parts that filled together travel together, so a slow store makes the writer
            // hold little more than a fast one does.
            self.wait_until(0).await?;
            self.send_full_parts().await?;
        }
        if !self.in_flight.iter().all(AbortOnDropHandle::is_finished) {
            // On a runtime of one thread, parts advance only while this task lets them.
            tokio::task::yield_now().await;
        }
        self.wait_until(room.saturating_sub(self.unsent_bytes) / PART_BYTES).await
    }

    async fn send_full_parts(&mut self) -> Result<(), Error> {
        while self.unsent_bytes >= PART_BYTES {
            self.send_part(PART_BYTES).await?;
        }
        Ok(())
    }

    async fn send_part(&mut self, bytes: usize) -> Result<(), Error> {
        if self.parts == MAX_PARTS {
            let message = format!("one file of output is over {} GB", self.bytes / 1_000_000_000);
            let hint = "a function that can be split between rows or blocks writes smaller files";
            return Err(Problem::invalid(message).hint(hint).into());
        }
        let payload = self.take(bytes);
        let multipart = match &mut self.multipart {
            Some(multipart) => multipart,
            empty => {
                let started = self.store.put_multipart(&self.path).await;
                empty.insert(started.map_err(|error| Error::store(&self.path, error))?)
            }
        };
        self.in_flight.push_back(AbortOnDropHandle::new(tokio::spawn(multipart.put_part(payload))));
        self.parts += 1;
        Ok(())
    }

    async fn wait_until(&mut self, in_flight: usize) -> Result<(), Error> {
        let excess = self.in_flight.len().saturating_sub(in_flight);
        for part in self.in_flight.drain(..excess) {
            let sent = part.await.map_err(|error| Error::store(&self.path, error))?;
            sent.map_err(|error| Error::store(&self.path, error))?;
        }
        Ok(())
    }

    fn take(&mut self, mut bytes: usize) -> PutPayload {
        self.unsent_bytes -= bytes;
        let mut pieces = Vec::new();
        while let Some(front) = self.unsent.front_mut().filter(|_| bytes > 0) {
            let piece = front.split_to(bytes.min(front.len()));
            bytes -= piece.len();
            pieces.push(piece);
            self.unsent.pop_front_if(|front| front.is_empty());
        }
        pieces.into_iter().collect()
    }

    pub async fn finish(mut self) -> Result<Uploaded, Error> {
        if self.multipart.is_some() {
            self.send_full_parts().await?;
            if self.unsent_bytes > 0 {
                self.send_part(self.unsent_bytes).await?;
            }
            self.wait_until(0).await?;
        }
        let stored = match &mut self.multipart {
            Some(multipart) => multipart.complete().await.map(|stored| stored.e_tag),
            None => {
                let payload = self.take(self.unsent_bytes);
                rebundle_s3::create(&*self.store, &self.path, payload).await
            }
        };
        let stored = stored.map_err(|error| Error::store(&self.path, error))?;
        self.multipart = None;
        let etag = stored.ok_or_else(|| {
            let source = "its reply has no ETag".into();
            Error::store(&self.path, object_store::Error::Generic { store: "data", source })
        })?;
        let checksum = format!("{:016x}", self.checksum.digest());
        Ok(Uploaded { key: self.path.to_string(), bytes: self.bytes, checksum, etag })
    }
}

impl Drop for Upload {
    fn drop(&mut self) {
        if let (Some(mut multipart), Ok(runtime)) = (self.multipart.take(), Handle::try_current()) {
            // Parts that this fails to remove are never visible, so nobody need hear of it.
            runtime.spawn(async move { multipart.abort().await });
        }
    }
}
