//! Decides whether the files that a commit would swap in are sound, definitely bad, or not known to
//! be either. It makes no difference whether its job staged them or puts them back.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use rebundle_model::inspection::{Difference, Sides};
use rebundle_model::job::{DataFile, MISSES_NEEDED, MISSING_FOR, Manifest};
use rebundle_model::{JobId, TableId, Tick, layout};

use crate::guards::erasure::Comparison;

/// A suspect that nobody has looked at for this long is forgotten.
const FORGET_AFTER: Duration = Duration::from_secs(3600);
/// A refusal that ends sooner only delays a run. New keys and policies take a moment to spread.
const REFUSED_FOR: Duration = Duration::from_secs(15);

/// A file that a commit would swap in, or replace.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Lookup {
    pub file: DataFile,
    pub job: JobId,
    /// The job would keep it or put it back. It is then read, since damage on the store's disk
    /// changes neither size nor ETag.
    pub is_read: bool,
    /// It is not to be checked, but stands for these, which are to be compared.
    pub sides: Option<Box<Sides>>,
}

/// What one [`Lookup`] found.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Sighting {
    Found {
        bytes: u64,
        etag: String,
    },
    Compared(Difference),
    /// Its bytes are not the recorded ones, or the store has lost them. This says which.
    Damaged(String),
    NotFound,
    /// The store will say nothing of it until someone sees to this.
    Refused(String),
    StoreError,
    /// The look goes on. Those of other jobs have ended, so the store is not the trouble.
    Pending,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Verdict {
    Sound,
    Bad(String),
    /// The store has kept refusing to show a file.
    Hidden(String),
    /// They are sound, but may lack rows of those that they would replace.
    Short(String),
    /// Not found or not shown, but not yet for long enough. Or slower than the others.
    Suspect,
    Unchecked,
}

/// The files that a commit would swap in.
pub struct ToCheck {
    pub files: Vec<DataFile>,
    /// As in a [`Lookup`].
    pub is_read: bool,
    /// A worker has looked them up already.
    pub is_seen: bool,
    pub comparison: Option<Comparison>,
}

impl ToCheck {
    pub fn lookups(&self, job: &JobId) -> Vec<Lookup> {
        let lookup = |file: &DataFile, sides: Option<&Sides>| Lookup {
            file: file.clone(),
            job: job.clone(),
            is_read: self.is_read,
            sides: sides.cloned().map(Box::new),
        };
        let compared =
            self.comparison.iter().map(|it| lookup(&it.sides.held.files[0], Some(&it.sides)));
        self.files
            .iter()
            .filter(|_| !self.is_seen)
            .map(|it| lookup(it, None))
            .chain(compared)
            .collect()
    }
}

/// What looking these files up came to.
pub struct Checked {
    pub files: Vec<DataFile>,
    pub comparison: Option<Comparison>,
    pub verdict: Verdict,
}

impl Checked {
    /// It counts only for a swap of these very files, with nothing to compare.
    pub fn sound(files: &[DataFile]) -> Self {
        Self { files: files.to_vec(), comparison: None, verdict: Verdict::Sound }
    }
}

/// Files that were not found, or not shown, when last looked at.
#[derive(Default)]
pub struct Suspects(BTreeMap<(String, Miss), Misses>);

/// Each kind is counted by itself: a refusal says nothing of whether the file is there.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Miss {
    NotFound,
    Refused,
    Uncompared,
}

struct Misses {
    count: u32,
    first: Tick,
    last: Tick,
}

impl Suspects {
    /// Takes one of `sightings` for each of [`ToCheck::lookups`].
    pub fn check(
        &mut self,
        now: Tick,
        ToCheck { files, comparison, is_seen, .. }: ToCheck,
        sightings: &mut impl Iterator<Item = Sighting>,
    ) -> Checked {
        let verdict = if is_seen { Verdict::Sound } else { self.judge(now, &files, sightings) };
        let compared = comparison.as_ref().map(|it| self.compare(now, it, sightings));
        let verdict = compared.filter(|_| verdict == Verdict::Sound).unwrap_or(verdict);
        Checked { files, comparison, verdict }
    }

    fn compare(
        &mut self,
        now: Tick,
        comparison: &Comparison,
        sightings: &mut impl Iterator<Item = Sighting>,
    ) -> Verdict {
        match sightings.next() {
            Some(Sighting::Compared(Difference::Found { lost })) => {
                comparison.reason(lost).map_or(Verdict::Sound, Verdict::Short)
            }
            Some(Sighting::Compared(Difference::Unreadable(key))) => {
                if !self.has_missed(now, &key, Miss::Uncompared, MISSING_FOR) {
                    Verdict::Suspect
                } else if !comparison.sides.held.has(&key) {
                    Verdict::Bad(format!("file {key} cannot be read"))
                } else {
                    Verdict::Short(comparison.unreadable(&key))
                }
            }
            Some(Sighting::Pending) => Verdict::Suspect,
            _ => Verdict::Unchecked,
        }
    }

    fn judge(
        &mut self,
        now: Tick,
        files: &[DataFile],
        sightings: &mut impl Iterator<Item = Sighting>,
    ) -> Verdict {
        let mut verdict = Verdict::Sound;
        for (file, sighting) in files.iter().zip(sightings) {
            let found = self.judge_file(now, file, sighting);
            if found != Verdict::Sound && !matches!(verdict, Verdict::Bad(_) | Verdict::Hidden(_)) {
                verdict = found;
            }
        }
        verdict
    }

    pub fn forget_old(&mut self, now: Tick) {
        self.0.retain(|_, misses| now - misses.last < FORGET_AFTER);
    }

    fn judge_file(&mut self, now: Tick, file: &DataFile, sighting: Sighting) -> Verdict {
        let key = &file.key;
        match sighting {
            Sighting::StoreError | Sighting::Compared(_) => Verdict::Unchecked,
            Sighting::Damaged(flaw) => Verdict::Bad(format!("file {flaw}")),
            Sighting::Found { bytes, etag } => {
                if !self.0.is_empty() {
                    self.0.remove(&(key.clone(), Miss::NotFound));
                    self.0.remove(&(key.clone(), Miss::Refused));
                }
                if bytes != file.bytes {
                    Verdict::Bad(format!("file {key} has {bytes} bytes, not {}", file.bytes))
                } else if etag.trim_matches('"') != file.etag.trim_matches('"') {
                    Verdict::Bad(format!("file {key} has changed since it was uploaded"))
                } else {
                    Verdict::Sound
                }
            }
            Sighting::NotFound if self.has_missed(now, key, Miss::NotFound, MISSING_FOR) => {
                Verdict::Bad(format!("file {key} is missing"))
            }
            Sighting::Refused(why) if self.has_missed(now, key, Miss::Refused, REFUSED_FOR) => {
                Verdict::Hidden(format!("the store refuses to show the catalog {key}: {why}"))
            }
            Sighting::NotFound | Sighting::Refused(_) | Sighting::Pending => Verdict::Suspect,
        }
    }

    /// Counts one more miss, and says whether there have been enough over this much time.
    fn has_missed(&mut self, now: Tick, key: &str, miss: Miss, time: Duration) -> bool {
        let none = Misses { count: 0, first: now, last: now };
        let misses = self.0.entry((key.into(), miss)).or_insert(none);
        misses.count += 1;
        misses.last = now;
        misses.count >= MISSES_NEEDED && now - misses.first >= time
    }
}

/// What is wrong with a manifest, whatever the store holds.
pub fn flaw(table: TableId, job: &JobId, manifest: &Manifest) -> Option<String> {
    let files = manifest.files();
    let rows = files.iter().fold(0, |rows: u64, file| rows.saturating_add(file.rows));
    if let Manifest::Digested { digest, .. } = manifest
        && digest.rows != rows
    {
        return Some(format!(
            "the staged files have {rows} rows, and their digest {}",
            digest.rows
        ));
    }
    files.first()?;
    let [prefix, old_prefix] = [layout::job, layout::unsharded_job].map(|it| it(table, job) + "/");
    let bundle = job.bundle.blocks();
    let is_plain = |path: &str| path.split('/').all(|part| !matches!(part, "" | "." | ".."));
    let mut seen = BTreeSet::new();
    files.iter().find_map(|DataFile { key, blocks, rows, .. }| {
        let flaw =
            if !key.strip_prefix(&prefix).or(key.strip_prefix(&old_prefix)).is_some_and(is_plain) {
                format!("is not under {prefix}")
            } else if blocks.start < bundle.start || blocks.end > bundle.end {
                format!("has blocks {blocks}, outside the bundle {bundle}")
            } else if *rows == 0 || blocks.start >= blocks.end {
                "has no rows".into()
            } else if !seen.insert(key) {
                "is listed twice".into()
            } else {
                return None;
            };
        Some(format!("staged file {key} {flaw}"))
    })
}
