//! What a function's calls look for in the tables that it reads whole, and a digest of what those have there.
//!
//! Where that digest is the same for other versions of the tables, so are the calls' rows. This holds
//! only if every probe of a side is made within the call that uses its answer.

use std::iter::zip;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use arrow::array::RecordBatch;
use arrow::ipc::writer::StreamWriter;
use datafusion::common::{HashMap, ScalarValue};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use serde_with::{Bytes, serde_as};
use xxhash_rust::xxh3::xxh3_128;

use super::side::Side;
use super::spans::{Grains, Spanned};
use crate::Fault;

/// Of one side. With more, checking the keys would cost much of what computing the rows does.
const MAX_SOUGHT_BYTES: usize = 16 << 20;
/// Of all sides in the slot. Their tables' spare room about doubles it.
const MAX_SOUGHT_IN_SLOT: usize = 2 * MAX_SOUGHT_BYTES;

static SOUGHT_IN_SLOT: AtomicUsize = AtomicUsize::new(0);

#[derive(Default)]
pub struct Witness(Mutex<Parts>);

#[derive(Clone, Default)]
struct Parts {
    /// Stands for what every row rests on, such as a scalar subquery's value.
    fixed: u128,
    sides: Vec<Arc<Side>>,
    /// Each with the grains that have been wanted of it.
    spanned: Vec<(Arc<Spanned>, Option<Grains>)>,
}

#[derive(Serialize, Deserialize)]
pub struct Sought {
    /// For each side, in order.
    keys: Vec<Vec<KeyRange>>,
    grains: Vec<Option<Grains>>,
}

/// A key as an index has it, with the first and last time that followed it. Without a time, those are empty.
#[serde_as]
#[derive(PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct KeyRange {
    #[serde_as(as = "Bytes")]
    pub key: Vec<u8>,
    #[serde_as(as = "[Bytes; 2]")]
    pub times: [Vec<u8>; 2],
}

/// What has been looked for in one side, misses included.
#[derive(Default)]
pub struct SoughtKeys {
    /// How often they have been taken.
    pub round: u32,
    times: HashMap<Vec<u8>, [Vec<u8>; 2]>,
    bytes: usize,
    /// It had too many, and has forgotten them.
    is_full: bool,
}

impl Drop for SoughtKeys {
    fn drop(&mut self) {
        self.empty();
    }
}

impl SoughtKeys {
    pub fn is_full(&self) -> bool {
        self.is_full
    }

    pub fn add(&mut self, key: &[u8], time: &[u8]) {
        match self.times.get_mut(key) {
            Some([first, _]) if time < &first[..] => time.clone_into(first),
            Some([_, last]) if time > &last[..] => time.clone_into(last),
            Some(_) => {}
            None if self.is_full => {}
            None => {
                let bytes = size_of::<KeyRange>() + key.len() + 2 * time.len();
                self.bytes += bytes;
                self.times.insert(key.into(), [time.into(), time.into()]);
                self.is_full = SOUGHT_IN_SLOT.fetch_add(bytes, Relaxed) > MAX_SOUGHT_IN_SLOT
                    || self.bytes > MAX_SOUGHT_BYTES;
                if self.is_full {
                    self.empty();
                }
            }
        }
    }

    fn empty(&mut self) -> HashMap<Vec<u8>, [Vec<u8>; 2]> {
        SOUGHT_IN_SLOT.fetch_sub(std::mem::take(&mut self.bytes), Relaxed);
        std::mem::take(&mut self.times)
    }

    fn take(&mut self) -> Option<Vec<KeyRange>> {
        self.round += 1;
        if std::mem::take(&mut self.is_full) {
            return None;
        }
        let mut all =
            Vec::from_iter(self.empty().into_iter().map(|(key, times)| KeyRange { key, times }));
        all.sort_unstable();
        Some(all)
    }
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

    pub(super) fn add_spanned(&self, table: Spanned) {
        self.0.lock().spanned.push((Arc::new(table), None));
    }

    /// For the join with this `number` among those that each bundle binds.
    pub(super) fn want(&self, number: usize, grains: impl FnOnce(&Spanned) -> Option<Grains>) {
        let (table, known) = &mut self.0.lock().spanned[number];
        *known = known.take().into_iter().chain(grains(table)).reduce(Grains::hull);
    }

    /// For a function that has just been planned. Any probe so far has become one of its constants.
    pub async fn begin(&self) -> Result<(), Fault> {
        if let Some(sought) = self.take() {
            self.fix(&self.digest(&sought).await?);
        }
        Ok(())
    }

    /// By the calls since the last time. None if that is too much to keep.
    pub fn take(&self) -> Option<Sought> {
        let Parts { sides, spanned, .. } = &mut *self.0.lock();
        let keys = Vec::from_iter(sides.iter().map(|it| it.sought.as_ref()?.lock().take()));
        let grains = spanned.iter_mut().map(|(_, it)| it.take()).collect();
        Some(Sought { keys: keys.into_iter().collect::<Option<_>>()?, grains })
    }

    pub async fn digest(&self, sought: &Sought) -> Result<u128, Fault> {
        let Parts { fixed, sides, spanned } = self.0.lock().clone();
        let mut found = vec![fixed];
        for (side, keys) in zip(&sides, &sought.keys) {
            found.push(side.digest(keys).map_err(Fault::scratch)?);
        }
        for ((table, _), grains) in zip(&spanned, &sought.grains) {
            found.push(table.digest(*grains).await?);
        }
        Ok(fingerprint(&(found, sides.len(), spanned.len())))
    }
}

pub fn fingerprint(value: &impl Serialize) -> u128 {
    xxh3_128(&rmp_serde::to_vec_named(value).expect("a vector takes any bytes"))
}
