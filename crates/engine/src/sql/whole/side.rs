//! The side of a join that is read whole, as one run probes it.

use std::sync::Arc;

use arrow::array::ArrayRef;
use arrow::datatypes::{Field, Fields};
use datafusion::error::Result;
use datafusion::logical_expr::{Expr, LogicalPlan, LogicalPlanBuilder, Operator};
use itertools::{Itertools, chain};
use parking_lot::Mutex;

use super::flat::Layout;
use super::keys::Times;
use super::matches::Matches;
use super::part::Part;
use super::periods::Periods;
use super::reach::Reach;
use super::shared::Identity;
use super::sought::{Charge, SoughtHashes, SoughtIn};
use super::{MAX_REREAD_ROWS, MAX_SIDE_ROWS, Sides, Unbound, rows_read_whole, too_many};
use crate::Fault;

/// What a [`Side`] is made of.
#[derive(Clone)]
pub struct Shape {
    pub plan: LogicalPlan,
    /// At least one. A probe's must equal them.
    pub keys: Vec<Expr>,
    /// Otherwise no row of the plan has a null key.
    pub nulls_match: bool,
    /// For an as-of join: how a probe's time stands to that of its match, and the latter.
    pub as_of: Option<(Operator, Expr)>,
    /// At least one.
    pub values: Vec<Expr>,
    /// Any one row of a key will do.
    pub is_distinct: bool,
}

pub struct Side {
    /// Of the values. All may be null.
    pub fields: Fields,
    rows: Rows,
    /// Set if a witness takes them. An index on disk keeps its own.
    sought: Option<Mutex<SoughtHashes>>,
}

enum Rows {
    Whole(Arc<Part>),
    Periods(Arc<Periods>),
}

impl Shape {
    /// How many columns a probe has.
    pub fn probed(&self) -> usize {
        self.keys.len() + usize::from(self.as_of.is_some())
    }

    pub fn looks_ahead(&self) -> bool {
        matches!(self.as_of, Some((Operator::Lt | Operator::LtEq, _)))
    }

    /// Its keys, any time and its values, which are named `#0` and so on.
    pub fn rows(&self) -> Result<LogicalPlan> {
        let columns = chain!(&self.keys, self.as_of.iter().map(|it| &it.1), &self.values);
        let named =
            columns.enumerate().map(|(at, it)| it.clone().unalias().alias(format!("#{at}")));
        LogicalPlanBuilder::from(self.plan.clone()).project(named)?.build()
    }

    pub fn fields(&self) -> Result<Fields> {
        let field = |it: &Arc<Field>| Field::new(it.name(), it.data_type().clone(), true);
        Ok(self.rows()?.schema().fields()[self.probed()..].iter().map(field).collect())
    }

    pub fn layout(&self) -> Result<Option<Arc<Layout>>> {
        let types =
            self.rows()?.schema().fields().iter().map(|it| it.data_type().clone()).collect_vec();
        Layout::of(self, &types)
    }
}

impl Rows {
    async fn of(shape: &Shape, sides: &Sides) -> Result<Self, Unbound> {
        let (rows, identity) = (rows_read_whole(&shape.plan), Identity::of(shape)?);
        let lookups = &sides.lookups;
        let known = lookups.wholes.get(&identity).map(Self::Whole);
        if let Some(known) = known.or_else(|| lookups.periods.get(&identity).map(Self::Periods)) {
            return Ok(known);
        }
        let reach =
            Reach::of(shape, &sides.session)?.filter(|it| it.other_rows() <= MAX_REREAD_ROWS);
        // Its other tables are read again for each period.
        let part = sides.part_rows();
        let is_long =
            |it: &Reach| rows > MAX_REREAD_ROWS || rows > part && it.other_rows() <= part / 4;
        let reach = match reach {
            Some(reach) if reach.is_time && is_long(&reach) => reach,
            reach => {
                let whole = match rows {
                    ..=MAX_SIDE_ROWS => Self::whole(shape, identity.clone(), sides).await,
                    _ => Err(too_many(rows, MAX_SIDE_ROWS)),
                };
                match (whole, reach) {
                    (Err(Unbound::TooLarge(_)), Some(it))
                        if it.is_time || rows > MAX_REREAD_ROWS =>
                    {
                        it
                    }
                    (whole, _) => return whole,
                }
            }
        };
        Ok(Self::Periods(lookups.periods.add(identity, Periods::new(shape, reach, sides).await?)))
    }

    async fn whole(shape: &Shape, identity: Identity, sides: &Sides) -> Result<Self, Unbound> {
        // All runs together leave most of the pool to periods and operators.
        let held: usize = sides.lookups.wholes.all().iter().map(|it| it.memory()).sum();
        let room = (sides.memory() / 3).saturating_sub(held);
        Ok(Self::Whole(match Part::build(shape, room, sides).await? {
            flat @ Part::Flat(_) => sides.lookups.wholes.add(identity, flat),
            indexed @ Part::Indexed(_) => Arc::new(indexed),
        }))
    }
}

impl Side {
    pub async fn build(shape: &Shape, sides: &Sides) -> Result<Self, Unbound> {
        let rows = Rows::of(shape, sides).await?;
        if let (Some(witness), Rows::Periods(periods)) = (&sides.witness, &rows) {
            periods.other_tables().iter().for_each(|it| witness.fix(&Vec::from_iter(it.files())));
        }
        let sought =
            sides.witness.as_ref().map(|_| SoughtHashes::new(sides.pool(), sides.memory()));
        Ok(Self { fields: shape.fields()?, rows, sought: sought.map(Mutex::new) })
    }

    /// Whether it is known that no probe has two matches.
    pub fn is_unique(&self) -> bool {
        match &self.rows {
            Rows::Whole(it) => it.is_unique(),
            Rows::Periods(it) => it.is_unique(),
        }
    }

    /// The most that one probe's matches weigh, if that is known.
    pub fn heaviest(&self) -> Option<usize> {
        match &self.rows {
            Rows::Whole(it) => Some(it.heaviest()),
            Rows::Periods(_) => None,
        }
    }

    /// For each probe, at least the bytes that its matches take.
    pub fn weights(&self, probed: &[ArrayRef]) -> Result<Vec<u64>> {
        match &self.rows {
            Rows::Whole(it) => it.weights(probed),
            Rows::Periods(it) => it.weights(probed),
        }
    }

    pub fn find(&self, probed: &[ArrayRef]) -> Result<Matches> {
        let mut sought = self.sought.as_ref().map(Mutex::lock);
        match &self.rows {
            Rows::Whole(part) => match &**part {
                Part::Flat(it) => it.flat.find(probed, sought.as_deref_mut()),
                Part::Indexed(it) => it.find(probed),
            },
            Rows::Periods(periods) => {
                if let Some(sought) = &mut sought {
                    sought.add(&[], Times::of(&periods.times_of(probed)?));
                }
                periods.find(probed)
            }
        }
    }

    /// By the probes since the last time. None if that was too much to keep.
    pub fn take_sought(&self) -> Option<(SoughtIn, Charge)> {
        if let Rows::Whole(part) = &self.rows
            && let Part::Indexed(it) = &**part
        {
            let (keys, charge) = it.sought.as_ref()?.lock().take()?;
            return Some((SoughtIn::Index(keys), charge));
        }
        let (hashes, times, charge) = self.sought.as_ref()?.lock().take()?;
        let sought = match self.rows {
            Rows::Whole(_) => SoughtIn::Flat(hashes, times),
            Rows::Periods(_) => SoughtIn::Periods(times),
        };
        Some((sought, charge))
    }

    /// Of all that such probes could find. None if they were of a side that was held in another way.
    pub fn digest(&self, sought: &SoughtIn) -> Result<Option<u128>, Fault> {
        Ok(match (&self.rows, sought) {
            (Rows::Periods(it), SoughtIn::Periods(times)) => {
                Some(times.map_or(0, |own| it.digest(own)))
            }
            (Rows::Periods(_), _) => None,
            (Rows::Whole(part), _) => match (&**part, sought) {
                (Part::Flat(it), SoughtIn::Flat(hashes, times)) => {
                    let hashes = hashes.as_chunks().0.iter().map(|it| u32::from_le_bytes(*it));
                    Some(it.flat.digest(hashes, *times))
                }
                (Part::Indexed(it), SoughtIn::Index(keys)) => {
                    Some(it.digest(keys).map_err(Fault::scratch)?)
                }
                _ => None,
            },
        })
    }

    pub fn digest_of_all(&self) -> Result<u128, Fault> {
        match &self.rows {
            Rows::Periods(it) => Ok(it.digest(Times::ALL)),
            Rows::Whole(part) => match &**part {
                Part::Flat(it) => Ok(it.flat.digest_of_all()),
                Part::Indexed(it) => it.digest_of_all().map_err(Fault::scratch),
            },
        }
    }
}
