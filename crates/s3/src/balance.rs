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

use object_store::ClientOptions;
use object_store::client::{
    DnsFuture, DnsResolver, HttpClient, HttpConnector, HttpError, HttpRequest, HttpResponse,
    HttpService, ReqwestConnector,
};
use parking_lot::Mutex;
use tokio::time::Instant;
use uuid::Uuid;
use xxhash_rust::xxh3::xxh3_64_with_seed;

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

/// A client that balances, unless the name has only one address.
pub fn connect(options: ClientOptions) -> object_store::Result<HttpClient> {
    let (seed, addresses) = (Uuid::new_v4().as_u64_pair().1, Arc::new(AtomicUsize::new(1)));
    let counted = Arc::clone(&addresses);
    let open = move |turn| {
        let resolver = Arc::new(Rotation { seed, turn, addresses: Arc::clone(&counted) });
        ReqwestConnector::default().connect(&options.clone().with_dns_resolver(resolver))
    };
    Ok(HttpClient::new(Balancer::new(Box::new(open), addresses)?))
}

/// Gives a name's addresses in this process's own order, from the one whose turn it is. The others
/// stand in if that refuses the connection.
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
    /// Seconds a request, as a moving average.
    pace: Mutex<Option<f64>>,
    requests: AtomicUsize,
}

impl Peer {
    fn new(turn: usize, client: HttpClient) -> Arc<Self> {
        Arc::new(Self { turn, client, pace: Mutex::new(None), requests: AtomicUsize::new(0) })
    }

    fn pace(&self) -> Option<f64> {
        *self.pace.lock()
    }
}

impl Balancer {
    fn new(open: Open, addresses: Arc<AtomicUsize>) -> object_store::Result<Self> {
        let peers = vec![Peer::new(0, open(0)?)];
        let state = Mutex::new(State { peers, last_turn: 0, traded_at: Instant::now() });
        Ok(Self { open, addresses, state })
    }

    fn begin(&self, bytes: usize) -> Request {
        let (mut state, now) = (self.state.lock(), Instant::now());
        let addresses = self.addresses.load(Relaxed);
        let best = state.peers.iter().filter_map(|it| it.pace()).reduce(f64::min);
        // One that is yet to answer is tried before the best.
        let pace = |peer: &Peer| peer.pace().unwrap_or(0.9 * best.unwrap_or(1.0));
        if addresses > 1 && now - state.traded_at >= TRADE_EVERY {
            state.traded_at = now;
            let paces = state.peers.iter().map(|it| pace(it)).enumerate();
            if let Some((place, worst)) = paces.max_by(|a, b| a.1.total_cmp(&b.1))
                && best.is_some_and(|best| worst > TIMES_THE_BEST * best)
            {
                state.peers.swap_remove(place);
            }
        }
        let wait = |peer: &Peer| pace(peer) * (peer.requests.load(Relaxed) + 1) as f64;
        let quickest = state.peers.iter().min_by(|a, b| wait(a).total_cmp(&wait(b)));
        let quickest = Arc::clone(quickest.expect("the best peer is never traded"));
        let is_crowded = quickest.requests.load(Relaxed) >= CROWDED;
        let wanted = addresses.min(if is_crowded { MOST_PEERS } else { LEAST_PEERS });
        let added = (state.peers.len() < wanted).then(|| self.add(&mut state, addresses));
        let peer = added.flatten().unwrap_or(quickest);
        peer.requests.fetch_add(1, Relaxed);
        Request { peer, began: now, worth: 1.0 + bytes as f64 / BYTES_PER_REQUEST, outcome: None }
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
        self.peer.requests.fetch_sub(1, Relaxed);
        let took = self.began.elapsed().as_secs_f64() / self.worth;
        let mut pace = self.peer.pace.lock();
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
        let mut begun = self.begin(request.body().content_length());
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
