//! Tells each refresh which tables others have found fresh since its own plan.
//!
//! A plan waits for runs, but knows nothing of one that is still being checked. Such a run may read
//! versions that have since been replaced only while no plan has relied on its absence.

use std::collections::BTreeSet;
use std::sync::{Arc, Weak};

use parking_lot::Mutex;
use rebundle_model::TableId;
use rebundle_model::refresh::TablePlan;
use tokio::sync::{RwLock, RwLockReadGuard, RwLockWriteGuard};

type Fresh = Mutex<BTreeSet<TableId>>;

#[derive(Default)]
pub struct Verdicts {
    plans: RwLock<()>,
    listeners: Mutex<Vec<Weak<Fresh>>>,
}

pub struct Listener(Arc<Fresh>);

/// From a refresh's first look at the runs until it has its plan.
pub struct Planning<'a> {
    verdicts: &'a Verdicts,
    _share: RwLockReadGuard<'a, ()>,
}

impl Verdicts {
    pub fn listen(&self) -> Listener {
        let (fresh, mut all) = (Arc::default(), self.listeners.lock());
        all.retain(|it| it.strong_count() > 0);
        all.push(Arc::downgrade(&fresh));
        Listener(fresh)
    }

    pub async fn planning(&self) -> Planning<'_> {
        Planning { verdicts: self, _share: self.plans.read().await }
    }

    /// Holds up all plans, unless one has found this `table` fresh since the listener's own.
    pub async fn unless_fresh(
        &self,
        listener: &Listener,
        table: TableId,
    ) -> Option<RwLockWriteGuard<'_, ()>> {
        let pause = self.plans.write().await;
        (!listener.0.lock().contains(&table)).then_some(pause)
    }
}

impl Planning<'_> {
    pub fn announce(self, own: &Listener, tables: &[TablePlan]) {
        for fresh in self.verdicts.listeners.lock().iter().filter_map(Weak::upgrade) {
            fresh.lock().extend(tables.iter().filter(|it| it.due == 0).map(|it| it.id));
        }
        own.0.lock().clear();
    }
}
