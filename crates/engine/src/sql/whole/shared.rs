//! What the runs in one slot share of the tables that they read whole.

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::{Arc, Weak};

use arrow::datatypes::DataType;
use datafusion::datasource::source_as_provider;
use datafusion::logical_expr::{Expr, LogicalPlan, Operator};
use itertools::Itertools;
use parking_lot::Mutex;
use rebundle_model::connection::StoreAccess;
use rebundle_sql::any_node;

use super::indexed::MAX_INDEX_BYTES;
use super::openings::Resident;
use super::part::Part;
use super::periods::Periods;
use super::side::Shape;
use super::table::WholeTable;
use super::zones::Bounds;
use crate::blocking;
use crate::sql::pipeline::positional;
use crate::task::Stores;

/// Each of those on disk holds a file open.
const MAX_KEPT_PARTS: usize = 256;

pub struct Lookups {
    /// With connections and memory of their own, since a probe may [wait](blocking) for them.
    pub(super) stores: Stores,
    pub(super) wholes: Registry<Identity, Part>,
    pub(super) periods: Registry<Identity, Periods>,
    /// By a table's fingerprint, and a column's name.
    pub(super) bounds: Registry<(u128, String), Bounds>,
    pub(super) openings: Resident,
    /// Of all sides that are read by the period. The one that was used last comes last.
    kept: Mutex<VecDeque<(PartKey, Arc<Part>)>>,
}

/// A side's number, and some of its periods.
type PartKey = (u64, Range<usize>);

/// Of what some run still holds.
pub struct Registry<K, V>(Mutex<Vec<(K, Weak<V>)>>);

/// Sides with equal ones have the same rows, whatever their queries call their tables.
#[derive(Clone, PartialEq)]
pub struct Identity {
    steps: Vec<Step>,
    /// Plans compare their scans by name alone.
    scans: Vec<Scanned>,
    /// Constants of different types may be equal, as times in two zones are.
    types: Vec<DataType>,
    keys: usize,
    as_of: Option<Operator>,
    is_distinct: bool,
    nulls_match: bool,
}

#[derive(Clone, PartialEq)]
enum Scanned {
    /// Its fingerprint.
    Table(u128),
    /// All that its provider holds, such as the bounds of a series.
    Other(String),
}

#[derive(Clone, PartialEq)]
enum Step {
    Project(Vec<Expr>),
    Filter(Vec<Expr>),
    Scan(Option<Vec<usize>>),
    Other(LogicalPlan),
}

impl Lookups {
    pub fn new(access: StoreAccess) -> Self {
        Self {
            stores: Stores::new(access, blocking::io()),
            wholes: Registry(Mutex::default()),
            periods: Registry(Mutex::default()),
            bounds: Registry(Mutex::default()),
            openings: Resident::default(),
            kept: Mutex::default(),
        }
    }

    /// The part that has this `period`, with all of its own. Otherwise the next period that any part has.
    pub(super) fn recall(
        &self,
        side: u64,
        period: usize,
    ) -> Result<(Range<usize>, Arc<Part>), usize> {
        let mut kept = self.kept.lock();
        let at =
            kept.iter().rposition(|((its, periods), _)| *its == side && periods.contains(&period));
        let Some(found) = at.and_then(|at| kept.remove(at)) else {
            let starts = kept.iter().filter(|it| it.0.0 == side).map(|it| it.0.1.start);
            return Err(starts.filter(|it| *it > period).min().unwrap_or(usize::MAX));
        };
        kept.push_back(found.clone());
        Ok((found.0.1, found.1))
    }

    /// Those that have been unused for longest go, until the rest fit in this `room`.
    pub(super) fn keep(&self, key: PartKey, part: &Arc<Part>, room: usize) {
        let mut kept = self.kept.lock();
        kept.push_back((key, Arc::clone(part)));
        while kept.len() > 1 && kept.iter().map(|it| it.1.memory()).sum::<usize>() > room {
            // One on disk takes little memory, and long to make.
            let in_memory = kept.iter().dropping_back(1).position(|it| it.1.file_bytes() == 0);
            kept.remove(in_memory.unwrap_or(0));
        }
        while kept.len() > MAX_KEPT_PARTS
            || kept.iter().map(|it| it.1.file_bytes()).sum::<u64>() > MAX_INDEX_BYTES
        {
            kept.pop_front();
        }
    }

    pub(super) fn forget(&self, side: u64) {
        self.kept.lock().retain(|it| it.0.0 != side);
    }
}

impl<K: PartialEq, V> Registry<K, V> {
    pub fn get(&self, key: &K) -> Option<Arc<V>> {
        self.0.lock().iter().filter(|it| it.0 == *key).find_map(|it| it.1.upgrade())
    }

    pub fn add(&self, key: K, value: V) -> Arc<V> {
        let (mut all, value) = (self.0.lock(), Arc::new(value));
        all.retain(|it| it.1.strong_count() > 0);
        all.push((key, Arc::downgrade(&value)));
        value
    }

    pub fn all(&self) -> Vec<Arc<V>> {
        self.0.lock().iter().filter_map(|it| it.1.upgrade()).collect()
    }
}

impl Identity {
    pub fn of(shape: &Shape) -> datafusion::error::Result<Self> {
        let (plan, mut steps) = (shape.rows()?, Vec::new());
        let mut node = &plan;
        loop {
            steps.extend(match node {
                LogicalPlan::SubqueryAlias(_) => None,
                LogicalPlan::Projection(it) if !has_subquery(node) => {
                    Some(Step::Project(positional(&it.expr, it.input.schema())?))
                }
                LogicalPlan::Filter(it) if !has_subquery(node) => {
                    Some(Step::Filter(positional([&it.predicate], it.input.schema())?))
                }
                _ => break,
            });
            node = node.inputs()[0];
        }
        steps.push(match node {
            LogicalPlan::TableScan(it) if it.filters.is_empty() && it.fetch.is_none() => {
                Step::Scan(it.projection.clone())
            }
            other => Step::Other(other.clone()),
        });
        let mut scans = Vec::new();
        any_node(&plan, |node| {
            if let LogicalPlan::TableScan(scan) = node {
                scans.push(match WholeTable::of(node) {
                    Some(table) => Scanned::Table(table.version.fingerprint),
                    None => Scanned::Other(format!("{:?}", source_as_provider(&scan.source))),
                });
            }
            false
        });
        Ok(Self {
            steps,
            scans,
            types: plan.schema().fields().iter().map(|it| it.data_type().clone()).collect(),
            keys: shape.keys.len(),
            as_of: shape.as_of.as_ref().map(|it| it.0),
            is_distinct: shape.is_distinct,
            nulls_match: shape.nulls_match,
        })
    }
}

pub fn has_subquery(node: &LogicalPlan) -> bool {
    use datafusion::common::tree_node::TreeNodeRecursion::Stop;
    node.apply_subqueries(|_| Ok(Stop)).is_ok_and(|it| it == Stop)
}
