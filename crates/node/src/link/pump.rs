//! Moves one link's messages to and from its socket.
//!
//! Messages are MessagePack, each after its length. That stream of bytes is cut into WebSocket
//! messages without regard to them: small ones share a write, and a large one neither swells the
//! socket's buffers nor looks like silence while it crosses a slow network.

use std::marker::PhantomData;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, bail};
use bytes::{Bytes, BytesMut};
use futures::future::BoxFuture;
use futures::{Sink, SinkExt, Stream, StreamExt};
use parking_lot::Mutex;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tokio::sync::{Notify, mpsc};
use tokio::time::{sleep, timeout};
use tokio_util::codec::{Decoder, LengthDelimitedCodec};
use tokio_util::sync::CancellationToken;

use super::{Link, MAX_MESSAGE_BYTES, MAX_QUEUED_BYTES, Receiver, Sender};
use crate::witness::{Seen, Witness};

/// The largest WebSocket message.
pub(super) const CHUNK_BYTES: usize = 16 << 10;
/// Small, because a scheduler has 10,000 of them.
pub(super) const SOCKET_BUFFER_BYTES: usize = 4 << 10;
/// Each end writes at least this often.
const BEAT: Duration = Duration::from_millis(1500);
/// Counted one by one, so that a pause of this process is not blamed on its peer.
const SILENT_BEATS: u32 = 5;
/// After this many, the calling end starts to look for a successor of its peer.
const QUIET_BEATS: u32 = 2;
/// Messages received but not yet taken. Beyond it, TCP holds the peer back.
const INBOX_MESSAGES: usize = 64;

#[derive(Serialize, Deserialize)]
enum Frame<T> {
    Seen(Seen),
    Message(T),
}

fn encode<T: Serialize>(frame: &Frame<T>, into: &mut Vec<u8>) -> usize {
    let start = into.len();
    into.extend([0; 4]);
    rmp_serde::encode::write_named(into, frame).expect("messages have a MessagePack form");
    let length = into.len() - start - 4;
    into[start..start + 4].copy_from_slice(&(length as u32).to_be_bytes());
    length
}

/// Encoded frames that wait for the socket.
#[derive(Default)]
pub(super) struct Outbox {
    bytes: Mutex<Vec<u8>>,
    filled: Notify,
    closed: CancellationToken,
}

impl Outbox {
    pub fn push(&self, message: &impl Serialize) -> bool {
        let mut bytes = self.bytes.lock();
        if self.is_closed() {
            return false;
        }
        let length = encode(&Frame::Message(message), &mut bytes);
        if length > MAX_MESSAGE_BYTES || bytes.len() > MAX_QUEUED_BYTES {
            tracing::error!(length, queued = bytes.len(), "closing a link that is over its limits");
            *bytes = Vec::new();
            self.close();
            return false;
        }
        self.filled.notify_one();
        true
    }

    pub fn close(&self) {
        self.closed.cancel();
    }

    pub fn is_closed(&self) -> bool {
        self.closed.is_cancelled()
    }
}

/// Starts a task that serves the link until it closes. While the peer is quiet it awaits
/// `replaced`, which ends if another node turns out to have taken the peer's place.
pub(super) fn spawn<Out, In, S, E>(
    socket: S,
    witness: Arc<Witness>,
    replaced: impl Fn() -> BoxFuture<'static, ()> + Send + Sync + 'static,
) -> Link<Out, In>
where
    In: DeserializeOwned + Send + 'static,
    S: Stream<Item = Result<Bytes, E>> + Sink<Bytes, Error = E> + Send + 'static,
    E: std::error::Error + Send + Sync + 'static,
{
    let outbox = Arc::new(Outbox::default());
    let (deliver, inbox) = mpsc::channel(INBOX_MESSAGES);
    let link = Link {
        tx: Sender { outbox: outbox.clone(), message: PhantomData },
        rx: Receiver { inbox, outbox: outbox.clone() },
    };
    tokio::spawn(async move {
        let (sink, stream) = socket.split();
        let outcome = tokio::select! {
            outcome = write(sink, &outbox, &witness) => outcome,
            outcome = read(stream, &deliver, &witness, replaced) => outcome,
            () = witness.term_over() => Ok(()),
            () = async { outbox.closed.cancelled().await; sleep(BEAT).await } => Ok(()),
        };
        outbox.close();
        if let Err(error) = outcome {
            tracing::info!("a link closed: {error:#}");
        }
    });
    link
}

async fn write<E>(
    mut sink: impl Sink<Bytes, Error = E> + Unpin,
    outbox: &Outbox,
    witness: &Witness,
) -> anyhow::Result<()>
where
    E: std::error::Error + Send + Sync + 'static,
{
    let mut told = None;
    loop {
        tokio::select! {
            () = outbox.filled.notified() => {}
            () = outbox.closed.cancelled() => {}
            () = sleep(BEAT) => told = None,
        }
        let last = outbox.is_closed();
        let messages = std::mem::take(&mut *outbox.bytes.lock());
        // Read after the messages were taken, so that it covers every write that they report.
        let seen = witness.seen();
        let mut bytes = Vec::new();
        if told.replace(seen) != Some(seen) {
            encode(&Frame::<()>::Seen(seen), &mut bytes);
        }
        bytes.extend(messages);
        let mut bytes = Bytes::from(bytes);
        while !bytes.is_empty() {
            sink.feed(bytes.split_to(bytes.len().min(CHUNK_BYTES))).await?;
        }
        sink.flush().await?;
        if last {
            sink.close().await?;
            // Closing a socket with unread data resets it, and the peer could lose our last words.
            return std::future::pending().await;
        }
    }
}

async fn read<In: DeserializeOwned, E>(
    mut stream: impl Stream<Item = Result<Bytes, E>> + Unpin,
    deliver: &mpsc::Sender<In>,
    witness: &Witness,
    replaced: impl Fn() -> BoxFuture<'static, ()>,
) -> anyhow::Result<()>
where
    E: std::error::Error + Send + Sync + 'static,
{
    let mut codec = LengthDelimitedCodec::builder().max_frame_length(MAX_MESSAGE_BYTES).new_codec();
    let mut pending = BytesMut::new();
    let (mut silent, mut search) = (0, None);
    loop {
        let found = async { search.get_or_insert_with(&replaced).await };
        let next = tokio::select! {
            next = timeout(BEAT, stream.next()) => next,
            () = found, if silent >= QUIET_BEATS => bail!("another node has taken over"),
        };
        match next {
            Ok(Some(chunk)) => pending.extend_from_slice(&chunk?),
            Ok(None) => return Ok(()),
            Err(_) if silent + 1 == SILENT_BEATS => bail!("the peer is silent"),
            Err(_) => {
                silent += 1;
                continue;
            }
        }
        (silent, search) = (0, None);
        while let Some(frame) = codec.decode(&mut pending)? {
            match rmp_serde::from_slice(&frame).context("the peer may run another release")? {
                Frame::Seen(seen) => witness.hear(seen).await?,
                Frame::Message(message) => drop(deliver.send(message).await),
            }
            if frame.len() > CHUNK_BYTES {
                // Otherwise the largest message's buffer would be kept for good.
                pending = BytesMut::from(&pending[..]);
            }
        }
    }
}
