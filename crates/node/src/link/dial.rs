//! The calling end of a link: finds whichever node of a role is active.

use std::future::{pending, ready};
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use axum::http::header::AUTHORIZATION;
use axum::http::{HeaderValue, StatusCode};
use backon::{BackoffBuilder, ExponentialBuilder};
use futures::future::select_all;
use futures::{FutureExt, SinkExt, TryStreamExt};
use rebundle_model::Problem;
use rebundle_model::api::nodes::Role;
use rebundle_model::release::{RELEASE, RELEASE_HEADER, require_same};
use serde::Serialize;
use serde::de::DeserializeOwned;
use tokio::net::TcpStream;
use tokio::time::{sleep, sleep_until, timeout};
use tokio_tungstenite::tungstenite::client::IntoClientRequest;
use tokio_tungstenite::tungstenite::handshake::client::Response;
use tokio_tungstenite::tungstenite::protocol::WebSocketConfig;
use tokio_tungstenite::tungstenite::{Error, Message};
use tokio_tungstenite::{Connector, MaybeTlsStream, WebSocketStream};
use url::Url;

use super::pump::{self, CHUNK_BYTES, SOCKET_BUFFER_BYTES};
use super::{CATALOG_PATH, Link, SEEN_HEADER, STATE_HEADER, WORKER_PATH, seen_header, told};
use crate::http::release;
use crate::settings::base_url;
use crate::witness::Witness;
use crate::{Halt, Settings, StatePlace};

const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(10);
/// Jitter up to doubles each delay. The longest one adds to the time that a takeover takes.
const BACKOFF: ExponentialBuilder = ExponentialBuilder::new()
    .with_min_delay(Duration::from_millis(20))
    .with_max_delay(Duration::from_millis(400))
    .with_jitter()
    .without_max_times();
/// Keeps a link that closes at once from being redialled in a tight loop.
const MIN_LINK_INTERVAL: Duration = Duration::from_millis(100);
const COMPLAIN_EVERY: Duration = Duration::from_secs(30);

type Socket = WebSocketStream<MaybeTlsStream<TcpStream>>;

/// Keep one for the life of the process: it remembers the state versions that it has seen.
#[derive(Clone)]
pub struct Dialer {
    peer: Role,
    addresses: Vec<Url>,
    authorization: HeaderValue,
    connector: Connector,
    witness: Arc<Witness>,
    not_before: tokio::time::Instant,
    state: Arc<OnceLock<StatePlace>>,
}

impl Dialer {
    /// A dialer of the schedulers or the catalogs in `settings`.
    pub fn new(settings: &Settings, peer: Role) -> Result<Self, Halt> {
        Self::with_witness(settings, peer, Arc::default())
    }

    pub(crate) fn with_witness(
        settings: &Settings,
        peer: Role,
        witness: Arc<Witness>,
    ) -> Result<Self, Halt> {
        settings.validate()?;
        let (key, urls, path) = match peer {
            Role::Catalog => ("catalogs", &settings.catalogs, CATALOG_PATH),
            Role::Scheduler => ("schedulers", &settings.schedulers, WORKER_PATH),
            Role::Store | Role::Worker => unreachable!("a {peer} accepts no links"),
        };
        let missing = |key| {
            let hint = "use the file that `rebundle init` wrote for this role";
            Halt::new(format!("the setting `{key}` is missing"), hint)
        };
        let token = settings.token.as_ref().ok_or_else(|| missing("token"))?;
        if urls.is_empty() {
            return Err(missing(key));
        }
        let mut authorization = HeaderValue::try_from(format!("Bearer {}", token.expose()))
            .expect("a validated token is printable");
        authorization.set_sensitive(true);

        let mut addresses = Vec::new();
        for url in urls {
            let mut url = base_url(key, url)?;
            url.set_path(path);
            url.set_scheme(&url.scheme().replace("http", "ws")).expect("both schemes are special");
            addresses.push(url);
        }
        let connector = match addresses.iter().any(|url| url.scheme() == "wss") {
            true => Connector::Rustls(crate::tls::client(&settings.tls)?),
            false => Connector::Plain,
        };
        let not_before = tokio::time::Instant::now();
        Ok(Self {
            peer,
            addresses,
            authorization,
            connector,
            witness,
            not_before,
            state: Arc::default(),
        })
    }

    /// Known once a peer that keeps its state from workers has accepted a link.
    pub fn state_place(&self) -> Option<&StatePlace> {
        self.state.get()
    }

    /// For another link to the same nodes.
    #[must_use]
    pub fn at(mut self, path: &str) -> Self {
        self.addresses.iter_mut().for_each(|address| address.set_path(path));
        self
    }

    /// Waits for as long as it takes. Fails only if the active node refuses this one's token.
    pub async fn connect<Out, In>(&mut self) -> Result<Link<Out, In>, Halt>
    where
        Out: Serialize + Send + 'static,
        In: DeserializeOwned + Send + 'static,
    {
        sleep_until(self.not_before).await;
        let (socket, found) = self.find_active().await?;
        let mut others = self.clone();
        let address = others.addresses.remove(found);
        tracing::info!("linked to the {} at {}", self.peer, address.authority());
        self.not_before = tokio::time::Instant::now() + MIN_LINK_INTERVAL;
        let bytes = socket
            .try_filter(|message| ready(message.is_binary()))
            .map_ok(Message::into_data)
            .with(|chunk| ready(Ok::<_, Error>(Message::Binary(chunk))));
        Ok(pump::spawn(bytes, self.witness.clone(), move || {
            others.clone().until_any_is_active().boxed()
        }))
    }

    /// With the index of its address.
    async fn find_active(&self) -> Result<(Socket, usize), Halt> {
        // Each address has its own loop, so that a paused node holds up no other.
        let searches = self.addresses.iter().map(|address| Box::pin(self.until_active(address)));
        let (socket, index, _) = select_all(searches).await;
        Ok((socket?, index))
    }

    async fn until_any_is_active(self) {
        if self.addresses.is_empty() {
            return pending().await;
        }
        // One that refuses the token is active too, and will say so again to the next call.
        let _ = self.find_active().await;
    }

    async fn until_active(&self, address: &Url) -> Result<Socket, Halt> {
        let (peer, at) = (self.peer, address.authority());
        let mut complain_at = Instant::now() + HANDSHAKE_TIMEOUT / 2;
        for delay in BACKOFF.build() {
            let trouble = match timeout(HANDSHAKE_TIMEOUT, self.handshake(address)).await {
                // In an upgrade either end may be the first, so this waits for the other.
                Ok(Ok((socket, response))) => {
                    let checked = async {
                        require_same("it", release::named(response.headers()))?;
                        let state = response.headers().get(STATE_HEADER);
                        if let Some(Ok(state)) =
                            state.map(|it| serde_json::from_slice(it.as_bytes()))
                        {
                            self.state.get_or_init(|| state);
                        }
                        self.witness.hear(told(response.headers())?).await.map_err(Problem::from)
                    };
                    match checked.await {
                        Ok(()) => return Ok(socket),
                        Err(problem) => problem.message,
                    }
                }
                Ok(Err(Error::Http(response))) => match response.status() {
                    StatusCode::UNAUTHORIZED | StatusCode::FORBIDDEN => {
                        return Err(Halt::new(
                            format!("the {peer} at {at} refused this node's token"),
                            "use the file that `rebundle init` wrote for this role and cluster, \
                             or the token that `rebundle token new` last gave. After a restore, make a \
                             new one",
                        ));
                    }
                    StatusCode::SERVICE_UNAVAILABLE => "it is not active".into(),
                    StatusCode::CONFLICT => format!("its release is not {RELEASE}"),
                    status => format!("it answered {status}"),
                },
                Ok(Err(error)) => error.to_string(),
                Err(_) => "it does not answer".into(),
            };
            if Instant::now() >= complain_at {
                tracing::warn!("cannot link to the {peer} at {at}: {trouble}");
                complain_at = Instant::now() + COMPLAIN_EVERY;
            }
            sleep(delay).await;
        }
        unreachable!("the backoff has no end")
    }

    async fn handshake(&self, address: &Url) -> Result<(Socket, Response), Error> {
        let mut request = address.as_str().into_client_request()?;
        let headers = request.headers_mut();
        headers.insert(AUTHORIZATION, self.authorization.clone());
        headers.insert(RELEASE_HEADER, HeaderValue::from_static(RELEASE));
        headers.insert(SEEN_HEADER, seen_header(&self.witness));
        let config = WebSocketConfig::default()
            .read_buffer_size(SOCKET_BUFFER_BYTES)
            .write_buffer_size(SOCKET_BUFFER_BYTES)
            .max_message_size(Some(CHUNK_BYTES))
            .max_frame_size(Some(CHUNK_BYTES));
        let (no_delay, connector) = (true, Some(self.connector.clone()));
        tokio_tungstenite::connect_async_tls_with_config(request, Some(config), no_delay, connector)
            .await
    }
}
