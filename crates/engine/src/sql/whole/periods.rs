//! A side that is read by the period, such as prices by the minute. A probe waits for the periods of its own
//! times, which all runs in the slot then share. So its cost does not grow with the table.
//!
//! The last price before some time may be any distance back. So an as-of join also has each period's
//! *opening*: the latest row of every key before it.

use std::collections::{BTreeMap, HashMap};
use std::iter::zip;
use std::ops::Range;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, OnceLock};

use arrow::array::{Array, ArrayRef, Int64Array, UInt32Array};
use arrow::compute::take_arrays;
use arrow::datatypes::Fields;
use datafusion::error::Result;
use itertools::Itertools;
use parking_lot::Mutex;

use super::keys::{Times, ordinals, values_at};
use super::matches::Matches;
use super::openings::Opening;
use super::part::{Charged, Keep, Part};
use super::probe::LIGHT_BYTES;
use super::reach::Reach;
use super::side::Shape;
use super::streak::Streak;
use super::table::WholeTable;
use super::zones::{self, Bounds, Cut, Zone};
use super::{Sides, Unbound};
use crate::Fault;
use crate::blocking::wait_for;

/// An index on disk costs about as much as this many readings. It is kept longer, as probes need whose times
/// are scattered over many parts.
const READS_BEFORE_DISK: u32 = 8;
/// A shorter period wastes less at a bundle's ends.
const PERIODS_IN_PART: u64 = 64;
/// Openings are kept at so many places along the table, for a task that comes from earlier blocks.
const MILESTONES: usize = 32;

static NUMBERS: AtomicU64 = AtomicU64::new(0);

pub struct Periods {
    number: u64,
    shape: Shape,
    fields: Fields,
    reach: Reach,
    sides: Sides,
    /// For other sides to share.
    _bounds: Arc<Bounds>,
    cuts: Vec<Cut>,
    streak: Mutex<Streak>,
    /// Each file's fingerprint, and its times if it has any.
    files: Vec<(u128, Option<Times>)>,
    /// How often parts have been read for such probes, by the multiple of a part's rows at which they began.
    reads: Mutex<HashMap<u64, u32>>,
    /// By their periods.
    openings: Mutex<BTreeMap<usize, Arc<Opening>>>,
    /// The whole side, once it has too many keys for an opening.
    all: OnceLock<Arc<Part>>,
}

/// Some periods in a row.
struct Loaded {
    periods: Range<usize>,
    /// If they need one.
    opening: Option<Arc<Charged>>,
    part: Arc<Part>,
}

/// Some probes: their places among all, and their columns.
type Probes = (Vec<u32>, Vec<ArrayRef>);

impl Periods {
    pub async fn new(shape: &Shape, reach: Reach, sides: &Sides) -> Result<Self, Fault> {
        let (table, column, shared) = (&reach.table, reach.column(), &sides.lookups.bounds);
        let key = (table.version.fingerprint, column.name().clone());
        let bounds = match shared.get(&key) {
            Some(known) => known,
            None => shared.add(key, Bounds::of(table, column, &sides.lookups.stores).await?),
        };
        let (mut zones, mut files) = (Vec::new(), Vec::new());
        for (file, own) in &bounds.0 {
            let (_, all) = files.push_mut((*file, None));
            for Zone { rows, bounds } in own {
                let times = reach.times(values_at(*bounds, column.data_type())?);
                let bounds = times.ok().and_then(|it| Times::of(&it)).unwrap_or(Times::ALL);
                bounds.add_to(all);
                zones.push(Zone { rows: *rows, bounds });
            }
        }
        Ok(Self {
            number: NUMBERS.fetch_add(1, Relaxed),
            shape: shape.clone(),
            fields: shape.fields()?,
            sides: Sides { witness: None, ..sides.clone() },
            cuts: zones::cuts(&zones, sides.part_rows() / PERIODS_IN_PART),
            streak: Mutex::default(),
            files,
            _bounds: bounds,
            reach,
            reads: Mutex::default(),
            openings: Mutex::default(),
            all: OnceLock::new(),
        })
    }

    /// Those that the side has beside the one which is cut.
    pub fn other_tables(&self) -> &[WholeTable] {
        &self.reach.others
    }

    /// No probe has two matches.
    pub fn is_unique(&self) -> bool {
        self.shape.is_distinct
    }

    pub fn times_of(&self, probed: &[ArrayRef]) -> Result<Int64Array> {
        ordinals(&probed[self.reach.key], self.shape.looks_ahead())
    }

    /// Of the files that probes at these times could match.
    pub fn digest(&self, Times(first, last): Times) -> u128 {
        let reached = Times(if self.shape.as_of.is_some() { i64::MIN } else { first }, last);
        self.files_at(reached).map(|at| self.files[at].0).fold(0, u128::wrapping_add)
    }

    fn files_at(&self, times: Times) -> impl Iterator<Item = usize> {
        self.files.iter().positions(move |it| it.1.is_some_and(|own| own.overlaps(times)))
    }

    pub fn find(self: &Arc<Self>, probed: &[ArrayRef]) -> Result<Matches> {
        let (count, mut found) = (probed[0].len(), Vec::new());
        for each in self.by_part(probed)? {
            let (Loaded { opening, part, .. }, (places, own)) = each?;
            let matches = part.find(&own)?;
            if let Some(opening) = opening {
                let lacking = (0..).zip(matches.each()).filter(|it| it.1.is_empty()).map(|it| it.0);
                let (rest, theirs) = pick(&own, lacking.collect())?;
                let rest = rest.into_iter().map(|it| places[it as usize]).collect();
                found.push((rest, opening.flat.find(&theirs, None)?.detached(&self.fields)?));
            } else if places.len() == count {
                return Ok(matches);
            }
            found.push((places, matches.detached(&self.fields)?));
        }
        Matches::merge(count, &found, &self.fields)
    }

    pub fn weights(self: &Arc<Self>, probed: &[ArrayRef]) -> Result<Vec<u64>> {
        let mut all = vec![0; probed[0].len()];
        for each in self.by_part(probed)? {
            let (Loaded { opening, part, .. }, (places, own)) = each?;
            let earlier = opening.map_or(0, |it| it.flat.heaviest) as u64;
            let weights = match part.heaviest() {
                light @ ..=LIGHT_BYTES => vec![light as u64; places.len()],
                _ => part.weights(&own)?,
            };
            zip(places, weights).for_each(|(place, it)| all[place as usize] = it.max(earlier));
        }
        Ok(all)
    }

    fn period_of(&self, time: i64) -> usize {
        self.cuts.partition_point(|it| it.time <= time)
    }

    fn times_in(&self, periods: Range<usize>) -> Times {
        let first = periods.start.checked_sub(1).map_or(i64::MIN, |it| self.cuts[it].time);
        Times(first, self.cuts.get(periods.end - 1).map_or(i64::MAX, |it| it.time - 1))
    }

    /// Loads one part after another, each with its own probes. Those without a time are left out.
    fn by_part(
        self: &Arc<Self>,
        probed: &[ArrayRef],
    ) -> Result<impl Iterator<Item = Result<(Loaded, Probes)>>> {
        let times = self.times_of(probed)?;
        let mut left = Vec::from_iter(0..times.len() as u32);
        if let Some(nulls) = times.nulls() {
            left.retain(|it| nulls.is_valid(*it as usize));
        }
        Ok(std::iter::from_fn(move || {
            let time = |place: &u32| times.values()[*place as usize];
            let (first, last) = left.iter().map(time).minmax().into_option()?;
            Some(self.load(self.period_of(first)..self.period_of(last) + 1).and_then(|loaded| {
                let Times(_, until) = self.times_in(loaded.periods.clone());
                let own = match last <= until {
                    true => std::mem::take(&mut left),
                    false => left.extract_if(.., |it| time(it) <= until).collect(),
                };
                let is_all = own.len() == times.len();
                Ok((loaded, if is_all { (own, probed.to_vec()) } else { pick(probed, own)? }))
            }))
        }))
    }

    /// It has at least the first of the periods that are `wanted`.
    fn load(self: &Arc<Self>, wanted: Range<usize>) -> Result<Loaded> {
        let (lookups, start, count) = (&self.sides.lookups, wanted.start, self.cuts.len() + 1);
        if let Some(all) = self.all.get() {
            return Ok(Loaded { periods: 0..count, opening: None, part: Arc::clone(all) });
        }
        let ahead = self.streak.lock().follow(wanted.clone());
        let (periods, part) = match lookups.recall(self.number, start) {
            Ok(kept) => kept,
            Err(next) => {
                let before = start.checked_sub(1).map_or(0, |it| self.cuts[it].rows_before);
                let (most, room) = (self.sides.part_rows(), self.sides.memory() / 4);
                let fitting = self.cuts.partition_point(|it| it.rows_before <= before + most);
                let periods = start..ahead.min(next).min(fitting).max(start + 1);
                let read = || {
                    *self.reads.lock().entry(before / most).and_modify(|it| *it += 1).or_default()
                };
                let is_worn = wanted.end > fitting + 1 && read() >= READS_BEFORE_DISK;
                let part =
                    self.build(self.during(periods.clone())?, if is_worn { 0 } else { room })?;
                lookups.keep((self.number, periods.clone()), &part, room);
                (periods, part)
            }
        };
        let (start, mut opening) = (periods.start, None);
        if self.shape.as_of.is_some() && start > 0 {
            let known = self.openings.lock().get(&start).cloned();
            opening = known.map(|it| it.rows(&self.sides)).transpose()?;
            if opening.is_none() {
                let this = Arc::clone(self);
                opening = wait_for(async move { this.open(start).await })?;
            }
            if opening.is_none() {
                let all = self.build(self.shape.clone(), 0)?;
                self.all.get_or_init(|| all);
                return self.load(wanted);
            }
        }
        Ok(Loaded { periods, opening, part })
    }

    fn build(&self, shape: Shape, room: usize) -> Result<Arc<Part>, Fault> {
        let sides = self.sides.clone();
        match wait_for(async move { Part::build(&shape, room, &sides).await }) {
            Ok(part) => Ok(Arc::new(part)),
            Err(Unbound::Fault(fault)) => Err(fault),
            Err(Unbound::TooLarge(cause)) => Err(Fault::failed(format!(
                "one bundle reaches too much of `{:?}`: {cause}",
                self.reach.table
            ))),
        }
    }

    fn during(&self, periods: Range<usize>) -> Result<Shape> {
        let times = self.times_in(periods);
        self.reach.only(&self.shape, times, self.files_at(times).collect())
    }

    /// None if it does not fit in memory.
    async fn open(&self, period: usize) -> Result<Option<Arc<Charged>>, Fault> {
        let earlier =
            self.openings.lock().range(..period).next_back().map(|(a, b)| (*a, b.clone()));
        let (start, opening) = earlier.unzip();
        let mut opening = opening.map(|it| it.rows(&self.sides)).transpose()?;
        let (mut start, stride) = (start.unwrap_or(0), self.cuts.len().div_ceil(MILESTONES));
        while start < period {
            let end = period.min((start + 1).next_multiple_of(stride));
            let (shape, keep) =
                (self.during(start..end)?, Keep::Latest(opening.as_ref().map(|it| &it.flat)));
            let Some(next) =
                Charged::build(&shape, keep, self.sides.memory() / 8, &self.sides).await?
            else {
                self.openings.lock().clear();
                return Ok(None);
            };
            let next = Opening::new(next);
            self.keep_opening(end, &next);
            opening = Some(next.rows(&self.sides)?);
            start = end;
        }
        Ok(opening)
    }

    /// When they take too much memory, the one goes that is nearest to the next.
    fn keep_opening(&self, period: usize, opening: &Arc<Opening>) {
        let (mut all, room) = (self.openings.lock(), self.sides.memory() / 16);
        all.insert(period, Arc::clone(opening));
        while all.len() > 2 && all.values().map(|it| it.memory).sum::<usize>() > room {
            let pairs = all.keys().copied().tuple_windows().filter(|(it, _)| *it != period);
            let (nearest, _) = pairs.min_by_key(|(a, b)| b - a).expect("there are two pairs");
            all.remove(&nearest);
        }
    }
}

impl Drop for Periods {
    fn drop(&mut self) {
        self.sides.lookups.forget(self.number);
    }
}

fn pick(probed: &[ArrayRef], places: Vec<u32>) -> Result<Probes> {
    let columns = take_arrays(probed, &UInt32Array::from(places.clone()), None)?;
    Ok((places, columns))
}
