//! The record of a page of bundles. It holds those of their jobs that a few numbers describe, in
//! stretches of like ones: first generations that are sealed without files, or have ended well.

use std::ops::Range;

use itertools::Itertools;
use rebundle_model::BundleId;
use rebundle_model::digest::RowDigest;
use rebundle_model::job::Manifest;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::job::{Job, Sealed, Stage, Verdict};

/// A page is written whole, and heavy bundles end in no order. So a larger one would cost those more
/// than it saved the light ones.
const BUNDLES: u64 = 64;
/// The first page has only four, so that even the simulator's small tables cross a boundary.
const SHIFT: u64 = 60;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct PageId(pub u64);

impl PageId {
    pub fn of(bundle: BundleId) -> Self {
        Self((bundle.0 + SHIFT) / BUNDLES)
    }

    pub fn bundles(self) -> Range<u64> {
        (self.0 * BUNDLES).saturating_sub(SHIFT)..(self.0 + 1) * BUNDLES - SHIFT
    }
}

#[derive(Serialize, Deserialize, ToSchema)]
pub(crate) struct PageRecord(Vec<Stretch>);

/// Its place in the page, its length, and the fields of its [`Brief`] in order.
#[derive(Serialize, Deserialize, ToSchema)]
struct Stretch((u8, u8, Kind, u64, u32, u32, u32, bool));

#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
enum Kind {
    /// These five are sealed. The first has no digest, and the next two that of no rows.
    Bare,
    Empty,
    Keep,
    Restore,
    Yield,
    Committed,
    Unchanged,
    Superseded,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) struct Brief {
    kind: Kind,
    rows: u64,
    attempts: u32,
    commits_sent: u32,
    asks_sent: u32,
    was_unresolved: bool,
}

impl Brief {
    /// None if there is more to say of it.
    pub fn of(job: &Job) -> Option<Self> {
        let (kind, rows) = match (job.verdict(), &job.stage) {
            _ if job.generation > 0 => return None,
            (Some(&Verdict::Committed { rows, unchanged: false }), _) => (Kind::Committed, rows),
            (Some(&Verdict::Committed { rows, unchanged: true }), _) => (Kind::Unchanged, rows),
            (Some(Verdict::Superseded), _) => (Kind::Superseded, 0),
            (None, Stage::Sealed(sealed)) if sealed.manifest.files().is_empty() => {
                let kind = match sealed.manifest {
                    Manifest::Files(_) => Kind::Bare,
                    Manifest::Digested { digest: RowDigest::EMPTY, .. } => Kind::Empty,
                    Manifest::Unchanged(RowDigest::EMPTY) => Kind::Keep,
                    Manifest::Restore => Kind::Restore,
                    Manifest::Yield => Kind::Yield,
                    Manifest::Digested { .. } | Manifest::Unchanged(_) => return None,
                };
                (kind, 0)
            }
            _ => return None,
        };
        let &Job { attempts, commits_sent, asks_sent, was_unresolved, .. } = job;
        Some(Self { kind, rows, attempts, commits_sent, asks_sent, was_unresolved })
    }

    pub fn is_settled(self) -> bool {
        matches!(self.kind, Kind::Committed | Kind::Unchanged | Kind::Superseded)
    }

    pub fn job(self) -> Job {
        let Self { kind, rows, attempts, commits_sent, asks_sent, was_unresolved } = self;
        let sealed = |manifest| Stage::Sealed(Box::new(Sealed { manifest }));
        let stage = match kind {
            Kind::Bare => sealed(Manifest::Files(Vec::new())),
            Kind::Empty => {
                sealed(Manifest::Digested { files: Vec::new(), digest: RowDigest::EMPTY })
            }
            Kind::Keep => sealed(Manifest::Unchanged(RowDigest::EMPTY)),
            Kind::Restore => sealed(Manifest::Restore),
            Kind::Yield => sealed(Manifest::Yield),
            Kind::Committed => Stage::Settled(Verdict::Committed { rows, unchanged: false }),
            Kind::Unchanged => Stage::Settled(Verdict::Committed { rows, unchanged: true }),
            Kind::Superseded => Stage::Settled(Verdict::Superseded),
        };
        let (generation, shown, has_record) = (0, None, false);
        Job {
            generation,
            attempts,
            commits_sent,
            asks_sent,
            was_unresolved,
            stage,
            shown,
            has_record,
        }
    }
}

impl PageRecord {
    /// `stretches` are in order, and within the page.
    pub fn new(page: PageId, stretches: impl Iterator<Item = (Range<u64>, Brief)>) -> Self {
        let joined = stretches.coalesce(|a, b| {
            if (a.0.end, a.1) == (b.0.start, b.1) {
                Ok((a.0.start..b.0.end, a.1))
            } else {
                Err((a, b))
            }
        });
        let record = |(bundles, brief): (Range<u64>, Brief)| {
            let Brief { kind, rows, attempts, commits_sent, asks_sent, was_unresolved } = brief;
            let (at, count) = (bundles.start - page.bundles().start, bundles.end - bundles.start);
            Stretch((
                at as u8,
                count as u8,
                kind,
                rows,
                attempts,
                commits_sent,
                asks_sent,
                was_unresolved,
            ))
        };
        Self(joined.map(record).collect())
    }

    pub fn stretches(&self, page: PageId) -> impl Iterator<Item = (Range<u64>, Brief)> {
        self.0.iter().map(move |stretch| {
            let &Stretch((
                at,
                count,
                kind,
                rows,
                attempts,
                commits_sent,
                asks_sent,
                was_unresolved,
            )) = stretch;
            let first = page.bundles().start + u64::from(at);
            let brief = Brief { kind, rows, attempts, commits_sent, asks_sent, was_unresolved };
            (first..first + u64::from(count), brief)
        })
    }
}
