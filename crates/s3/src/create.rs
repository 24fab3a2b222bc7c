//! Writes that a late or repeated copy of their request cannot repeat.

use object_store::path::Path;
use object_store::{
    Attribute, AttributeValue, Attributes, Error, GetOptions, ObjectStore, PutMode, PutOptions,
    PutPayload,
};
use uuid::Uuid;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[must_use]
pub enum Creation {
    Created,
    /// Another call got there first.
    Taken,
}

/// How often "it exists" may be followed by "it doesn't" before that counts as an error.
const CREATE_ATTEMPTS: u32 = 8;

/// Creates an object unless one is there. After an error, it may or may not exist.
pub async fn create_if_absent(
    store: &dyn ObjectStore,
    path: &Path,
    body: bytes::Bytes,
) -> object_store::Result<Creation> {
    Ok(match create(store, path, body.into()).await {
        Ok(_) => Creation::Created,
        Err(Error::AlreadyExists { .. }) => Creation::Taken,
        Err(error) => return Err(error),
    })
}

/// Creates an object and returns its ETag, which no copy of the request can change. Under SSE-KMS
/// a second PUT of the same bytes would. `AlreadyExists` means that another call made the object.
///
/// The store's "already exists" alone proves nothing. The client resends a PUT whose reply is lost
/// or late, which then loses to its own first copy; and S3 answers 409 to a race that stored
/// nothing. So each call marks its object, and reads the mark back.
pub async fn create(
    store: &dyn ObjectStore,
    path: &Path,
    body: PutPayload,
) -> object_store::Result<Option<String>> {
    let key = Attribute::Metadata("rebundleputid".into());
    let mark = AttributeValue::from(Uuid::new_v4().to_string());
    let options = PutOptions {
        mode: PutMode::Create,
        attributes: Attributes::from_iter([(key.clone(), mark.clone())]),
        ..PutOptions::default()
    };
    let mut attempts = 0;
    loop {
        attempts += 1;
        let exists = match store.put_opts(path, body.clone(), options.clone()).await {
            Err(exists @ Error::AlreadyExists { .. }) => exists,
            other => return other.map(|stored| stored.e_tag),
        };
        match store.get_opts(path, GetOptions::new().with_head(true)).await {
            Ok(found) if found.attributes.get(&key) == Some(&mark) => return Ok(found.meta.e_tag),
            Ok(_) => return Err(exists),
            Err(Error::NotFound { .. }) if attempts < CREATE_ATTEMPTS => {}
            Err(error) => return Err(error),
        }
    }
}
