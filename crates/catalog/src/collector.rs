//! Deletes what the core has judged to be garbage. One pass runs at a time.
//!
//! A pass waits for the store once for many tables and areas, not once for each.

use std::sync::Arc;
use std::time::Duration;

use futures::{StreamExt, TryStreamExt, stream};
use object_store::ObjectMeta;
use object_store::multipart::MultipartStore;
use object_store::path::Path;
use rebundle_catalog_core::{Answer, Command, Result, Sabotaged, collect, restored};
use rebundle_model::api::tables::Collected;
use rebundle_model::{UnixMillis, layout};
use rebundle_node::Settings;
use tokio::sync::Mutex;

use crate::bucket::unless_gone;
use crate::{Shared, multipart, stored};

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
    retention: Duration,
    http: reqwest::Client,
    one_pass: Mutex<()>,
}

impl Collector {
    pub fn new(shared: Shared, settings: &Settings) -> Result<Self> {
        let http = rebundle_client::http_client(
            &settings.store.endpoint,
            rebundle_s3::trusted().as_deref(),
        )?;
        Ok(Self { shared, retention: settings.catalog.retention, http, one_pass: Mutex::new(()) })
    }

    pub async fn run(self: Arc<Self>, interval: Duration) -> anyhow::Result<()> {
        loop {
            tokio::time::sleep(interval).await;
            if let Err(problem) = self.pass(Reach::Due).await {
                tracing::warn!(%problem, "collection failed, and will be tried again");
            }
        }
    }

    pub async fn pass(&self, reach: Reach) -> Result<Collected> {
        let _only_one = self.one_pass.lock().await;
        let mut collected = Collected::default();
        let outcome = self.collect(reach, &mut collected).await;
        self.shared.metrics.collected(collected);
        outcome.map(|()| collected)
    }

    async fn collect(&self, reach: Reach, collected: &mut Collected) -> Result<()> {
        self.expire(collected).await?;
        self.withdraw_offers().await?;
        self.shared.warehouse.tidy().await?;
        let now = rebundle_node::now().wall;
        let sweeps = self.shared.read(move |records| collect::due_sweeps(records, now)).await?;
        let restored_at = self.shared.read(restored::pending).await?;
        let forgotten = match restored_at {
            None => Forgotten::None,
            Some(at) if now < at + self.retention => Forgotten::Kept,
            Some(at) => Forgotten::Due(at),
        };
        if matches!(reach, Reach::Everything) || matches!(forgotten, Forgotten::Due(_)) {
            self.sweep(vec![layout::TABLES.into(), layout::UPLOADS.into()], forgotten, collected)
                .await?;
        }
        for sweeps in sweeps.chunks(RECORDS_AT_ONCE) {
            if matches!(reach, Reach::Due) {
                self.sweep(
                    sweeps.iter().flat_map(|it| it.area.prefixes()).collect(),
                    forgotten,
                    collected,
                )
                .await?;
            }
            self.shared.inbox.command(Command::Swept(sweeps.to_vec())).await?;
        }
        self.abort_uploads(forgotten, collected).await?;
        if matches!(forgotten, Forgotten::Due(_)) {
            self.shared.state.commit(vec![restored::note(None)]).await?;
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

    async fn withdraw_offers(&self) -> Result<()> {
        let now = rebundle_node::now().wall;
        let lapsed = self.shared.read(move |records| collect::lapsed_offers(records, now)).await?;
        for offers in lapsed.chunks(RECORDS_AT_ONCE) {
            self.shared.inbox.command(Command::WithdrawOffers(offers.to_vec())).await?;
        }
        Ok(())
    }

    async fn sweep(
        &self,
        prefixes: Vec<String>,
        forgotten: Forgotten,
        collected: &mut Collected,
    ) -> Result<()> {
        let bucket = &self.shared.bucket;
        let delete_garbage = |objects: Vec<Result<ObjectMeta>>| async move {
            let objects = objects.into_iter().collect::<Result<_>>()?;
            let garbage = self.garbage(objects, forgotten, |it| it.location.as_ref()).await?;
            bucket.delete(garbage.iter().map(|object| object.location.clone()).collect()).await?;
            Result::Ok(garbage)
        };
        let mut deleted = stream::iter(prefixes)
            .flat_map_unordered(LISTINGS_AT_ONCE, |prefix| bucket.list(prefix))
            .chunks(RECORDS_AT_ONCE)
            .map(delete_garbage)
            .buffer_unordered(BATCHES_AT_ONCE)
            .boxed();
        while let Some(garbage) = deleted.try_next().await? {
            collected.files += garbage.len() as u64;
            collected.bytes += garbage.iter().map(|object| object.size).sum::<u64>();
        }
        Ok(())
    }

    async fn abort_uploads(&self, forgotten: Forgotten, collected: &mut Collected) -> Result<()> {
        let store = &self.shared.bucket.store;
        let mut after = None;
        loop {
            let page = multipart::list(&self.http, store, after).await?;
            after = page.next();
            for upload in self.garbage(page.uploads, forgotten, |upload| &upload.key).await? {
                let path = Path::from(upload.key);
                unless_gone(store.abort_multipart(&path, &upload.upload_id).await)?;
                collected.unfinished_uploads += 1;
            }
            if after.is_none() {
                return Ok(());
            }
        }
    }

    /// Those of `found` that may be deleted.
    async fn garbage<T: Send + 'static>(
        &self,
        found: Vec<T>,
        forgotten: Forgotten,
        key: fn(&T) -> &str,
    ) -> Result<Vec<T>> {
        if let Forgotten::Due(at) = forgotten {
            // Only the holder of the cluster's newest state can make a change.
            self.shared.state.commit(vec![restored::note(Some(at))]).await?;
        }
        stored::read(&self.shared.state, move |records| {
            let keys: Vec<&str> = found.iter().map(key).collect();
            let mut verdicts = collect::garbage(records, Sabotaged::default(), &keys)?;
            match forgotten {
                Forgotten::None => {}
                // A forgotten upload looks like one that was given up.
                Forgotten::Kept => (verdicts.iter_mut().zip(&keys))
                    .for_each(|(goes, key)| *goes &= !key.starts_with(layout::UPLOADS)),
                Forgotten::Due(_) => {
                    (verdicts.iter_mut().zip(restored::forgotten(records, &keys)?))
                        .for_each(|(goes, is_forgotten)| *goes |= is_forgotten)
                }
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
