//! What the functions of a task derive from a step's routes, kept so that each thing is built once.

use std::any::{Any, TypeId};
use std::collections::HashMap;
use std::sync::Arc;

use parking_lot::Mutex;

type Entries = HashMap<(usize, TypeId, String), Arc<dyn Any + Send + Sync>>;

/// It goes when the step ends. An entry counts its own memory, as by holding a reservation.
#[derive(Clone, Default)]
pub struct StepCache {
    /// The task's route for each input of the call. Without any, each input is its own.
    routes: Arc<[usize]>,
    entries: Arc<Mutex<Entries>>,
}

impl StepCache {
    /// The same entries, for a call whose inputs are these routes of the task.
    pub(crate) fn for_inputs(&self, routes: &[usize]) -> Self {
        Self { routes: routes.into(), entries: Arc::clone(&self.entries) }
    }

    /// What any function has stored under `key` for the rows of this input.
    pub fn get<T: Any + Send + Sync>(&self, input: usize, key: &str) -> Option<Arc<T>> {
        Arc::clone(self.entries.lock().get(&self.key::<T>(input, key))?).downcast().ok()
    }

    pub fn insert<T: Any + Send + Sync>(&self, input: usize, key: &str, value: Arc<T>) {
        self.entries.lock().insert(self.key::<T>(input, key), value);
    }

    /// Frees the entries' memory for a function that needs it.
    pub fn clear(&self) {
        self.entries.lock().clear();
    }

    fn key<T: Any>(&self, input: usize, key: &str) -> (usize, TypeId, String) {
        (self.routes.get(input).copied().unwrap_or(input), TypeId::of::<T>(), key.to_owned())
    }
}
