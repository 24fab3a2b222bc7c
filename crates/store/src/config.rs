//! The stand-in's settings file.

use std::net::{Ipv4Addr, SocketAddr};
use std::path::PathBuf;
use std::time::Duration;

use rebundle_model::connection::{Secret, StoreAccess};
use serde::{Deserialize, Serialize};
use uuid::Uuid;

use crate::Emulation;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Config {
    pub dir: PathBuf,
    pub listen: SocketAddr,
    /// Created at start.
    pub buckets: Vec<String>,
    /// One more bucket, which only the private key can use. That key can use no other.
    pub private_bucket: Option<String>,
    pub private_access_key: Option<String>,
    pub private_secret_key: Option<Secret>,
    pub access_key: String,
    pub secret_key: Secret,
    pub read_only_access_key: String,
    pub read_only_secret_key: Secret,
    /// This cluster's analysts may read with their own keys. Its state is in the private bucket.
    pub analysts_of: Option<Uuid>,
    /// The stand-in has no TLS, so it listens beyond loopback only when told to.
    #[serde(default)]
    pub allow_plaintext: bool,
    /// Added to each S3 request, to play a distant store.
    #[serde(default, with = "humantime_serde")]
    pub delay: Duration,
    #[serde(default)]
    pub emulation: Emulation,
}

fn key() -> String {
    Uuid::new_v4().simple().to_string()
}

impl Config {
    /// Random keys, a bucket for data and a private one, and any free loopback port.
    pub fn generate(dir: impl Into<PathBuf>) -> Self {
        Self {
            dir: dir.into(),
            listen: (Ipv4Addr::LOCALHOST, 0).into(),
            buckets: vec!["rebundle".into()],
            private_bucket: Some("rebundle-state".into()),
            private_access_key: Some(key()),
            private_secret_key: Some(key().into()),
            access_key: key(),
            secret_key: key().into(),
            read_only_access_key: key(),
            read_only_secret_key: key().into(),
            analysts_of: None,
            allow_plaintext: false,
            delay: Duration::ZERO,
            emulation: Emulation::default(),
        }
    }

    /// Gives the private bucket a key of its own, if it has none.
    pub fn ensure_private_key(&mut self) {
        self.private_access_key.get_or_insert_with(key);
        self.private_secret_key.get_or_insert_with(|| key().into());
    }

    /// The first bucket, with keys that can write.
    pub fn access(&self) -> StoreAccess {
        StoreAccess {
            endpoint: format!("http://{}", self.listen),
            access_key: self.access_key.clone(),
            secret_key: self.secret_key.clone(),
            region: "us-east-1".into(),
            bucket: self.buckets.first().cloned().unwrap_or_default(),
            ..StoreAccess::default()
        }
    }

    pub fn private_access(&self) -> Option<StoreAccess> {
        Some(StoreAccess {
            bucket: self.private_bucket.clone()?,
            access_key: self.private_access_key.clone()?,
            secret_key: self.private_secret_key.clone()?,
            ..self.access()
        })
    }

    pub fn read_only_access(&self) -> StoreAccess {
        StoreAccess {
            access_key: self.read_only_access_key.clone(),
            secret_key: self.read_only_secret_key.clone(),
            ..self.access()
        }
    }
}
