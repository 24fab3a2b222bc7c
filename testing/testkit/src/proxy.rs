//! A loopback TCP proxy that stands for one network link, and can make it misbehave.

use std::io;
use std::net::{Ipv4Addr, SocketAddr};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::tcp::{ReadHalf, WriteHalf};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::{Mutex, SetOnce, watch};
use tokio::time::sleep;

const METHODS: [&str; 4] = ["GET ", "HEAD ", "PUT ", "POST "];
const BUFFER_BYTES: usize = 64 << 10;
/// A request without a body is smaller.
const MAX_HEAD_BYTES: usize = 4096;
/// How long a server has for a stranded request, before it sees that the client has gone.
const TIME_TO_ACT: Duration = crate::DEADLINE;
const NO_SPACE: &[u8] =
    b"HTTP/1.1 507 Insufficient Storage\r\nconnection: close\r\ncontent-length: 0\r\n\r\n";
const STORED: &[u8] =
    b"HTTP/1.1 200 OK\r\netag: \"0\"\r\nconnection: close\r\ncontent-length: 0\r\n\r\n";

/// What a link does to its traffic. A link that is cut holds bytes back and delivers them when it
/// heals, as TCP does, even if their sender has given up by then.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Condition {
    Healthy,
    Cut,
    RequestsCut,
    RepliesCut,
    /// Every connection is closed, and so is each new one.
    Reset,
    /// Each piece of a reply is this late.
    Slow(Duration),
    /// Requests with a body are held back, and the others pass.
    UploadsCut,
    /// The bodies of requests share a line of this many bytes a second.
    UploadsAt(u64),
    /// The store carries out every PUT, and the reply to one in this many is lost.
    LosesPutReplies(u64),
    /// The store carries out the next PUT whose first line has this text, and its reply is lost.
    /// [`Proxy::half_kept`] then names the object, for the test to lose it.
    HalfKeeps(&'static str),
    /// One in this many requests with this method breaks the client's connection, and reaches the
    /// server only when the condition changes: long after the client's second try.
    Strands(&'static str, u64),
    /// The store refuses every PUT for lack of space.
    Full,
    /// The store reports success for a conditional PUT that should have lost.
    IgnoresConditions,
    /// One in this many PUTs whose first line has this text gets a bit of its body flipped.
    FlipsUploads(&'static str, u64),
    /// One in this many requests that start like this is never delivered, nor its connection closed.
    Stalls(&'static str, u64),
    /// The store gives this answer, such as `("403 Forbidden", "AccessDenied")`, to requests whose
    /// first line starts with the first text and has the second.
    Refuses((&'static str, &'static str), (&'static str, &'static str)),
    /// Likewise, but only to the first of them.
    RefusesOnce((&'static str, &'static str), (&'static str, &'static str)),
}

pub struct Proxy {
    address: SocketAddr,
    link: Arc<Link>,
}

struct Link {
    target: SocketAddr,
    condition: watch::Sender<Condition>,
    /// Held while a piece of an upload takes its time.
    line: Mutex<()>,
    occasions: AtomicU64,
    gets: AtomicU64,
    /// For Parquet files, by [`METHODS`].
    file_requests: [AtomicU64; METHODS.len()],
    spoiled: AtomicU64,
    answered_too_late: AtomicU64,
    half_kept: parking_lot::Mutex<Vec<String>>,
    stranded: parking_lot::Mutex<Vec<String>>,
    /// How the copies begin of each stalled request whose client is still waiting for it.
    stalled: parking_lot::Mutex<Vec<Vec<u8>>>,
    hedges: AtomicU64,
}

impl Proxy {
    /// Serves for as long as the caller's runtime lives.
    pub async fn start(target: SocketAddr) -> Self {
        let listener = TcpListener::bind((Ipv4Addr::LOCALHOST, 0)).await.unwrap();
        let address = listener.local_addr().unwrap();
        let condition = watch::Sender::new(Condition::Healthy);
        let link = Arc::new(Link {
            target,
            condition,
            line: Mutex::default(),
            occasions: 0.into(),
            gets: 0.into(),
            file_requests: Default::default(),
            spoiled: 0.into(),
            answered_too_late: 0.into(),
            half_kept: Vec::new().into(),
            stranded: Vec::new().into(),
            stalled: Vec::new().into(),
            hedges: 0.into(),
        });
        let serving = link.clone();
        tokio::spawn(async move {
            loop {
                let (client, _) = listener.accept().await.expect("the proxy can accept");
                let link = serving.clone();
                tokio::spawn(async move {
                    tokio::select! {
                        biased;
                        () = link.until(|condition| condition == Condition::Reset) => {}
                        _ended_or_broke = link.carry(client) => {}
                    }
                });
            }
        });
        Self { address, link }
    }

    pub fn url(&self) -> String {
        format!("http://{}", self.address)
    }

    pub fn set(&self, condition: Condition) {
        self.link.condition.send_replace(condition);
    }

    /// Sets a condition that counts its occasions afresh, and so strikes the next one.
    pub fn strike_next(&self, condition: Condition) {
        self.set(Condition::Healthy);
        self.link.occasions.store(0, Relaxed);
        self.set(condition);
    }

    /// How many GETs it was sent.
    pub fn gets(&self) -> u64 {
        self.link.gets.load(Relaxed)
    }

    /// How many GETs, HEADs, PUTs and POSTs of Parquet files it was sent.
    pub fn file_requests(&self) -> [u64; METHODS.len()] {
        self.link.file_requests.each_ref().map(|count| count.load(Relaxed))
    }

    /// How many requests were refused, stranded, stalled or damaged, or had their reply lost or changed.
    pub fn spoiled(&self) -> u64 {
        self.link.spoiled.load(Relaxed)
    }

    /// How many copies of stalled requests came before their client had given the original up.
    pub fn hedges(&self) -> u64 {
        self.link.hedges.load(Relaxed)
    }

    /// The key of each object that [`Condition::HalfKeeps`] has struck since the last call.
    pub fn half_kept(&self) -> Vec<String> {
        std::mem::take(&mut self.link.half_kept.lock())
    }

    /// The key of each request that [`Condition::Strands`] has struck, if it was for an object.
    pub fn stranded(&self) -> Vec<String> {
        self.link.stranded.lock().clone()
    }

    /// How many stranded requests have since been delivered and answered.
    pub fn answered_too_late(&self) -> u64 {
        self.link.answered_too_late.load(Relaxed)
    }
}

impl Link {
    fn now(&self) -> Condition {
        *self.condition.borrow()
    }

    async fn until(&self, wanted: impl Fn(Condition) -> bool) {
        self.condition.subscribe().wait_for(|now| wanted(*now)).await.expect("we hold the sender");
    }

    /// Counts an occasion for a fault that strikes the first of them, and then one in `one_in`.
    fn strikes(&self, one_in: u64) -> bool {
        self.occasions.fetch_add(1, Relaxed).is_multiple_of(one_in)
    }

    async fn carry(&self, mut client: TcpStream) -> io::Result<()> {
        let mut server = TcpStream::connect(self.target).await?;
        client.set_nodelay(true)?;
        server.set_nodelay(true)?;
        let ((from_client, to_client), (from_server, to_server)) = (client.split(), server.split());
        let connection = Connection {
            link: self,
            put_sent: false.into(),
            is_half_kept: false.into(),
            hang_up: SetOnce::new(),
        };
        let requests = connection.requests(from_client, to_server);
        tokio::try_join!(requests, connection.replies(from_server, to_client)).map(drop)
    }
}

/// A file's copy takes its next key, as `0.1.parquet` follows `0.parquet`. Any other has the same head.
fn start_of_copies(head: &[u8]) -> &[u8] {
    const END: &[u8] = b".parquet HTTP/";
    let stem =
        head.windows(END.len()).position(|it| it == END).filter(|_| head.starts_with(b"PUT "));
    stem.map_or(head, |end| &head[..=end])
}

fn head(request: &[u8]) -> Option<&[u8]> {
    Some(&request[..request.windows(4).position(|bytes| bytes == b"\r\n\r\n")?])
}

fn lacks_body(request: &[u8]) -> bool {
    let Some(end) = head(request).map(<[u8]>::len) else { return true };
    let head = String::from_utf8_lossy(&request[..end]).to_lowercase();
    let length = head.lines().find_map(|line| line.strip_prefix("content-length: ")?.parse().ok());
    request.len() - end - 4 < length.unwrap_or(0)
}

fn first_line(request: &[u8]) -> std::borrow::Cow<'_, str> {
    String::from_utf8_lossy(request.split(|&byte| byte == b'\r').next().unwrap_or_default())
}

/// The path without its bucket.
fn key_of(request: &[u8]) -> Option<String> {
    Some(first_line(request).split([' ', '?']).nth(1)?.splitn(3, '/').nth(2)?.into())
}

/// HTTP/1.1 clients send one request at a time, so each request starts a read of its own.
struct Connection<'a> {
    link: &'a Link,
    put_sent: AtomicBool,
    is_half_kept: AtomicBool,
    /// The last that the client is told.
    hang_up: SetOnce<&'static [u8]>,
}

impl Connection<'_> {
    async fn requests(
        &self,
        mut client: ReadHalf<'_>,
        mut server: WriteHalf<'_>,
    ) -> io::Result<()> {
        let mut buffer = vec![0; BUFFER_BYTES];
        let mut owes_a_flip = false;
        loop {
            let length = client.read(&mut buffer).await.unwrap_or(0);
            self.link.until(|now| !matches!(now, Condition::Cut | Condition::RequestsCut)).await;
            let request = &mut buffer[..length];
            if let Condition::FlipsUploads(text, one_in) = self.link.now() {
                let is_head = request.starts_with(b"PUT ");
                if is_head {
                    owes_a_flip = first_line(request).contains(text) && self.link.strikes(one_in);
                }
                // A head may come alone, and then the body follows.
                if owes_a_flip && length > 0 && !(is_head && request.ends_with(b"\r\n\r\n")) {
                    request[length - 1] ^= 1;
                    owes_a_flip = false;
                    self.link.spoiled.fetch_add(1, Relaxed);
                }
            }
            self.link.gets.fetch_add(request.starts_with(b"GET ").into(), Relaxed);
            if let Some(at) = METHODS.iter().position(|it| request.starts_with(it.as_bytes())) {
                let line = request.split(|byte| *byte == b'\n').next().unwrap_or_default();
                let is_file = String::from_utf8_lossy(line).contains(".parquet");
                self.link.file_requests[at].fetch_add(is_file.into(), Relaxed);
            }
            let is_hedge = self.link.stalled.lock().iter().any(|head| request.starts_with(head));
            self.link.hedges.fetch_add(is_hedge.into(), Relaxed);
            let is_put = request.starts_with(b"PUT ");
            match self.link.now() {
                _ if length == 0 => return server.shutdown().await,
                Condition::UploadsCut if length > MAX_HEAD_BYTES => {
                    self.link.until(|now| now != Condition::UploadsCut).await;
                }
                Condition::UploadsAt(rate) if length > MAX_HEAD_BYTES => {
                    let _turn = self.link.line.lock().await;
                    sleep(Duration::from_secs_f64(length as f64 / rate as f64)).await;
                }
                Condition::HalfKeeps(text)
                    if is_put
                        && first_line(request).contains(text)
                        && self.link.strikes(u64::MAX) =>
                {
                    self.link.half_kept.lock().extend(key_of(request));
                    self.is_half_kept.store(true, Relaxed);
                }
                Condition::Full if is_put => {
                    let _first_wins = self.hang_up.set(NO_SPACE);
                    return tokio::io::copy(&mut client, &mut tokio::io::sink()).await.map(drop);
                }
                now @ (Condition::Refuses((start, text), (status, code))
                | Condition::RefusesOnce((start, text), (status, code)))
                    if request.starts_with(start.as_bytes())
                        && first_line(request).contains(text)
                        && (matches!(now, Condition::Refuses(..))
                            || self.link.strikes(u64::MAX)) =>
                {
                    let head = format!("HTTP/1.1 {status}\r\nconnection: close\r\n\r\n");
                    let answer = format!("{head}<Error><Code>{code}</Code></Error>");
                    let _first_wins = self.hang_up.set(answer.leak().as_bytes());
                    return tokio::io::copy(&mut client, &mut tokio::io::sink()).await.map(drop);
                }
                Condition::Stalls(start, one_in)
                    if request.starts_with(start.as_bytes()) && self.link.strikes(one_in) =>
                {
                    self.link.spoiled.fetch_add(1, Relaxed);
                    let head = start_of_copies(head(request).unwrap_or(request));
                    self.link.stalled.lock().push(head.into());
                    let _closed_or_reset = client.read_to_end(&mut Vec::new()).await;
                    self.link.stalled.lock().retain(|other| other != head);
                    return server.shutdown().await;
                }
                stranding @ Condition::Strands(method, one_in)
                    if request.starts_with(method.as_bytes()) && self.link.strikes(one_in) =>
                {
                    self.link.stranded.lock().extend(key_of(request));
                    // A client that sees the break first would never send the rest of its body.
                    let mut request = request.to_vec();
                    while lacks_body(&request) && client.read_buf(&mut request).await? > 0 {}
                    let _first_wins = self.hang_up.set(b"");
                    let _closed_or_reset = client.read_to_end(&mut request).await;
                    self.link.until(|now| now != stranding).await;
                    server.write_all(&request).await?;
                    sleep(TIME_TO_ACT).await;
                    return server.shutdown().await;
                }
                _ => {}
            }
            self.put_sent.fetch_or(is_put, Relaxed);
            server.write_all(request).await?;
        }
    }

    async fn replies(&self, mut server: ReadHalf<'_>, mut client: WriteHalf<'_>) -> io::Result<()> {
        let mut buffer = vec![0; BUFFER_BYTES];
        let last_words = loop {
            let length = tokio::select! {
                read = server.read(&mut buffer) => read.unwrap_or(0),
                words = self.hang_up.wait() => break *words,
            };
            self.link.until(|now| !matches!(now, Condition::Cut | Condition::RepliesCut)).await;
            let reply = &buffer[..length];
            let answers_put = self.put_sent.swap(false, Relaxed);
            match self.link.now() {
                _ if length == 0 => return client.shutdown().await,
                _ if self.is_half_kept.load(Relaxed) => break b"",
                Condition::Slow(delay) => sleep(delay).await,
                Condition::LosesPutReplies(one_in) if answers_put && self.link.strikes(one_in) => {
                    break b"";
                }
                Condition::IgnoresConditions if reply.starts_with(b"HTTP/1.1 412") => break STORED,
                _ => {}
            }
            client.write_all(reply).await?;
        };
        self.link.spoiled.fetch_add(1, Relaxed);
        client.write_all(last_words).await?;
        client.shutdown().await?;
        if server.read(&mut buffer).await? > 0 {
            self.link.answered_too_late.fetch_add(1, Relaxed);
        }
        Ok(())
    }
}
