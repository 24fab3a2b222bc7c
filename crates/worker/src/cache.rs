//! The worker's side of its cache: the folder, which ends with the process, and its upkeep.

use std::time::Duration;

use prometheus_client::metrics::gauge::Gauge;
use rebundle_cache::Keeper;
use rebundle_model::table::SourceFile;
use rebundle_node::Settings;
use rebundle_node::settings::host::is_in_ram;
use rebundle_slot::{Launcher, Scratch};

const SWEEP_EVERY: Duration = Duration::from_secs(1);

pub struct Cache(Scratch);

impl Cache {
    /// None if the settings ask for none, or its folder cannot be made. Work goes on without it.
    pub fn start(settings: &Settings, launcher: &mut Launcher, used: Gauge) -> Option<Self> {
        let by_default = if is_in_ram(&settings.worker.scratch) { 0 } else { u64::MAX };
        let limit = settings.worker.cache_size.map_or(by_default, |size| size.as_u64());
        let folder = (limit > 0).then(|| launcher.share_a_cache())?;
        let folder =
            folder.inspect_err(|error| tracing::warn!(%error, "there is no cache")).ok()?;
        let mut keeper = Keeper::new(folder.path().to_owned(), limit);
        let mut has_failed = false;
        let mut sweep = move || match keeper.sweep() {
            Ok(bytes) => (_, has_failed) = (used.set(bytes as i64), false),
            Err(_) if has_failed => {}
            Err(error) => {
                tracing::warn!(%error, "cannot keep the cache; reading from the store");
                has_failed = true;
            }
        };
        sweep();
        // A runtime would wait at its end for a task that a hung disk holds.
        std::thread::spawn(move || {
            loop {
                std::thread::sleep(SWEEP_EVERY);
                sweep();
            }
        });
        Some(Self(folder))
    }

    pub fn forget<'a>(&self, files: impl IntoIterator<Item = &'a SourceFile>) {
        rebundle_cache::forget(self.0.path(), files);
    }
}
