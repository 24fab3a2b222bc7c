//! A record that names only the files of an earlier job is stored *bare*, without them.
//!
//! That job is its *lender*. A manifest never changes and is never forgotten, so the files can always
//! be put back. This makes an unchanged bundle as light as an empty one.

use std::collections::BTreeMap;

use itertools::Itertools;
use rebundle_model::digest::RowDigest;
use rebundle_model::job::{DataFile, Manifest};
use rebundle_model::{BundleId, JobId, RunId};

use super::shelf::{Found, MOST_LOOKED_UP};
use super::{Cells, OpenPages, Paged, SCANNED_PER_LOOKUP, Slot};
use crate::state::keys;
use crate::state::records::Jobs;
use crate::{Records, Result};

pub struct Loan {
    pub files: Vec<DataFile>,
    pub digest: RowDigest,
}

impl Loan {
    fn of(jobs: Jobs, lender: &JobId) -> Option<Self> {
        match jobs.generations.into_iter().nth(lender.generation.into())?.manifest {
            Manifest::Digested { files, digest } => Some(Self { files, digest }),
            Manifest::Files(_) | Manifest::Unchanged(_) | Manifest::Restore | Manifest::Yield => {
                None
            }
        }
    }
}

pub(super) fn slot(lender: &JobId) -> Slot<Jobs> {
    keys::jobs(&lender.run, lender.bundle)
}

/// None unless its lender gives just this record back, and has been read already.
pub(super) fn bare<T: Paged>(pages: &OpenPages, record: &T) -> Option<T> {
    let lender = record.lender()?;
    let mut bare = record.clone();
    bare.fill(Loan::of(pages.jobs.known(&slot(lender))??.record, lender)?);
    (bare == *record).then(|| {
        bare.fill(Loan { files: Vec::new(), digest: RowDigest::EMPTY });
        bare
    })
}

pub(super) fn whole<T: Paged, R: Records + ?Sized>(
    pages: &OpenPages,
    records: &R,
    found: Found<T>,
) -> Result<T> {
    match found.lender().map(slot) {
        Some(lender) => {
            filled(records, found, pages.jobs.get(records, &lender)?.map(|it| it.record))
        }
        None => Ok(found.record),
    }
}

/// For the records of a range, whose lenders are mostly a range too.
pub(super) fn all_whole<T: Paged, R: Records + ?Sized>(
    pages: &OpenPages,
    records: &R,
    found: Vec<Found<T>>,
) -> Result<Vec<T>> {
    let mut by_run = BTreeMap::<&RunId, Vec<BundleId>>::new();
    for lender in found.iter().filter_map(Found::lender) {
        by_run.entry(&lender.run).or_default().push(lender.bundle);
    }
    let (mut scanned, mut sparse) = (BTreeMap::new(), Vec::new());
    for (run, bundles) in by_run {
        let (first, last) = bundles.iter().minmax().into_option().expect("it has one");
        if bundles.len() > MOST_LOOKED_UP
            && last.0 - first.0 < bundles.len() as u64 * SCANNED_PER_LOOKUP
        {
            let mut range = keys::jobs_in(run, *first..BundleId(last.0 + 1));
            let all = pages
                .jobs
                .scan(records, &mut range, Cells::All, (usize::MAX, usize::MAX))?
                .into_iter();
            scanned.extend(all.map(|it| ((run.clone(), it.record.bundle), it.record)));
        } else {
            sparse.extend(bundles.iter().map(|it| keys::jobs(run, *it)));
        }
    }
    pages.jobs.open(records, &sparse)?;
    let each = found.into_iter().map(|found| {
        match found.lender().and_then(|it| scanned.get(&(it.run.clone(), it.bundle))) {
            Some(jobs) => filled(records, found, Some(jobs.clone())),
            None => whole(pages, records, found),
        }
    });
    each.collect()
}

fn filled<T: Paged, R: Records + ?Sized>(
    records: &R,
    Found { mut record, .. }: Found<T>,
    jobs: Option<Jobs>,
) -> Result<T> {
    let lender = record.lender().expect("a bare record has one");
    let loan = jobs.and_then(|it| Loan::of(it, lender));
    let loan =
        loan.ok_or_else(|| records.damaged(format!("job {lender} has lost its manifest")))?;
    record.fill(loan);
    Ok(record)
}
