//! Asks the stores, catalogs and schedulers whether they answer. A frozen one costs one deadline.

use axum::http::HeaderMap;
use futures::future::join_all;
use object_store::ObjectStoreExt;
use object_store::aws::AmazonS3;
use rebundle_model::api::nodes::{Role, ServerHealth, ServerState};
use tokio::time::timeout;

use super::peer::{PROBE_DEADLINE, Peer, bearer};
use crate::Settings;
use crate::checks::IDENTITY;

pub struct Probes {
    stores: Vec<(String, AmazonS3)>,
    peers: Vec<(Role, Peer)>,
    token: HeaderMap,
}

impl Probes {
    pub fn new(settings: &Settings) -> anyhow::Result<Self> {
        let mut accesses = vec![&settings.store, settings.state_access()];
        accesses.dedup_by_key(|access| access.endpoint.clone());
        let mut stores = Vec::new();
        for access in accesses {
            stores.push((access.endpoint.clone(), rebundle_s3::connect(access)?));
        }
        let mut peers = Vec::new();
        for (role, urls) in
            [(Role::Catalog, &settings.catalogs), (Role::Scheduler, &settings.schedulers)]
        {
            peers.extend(Peer::all(settings, urls)?.into_iter().map(|peer| (role, peer)));
        }
        Ok(Self { stores, peers, token: settings.token.as_ref().map(bearer).unwrap_or_default() })
    }

    pub async fn ask_all(&self) -> Vec<ServerHealth> {
        let stores = self.stores.iter().map(|(url, store)| ask_store(url, store));
        let peers = self.peers.iter().map(|(role, peer)| self.ask_peer(*role, peer));
        let (stores, peers) = tokio::join!(join_all(stores), join_all(peers));
        [stores, peers].concat()
    }

    async fn ask_peer(&self, role: Role, peer: &Peer) -> ServerHealth {
        match peer.status(&self.token).await {
            Ok(status) => ServerHealth {
                state: if status.active { ServerState::Active } else { ServerState::Standby },
                host: Some(status.host),
                pid: Some(status.pid),
                ..server(role, &peer.url, None)
            },
            Err(error) if error.downcast_ref().is_some_and(reqwest::Error::is_timeout) => {
                server(role, &peer.url, Some(late()))
            }
            Err(error) => server(role, &peer.url, Some(error.root_cause().to_string())),
        }
    }
}

async fn ask_store(url: &str, store: &AmazonS3) -> ServerHealth {
    let silence = match timeout(PROBE_DEADLINE, store.head(&IDENTITY.into())).await {
        Ok(answer) => answer.err().map(|error| rebundle_s3::cause(&error)),
        Err(_) => Some(late()),
    };
    server(Role::Store, url, silence)
}

fn late() -> String {
    format!("no answer within {PROBE_DEADLINE:?}")
}

fn server(role: Role, url: &str, silence: Option<String>) -> ServerHealth {
    let state = if silence.is_some() { ServerState::Silent } else { ServerState::Active };
    ServerHealth { role, url: url.to_owned(), state, host: None, pid: None, cause: silence }
}
