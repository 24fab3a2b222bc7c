//! Another catalog's or scheduler's HTTP API.

use std::time::Duration;

use axum::http::header::AUTHORIZATION;
use axum::http::{HeaderMap, HeaderName, Method};
use rebundle_model::api::nodes::NodeStatus;
use rebundle_model::connection::Secret;
use rebundle_model::release::require_same;
use reqwest::RequestBuilder;

use crate::{Halt, Settings};

pub const PROBE_DEADLINE: Duration = Duration::from_secs(3);

pub struct Peer {
    pub url: String,
    http: reqwest::Client,
}

impl Peer {
    pub fn all(settings: &Settings, urls: &[String]) -> anyhow::Result<Vec<Self>> {
        let ca = crate::authority(&settings.tls)?;
        let peer = |url: &String| {
            Ok(Self {
                url: url.clone(),
                http: rebundle_client::http_client(url, ca.as_deref()).map_err(Halt)?,
            })
        };
        urls.iter().map(peer).collect()
    }

    pub fn request(&self, method: Method, path: &str, caller: &HeaderMap) -> RequestBuilder {
        let url = format!("{}{path}", self.url.trim_end_matches('/'));
        self.http.request(method, url).headers(only(caller, &[AUTHORIZATION]))
    }

    pub async fn status(&self, caller: &HeaderMap) -> anyhow::Result<NodeStatus> {
        let probe = self.request(Method::GET, "/api/v1/node", caller).timeout(PROBE_DEADLINE);
        let status: NodeStatus = probe.send().await?.error_for_status()?.json().await?;
        require_same("it", status.release.as_deref())?;
        Ok(status)
    }
}

pub fn bearer(token: &Secret) -> HeaderMap {
    let bearer = format!("Bearer {}", token.expose()).parse();
    HeaderMap::from_iter(bearer.map(|bearer| (AUTHORIZATION, bearer)))
}

pub fn only(headers: &HeaderMap, names: &[HeaderName]) -> HeaderMap {
    names.iter().filter_map(|name| Some((name.clone(), headers.get(name)?.clone()))).collect()
}
