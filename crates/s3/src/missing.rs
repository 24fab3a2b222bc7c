//! Decides whether an object is missing.
//!
//! One 404 does not show it. A machine of a store that has just restarted denies, for some seconds,
//! what was written while it was away, and a gateway may answer 404 while its store is down.
//! A store that has too few drives up denies an object for as long as that lasts. A listing is right
//! or fails.
//!
//! An object that the store has lost may also get a 5xx for good. That is no outage while it gives others.

use std::fmt;
use std::time::Duration;

use futures::{StreamExt, TryStreamExt, future, stream};
use object_store::path::Path;
use object_store::{Error, GetOptions, GetResult, ObjectStore, Result};
use tokio::time::{Instant, sleep, timeout};

use crate::error::says_it_failed;
use crate::{ErrorKind, Missing};

/// Every data bucket has it. While it cannot be read either, no file is to blame.
pub const WITNESS: &str = "identity.json";
/// How many of its neighbours may stand in for that in a source's bucket.
const NEIGHBOURS: usize = 3;
/// After this a denial of what is listed is given up on. Twice what a restart of MinIO has taken.
const DENIED_FOR: Duration = Duration::from_secs(30);
/// Likewise for a 5xx, which one machine's outage can cause. The client asks about 200 times by then.
const FAILS_FOR: Duration = Duration::from_secs(100);
/// For another object. In an outage each would be asked for as long as the first was.
const WITNESS_PATIENCE: Duration = Duration::from_secs(5);
const PAUSE: Duration = Duration::from_millis(500);

#[derive(Debug)]
struct Denied(Path);

impl fmt::Display for Denied {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "the store lists {}, but cannot read it", self.0)
    }
}

impl std::error::Error for Denied {}

/// Whether [`get`] gave up on an object that the store lists, while it gave another.
pub(crate) fn is_denied(error: &Error) -> bool {
    matches!(error, Error::Generic { source, .. } if source.is::<Denied>())
}

/// As [`ObjectStore::get_opts`], except that `NotFound` can be believed.
pub async fn get(store: &dyn ObjectStore, path: &Path, options: GetOptions) -> Result<GetResult> {
    confirmed(store, path, options.head, || store.get_opts(path, options.clone())).await
}

async fn confirmed<T, Read: Future<Output = Result<T>>>(
    store: &dyn ObjectStore,
    path: &Path,
    head: bool,
    read: impl Fn() -> Read,
) -> Result<T> {
    let outage = |source| Error::Generic { store: "S3", source };
    let (began, mut was_up) = (Instant::now(), false);
    loop {
        let denial = match read().await {
            Err(denial @ Error::NotFound { .. }) => denial,
            Err(error) if says_it_failed(&error) => {
                if timeout(WITNESS_PATIENCE, gives_another(store, path, head)).await != Ok(true) {
                    return Err(error);
                }
                // An outage may have ended just now, so only a failure between two answers counts.
                if std::mem::replace(&mut was_up, true) && began.elapsed() >= FAILS_FOR {
                    return Err(outage(Denied(path.clone()).into()));
                }
                sleep(PAUSE).await;
                continue;
            }
            other => return other,
        };
        match is_listed(store, path).await {
            Ok(true) if began.elapsed() < DENIED_FOR => {
                // Most often it was made just after it was asked for.
                sleep(began.elapsed().clamp(Duration::from_millis(1), PAUSE)).await;
            }
            Ok(true) if gives_another(store, path, head).await => {
                return Err(outage(Denied(path.clone()).into()));
            }
            Ok(true) => return Err(outage(Denied(path.clone()).to_string().into())),
            Ok(false) => return Err(denial),
            Err(error) => {
                return Err(match ErrorKind::of(&error) {
                    ErrorKind::Missing(Missing::Bucket) => error,
                    // These keys will never get a better answer.
                    ErrorKind::Refused(_) => denial,
                    _ => outage(format!("cannot tell whether {path} exists: {error}").into()),
                });
            }
        }
    }
}

async fn gives_another(store: &dyn ObjectStore, path: &Path, head: bool) -> bool {
    let neighbours = store.list(path.parent().as_ref()).take(NEIGHBOURS);
    let neighbours = neighbours.filter_map(|it| future::ready(it.ok().map(|it| it.location)));
    let others = stream::iter([Path::from(WITNESS)]).chain(neighbours).boxed();
    let is_given = |other: Path| async move {
        other != *path && store.get_opts(&other, GetOptions::new().with_head(head)).await.is_ok()
    };
    others.map(is_given).buffer_unordered(NEIGHBOURS + 1).any(future::ready).await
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

#[cfg(test)]
mod tests {
    use object_store::ObjectStoreExt;
    use object_store::memory::InMemory;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn an_object_that_is_listed_is_never_missing_however_long_it_is_denied() {
        let (store, path) = (InMemory::new(), Path::from("folder/key"));
        let deny =
            || async { Err::<(), _>(Error::NotFound { path: "".into(), source: "404".into() }) };
        let verdict =
            async || ErrorKind::of(&confirmed(&store, &path, false, deny).await.unwrap_err());
        assert_eq!(verdict().await, ErrorKind::Missing(Missing::Object));
        store.put(&path, "rows".into()).await.unwrap();
        assert_eq!(verdict().await, ErrorKind::Transient);
        store.put(&"folder/other".into(), "rows".into()).await.unwrap();
        assert_eq!(verdict().await, ErrorKind::Denied);
    }

    #[tokio::test(start_paused = true)]
    async fn an_object_that_was_made_just_after_it_was_asked_for_is_read_at_once() {
        let (store, path, began) = (InMemory::new(), Path::from("folder/key"), Instant::now());
        let read = || async {
            let found = store.head(&path).await;
            store.put(&path, "rows".into()).await.and(found)
        };
        confirmed(&store, &path, true, read).await.unwrap();
        assert_eq!(began.elapsed(), Duration::from_millis(1));
    }
}
