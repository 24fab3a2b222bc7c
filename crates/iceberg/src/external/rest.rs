//! Another Iceberg REST catalog. Tables are registered there, since a commit would have it write
//! metadata of its own into our folders.

use std::collections::BTreeMap;

use rebundle_catalog_core::Result;
use rebundle_model::{Problem, TableName};
use rebundle_node::Settings;
use rebundle_node::settings::RestCatalog;
use reqwest::{Method, RequestBuilder, Url};
use serde_json::{Value, json};

use super::{Catalog, Entry, http};
use crate::folder::Stored;

pub struct Rest {
    http: reqwest::Client,
    /// Up to the prefix, with no slash at its end.
    base: String,
    token: Option<String>,
}

impl Rest {
    /// Signs in for one pass.
    pub async fn connect(settings: &RestCatalog, node: &Settings) -> Result<Self> {
        let (http, base) = (http::client(&settings.uri)?, settings.uri.trim_end_matches('/'));
        let token = settings.token.as_ref().map(|it| it.expose().to_owned());
        let mut rest = Self { http, base: format!("{base}/v1"), token };
        if let Some((id, secret)) = settings.client() {
            let own = || format!("{}/oauth/tokens", rest.base);
            let form = url::form_urlencoded::Serializer::new(String::new())
                .extend_pairs([("grant_type", "client_credentials"), ("scope", &settings.scope)])
                .extend_pairs([("client_id", id), ("client_secret", secret)])
                .finish();
            let request = (rest.http.post(settings.oauth2_server_uri.clone().unwrap_or_else(own)))
                .header("content-type", "application/x-www-form-urlencoded");
            let answer = http::send(request.body(form), "signing in to the REST catalog").await?;
            rest.token = Some(http::field(&answer, "access_token")?);
        }
        let request =
            rest.request(Method::GET, &["config"]).query(&[("warehouse", &settings.warehouse)]);
        let config = http::send(request, "reading the REST catalog's config").await?;
        if let Some(uri) = config["overrides"]["uri"].as_str() {
            if !node.is_safe_url(uri) {
                return Err(Problem::invalid(format!(
                    "the REST catalog's config names `{uri}`, which is no https URL. Beyond \
                     loopback, `http://` needs `tls.allow_plaintext = true`"
                )));
            }
            rest.http = http::client(uri)?;
            rest.base = format!("{}/v1", uri.trim().trim_end_matches('/'));
        }
        let prefix = ["overrides", "defaults"].iter().find_map(|it| config[it]["prefix"].as_str());
        rest.base.extend(prefix.map(|it| format!("/{it}")));
        Ok(rest)
    }

    fn request(&self, method: Method, path: &[&str]) -> RequestBuilder {
        let mut url = Url::parse(&self.base).expect("the settings have a URL");
        url.path_segments_mut().expect("it is http").pop_if_empty().extend(path);
        self.token.iter().fold(self.http.request(method, url), RequestBuilder::bearer_auth)
    }
}

#[async_trait::async_trait]
impl Catalog for Rest {
    async fn entries(&self, namespace: &str) -> Result<BTreeMap<String, Result<Entry>>> {
        let (mut entries, mut token) = (BTreeMap::new(), None);
        loop {
            let list = self.request(Method::GET, &["namespaces", namespace, "tables"]);
            let what = format!("listing `{namespace}` in the REST catalog");
            let page = http::send(list.query(&[("pageToken", &token)]), &what).await?;
            for table in
                http::field::<Option<Vec<Value>>>(&page, "identifiers")?.unwrap_or_default()
            {
                let name: String = http::field(&table, "name")?;
                let load = self.request(Method::GET, &["namespaces", namespace, "tables", &name]);
                let what = format!("loading `{namespace}.{name}` from the REST catalog");
                let loaded = http::send(load.query(&[("snapshots", "refs")]), &what).await;
                let location = loaded.and_then(|it| http::field(&it, "metadata-location"));
                let entry = |metadata_location| Entry { metadata_location, record: Value::Null };
                entries.insert(name, location.map(entry));
            }
            token = http::next_page(&page["next-page-token"]);
            if token.is_none() {
                return Ok(entries);
            }
        }
    }

    async fn put(&self, name: &TableName, new: &Stored, old: Option<&Entry>) -> Result<()> {
        let mut body = json!({ "name": name.name(), "metadata-location": new.url });
        let mut what = format!("registering `{name}` in the REST catalog");
        if old.is_some() {
            body["overwrite"] = true.into();
            what += ", which must support `overwrite`,";
        }
        let request = self.request(Method::POST, &["namespaces", name.namespace(), "register"]);
        http::send(request.json(&body), &what).await.map(drop)
    }

    async fn remove(&self, namespace: &str, name: &str) -> Result<()> {
        let request = self.request(Method::DELETE, &["namespaces", namespace, "tables", name]);
        let what = format!("dropping `{namespace}.{name}` from the REST catalog");
        http::send(request.query(&[("purgeRequested", false)]), &what).await.map(drop)
    }
}
