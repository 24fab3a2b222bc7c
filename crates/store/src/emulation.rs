//! Plays a real object store: far away, limited in its rates, and now and then very slow.

use std::collections::HashMap;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use axum::body::Body;
use axum::extract::Request;
use axum::response::{IntoResponse, Response};
use futures::{StreamExt, stream};
use http::{HeaderMap, Method, StatusCode};
use parking_lot::Mutex;
use prometheus_client::metrics::counter::Counter;
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep, sleep_until};

const LATE_SECONDS: Range<f64> = 1.0..3.0;
const STALL_SECONDS: Range<f64> = 10.0..15.0;
/// S3 takes 5,500 reads for 3,500 writes.
const READS_PER_WRITE: f64 = 5500.0 / 3500.0;
/// A prefix takes this many seconds' worth of requests at once.
const BURST_SECONDS: f64 = 0.1;
/// Timers are coarser than a chunk's time on the wire, so this much lost time is made up.
const SLACK: Duration = Duration::from_millis(5);

/// Zero turns each of these off.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, clap::Args)]
#[serde(default, deny_unknown_fields)]
#[command(next_help_heading = "Playing a real store (not remembered)")]
pub struct Emulation {
    /// The most MB a second that one connection to the store carries
    #[arg(long = "store-rate", value_name = "MB", default_value_t = 0)]
    pub megabytes_per_second: u32,
    /// The most MB a second that the whole store carries, in and out together
    #[arg(long = "store-total", value_name = "MB", default_value_t = 0)]
    pub total_megabytes_per_second: u32,
    /// Divide that total evenly among this many backends, which each hold some of the keys
    #[arg(long = "store-backends", value_name = "N", default_value_t = 0)]
    pub backends: u16,
    /// Make one of those backends this many times slower
    #[arg(long = "store-slow-backend", value_name = "N", default_value_t = 0)]
    pub slow_backend_factor: u16,
    /// The share of requests that are 1 to 3 s late. A tenth as many are 10 to 15 s late
    #[arg(long = "store-late", value_name = "SHARE", default_value_t = 0.0, value_parser = share)]
    pub late_share: f64,
    /// The share of bodies that stop half way for 10 to 15 s
    #[arg(long = "store-stalls", value_name = "SHARE", default_value_t = 0.0, value_parser = share)]
    pub stall_share: f64,
    /// Answer 503 past this many writes a second to one prefix, or 1.57 times as many reads
    #[arg(long = "store-writes", value_name = "N", default_value_t = 0)]
    pub writes_per_second: u32,
    /// How many characters of a key make its prefix. With 0, the bucket is one, as a new one is
    #[arg(long = "store-prefix", value_name = "N", default_value_t = 0)]
    pub prefix_length: usize,
}

fn share(text: &str) -> Result<f64, &'static str> {
    text.parse().ok().filter(|share| (0.0..=1.0).contains(share)).ok_or("give a share from 0 to 1")
}

pub struct Emulator {
    settings: Emulation,
    first_byte: Duration,
    /// Token buckets, for each prefix and for whether it is read.
    tokens: Mutex<HashMap<(String, bool), (f64, Instant)>>,
    backends: Vec<Arc<Backend>>,
    pub throttled: Counter,
}

/// A line that carries each piece of a body in its turn.
struct Backend {
    bytes_per_second: f64,
    /// When it will have carried what it has been given.
    free_at: Mutex<Instant>,
    carried: Counter,
}

impl Emulator {
    pub fn new(settings: Emulation, first_byte: Duration) -> Self {
        let (tokens, throttled) = Default::default();
        let count = settings.backends.max(1);
        let each = f64::from(settings.total_megabytes_per_second) * 1e6 / f64::from(count);
        let backend = |place| {
            let factor = if place == 0 { settings.slow_backend_factor.max(1) } else { 1 };
            let bytes_per_second = each / f64::from(factor);
            Arc::new(Backend {
                bytes_per_second,
                free_at: Instant::now().into(),
                carried: Counter::default(),
            })
        };
        let backends = (0..count).map(backend).collect();
        Self { settings, first_byte, tokens, backends, throttled }
    }

    /// The bytes that the backend which may be slow has carried, if it has a rate.
    pub fn first_backend_bytes(&self) -> Counter {
        self.backends[0].carried.clone()
    }

    fn backend_of(&self, request: &Request) -> &Arc<Backend> {
        let hash = xxhash_rust::xxh3::xxh3_64(request.uri().path().as_bytes());
        &self.backends[hash as usize % self.backends.len()]
    }

    pub async fn serve<F: Future<Output = Response>>(
        &self,
        request: Request,
        answer: impl FnOnce(Request) -> F,
    ) -> Response {
        pause(self.first_byte).await;
        if !self.admits(&request) {
            self.throttled.inc();
            // Unread, the body would break the connection before the client heard the answer.
            request.into_body().into_data_stream().count().await;
            let body = "<Error><Code>SlowDown</Code></Error>";
            return (StatusCode::SERVICE_UNAVAILABLE, body).into_response();
        }
        // Either the request is late, or its reply is.
        let mut waits = [self.lateness(), Duration::ZERO];
        waits.rotate_left(usize::from(rand::random::<bool>()));
        pause(waits[0]).await;
        let backend = self.backend_of(&request);
        let (head, body) = request.into_parts();
        let body = self.paced(backend, &head.headers, body);
        let (head, body) = answer(Request::from_parts(head, body)).await.into_parts();
        pause(waits[1]).await;
        let body = self.paced(backend, &head.headers, body);
        Response::from_parts(head, body)
    }

    fn admits(&self, request: &Request) -> bool {
        let Emulation { writes_per_second, prefix_length, .. } = self.settings;
        if writes_per_second == 0 {
            return true;
        }
        let path = request.uri().path().trim_start_matches('/');
        let (bucket, key) = path.split_once('/').unwrap_or((path, ""));
        let prefix = format!("{bucket}/{key:.prefix_length$}");
        let is_read = matches!(*request.method(), Method::GET | Method::HEAD);
        let rate = f64::from(writes_per_second) * if is_read { READS_PER_WRITE } else { 1.0 };
        let (most, now) = ((rate * BURST_SECONDS).max(1.0), Instant::now());
        let mut all = self.tokens.lock();
        let (tokens, at) = all.entry((prefix, is_read)).or_insert((most, now));
        *tokens = most.min(*tokens + rate * (now - std::mem::replace(at, now)).as_secs_f64());
        let is_admitted = *tokens >= 1.0;
        *tokens -= f64::from(is_admitted);
        is_admitted
    }

    fn lateness(&self) -> Duration {
        match rand::random::<f64>() / self.settings.late_share {
            ..0.1 => draw(STALL_SECONDS),
            0.1..1.1 => draw(LATE_SECONDS),
            _ => Duration::ZERO,
        }
    }

    fn paced(&self, backend: &Arc<Backend>, headers: &HeaderMap, body: Body) -> Body {
        let length = headers.get("content-length").and_then(|it| it.to_str().ok()?.parse().ok());
        let length: usize = length.unwrap_or(0);
        let mut until_stall =
            (rand::random::<f64>() < self.settings.stall_share).then_some(length / 2);
        let rate = f64::from(self.settings.megabytes_per_second) * 1e6;
        let total = backend.bytes_per_second;
        if length == 0 || (rate == 0.0 && total == 0.0 && until_stall.is_none()) {
            return body;
        }
        let (mut due, backend) = (Instant::now(), Arc::clone(backend));
        let pieces = body.into_data_stream().flat_map(move |chunk| {
            let Ok(mut chunk) = chunk else { return stream::iter(vec![(due, chunk)]) };
            if rate > 0.0 {
                let on_the_wire = Duration::from_secs_f64(chunk.len() as f64 / rate);
                due = due.max(Instant::now() - SLACK) + on_the_wire;
            }
            if total > 0.0 {
                let on_the_wire = Duration::from_secs_f64(chunk.len() as f64 / total);
                backend.carried.inc_by(chunk.len() as u64);
                let mut free_at = backend.free_at.lock();
                *free_at = (*free_at).max(Instant::now() - SLACK) + on_the_wire;
                due = due.max(*free_at);
            }
            let mut pieces = Vec::new();
            if let Some(left) = until_stall.take_if(|left| *left < chunk.len()) {
                pieces.push((due, Ok(chunk.split_to(left))));
                due += draw(STALL_SECONDS);
            }
            until_stall = until_stall.map(|left| left - chunk.len());
            pieces.push((due, Ok(chunk)));
            stream::iter(pieces)
        });
        Body::from_stream(pieces.then(async |(due, piece)| {
            if due > Instant::now() {
                sleep_until(due).await;
            }
            piece
        }))
    }
}

fn draw(seconds: Range<f64>) -> Duration {
    Duration::from_secs_f64(rand::random_range(seconds))
}

/// Even a sleep of no time waits for the timer's next tick.
async fn pause(time: Duration) {
    if !time.is_zero() {
        sleep(time).await;
    }
}
