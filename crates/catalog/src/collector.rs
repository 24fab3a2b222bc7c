//! Deletes what the core has judged to be garbage. One pass runs at a time.
//!
//! A pass waits for the store once for many tables and areas, not once for each.

use std::sync::Arc;
use std::time::Duration;

use futures::future::try_join_all;
use futures::{StreamExt, TryStreamExt, stream};
use object_store::ObjectMeta;
use object_store::multipart::MultipartStore;
use object_store::path::Path;
use rebundle_catalog_core::{Answer, Command, Result, Sabotaged, backup_eras, collect};
use rebundle_iceberg::ExternalCatalogs;
use rebundle_model::api::tables::Collected;
use rebundle_model::{UnixMillis, layout};
use rebundle_node::Settings;
use tokio::sync::Mutex;

use crate::bucket::unless_gone;
use crate::{Shared, memos, multipart, stored};

/// Keeps each transaction and each read of the state short, since commits wait behind them.
const RECORDS_AT_ONCE: usize = 1000;
const LISTINGS_AT_ONCE: usize = 64;
/// One each to be listed, judged and deleted. More would only queue reads ahead of commits'.
const BATCHES_AT_ONCE: usize = 3;

#[derive(Clone, Copy)]
pub enum Reach {
    /// The areas whose turn has come, so that the cost does not grow with history.
    Due,
    Everything,
}

/// The files of work that a restored state does not know.
#[derive(Clone, Copy)]
enum Forgotten {
    None,
    Kept,
    /// With the time of the restore.
    Due(UnixMillis),
}

pub struct Collector {
    shared: Shared,
    external: ExternalCatalogs,
    retention: Duration,
    http: rebundle_s3::Presigned,
    one_pass: Mutex<()>,
}

impl Collector {
    pub fn new(shared: Shared, settings: &Settings) -> Result<Self> {
        let http = rebundle_s3::Presigned::new(&settings.store.endpoint)?;
        let external = ExternalCatalogs::new(shared.warehouse.clone(), settings);
        Ok(Self {
            shared,
            external,
            retention: settings.catalog.retention,
            http,
            one_pass: Mutex::new(()),
        })
    }

    /// Also keeps the external catalogs current, on which every pass depends.
    pub async fn run(self: Arc<Self>, interval: Duration) -> anyhow::Result<()> {
        tokio::select! {
            never = self.external.follow() => never,
            never = self.pass_every(interval) => never,
        }
    }

    async fn pass_every(&self, interval: Duration) -> ! {
        loop {
            tokio::time::sleep(interval).await;
            if let Err(problem) = self.pass(Reach::Due).await {
                tracing::warn!(%problem, "collection failed, and will be tried again");
            }
        }
    }

    pub async fn pass(&self, reach: Reach) -> Result<Collected> {
        // What a copy has no use for, its original may serve.
        self.shared.state.require_right_to_delete()?;
        let _only_one = self.one_pass.lock().await;
        let mut collected = Collected::default();
        let outcome = self.collect(reach, &mut collected).await;
        self.shared.metrics.collected(collected);
        outcome.map(|()| collected)
    }

    async fn collect(&self, reach: Reach, collected: &mut Collected) -> Result<()> {
        self.expire(collected).await?;
        self.abandon_imports().await?;
        self.external.tidy().await?;
        let now = rebundle_node::now().wall;
        let sweeps = self.shared.read(move |records| collect::due_sweeps(records, now)).await?;
        let restored_at = self.shared.read(backup_eras::pending).await?;
        let forgotten = match restored_at {
            None => Forgotten::None,
            Some(at) if now < at + self.retention => Forgotten::Kept,
            Some(at) => Forgotten::Due(at),
        };
        let mut begun = Vec::new();
        // Whatever this state has no use for, the newer one may need.
        if !matches!(forgotten, Forgotten::Kept) {
            if matches!(reach, Reach::Everything) || matches!(forgotten, Forgotten::Due(_)) {
                let everything = vec![layout::TABLES.into(), layout::UPLOADS.into()];
                begun.extend(self.sweep(everything, forgotten, collected).await?);
            }
            for sweeps in sweeps.chunks(RECORDS_AT_ONCE) {
                if matches!(reach, Reach::Due) {
                    let areas = sweeps.iter().flat_map(|it| it.area.prefixes()).collect();
                    begun.extend(self.sweep(areas, forgotten, collected).await?);
                }
                self.shared.inbox.command(Command::Swept(sweeps.to_vec())).await?;
            }
        }
        self.abort_marked(begun, forgotten, collected).await?;
        collected.unfinished_uploads += self.abort_uploads(None, forgotten).await?;
        if matches!(forgotten, Forgotten::Due(_)) {
            self.shared.state.commit(vec![backup_eras::note(None)]).await?;
        }
        Ok(())
    }

    async fn expire(&self, collected: &mut Collected) -> Result<()> {
        let (now, retention) = (rebundle_node::now().wall, self.retention);
        let tables =
            self.shared.read(move |records| collect::expiring_tables(records, now, retention));
        for table in tables.await? {
            while let Answer::Expired { versions, more } =
                self.shared.inbox.command(Command::Expire(table)).await?
            {
                collected.versions += versions;
                if !more {
                    break;
                }
            }
        }
        Ok(())
    }

    async fn abandon_imports(&self) -> Result<()> {
        let now = rebundle_node::now().wall;
        crate::import::pages::expire(&self.shared.bucket, now).await?;
        let lapsed = self.shared.read(move |records| collect::lapsed_offers(records, now)).await?;
        for offers in lapsed.chunks(RECORDS_AT_ONCE) {
            self.shared.inbox.command(Command::WithdrawOffers(offers.to_vec())).await?;
        }
        for id in self.shared.read(move |records| collect::lapsed_censuses(records, now)).await? {
            while let Answer::Expired { more: true, .. } =
                self.shared.inbox.command(Command::AbandonCensus(id)).await?
            {}
        }
        Ok(())
    }

    /// Returns the marks of multipart uploads that are garbage, which it leaves.
    async fn sweep(
        &self,
        prefixes: Vec<String>,
        forgotten: Forgotten,
        collected: &mut Collected,
    ) -> Result<Vec<Path>> {
        let bucket = &self.shared.bucket;
        let delete_garbage = |objects: Vec<Result<ObjectMeta>>| async move {
            let mut objects = objects.into_iter().collect::<Result<_>>()?;
            let mut garbage = memos::take_outdated(&self.shared, &mut objects).await?;
            garbage.extend(self.garbage(objects, forgotten, |it| it.location.to_string()).await?);
            let is_mark = |it: &ObjectMeta| it.location.as_ref().ends_with(layout::BEGUN);
            let (marks, files): (Vec<_>, Vec<_>) = garbage.into_iter().partition(is_mark);
            bucket.delete(files.iter().map(|object| object.location.clone()).collect()).await?;
            Result::Ok((marks, files))
        };
        let mut deleted = stream::iter(prefixes)
            .flat_map_unordered(LISTINGS_AT_ONCE, |prefix| bucket.list(prefix))
            .chunks(RECORDS_AT_ONCE)
            .map(delete_garbage)
            .buffer_unordered(BATCHES_AT_ONCE)
            .boxed();
        let mut begun = Vec::new();
        while let Some((marks, files)) = deleted.try_next().await? {
            collected.files += files.len() as u64;
            collected.bytes += files.iter().map(|object| object.size).sum::<u64>();
            begun.extend(marks.into_iter().map(|mark| mark.location));
        }
        Ok(begun)
    }

    /// A mark goes only after its uploads, since nothing else leads to them.
    async fn abort_marked(
        &self,
        marks: Vec<Path>,
        forgotten: Forgotten,
        collected: &mut Collected,
    ) -> Result<()> {
        for marks in marks.chunks(LISTINGS_AT_ONCE) {
            let keys = marks.iter().map(|mark| mark.as_ref().trim_end_matches(layout::BEGUN));
            let aborted = try_join_all(keys.map(|key| self.abort_uploads(Some(key), forgotten)));
            collected.unfinished_uploads += aborted.await?.iter().sum::<u64>();
            self.shared.bucket.delete(marks.to_vec()).await?;
        }
        Ok(())
    }

    /// Aborts those of one `key`, or of all, that will never be finished, and counts them.
    async fn abort_uploads(&self, key: Option<&str>, forgotten: Forgotten) -> Result<u64> {
        // A job's upload is judged as its mark is, which no manifest lists. A file that was
        // committed can have a second upload, if the request that began it was sent twice.
        let judged_as = |upload: &multipart::Upload| match layout::job_of(&upload.key) {
            Some(_) => format!("{}{}", upload.key, layout::BEGUN),
            None => upload.key.clone(),
        };
        let (store, mut after, mut aborted) = (&self.shared.bucket.store, None, 0);
        loop {
            let page = multipart::list(&self.http, store, key, after).await?;
            after = page.next();
            for upload in self.garbage(page.uploads, forgotten, judged_as).await? {
                let path = Path::from(upload.key);
                unless_gone(store.abort_multipart(&path, &upload.upload_id).await)?;
                aborted += 1;
            }
            if after.is_none() {
                return Ok(aborted);
            }
        }
    }

    /// Those of `found` that may be deleted.
    async fn garbage<T: Send + 'static>(
        &self,
        found: Vec<T>,
        forgotten: Forgotten,
        key: fn(&T) -> String,
    ) -> Result<Vec<T>> {
        if found.is_empty() {
            return Ok(found);
        }
        if let Forgotten::Due(at) = forgotten {
            // Only the holder of the cluster's newest state can make a change.
            self.shared.state.commit(vec![backup_eras::note(Some(at))]).await?;
        }
        stored::read(&self.shared.state, move |records| {
            let keys: Vec<String> = found.iter().map(key).collect();
            let keys: Vec<&str> = keys.iter().map(String::as_str).collect();
            let mut verdicts = collect::garbage(records, Sabotaged::default(), &keys)?;
            if let Forgotten::Due(_) = forgotten {
                (verdicts.iter_mut().zip(backup_eras::forgotten(records, &keys)?))
                    .for_each(|(goes, is_forgotten)| *goes |= is_forgotten);
            }
            Ok(found
                .into_iter()
                .zip(verdicts)
                .filter_map(|(it, goes)| goes.then_some(it))
                .collect())
        })
        .await
    }
}
