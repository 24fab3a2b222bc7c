//! What a function's calls look for in the tables that it reads whole, and a digest of what those have there.
//!
//! Where that digest is the same for other versions of the tables, so are the calls' rows. This holds
//! only if every probe of a side is made within the call that uses its answer.

use std::iter::zip;
use std::sync::Arc;

use arrow::array::RecordBatch;
use arrow::ipc::writer::StreamWriter;
use datafusion::common::ScalarValue;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_128;

use super::side::Side;
use super::sought::{Charge, SoughtIn};
use crate::Fault;

#[derive(Default)]
pub struct Witness(Mutex<Parts>);

#[derive(Clone, Default)]
struct Parts {
    /// Stands for what every row rests on, such as a scalar subquery's value.
    fixed: u128,
    sides: Vec<Arc<Side>>,
}

#[derive(Serialize, Deserialize)]
pub struct Sought {
    /// For each side, in order.
    keys: Vec<SoughtIn>,
    #[serde(skip)]
    _memory: Vec<Charge>,
}

impl Witness {
    pub(super) fn fix(&self, value: &impl Serialize) {
        let fixed = &mut self.0.lock().fixed;
        *fixed = fingerprint(&(*fixed, value));
    }

    pub(super) fn fix_value(&self, value: &ScalarValue) -> datafusion::error::Result<()> {
        let row = RecordBatch::try_from_iter([("", value.clone().compacted().to_array()?)])?;
        let mut bytes = StreamWriter::try_new(Vec::new(), row.schema_ref())?;
        bytes.write(&row)?;
        self.fix(bytes.get_ref());
        Ok(())
    }

    pub(super) fn add_side(&self, side: &Arc<Side>) {
        self.0.lock().sides.push(Arc::clone(side));
    }

    /// For a function that has just been planned. Any probe so far has become one of its constants.
    pub fn begin(&self) -> Result<(), Fault> {
        if let Some(sought) = self.take() {
            self.fix(&self.digest(&sought)?);
        }
        Ok(())
    }

    /// By the calls since the last time. None if that is too much to keep.
    pub fn take(&self) -> Option<Sought> {
        let keys = Vec::from_iter(self.0.lock().sides.iter().map(|it| it.take_sought()));
        let (keys, _memory) = keys.into_iter().collect::<Option<_>>()?;
        Some(Sought { keys, _memory })
    }

    pub fn digest(&self, sought: &Sought) -> Result<u128, Fault> {
        let Parts { fixed, sides } = self.0.lock().clone();
        let each = zip(&sides, &sought.keys).map(|(side, keys)| side.digest(keys));
        Ok(fingerprint(&(fixed, each.collect::<Result<Vec<_>, _>>()?, sides.len())))
    }
}

pub fn fingerprint(value: &impl Serialize) -> u128 {
    xxh3_128(&rmp_serde::to_vec_named(value).expect("a vector takes any bytes"))
}
