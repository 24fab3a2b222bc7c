//! A [`Flat`] as plain arrays, in which it can be written out.

use std::sync::{Arc, OnceLock};

use arrow::array::{ArrayRef, AsArray, Int64Array, UInt32Array};
use arrow::datatypes::{Int64Type, UInt32Type};

use super::{Flat, KeySet, Layout};

impl Flat {
    pub fn to_arrays(&self) -> (Arc<Layout>, Vec<ArrayRef>) {
        let mut arrays = Vec::from(self.keys.to_arrays());
        arrays.push(Arc::new(UInt32Array::from(self.starts.clone().unwrap_or_default())));
        arrays.push(Arc::new(Int64Array::from(self.times.clone())));
        arrays.extend(self.values.iter().cloned());
        (Arc::clone(&self.layout), arrays)
    }

    pub fn from_arrays(layout: &Arc<Layout>, mut arrays: Vec<ArrayRef>) -> Self {
        let values = arrays.split_off(arrays.len() - layout.values.len());
        let [keys @ .., starts, times]: [_; 6] = arrays.try_into().expect("as they were given");
        let starts = starts.as_primitive::<UInt32Type>().values();
        let mut flat = Self {
            layout: Arc::clone(layout),
            keys: KeySet::from_arrays(keys),
            starts: (!starts.is_empty()).then(|| starts.to_vec()),
            times: times.as_primitive::<Int64Type>().values().to_vec(),
            values,
            digests: OnceLock::new(),
            is_unique: true,
            heaviest: 0,
        };
        (flat.is_unique, flat.heaviest) = flat.survey();
        flat
    }
}
