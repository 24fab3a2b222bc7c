//! Spreads requests over the addresses of a store's name, by how quickly each has answered.
//!
//! Any machine of a store such as MinIO passes requests on, so with even shares the slowest one sets the pace
//! of all. Each process keeps connections to a few addresses, sends a request where it should wait least, and
//! now and then trades the slowest for another. See `journal/steering.md`.

use std::net::IpAddr;
use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use object_store::client::{
    DnsFuture, DnsResolver, HttpClient, HttpError, HttpRequest, HttpRequestBody, HttpResponse,
    HttpService,
};
use parking_lot::Mutex;
use tokio::time::{Instant, timeout};
use uuid::Uuid;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::sender::body_bytes;
use crate::stall::LEAST_PATIENCE;
use crate::transport::has_no_rescue;

const LEAST_PEERS: usize = 4;
const MOST_PEERS: usize = 64;
/// One more peer is added while the best one has this many requests.
const CROWDED: usize = 4;
/// The weight of the newest request in a peer's pace.
const WEIGHT: f64 = 0.25;
/// To send this much counts as much as the request itself.
const BYTES_PER_REQUEST: f64 = 1e6;
/// A refusal is quick, and must not draw more requests.
const FAILURE_COST: f64 = 8.0;
/// A new client loads its certificates and connects, so peers are not traded more often.
const TRADE_EVERY: Duration = Duration::from_secs(2);
/// A peer is traded if it takes this many times as long as the best.
const TIMES_THE_BEST: f64 = 2.0;
/// The time to connect is divided evenly among the addresses that a connection may try.
const MOST_TRIED: usize = 8;
/// If so many peers in a row are silent, the whole store is slow.
const MOST_PROBES: usize = 3;

/// A client that balances, unless the name has only one address. The clients of a name share their
/// count of `addresses`.
pub fn connect(
    addresses: Arc<AtomicUsize>,
    open: impl Fn(Arc<dyn DnsResolver>) -> object_store::Result<HttpClient> + Send + Sync + 'static,
) -> object_store::Result<HttpClient> {
    let (seed, counted) = (Uuid::new_v4().as_u64_pair().1, Arc::clone(&addresses));
    let open = move |turn| open(Arc::new(Rotation { seed, turn, addresses: Arc::clone(&counted) }));
    Ok(HttpClient::new(Balancer::new(Box::new(open), addresses)?))
}

/// Otherwise they are counted as the first connection is made.
pub async fn count_addresses(host: &str, addresses: &Arc<AtomicUsize>) {
    let rotation = Rotation { seed: 0, turn: 0, addresses: Arc::clone(addresses) };
    let _a_request_will_say_why = timeout(LEAST_PATIENCE, rotation.resolve(host)).await;
}

/// Gives a name's addresses in this process's own order, from the one whose turn it is. The next few
/// stand in if that takes no connection.
#[derive(Clone, Debug)]
struct Rotation {
    seed: u64,
    turn: usize,
    /// How many there were last.
    addresses: Arc<AtomicUsize>,
}

impl Rotation {
    fn arrange(&self, mut found: Vec<IpAddr>) -> Vec<IpAddr> {
        found.sort_by_cached_key(|it| xxh3_64_with_seed(it.to_string().as_bytes(), self.seed));
        found.dedup();
        self.addresses.store(found.len().max(1), Relaxed);
        let first = self.turn.checked_rem(found.len()).unwrap_or(0);
        found.rotate_left(first);
        found.truncate(MOST_TRIED);
        found
    }
}

impl DnsResolver for Rotation {
    fn resolve(&self, host: &str) -> DnsFuture {
        let (rotation, host) = (self.clone(), host.to_owned());
        Box::pin(async move {
            let found = tokio::net::lookup_host((host, 0)).await?;
            Ok(rotation.arrange(found.map(|it| it.ip()).collect()))
        })
    }
}

/// Makes the client of the address whose turn this is.
type Open = Box<dyn Fn(usize) -> object_store::Result<HttpClient> + Send + Sync>;

struct Balancer {
    open: Open,
    addresses: Arc<AtomicUsize>,
    state: Mutex<State>,
}

struct State {
    peers: Vec<Arc<Peer>>,
    last_turn: usize,
    traded_at: Instant,
}

struct Peer {
    turn: usize,
    client: HttpClient,
    load: Mutex<Load>,
}

#[derive(Default)]
struct Load {
    /// Seconds a request, as a moving average.
    pace: Option<f64>,
    requests: usize,
    has_answered: bool,
    /// Since when it has had requests and answered none, and the most that one of them is worth.
    silence: Option<(Instant, f64)>,
}

impl Peer {
    fn new(turn: usize, client: HttpClient) -> Arc<Self> {
        Arc::new(Self { turn, client, load: Mutex::default() })
    }

    /// With `unknown` for one that is yet to answer. A machine that has died ends no request, so its
    /// silence counts before it shows in the average.
    fn pace(&self, unknown: f64, now: Instant) -> f64 {
        let load = self.load.lock();
        let silent = load.silence.map_or(0.0, |(since, worth)| (now - since).as_secs_f64() / worth);
        load.pace.unwrap_or(unknown).max(silent)
    }

    fn requests(&self) -> usize {
        self.load.lock().requests
    }

    /// Whether it has ever answered, or does so now. A refusal will do, so the probe is not signed.
    async fn answers(&self, request: &HttpRequest) -> bool {
        if self.load.lock().has_answered {
            return true;
        }
        let mut root = request.uri().clone().into_parts();
        root.path_and_query = "/".parse().ok();
        let mut probe = HttpRequest::new(HttpRequestBody::empty());
        *probe.method_mut() = "HEAD".parse().expect("it is a method");
        *probe.uri_mut() = root.try_into().unwrap_or_default();
        let answers =
            matches!(timeout(LEAST_PATIENCE, self.client.execute(probe)).await, Ok(Ok(_)));
        self.load.lock().has_answered |= answers;
        answers
    }

    /// How long a new request would take.
    fn wait(&self, unknown: f64, now: Instant) -> f64 {
        self.pace(unknown, now) * (self.requests() + 1) as f64
    }

    fn begin(self: Arc<Self>, bytes: u64, now: Instant) -> Request {
        let (mut load, worth) = (self.load.lock(), 1.0 + bytes as f64 / BYTES_PER_REQUEST);
        let (since, most) = load.silence.unwrap_or((now, worth));
        (load.requests, load.silence) = (load.requests + 1, Some((since, most.max(worth))));
        drop(load);
        Request { peer: self, began: now, worth, outcome: None }
    }
}

impl Balancer {
    fn new(open: Open, addresses: Arc<AtomicUsize>) -> object_store::Result<Self> {
        let peers = vec![Peer::new(0, open(0)?)];
        let state = Mutex::new(State { peers, last_turn: 0, traded_at: Instant::now() });
        Ok(Self { open, addresses, state })
    }

    fn begin(&self, bytes: u64) -> Request {
        let (mut state, now) = (self.state.lock(), Instant::now());
        let addresses = self.addresses.load(Relaxed);
        let known = state.peers.iter().map(|it| it.pace(f64::INFINITY, now));
        let best = known.filter(|it| it.is_finite()).reduce(f64::min);
        // One that is yet to answer is tried before the best.
        let unknown = 0.9 * best.unwrap_or(1.0);
        if addresses > 1 && now - state.traded_at >= TRADE_EVERY {
            state.traded_at = now;
            let paces = state.peers.iter().map(|it| it.pace(unknown, now)).enumerate();
            if let Some((place, worst)) = paces.max_by(|a, b| a.1.total_cmp(&b.1))
                && best.is_some_and(|best| worst > TIMES_THE_BEST * best)
                && state.peers.len() > 1
                // Its own address would come next, and draw more requests while one still hangs there.
                && (state.peers.len() < addresses || state.peers[place].requests() == 0)
            {
                state.peers.swap_remove(place);
            }
        }
        let wait = |peer: &Peer| peer.wait(unknown, now);
        let quickest = state.peers.iter().min_by(|a, b| wait(a).total_cmp(&wait(b)));
        let quickest = Arc::clone(quickest.expect("the last peer is never traded"));
        let is_crowded = quickest.requests() >= CROWDED;
        let wanted = addresses.min(if is_crowded { MOST_PEERS } else { LEAST_PEERS });
        let added = (state.peers.len() < wanted).then(|| self.add(&mut state, addresses));
        added.flatten().unwrap_or(quickest).begin(bytes, now)
    }

    /// It makes no trade, which among few addresses would bring back the one that has just failed.
    fn begin_at_one_that_answered(&self, bytes: u64) -> Option<Request> {
        let (state, now) = (self.state.lock(), Instant::now());
        let answered = state.peers.iter().filter(|it| it.load.lock().has_answered);
        let quickest = answered.min_by(|a, b| a.wait(1.0, now).total_cmp(&b.wait(1.0, now)))?;
        Some(Arc::clone(quickest).begin(bytes, now))
    }

    /// Takes the next address that has no peer. If no client can be made, the others go on.
    fn add(&self, state: &mut State, addresses: usize) -> Option<Arc<Peer>> {
        let is_free =
            |turn: &usize| state.peers.iter().all(|it| it.turn % addresses != turn % addresses);
        state.last_turn = (state.last_turn + 1..).find(is_free)?;
        let peer = Peer::new(state.last_turn, (self.open)(state.last_turn).ok()?);
        state.peers.push(Arc::clone(&peer));
        Some(peer)
    }
}

/// One that is under way. It counts towards its peer's pace once it ends or is dropped.
struct Request {
    peer: Arc<Peer>,
    began: Instant,
    worth: f64,
    /// Whether it was served.
    outcome: Option<bool>,
}

impl Drop for Request {
    fn drop(&mut self) {
        let (mut load, now) = (self.peer.load.lock(), Instant::now());
        let Load { pace, requests, has_answered, silence } = &mut *load;
        let is_served = self.outcome == Some(true);
        (*requests, *has_answered) = (*requests - 1, *has_answered || is_served);
        *silence = (silence.filter(|_| *requests > 0))
            .map(|(since, worth)| (if is_served { now } else { since }, worth));
        let took = (now - self.began).as_secs_f64() / self.worth;
        let usual = pace.unwrap_or(took);
        let took = match self.outcome {
            Some(true) => took,
            // It would have taken longer.
            None => took.max(usual),
            Some(false) => (FAILURE_COST * took.max(usual)).clamp(1.0, 60.0),
        };
        *pace = Some(pace.map_or(took, |it| it + WEIGHT * (took - it)));
    }
}

#[async_trait::async_trait]
impl HttpService for Balancer {
    async fn call(&self, request: HttpRequest) -> Result<HttpResponse, HttpError> {
        let bytes = body_bytes(&request);
        let mut begun = self.begin(bytes);
        // No copy rescues a part from a machine that takes connections and answers nothing.
        if has_no_rescue(&request) && self.addresses.load(Relaxed) > 1 {
            for _ in 0..MOST_PROBES {
                if begun.peer.answers(&request).await {
                    break;
                }
                begun.outcome = Some(false);
                drop(begun);
                begun = self.begin_at_one_that_answered(bytes).unwrap_or_else(|| self.begin(bytes));
            }
        }
        let reply = begun.peer.client.execute(request).await;
        let status = reply.as_ref().map(HttpResponse::status);
        begun.outcome = Some(status.is_ok_and(|it| !it.is_server_error() && it != 429));
        reply
    }
}

impl std::fmt::Debug for Balancer {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.debug_struct("Balancer").field("addresses", &self.addresses).finish_non_exhaustive()
    }
}

#[cfg(test)]
mod tests;
