//! One lock for each key that is in use. It can hold a value, which lasts while anybody has or awaits a turn.

use std::collections::HashMap;
use std::hash::Hash;
use std::sync::{Arc, Weak};

use parking_lot::Mutex;
use tokio::sync::{Mutex as AsyncMutex, OwnedMutexGuard};

pub struct Turns<K, V = ()>(Mutex<HashMap<K, Weak<AsyncMutex<V>>>>);

pub type Turn<V = ()> = OwnedMutexGuard<V>;

impl<K, V> Default for Turns<K, V> {
    fn default() -> Self {
        Self(Mutex::default())
    }
}

impl<K: Clone + Eq + Hash, V: Default> Turns<K, V> {
    /// In the order of asking.
    pub async fn take(&self, key: &K) -> Turn<V> {
        let lock = {
            let mut locks = self.0.lock();
            locks.retain(|_, lock| lock.strong_count() > 0);
            let lock = locks.get(key).and_then(Weak::upgrade).unwrap_or_default();
            locks.insert(key.clone(), Arc::downgrade(&lock));
            lock
        };
        lock.lock_owned().await
    }
}
