//! A company's own Iceberg catalogs, in which some namespaces' targets are kept current.

use rebundle_model::TableName;
use rebundle_model::connection::{Secret, is_loopback};
use serde::{Deserialize, Serialize};
use url::Url;

use crate::validate::require;
use crate::{Halt, Settings};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct GlueCatalog {
    pub namespaces: Vec<String>,
    /// Defaults to the store's.
    pub region: Option<String>,
    pub endpoint: Option<String>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct RestCatalog {
    pub namespaces: Vec<String>,
    pub uri: String,
    pub warehouse: Option<String>,
    pub token: Option<Secret>,
    /// `ID:SECRET`, for OAuth's client credentials.
    pub credential: Option<Secret>,
    pub oauth2_server_uri: Option<String>,
    #[serde(default = "usual_scope")]
    pub scope: String,
}

fn usual_scope() -> String {
    "catalog".into()
}

impl RestCatalog {
    /// The ID and the secret.
    pub fn client(&self) -> Option<(&str, &str)> {
        self.credential.as_ref()?.expose().split_once(':')
    }
}

impl Settings {
    pub(crate) fn validate_external_catalogs(&self) -> Result<(), Halt> {
        if let Some(glue) = &self.catalog.glue {
            require_namespaces("catalog.glue.namespaces", &glue.namespaces)?;
            self.require_url("catalog.glue.endpoint", glue.endpoint.as_ref())?;
        }
        let Some(rest) = &self.catalog.rest else { return Ok(()) };
        require_namespaces("catalog.rest.namespaces", &rest.namespaces)?;
        self.require_url("catalog.rest.uri", Some(&rest.uri))?;
        self.require_url("catalog.rest.oauth2_server_uri", rest.oauth2_server_uri.as_ref())?;
        require(
            rest.credential.is_none() || rest.client().is_some() && rest.token.is_none(),
            "catalog.rest.credential",
            "look like `ID:SECRET`, and have no `token` beside it",
            "give a fixed token as `catalog.rest.token` alone",
        )
    }

    /// Whether it is a URL to which a secret may be sent.
    pub fn is_safe_url(&self, text: &str) -> bool {
        Url::parse(text).is_ok_and(|url| match url.scheme() {
            "http" => is_loopback(&url) || self.tls.allow_plaintext,
            scheme => scheme == "https",
        })
    }

    fn require_url(&self, key: &str, text: Option<&String>) -> Result<(), Halt> {
        require(
            text.is_none_or(|it| self.is_safe_url(it)),
            key,
            "be an https URL",
            "beyond loopback, `http://` needs `tls.allow_plaintext = true`",
        )
    }
}

fn require_namespaces(key: &str, namespaces: &[String]) -> Result<(), Halt> {
    let is_valid = |it: &String| TableName::checked_namespace(it).is_ok_and(|name| *name == **it);
    require(
        !namespaces.is_empty() && namespaces.iter().all(is_valid),
        key,
        "list namespaces, in lower case",
        "write it like `[\"shared\", \"dex\"]`",
    )
}
