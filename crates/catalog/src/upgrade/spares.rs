//! Outlasts the upload addresses that 0.1.0 signed, which could overwrite a file for a day.
//!
//! Nothing can withdraw one. So the state stays in that release's format until there is a spare of each
//! upload that an analyst may hold an address for. Readers take the spare of a file that has changed. When
//! the addresses have expired, such files are put back, and the spares deleted.

use std::sync::Arc;
use std::time::Duration;

use futures::TryStreamExt;
use itertools::Itertools;
use object_store::buffered::BufWriter;
use object_store::path::Path;
use object_store::{GetOptions, ObjectStore};
use rebundle_catalog_core::Result;
use rebundle_model::ProblemKind::{Overloaded, Unavailable};
use rebundle_model::layout::{self, UploadKey};
use rebundle_model::state::{Change, Record};
use rebundle_model::{Problem, TableName, UnixMillis};
use rebundle_node::{Halt, Node, State};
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

/// A table or an offer of places to upload to, in format 1.
#[derive(Deserialize)]
struct Touched {
    #[serde(alias = "table")]
    name: TableName,
    #[serde(alias = "changed_at")]
    at: UnixMillis,
}

/// The sources whose addresses may still work.
fn lately_uploaded((tables, offers): (Vec<Record>, Vec<Record>)) -> Vec<TableName> {
    let now = rebundle_node::now().wall;
    // The migrations halt over one that is damaged.
    let all =
        tables.iter().chain(&offers).filter_map(|it| serde_json::from_slice::<Touched>(&it.1).ok());
    all.filter(|it| now < it.at + ADDRESS_LIFE).map(|it| it.name).unique().collect()
}

/// Outwaits an outage, and halts if the store will not take a spare. The state is then as 0.1.0 left it,
/// so that release can still make room.
pub async fn make_before_the_upgrade(node: &Node, bucket: &Bucket) -> anyhow::Result<()> {
    while node.is_in_format_1().await? {
        let Err(problem) = make_for_format_1(node, bucket).await else { break };
        if problem.kind == Unavailable {
            tracing::warn!(%problem, "cannot upgrade before the spare copies are made; trying again");
            tokio::time::sleep(OUTAGE_PAUSE).await;
        } else if node.is_in_format_1().await? {
            if problem.kind == Overloaded
                && let Err(problem) = delete_all(bucket).await
            {
                tracing::warn!(%problem, "cannot delete the spare copies that were made");
            }
            return Err(Halt::new(
                format!(
                    "the upload addresses that 0.1.0 signed could overwrite imported files, and \
                     the store takes no spare copy of those: {}",
                    problem.message
                ),
                "make room in the data bucket, and let this node's key write under `spares/`. Or start \
                 this release 25 hours after the last import, when the addresses have expired. The \
                 state has not been upgraded",
            ).into());
        }
    }
    Ok(())
}

async fn make_for_format_1(node: &Node, bucket: &Bucket) -> Result<()> {
    if !node.has_had_analysts().await? {
        return Ok(());
    }
    let state = node.state_reader();
    let records = tokio::try_join!(state.scan("table/"), state.scan("offer/"));
    state.close().await;
    copy_uploads(&lately_uploaded(records?), bucket).await
}

async fn delete_all(bucket: &Bucket) -> Result<()> {
    let spares = bucket.list(layout::spare(layout::UPLOADS)).map_ok(|it| it.location);
    bucket.delete(spares.try_collect().await?).await.map(drop)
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
    let sources = lately_uploaded(tokio::try_join!(state.scan("table/"), state.scan("offer/"))?);
    let until = rebundle_node::now().wall + ADDRESS_LIFE;
    let exposed = Exposed { sources, until, has_spares: false };
    state.commit(vec![Change::put(KEY.into(), &exposed)]).await?;
    Ok(Some(exposed))
}

/// For what 0.1.0 has uploaded while this catalog stood by.
///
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

async fn make_spares(exposed: &mut Exposed, state: &State, bucket: &Bucket) -> Result<()> {
    if exposed.has_spares || rebundle_node::now().wall >= exposed.until {
        return Ok(());
    }
    copy_uploads(&exposed.sources, bucket).await?;
    exposed.has_spares = true;
    Ok(state.commit(vec![Change::put(KEY.into(), exposed)]).await?)
}

/// An upload that cannot be copied keeps no other from its spare.
async fn copy_uploads(sources: &[TableName], bucket: &Bucket) -> Result<()> {
    let mut refusal = None;
    for source in sources {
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
    refusal.map_or(Ok(()), Err)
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
