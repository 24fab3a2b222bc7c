//! A run's jobs. Those that have ended well are kept in stretches of like ones, so that an empty
//! bundle takes next to no memory.

use std::collections::{BTreeMap, BTreeSet};
use std::mem;
use std::ops::Index;

use itertools::Itertools;
use rangemap::RangeMap;
use rebundle_model::api::runs::{BundleState, Stretch};
use rebundle_model::state::Change;
use rebundle_model::{BlockRange, BundleId, BundleSet, RunId};

use crate::job::{Job, Stage};
use crate::outbox::Outbox;
use crate::stored;
use crate::stored::page::{Brief, PageId, PageRecord};

/// Only bundles that were ever leased or sealed. Each is in one of the two maps.
#[derive(Default)]
pub(crate) struct Jobs {
    single: BTreeMap<BundleId, Job>,
    retired: RangeMap<u64, Retired>,
    /// They join the next write.
    unsaved: BTreeSet<PageId>,
}

/// A settled job that is all in its [`Brief`], and whose verdict is shown.
struct Retired(Job);

impl Retired {
    fn new(brief: Brief) -> Self {
        let job = brief.job();
        Self(Job { shown: Some(job.stored_state()), ..job })
    }

    fn brief(&self) -> Brief {
        Brief::of(&self.0).expect("it was made from one")
    }
}

impl Clone for Retired {
    fn clone(&self) -> Self {
        Self::new(self.brief())
    }
}

impl PartialEq for Retired {
    fn eq(&self, other: &Self) -> bool {
        self.brief() == other.brief()
    }
}

impl Eq for Retired {}

impl Jobs {
    /// A job's own record is newer than what its page says of it.
    pub fn load(pages: Vec<(PageId, PageRecord)>, records: BTreeMap<BundleId, Job>) -> Self {
        let mut jobs = Self::default();
        for (bundles, brief) in pages.iter().flat_map(|(id, page)| page.stretches(*id)) {
            if brief.is_settled() {
                jobs.retired.insert(bundles, Retired::new(brief));
            } else {
                jobs.single.extend(bundles.map(|it| (BundleId(it), brief.job())));
            }
        }
        for (bundle, job) in records {
            jobs.retired.remove(bundle.0..bundle.0 + 1);
            jobs.single.insert(bundle, job);
        }
        jobs
    }

    pub fn get(&self, bundle: &BundleId) -> Option<&Job> {
        self.single.get(bundle).or_else(|| Some(&self.retired.get(&bundle.0)?.0))
    }

    /// None for a job that has been retired, too.
    pub fn get_mut(&mut self, bundle: &BundleId) -> Option<&mut Job> {
        self.single.get_mut(bundle)
    }

    /// Takes a retired job out of its stretch, and begins an untouched one.
    pub fn entry(&mut self, bundle: BundleId) -> &mut Job {
        self.single.entry(bundle).or_insert_with(|| {
            let Some(Retired(job)) = self.retired.get(&bundle.0).cloned() else {
                return Job::default();
            };
            self.retired.remove(bundle.0..bundle.0 + 1);
            job
        })
    }

    /// All that are working, sealed or failed, among others.
    pub fn single(&self) -> &BTreeMap<BundleId, Job> {
        &self.single
    }

    pub fn single_mut(&mut self) -> impl Iterator<Item = (&BundleId, &mut Job)> {
        self.single.iter_mut()
    }

    /// Each retired stretch's length, and what each of its jobs is.
    pub fn retired(&self) -> impl Iterator<Item = (u64, &Job)> {
        self.retired.iter().map(|(bundles, it)| (bundles.end - bundles.start, &it.0))
    }

    /// In block order.
    pub fn iter(&self) -> impl Iterator<Item = (BundleId, &Job)> {
        let retired = self.retired.iter();
        let retired = retired.flat_map(|(all, it)| all.clone().map(|at| (BundleId(at), &it.0)));
        self.single.iter().map(|(at, job)| (*at, job)).merge_by(retired, |a, b| a.0 < b.0)
    }

    /// The states of all the run's `bundles`. It takes no step for each, since open web pages keep asking.
    pub fn map(&self, bundles: &BundleSet) -> Vec<Stretch> {
        let stretch = |start: u64, end: u64, job: &Job| Stretch {
            blocks: BlockRange {
                start: BundleId(start).first_block(),
                end: BundleId(end - 1).blocks().end,
            },
            state: job.shown_state(),
        };
        let retired = self.retired.iter().map(|(all, it)| stretch(all.start, all.end, &it.0));
        let single = self.single.iter().map(|(at, job)| stretch(at.0, at.0 + 1, job));
        let in_order = |a: &Stretch, b: &Stretch| a.blocks.start < b.blocks.start;
        // The jobs of earlier stages are no bundles.
        let touched = single.merge_by(retired, in_order).filter(|it| bundles.overlaps(it.blocks));
        let touched = joined(touched);
        let untouched =
            bundles.difference(&BundleSet::covering(touched.iter().map(|it| it.blocks)));
        let state = Job::default().shown_state();
        let untouched = untouched.ranges().iter().map(|&blocks| Stretch { blocks, state });
        joined(untouched.merge_by(touched, in_order))
    }

    /// For a job whose verdict has just been shown.
    pub fn retire(&mut self, bundle: BundleId) {
        let job = &self.single[&bundle];
        if let (Stage::Settled(_), Some(brief)) = (&job.stage, Brief::of(job)) {
            assert!(matches!(job.shown, Some(BundleState::Committed | BundleState::Superseded)));
            self.single.remove(&bundle);
            self.retired.insert(bundle.0..bundle.0 + 1, Retired::new(brief));
        }
    }

    /// In its page if that can hold it, and otherwise in a record of its own.
    pub fn save(&mut self, run: &RunId, bundle: BundleId, out: &mut Outbox) {
        let job = self.entry(bundle);
        let is_brief = Brief::of(job).is_some();
        let had_record = mem::replace(&mut job.has_record, !is_brief);
        if !is_brief {
            return out.write(stored::put_job(run, bundle, job));
        } else if had_record {
            out.write(Change::delete(stored::job_key(run, bundle)));
        }
        self.unsaved.insert(PageId::of(bundle));
    }

    pub fn unsaved_pages(&self) -> usize {
        self.unsaved.len()
    }

    pub fn save_pages(&mut self, run: &RunId, out: &mut Outbox) {
        for page in mem::take(&mut self.unsaved) {
            let all = page.bundles();
            let retired = self.retired.overlapping(&all);
            let retired = retired
                .map(|(its, it)| (its.start.max(all.start)..its.end.min(all.end), it.brief()));
            let single = self.single.range(BundleId(all.start)..BundleId(all.end));
            let single = single.filter_map(|(at, job)| Some((at.0..at.0 + 1, Brief::of(job)?)));
            let stretches = single.merge_by(retired, |a, b| a.0.start < b.0.start);
            out.write(stored::put(stored::page_key(run, page), &PageRecord::new(page, stretches)));
        }
    }
}

fn joined(stretches: impl Iterator<Item = Stretch>) -> Vec<Stretch> {
    let join = |a: Stretch, b: Stretch| match (a.state, a.blocks.end) == (b.state, b.blocks.start) {
        true => Ok(Stretch { blocks: BlockRange { end: b.blocks.end, ..a.blocks }, ..a }),
        false => Err((a, b)),
    };
    stretches.coalesce(join).collect()
}

impl Index<&BundleId> for Jobs {
    type Output = Job;

    fn index(&self, bundle: &BundleId) -> &Job {
        self.get(bundle).expect("it has been leased or sealed")
    }
}
