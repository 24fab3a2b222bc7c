//! A read that goes on from where it stopped, however long it has taken.

use std::ops::Range;

use bytes::Bytes;
use futures::TryStreamExt;
use object_store::path::Path;
use object_store::{GetOptions, ObjectStore, Result};

use crate::{ErrorKind, versions};

/// An extension of a read whose caller asks for the rest if it fails part way.
#[derive(Clone, Copy)]
pub(crate) struct Resumed;

/// A range of the version that a `SourceFile::etag` names, and the size of all of it.
pub async fn read_range(
    store: &dyn ObjectStore,
    path: &Path,
    version: &str,
    range: Range<u64>,
) -> Result<(Bytes, u64)> {
    let (known, etag) = versions::known(path, version);
    match read_resuming(store, &known, &etag, range.clone()).await {
        // A spare goes once its upload has been put back.
        Err(error) if ErrorKind::of(&error) == ErrorKind::Changed || known != *path => {
            let (found, etag) = versions::find(store, path, version).await?.ok_or(error)?;
            read_resuming(store, &found, &etag, range).await
        }
        outcome => outcome,
    }
}

/// The key and ETag that such a version has now.
pub async fn locate(store: &dyn ObjectStore, path: &Path, version: &str) -> Result<(Path, String)> {
    read_range(store, path, version, 0..1).await?;
    Ok(versions::known(path, version))
}

/// The client itself resumes a read only within its time for retries. Here every request that
/// brought some bytes earns another.
async fn read_resuming(
    store: &dyn ObjectStore,
    path: &Path,
    etag: &str,
    range: Range<u64>,
) -> Result<(Bytes, u64)> {
    let mut bytes = Vec::new();
    loop {
        let before = bytes.len();
        let rest = range.start + before as u64..range.end;
        let mut options = GetOptions::new().with_if_match(Some(etag)).with_range(Some(rest));
        options.extensions.insert(Resumed);
        let reply = crate::get(store, path, options).await?;
        let size = reply.meta.size;
        bytes.reserve_exact((reply.range.end - reply.range.start) as usize);
        let mut body = reply.into_stream();
        loop {
            match body.try_next().await {
                Ok(Some(piece)) => bytes.extend_from_slice(&piece),
                Ok(None) => return Ok((bytes.into(), size)),
                Err(error) => match ErrorKind::of(&error) {
                    ErrorKind::Transient if bytes.len() > before => break,
                    _ => return Err(error),
                },
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use object_store::client::HttpResponse;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_read_outwaits_a_store_that_first_waits_30_seconds_for_one_of_its_machines() {
        let store = crate::mock::client(async |_| {
            tokio::time::sleep(Duration::from_secs(31)).await;
            let mut reply = HttpResponse::new(Bytes::from("rows").into());
            *reply.status_mut() = 206.try_into().unwrap();
            let head = [("etag", "1"), ("content-range", "bytes 0-3/4"), ("content-length", "4")];
            for (name, value) in head {
                reply.headers_mut().insert(name, value.parse().unwrap());
            }
            reply
        });
        assert_eq!(read_range(&store, &"key".into(), "1", 0..4).await.unwrap().0, "rows");
    }
}
