//! Outlasts the upload addresses that 0.1.0 signed, which could overwrite a file for a day.
//!
//! Nothing can withdraw one. So the first catalog after that release makes a spare of each upload
//! that an analyst may hold an address for. Readers take the spare of a file that has changed. When
//! the addresses have expired, such files are put back, and the spares deleted.

use std::sync::Arc;
use std::time::Duration;

use futures::TryStreamExt;
use object_store::buffered::BufWriter;
use object_store::path::Path;
use object_store::{GetOptions, ObjectStore};
use rebundle_catalog_core::{Result, collect};
use rebundle_model::ProblemKind::{Overloaded, Unavailable};
use rebundle_model::layout::{self, UploadKey};
use rebundle_model::state::Change;
use rebundle_model::{Problem, TableName, UnixMillis};
use rebundle_node::{Node, State};
use rebundle_sources::stores::{Content, store_problem};
use serde::{Deserialize, Serialize};

use crate::bucket::{Bucket, failed};

const KEY: &str = "spares";
/// A day, and an hour for clocks and for a PUT that is under way.
const ADDRESS_LIFE: Duration = Duration::from_hours(25);
const OUTAGE_PAUSE: Duration = Duration::from_secs(1);
const RETRY_PAUSE: Duration = Duration::from_secs(30);

#[derive(Serialize, Deserialize)]
pub struct Exposed {
    sources: Vec<TableName>,
    until: UnixMillis,
    #[serde(default)]
    has_spares: bool,
}

/// Call it before the migrations, whose absence shows that 0.1.0 wrote the state last.
pub async fn exposed(node: &Node, state: &State) -> Result<Option<Exposed>> {
    if let Some(stored) = state.get(KEY).await? {
        return Ok(Some(
            serde_json::from_slice(&stored)
                .map_err(|it| state.undecodable(format!("`{KEY}`: {it}")))?,
        ));
    }
    if !state.scan("migration/").await?.is_empty() || !node.has_had_analysts().await? {
        return Ok(None);
    }
    let now = rebundle_node::now().wall;
    let sources =
        crate::stored::read(state, move |it| collect::lately_uploaded(it, now, ADDRESS_LIFE));
    let exposed = Exposed { sources: sources.await?, until: now + ADDRESS_LIFE, has_spares: false };
    state.commit(vec![Change::put(KEY.into(), &exposed)]).await?;
    Ok(Some(exposed))
}

/// Returns once every spare is made that the store takes. It outwaits an outage, but not a full
/// bucket, which only a catalog that serves can free. The rest is done in the background.
pub async fn guard(mut exposed: Exposed, state: State, bucket: Arc<Bucket>) {
    while let Err(problem) = make_spares(&mut exposed, &state, &bucket).await
        && problem.kind == Unavailable
    {
        tracing::warn!(%problem, "cannot serve before the spare copies are made; trying again");
        tokio::time::sleep(OUTAGE_PAUSE).await;
    }
    tokio::spawn(keep(exposed, state, bucket));
}

/// An upload that cannot be copied keeps no other from its spare.
async fn make_spares(exposed: &mut Exposed, state: &State, bucket: &Bucket) -> Result<()> {
    if exposed.has_spares || rebundle_node::now().wall >= exposed.until {
        return Ok(());
    }
    let mut refusal = None;
    for source in &exposed.sources {
        tracing::info!(%source, "making spare copies of its uploads");
        let mut uploads = bucket.list(format!("{}/", layout::uploads(source)));
        while let Some(upload) = uploads.try_next().await? {
            let (spare, upload) = (layout::spare(upload.location.as_ref()).into(), upload.location);
            match make_sound(bucket, &spare, &upload, &upload).await.map_err(why_not_copied) {
                Ok(()) => {}
                Err(of_all @ Problem { kind: Unavailable | Overloaded, .. }) => return Err(of_all),
                Err(problem) => refusal = Some(problem),
            }
        }
    }
    refusal.map_or(Ok(()), Err)?;
    exposed.has_spares = true;
    Ok(state.commit(vec![Change::put(KEY.into(), exposed)]).await?)
}

fn why_not_copied(error: anyhow::Error) -> Problem {
    // A writer gives the store's error inside one of I/O.
    let inner = error.downcast_ref::<std::io::Error>().and_then(|it| it.get_ref()?.downcast_ref());
    match inner.or(error.downcast_ref::<object_store::Error>()) {
        Some(full) if rebundle_s3::says_full(full) => {
            Problem::new(Overloaded, "the data bucket is full")
        }
        Some(other) => store_problem(other),
        None => error.downcast().unwrap_or_else(failed),
    }
}

async fn keep(mut exposed: Exposed, state: State, bucket: Arc<Bucket>) {
    while let Err(problem) = outlast(&mut exposed, &state, &bucket).await {
        tracing::warn!(%problem, "cannot guard the uploads against old addresses; trying again");
        tokio::time::sleep(RETRY_PAUSE).await;
    }
}

async fn outlast(exposed: &mut Exposed, state: &State, bucket: &Bucket) -> Result<()> {
    make_spares(exposed, state, bucket).await?;
    if rebundle_node::now().wall < exposed.until {
        tokio::time::sleep(exposed.until - rebundle_node::now().wall).await;
    }
    let mut spares = bucket.list(layout::spare(layout::UPLOADS));
    while let Some(spare) = spares.try_next().await? {
        let upload = Path::from_iter(spare.location.parts().skip(1));
        // One that is gone has been collected.
        if bucket.has(upload.as_ref()).await? {
            make_sound(bucket, &upload, &spare.location, &upload).await.map_err(failed)?;
        }
        bucket.delete(vec![spare.location]).await?;
    }
    Ok(state.commit(vec![Change { key: KEY.into(), value: None }]).await?)
}

/// Copies `from` to `to`, if only the first has the bytes that the `upload`'s key names.
async fn make_sound(bucket: &Bucket, to: &Path, from: &Path, upload: &Path) -> anyhow::Result<()> {
    let Some(UploadKey { digest, .. }) = UploadKey::parse(upload.as_ref()) else { return Ok(()) };
    let is_sound = async |path: &Path| {
        anyhow::Ok(
            rebundle_s3::is_listed(&bucket.store, path).await?
                && Content::read(&bucket.store, path.as_ref(), None, |_| Ok(()))
                    .await?
                    .hash
                    .digest128()
                    == digest.0,
        )
    };
    if is_sound(to).await? {
        return Ok(());
    }
    let store: Arc<dyn ObjectStore> = Arc::new(bucket.store.clone());
    let mut pieces = match rebundle_s3::get(&store, from, GetOptions::new()).await {
        Err(object_store::Error::NotFound { .. }) => return Ok(()),
        found => found?.into_stream(),
    };
    let (mut copy, mut copied) = (BufWriter::new(store, to.clone()), Content::default());
    while let Some(piece) = pieces.try_next().await? {
        copied.hash.update(&piece);
        copy.put(piece).await?;
    }
    if copied.hash.digest128() != digest.0 {
        return Ok(copy.abort().await?);
    }
    Ok(tokio::io::AsyncWriteExt::shutdown(&mut copy).await?)
}
