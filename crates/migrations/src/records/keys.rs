//! Where the records live that several steps use. Numbers sort as text.

use rebundle_model::table::TableVersion;
use rebundle_model::{BundleId, RunId, RunSeq, TableId};

pub fn table(table: TableId) -> String {
    format!("table/{table}")
}

pub fn partition(table: TableId, bundle: BundleId) -> String {
    format!("in/{table}/partition/{:020}", bundle.0)
}

pub fn step(table: TableId, version: TableVersion) -> String {
    format!("in/{table}/step/{:020}", version.0)
}

pub fn imported_holes(import: TableId, version: TableVersion) -> String {
    format!("in/{import}/holes/{:020}", version.0)
}

pub fn uncounted(import: TableId) -> String {
    format!("uncounted/{import}")
}

pub fn writer(table: TableId, run: RunSeq) -> String {
    format!("writer/{table}/{:020}", run.0)
}

pub fn remake(table: TableId, run: RunSeq) -> String {
    format!("remake/{table}/{:020}", run.0)
}

pub fn run(run: &RunId) -> String {
    format!("run/{run}")
}

pub fn progress(run: &RunId) -> String {
    format!("progress/{run}")
}

pub fn jobs(run: &RunId, bundle: BundleId) -> String {
    format!("jobs/{run}/{:020}", bundle.0)
}

pub fn run_holes(run: &RunId) -> String {
    format!("holes/{run}")
}

pub fn provenance(run: &RunId) -> String {
    format!("provenance/{run}")
}
