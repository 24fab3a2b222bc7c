//! Moves one link's messages to and from its socket.
//!
//! Messages are MessagePack, each after its length. That stream of bytes is cut into WebSocket
//! messages without regard to them: small ones share a write, and a large one neither swells the
//! socket's buffers nor looks like silence while it crosses a slow network.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, bail, ensure};
use bytes::{Bytes, BytesMut};
use futures::future::BoxFuture;
use futures::{Sink, SinkExt, Stream, StreamExt};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tokio::sync::mpsc;
use tokio::time::{sleep, timeout};
use tokio_util::codec::{Decoder, LengthDelimitedCodec};
use tokio_util::sync::CancellationToken;

use super::{Link, MAX_MESSAGE_BYTES, MAX_QUEUED_MESSAGES, Receiver, Sender};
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
/// A peer that takes no byte for this long is given up, even if it goes on sending.
const STALL: Duration = Duration::from_secs(60);
/// Messages received but not yet taken. Beyond it, TCP holds the peer back.
const INBOX_MESSAGES: usize = 64;

#[derive(Serialize, Deserialize)]
enum Frame<T> {
    Seen(Seen),
    Message(T),
}

fn encode<T: Serialize>(frame: &Frame<T>, into: &mut Vec<u8>) -> anyhow::Result<()> {
    let start = into.len();
    into.extend([0; 4]);
    rmp_serde::encode::write_named(into, frame).expect("messages have a MessagePack form");
    let length = into.len() - start - 4;
    ensure!(length <= MAX_MESSAGE_BYTES, "a message has {length} bytes");
    into[start..start + 4].copy_from_slice(&(length as u32).to_be_bytes());
    Ok(())
}

/// Starts a task that serves the link until it closes. While the peer is quiet it awaits
/// `replaced`, which ends if another node turns out to have taken the peer's place.
pub(super) fn spawn<Out, In, S, E>(
    socket: S,
    witness: Arc<Witness>,
    replaced: impl Fn() -> BoxFuture<'static, ()> + Send + Sync + 'static,
) -> Link<Out, In>
where
    Out: Serialize + Send + 'static,
    In: DeserializeOwned + Send + 'static,
    S: Stream<Item = Result<Bytes, E>> + Sink<Bytes, Error = E> + Send + 'static,
    E: std::error::Error + Send + Sync + 'static,
{
    let closed = CancellationToken::new();
    let (queue, outbox) = mpsc::channel(MAX_QUEUED_MESSAGES);
    let (deliver, inbox) = mpsc::channel(INBOX_MESSAGES);
    let link = Link {
        tx: Sender { queue, closed: closed.clone() },
        rx: Receiver { inbox, closed: closed.clone() },
    };
    tokio::spawn(async move {
        let (sink, stream) = socket.split();
        let outcome = tokio::select! {
            outcome = write(sink, outbox, &closed, &witness) => outcome,
            outcome = read(stream, &deliver, &witness, replaced) => outcome,
            () = witness.term_over() => Ok(()),
            () = async { closed.cancelled().await; sleep(BEAT).await } => Ok(()),
        };
        closed.cancel();
        if let Err(error) = outcome {
            tracing::info!("a link closed: {error:#}");
        }
    });
    link
}

async fn write<Out: Serialize, E>(
    mut sink: impl Sink<Bytes, Error = E> + Unpin,
    mut outbox: mpsc::Receiver<Out>,
    closed: &CancellationToken,
    witness: &Witness,
) -> anyhow::Result<()>
where
    E: std::error::Error + Send + Sync + 'static,
{
    const STALLED: &str = "the peer takes nothing";
    let mut told = None;
    loop {
        let mut next = tokio::select! {
            Some(message) = outbox.recv() => Some(message),
            () = closed.cancelled() => None,
            () = sleep(BEAT) => {
                told = None;
                None
            }
        };
        let mut messages = Vec::new();
        while let Some(message) = next {
            encode(&Frame::Message(message), &mut messages)?;
            next = if messages.len() < CHUNK_BYTES { outbox.try_recv().ok() } else { None };
        }
        let last = closed.is_cancelled() && outbox.is_empty();
        // Read after the messages were taken, so that it covers every write that they report.
        let seen = witness.seen();
        let mut bytes = Vec::new();
        if told.replace(seen) != Some(seen) {
            encode(&Frame::<()>::Seen(seen), &mut bytes)?;
        }
        bytes.extend(messages);
        let mut bytes = Bytes::from(bytes);
        while !bytes.is_empty() {
            let chunk = bytes.split_to(bytes.len().min(CHUNK_BYTES));
            timeout(STALL, sink.feed(chunk)).await.context(STALLED)??;
        }
        timeout(STALL, sink.flush()).await.context(STALLED)??;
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

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_peer_that_takes_nothing_is_given_up() {
        let stuck = |(), _: Bytes| std::future::pending::<std::io::Result<()>>();
        let (queue, outbox) = mpsc::channel(1);
        queue.try_send("hello").unwrap();
        let sink = Box::pin(futures::sink::unfold((), stuck));
        let error = write(sink, outbox, &CancellationToken::new(), &Witness::default()).await;
        assert_eq!(error.unwrap_err().to_string(), "the peer takes nothing");
    }

    #[tokio::test(start_paused = true)]
    async fn an_oversized_message_ends_the_link_at_either_end() {
        let (witness, piece) = (Witness::default(), "x".repeat(1 << 20));
        let (queue, outbox) = mpsc::channel(1);
        queue.try_send(vec![&piece; MAX_MESSAGE_BYTES >> 20]).unwrap();
        let closed = CancellationToken::new();
        let written = timeout(STALL, write(futures::sink::drain(), outbox, &closed, &witness));
        assert!(written.await.unwrap().unwrap_err().to_string().starts_with("a message has"));

        let length = (MAX_MESSAGE_BYTES as u32 + 1).to_be_bytes();
        let stream = futures::stream::iter([std::io::Result::Ok(Bytes::from(length.to_vec()))]);
        let (deliver, _inbox) = mpsc::channel::<()>(1);
        let error = read(stream, &deliver, &witness, || Box::pin(std::future::pending())).await;
        assert_eq!(error.unwrap_err().to_string(), "frame size too big");
    }
}
