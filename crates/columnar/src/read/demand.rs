//! What a scan's routes need of one file: which columns, which tests of each, and for whom.

use std::ops::Range;

use arrow::datatypes::DataType;

use super::footer::Footer;
use super::{ColumnPredicate, Route, ScanOptions};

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
    /// For each field, its column and which of that one's outputs. None if the file lacks it.
    pub fields: Vec<Option<(usize, usize)>>,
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
    pub fn new(options: &ScanOptions, footer: &Footer) -> Self {
        let mut demand = Self { open_lanes: Vec::new(), routes: Vec::new(), columns: Vec::new() };
        for (at, route) in options.routes.iter().enumerate() {
            let alike =
                options.routes[..at].iter().position(|it| it.predicates == route.predicates);
            let lane = match alike {
                Some(earlier) => demand.routes[earlier].lane,
                None => demand.add_lane(route, footer),
            };
            let mut fields = Vec::new();
            for field in route.schema.fields() {
                let (leaves, ty) = (footer.leaves(field.name()), field.data_type().clone());
                let scanned = options.schema.fields().find(field.name());
                let scanned = scanned.filter(|_| demand.open_lanes[lane] && !leaves.is_empty());
                fields.push(scanned.map(|(_, scanned)| {
                    let is_parsed = ty == DataType::Binary && scanned.data_type().is_string();
                    demand.add_output(leaves, Wanted { lane, ty, is_parsed })
                }));
            }
            demand.routes.push(RouteDemand { lane, fields });
        }
        demand
    }

    fn add_lane(&mut self, route: &Route, footer: &Footer) -> usize {
        // A column that the file lacks is null in every row.
        let (lacking, present): (Vec<_>, Vec<_>) =
            route.predicates.iter().partition(|it| footer.leaves(&it.column).is_empty());
        let (lane, is_open) = (self.open_lanes.len(), lacking.iter().all(|it| it.passes_null));
        self.open_lanes.push(is_open);
        for predicate in present.into_iter().filter(|_| is_open) {
            self.add_test(footer.leaves(&predicate.column), predicate, lane..lane + 1);
        }
        lane
    }

    pub fn add_test(&mut self, leaves: Range<usize>, test: &ColumnPredicate, lanes: Range<usize>) {
        let column = self.column(leaves);
        let tests = &mut self.columns[column].tests;
        match tests.iter_mut().find(|it| it.predicate == *test) {
            Some(known) => known.lanes.extend(lanes),
            None => tests.push(Test { predicate: test.clone(), lanes: lanes.collect() }),
        }
    }

    fn add_output(&mut self, leaves: Range<usize>, wanted: Wanted) -> (usize, usize) {
        let column = self.column(leaves);
        let outputs = &mut self.columns[column].outputs;
        let output = outputs.iter().position(|it| *it == wanted).unwrap_or_else(|| {
            outputs.push(wanted);
            outputs.len() - 1
        });
        (column, output)
    }

    fn column(&mut self, leaves: Range<usize>) -> usize {
        self.columns.iter().position(|it| it.leaves == leaves).unwrap_or_else(|| {
            self.columns.push(ColumnDemand { leaves, tests: Vec::new(), outputs: Vec::new() });
            self.columns.len() - 1
        })
    }
}
