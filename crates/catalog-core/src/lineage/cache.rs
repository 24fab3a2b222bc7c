//! Decodes or works out each thing once for a request.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::rc::Rc;

use crate::Result;

pub(crate) struct Cache<K, V>(RefCell<BTreeMap<K, Rc<V>>>);

impl<K, V> Default for Cache<K, V> {
    fn default() -> Self {
        Self(RefCell::default())
    }
}

impl<K: Ord + Clone, V> Cache<K, V> {
    pub fn get(&self, key: &K, load: impl FnOnce() -> Result<V>) -> Result<Rc<V>> {
        if let Some(known) = self.0.borrow().get(key) {
            return Ok(known.clone());
        }
        let found = Rc::new(load()?);
        self.0.borrow_mut().insert(key.clone(), found.clone());
        Ok(found)
    }
}
