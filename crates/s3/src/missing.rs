//! Decides whether an object is missing.
//!
//! One 404 does not show it. A machine of a store that has just restarted denies, for some seconds,
//! what was written while it was away, and a gateway may answer 404 while its store is down.
//! A listing is right or fails.

use std::time::Duration;

use futures::{StreamExt, TryStreamExt, future};
use object_store::path::Path;
use object_store::{Error, GetOptions, GetResult, ObjectStore, Result};
use tokio::time::{Instant, sleep};

use crate::{ErrorKind, Missing};

/// An object that is listed and denied for longer is lost. Twice what MinIO has been seen to take.
const DENIED_FOR: Duration = Duration::from_secs(30);
const PAUSE: Duration = Duration::from_millis(500);

/// As [`ObjectStore::get_opts`], except that `NotFound` can be believed.
pub async fn get(store: &dyn ObjectStore, path: &Path, options: GetOptions) -> Result<GetResult> {
    let began = Instant::now();
    loop {
        let denial = match store.get_opts(path, options.clone()).await {
            Err(denial @ Error::NotFound { .. }) => denial,
            other => return other,
        };
        match is_listed(store, path).await {
            Ok(true) if began.elapsed() < DENIED_FOR => sleep(PAUSE).await,
            Ok(_) => return Err(denial),
            Err(error) => {
                return Err(match ErrorKind::of(&error) {
                    ErrorKind::Missing(Missing::Bucket) => error,
                    // These keys will never get a better answer.
                    ErrorKind::Refused(_) => denial,
                    _ => {
                        let source = format!("cannot tell whether {path} exists: {error}").into();
                        Error::Generic { store: "S3", source }
                    }
                });
            }
        }
    }
}

pub async fn is_listed(store: &dyn ObjectStore, path: &Path) -> Result<bool> {
    let mut just_before = path.to_string();
    just_before.pop();
    let just_before = Path::parse(just_before).unwrap_or_default();
    let mut rest = (store.list_with_offset(path.parent().as_ref(), &just_before))
        .try_filter(|object| future::ready(object.location >= *path));
    match rest.next().await {
        // Another object has a key that no `Path` can hold.
        Some(Err(Error::InvalidPath { .. })) | None => Ok(false),
        Some(next) => Ok(next?.location == *path),
    }
}
