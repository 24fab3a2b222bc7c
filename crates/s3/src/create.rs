//! A key is written once, and counts only after a success reply to its own PUT.
//!
//! That an object can be read does not show that it is stored. A PUT that is cut off can stay on
//! enough of a store's drives to be read today, and on too few to outlast the loss of one machine.
//! Writing it again is no cure, since an overwrite that is cut off destroys both versions.

use object_store::path::Path;
use object_store::{
    Attribute, AttributeValue, Attributes, Error, Extensions, GetOptions, ObjectStore, PutMode,
    PutOptions, PutPayload, PutResult, Result,
};
use uuid::Uuid;

#[derive(Debug)]
#[must_use]
pub enum Creation {
    Stored(PutResult),
    /// Another call got there first.
    Taken,
    /// The key holds this call's object, but the store never said that it had stored it.
    Unsure,
}

/// How often "it exists" may be followed by "it doesn't" before that counts as an error.
const CREATE_ATTEMPTS: u32 = 8;
/// A store that loses this many replies in a row counts as down.
pub(crate) const KEYS_TRIED: usize = 8;

/// Creates an object unless one is there. After an error, it may or may not exist.
pub async fn create(store: &dyn ObjectStore, path: &Path, body: PutPayload) -> Result<Creation> {
    create_marked(store, path, body, Uuid::new_v4().to_string().into()).await
}

/// For a caller that repeats itself after an error, with the same `mark`.
///
/// The store's "already exists" alone does not say whose the object is. The client resends a PUT
/// whose reply is lost or late, which then loses to its own first copy; and S3 answers 409 to a race
/// that stored nothing. So the object is marked, and the mark read back.
pub async fn create_marked(
    store: &dyn ObjectStore,
    path: &Path,
    body: PutPayload,
    mark: AttributeValue,
) -> Result<Creation> {
    create_with(store, path, body, mark, Extensions::new()).await
}

/// An extension of a PUT whose caller takes another key if it is late, so that it needs no copy.
#[derive(Clone, Copy)]
pub(crate) struct Raced;

pub(crate) async fn create_raced(
    store: &dyn ObjectStore,
    path: &Path,
    body: PutPayload,
) -> Result<Creation> {
    let mut extensions = Extensions::new();
    extensions.insert(Raced);
    create_with(store, path, body, Uuid::new_v4().to_string().into(), extensions).await
}

async fn create_with(
    store: &dyn ObjectStore,
    path: &Path,
    body: PutPayload,
    mark: AttributeValue,
    extensions: Extensions,
) -> Result<Creation> {
    let key = Attribute::Metadata("rebundleputid".into());
    let options = PutOptions {
        mode: PutMode::Create,
        attributes: Attributes::from_iter([(key.clone(), mark.clone())]),
        extensions,
        ..PutOptions::default()
    };
    for _ in 0..CREATE_ATTEMPTS {
        match store.put_opts(path, body.clone(), options.clone()).await {
            Err(Error::AlreadyExists { .. }) => {}
            other => return other.map(Creation::Stored),
        }
        match store.get_opts(path, GetOptions::new().with_head(true)).await {
            Ok(found) if found.attributes.get(&key) == Some(&mark) => return Ok(Creation::Unsure),
            Ok(_) => return Ok(Creation::Taken),
            Err(Error::NotFound { .. }) => {}
            Err(error) => return Err(error),
        }
    }
    let source = format!("the store says both that {path} exists and that it does not").into();
    Err(Error::Generic { store: "S3", source })
}

/// Stores `body` under the first of `paths` that the store acknowledges. The others are litter.
pub async fn create_anew(
    store: &dyn ObjectStore,
    paths: impl IntoIterator<Item = Path>,
    body: PutPayload,
) -> Result<(Path, PutResult)> {
    for path in paths.into_iter().take(KEYS_TRIED) {
        match create(store, &path, body.clone()).await? {
            Creation::Stored(stored) => return Ok((path, stored)),
            Creation::Taken | Creation::Unsure => {
                tracing::warn!(%path, "the store did not acknowledge a write; taking a new key");
            }
        }
    }
    Err(none_acknowledged())
}

pub(crate) fn none_acknowledged() -> Error {
    let source = format!("the store acknowledged none of {KEYS_TRIED} writes").into();
    Error::Generic { store: "S3", source }
}
