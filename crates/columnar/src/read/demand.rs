//! What a scan's routes need of one file: which columns, which tests of each, and for whom.

use std::ops::Range;

use arrow::array::ArrayRef;
use arrow::datatypes::DataType;

use super::column::deliver;
use super::file::OpenFile;
use super::footer::guarded;
use super::predicate::Tested;
use super::{ColumnPredicate, Route, ScanOptions, hex};
use crate::Error;

#[derive(Clone)]
pub(super) struct Demand {
    /// For each lane, whether any row could take it. A lane is the routes that have equal predicates.
    pub open_lanes: Vec<bool>,
    pub routes: Vec<RouteDemand>,
    /// Each is read once, however many routes test it or take it.
    pub columns: Vec<ColumnDemand>,
}

#[derive(Clone)]
pub(super) struct RouteDemand {
    pub lane: usize,
    pub fields: Vec<Supply>,
}

/// Where one field of a route gets its values.
#[derive(Clone)]
pub(super) enum Supply {
    Read {
        column: usize,
        output: usize,
    },
    /// One row, of the field's type.
    Constant(ArrayRef),
    Null,
}

#[derive(Clone)]
pub(super) struct ColumnDemand {
    /// The Parquet columns under it.
    pub leaves: Range<usize>,
    pub tests: Vec<Test>,
    pub outputs: Vec<Wanted>,
}

#[derive(Clone)]
pub(super) struct Test {
    pub predicate: ColumnPredicate,
    /// Those whose rows must pass it.
    pub lanes: Vec<usize>,
}

/// A lane's rows of a column, in one type.
#[derive(Clone, PartialEq)]
pub(super) struct Wanted {
    pub lane: usize,
    pub ty: DataType,
    /// Whether it is text, to be parsed as hex.
    pub is_parsed: bool,
}

impl Demand {
    pub fn new(options: &ScanOptions, file: &OpenFile) -> Result<Self, Error> {
        let (footer, key) = (&file.footer, &file.object.key);
        let mut demand = Self { open_lanes: Vec::new(), routes: Vec::new(), columns: Vec::new() };
        for (at, route) in options.routes.iter().enumerate() {
            let alike =
                options.routes[..at].iter().position(|it| it.predicates == route.predicates);
            let lane = match alike {
                Some(earlier) => demand.routes[earlier].lane,
                None => demand.add_lane(route, file)?,
            };
            let mut fields = Vec::new();
            for field in route.schema.fields() {
                let (leaves, ty) = (footer.leaves(field.name()), field.data_type().clone());
                let scanned = options.schema.fields().find(field.name());
                let Some((_, scanned)) = scanned.filter(|_| demand.open_lanes[lane]) else {
                    fields.push(Supply::Null);
                    continue;
                };
                let is_parsed = ty == DataType::Binary && scanned.data_type().is_string();
                fields.push(match footer.constant(field.name()) {
                    Some(it) if is_parsed => {
                        Supply::Constant(guarded(key, || hex::parse_array(it))?)
                    }
                    Some(it) => Supply::Constant(deliver(it.clone(), &ty, field.name(), key)?),
                    None if leaves.is_empty() => Supply::Null,
                    None => demand.add_output(leaves, Wanted { lane, ty, is_parsed }),
                });
            }
            demand.routes.push(RouteDemand { lane, fields });
        }
        Ok(demand)
    }

    fn add_lane(&mut self, route: &Route, file: &OpenFile) -> Result<usize, Error> {
        let (lacking, present): (Vec<_>, Vec<_>) =
            route.predicates.iter().partition(|it| file.footer.leaves(&it.column).is_empty());
        let (lane, mut is_open) = (self.open_lanes.len(), true);
        // A column that the file lacks has one value in every row.
        for test in lacking {
            is_open &= match file.footer.constant(&test.column).cloned().map(Tested::new) {
                Some(value) => guarded(&file.object.key, || test.evaluate(&value))?.value(0),
                None => test.passes_null,
            };
        }
        self.open_lanes.push(is_open);
        for predicate in present.into_iter().filter(|_| is_open) {
            self.add_test(file.footer.leaves(&predicate.column), predicate, lane..lane + 1);
        }
        Ok(lane)
    }

    pub fn add_test(&mut self, leaves: Range<usize>, test: &ColumnPredicate, lanes: Range<usize>) {
        let column = self.column(leaves);
        let tests = &mut self.columns[column].tests;
        match tests.iter_mut().find(|it| it.predicate == *test) {
            Some(known) => known.lanes.extend(lanes),
            None => tests.push(Test { predicate: test.clone(), lanes: lanes.collect() }),
        }
    }

    fn add_output(&mut self, leaves: Range<usize>, wanted: Wanted) -> Supply {
        let column = self.column(leaves);
        let outputs = &mut self.columns[column].outputs;
        let output = outputs.iter().position(|it| *it == wanted).unwrap_or_else(|| {
            outputs.push(wanted);
            outputs.len() - 1
        });
        Supply::Read { column, output }
    }

    fn column(&mut self, leaves: Range<usize>) -> usize {
        self.columns.iter().position(|it| it.leaves == leaves).unwrap_or_else(|| {
            self.columns.push(ColumnDemand { leaves, tests: Vec::new(), outputs: Vec::new() });
            self.columns.len() - 1
        })
    }
}
