//! The time that SlateDB sees: this machine's, or later if the state was stamped by a faster clock.
//!
//! SlateDB stamps rows, tables and compactions, and stops for good when a stamp is earlier than
//! one that it holds. On its own clock, a standby that is slow by minutes could not write for as long.

use std::sync::atomic::{AtomicI64, Ordering};
use std::time::Duration;

use chrono::{DateTime, TimeDelta, Utc};
use futures::future::BoxFuture;
use slatedb::admin::Admin;
use slatedb_common::clock::{DefaultSystemClock, SystemClock, SystemClockTicker};

#[derive(Debug, Default)]
pub(crate) struct Clock {
    /// Reads the wall clock once, so it never steps back.
    own: DefaultSystemClock,
    ahead_ms: AtomicI64,
}

impl Clock {
    /// From now on, the time is later than `stamp`, in milliseconds since 1970.
    pub fn pass(&self, stamp: i64) {
        let behind = stamp.saturating_add(1).saturating_sub(self.own.now().timestamp_millis());
        self.ahead_ms.fetch_max(behind, Ordering::SeqCst);
    }

    /// Passes the stamps of all tables and compactions, which may be later than any row's.
    pub async fn pass_files(&self, admin: &Admin) -> Result<(), slatedb::Error> {
        let (manifest, compactions) =
            tokio::try_join!(admin.read_manifest(None), admin.read_compactions(None))?;
        let mut ids = Vec::new();
        if let Some(manifest) = manifest {
            ids.extend(manifest.all_sst_views().flat_map(|view| [view.id, view.sst.id.value()]));
            ids.extend(manifest.last_compacted_l0_sst_view_id());
        }
        ids.extend(compactions.iter().flat_map(|all| all.recent_compactions()).map(|it| it.id()));
        ids.iter().for_each(|id| self.pass(id.timestamp_ms().cast_signed()));
        Ok(())
    }
}

impl SystemClock for Clock {
    fn now(&self) -> DateTime<Utc> {
        self.own.now() + TimeDelta::milliseconds(self.ahead_ms.load(Ordering::SeqCst))
    }

    fn sleep(&self, duration: Duration) -> BoxFuture<'_, ()> {
        self.own.sleep(duration)
    }

    fn ticker(&self, duration: Duration) -> SystemClockTicker<'_> {
        SystemClockTicker::new(self, duration)
    }
}
