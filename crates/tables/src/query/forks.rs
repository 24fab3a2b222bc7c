//! Finds the tables whose rows a query brings together, so that the catalog can judge their forks.

use datafusion::datasource::source_as_provider;
use datafusion::logical_expr::{LogicalPlan, TableScan};
use rebundle_model::chains::{Meeting, MetTable};
use rebundle_sql::any_node;

use super::table::WholeTable;

/// Takes an optimised plan, whose scans have their filters. One table can always be looked at by itself.
pub fn meetings(plan: &LogicalPlan) -> Vec<Meeting> {
    let mut tables = Vec::<MetTable>::new();
    any_node(plan, |node| {
        if let LogicalPlan::TableScan(scan) = node
            && let Some(read) = read_by(scan)
        {
            match tables.iter_mut().find(|it| it.id == read.id) {
                Some(known) => known.end = known.end.max(read.end),
                None => tables.push(read),
            }
        }
        false
    });
    let place = |scan: &TableScan| {
        let id = read_by(scan)?.id;
        tables.iter().position(|it| it.id == id)
    };
    let pairs = rebundle_sql::meetings(plan, place).into_iter().filter(|(a, b)| a != b);
    pairs.map(|(a, b)| Meeting { tables: [tables[a], tables[b]] }).collect()
}

fn read_by(scan: &TableScan) -> Option<MetTable> {
    let provider = source_as_provider(&scan.source).ok()?;
    let table = provider.downcast_ref::<WholeTable>()?;
    let end = table.wanted(&scan.filters).end();
    Some(MetTable { id: table.pin.id, version: table.pin.version, end })
}
