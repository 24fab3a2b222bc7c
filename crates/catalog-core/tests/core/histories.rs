//! Random histories of runs, rollbacks and collection on one table, against a plain model.

use std::collections::BTreeMap;

use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rebundle_catalog_core::read;
use rebundle_model::catalog_link::{Commit, JobAnswer, Open, OpenKind};
use rebundle_model::job::{Manifest, Outcome};
use rebundle_model::table::TableVersion;
use rebundle_model::{BundleId, BundleSet};

use crate::harness::{Harness, RETENTION, columns, committed, id, superseded};

const BUNDLES: u64 = 3;

/// A run's name and its place in the order are both its position in the model.
struct Run {
    undoes: Option<usize>,
    closed: bool,
    bundles: BundleSet,
    answers: BTreeMap<u64, (Commit, JobAnswer)>,
}

#[derive(Default)]
struct Model {
    runs: Vec<Run>,
    /// Each bundle's holder, and the run that made its rows unless it is absent.
    held: BTreeMap<u64, (usize, Option<usize>)>,
    restored: usize,
}

fn rows_of(maker: usize) -> u64 {
    maker as u64 + 1
}

impl Model {
    fn open(&mut self, catalog: &mut Harness, undoes: Option<usize>) {
        let open = catalog.submit(&self.runs.len().to_string(), "t", 0..BUNDLES, columns(), &[]);
        let kind = undoes.map_or(open.kind, |run| OpenKind::Rollback(id(&run.to_string())));
        let all = open.bundles.clone();
        let Ok(opened) = catalog.try_open(&Open { kind, ..open }) else { return };
        let bundles = opened.undoing.map_or(all, |undoing| undoing.bundles);
        let answers = BTreeMap::new();
        self.runs.push(Run { undoes, closed: false, bundles, answers });
        let Some(undone) = undoes else { return };
        // As the scheduler does.
        catalog.close(&undone.to_string());
        self.runs[undone].closed = true;
    }

    /// A rollback counts for the jobs of `own` if it is that run, or has settled a job.
    fn stands(&self, run: usize, own: usize) -> bool {
        let is_settled = |(_, answer): &(_, JobAnswer)| {
            matches!(
                answer,
                JobAnswer::Recorded(Outcome::Committed { .. } | Outcome::Superseded { .. })
            )
        };
        !self.runs.iter().enumerate().any(|(place, undo)| {
            undo.undoes == Some(run)
                && (place == own || undo.answers.values().any(is_settled))
                && self.stands(place, own)
        })
    }

    /// The newest function run that stands and has reached the bundle, and whether it made rows.
    fn due(&self, bundle: u64, own: usize) -> Option<(usize, bool)> {
        let standing = self.runs.iter().enumerate().rev();
        let mut standing =
            standing.filter(|(place, run)| run.undoes.is_none() && self.stands(*place, own));
        standing.find_map(|(place, run)| match run.answers.get(&bundle)?.1 {
            JobAnswer::Recorded(Outcome::Committed { .. }) => Some((place, true)),
            JobAnswer::Recorded(Outcome::Superseded { .. }) => Some((place, false)),
            _ => None,
        })
    }

    fn commit(&mut self, catalog: &mut Harness, run: usize, bundle: u64) {
        let job = format!("{run}.{}.0", bundle * 1000);
        let Run { undoes, closed, answers, bundles, .. } = &self.runs[run];
        if let Some((commit, answer)) = answers.get(&bundle) {
            return assert_eq!(catalog.commit(commit), *answer);
        } else if !bundles.contains(BundleId(bundle)) {
            return;
        }
        let (holder, current) = self.held.get(&bundle).copied().unzip();
        let (newer, due) = (holder.filter(|holder| *holder > run), self.due(bundle, run));
        let (commit, maker, is_conflict) = if undoes.is_none() {
            catalog.upload(&job, 2, 1);
            let is_put_back = newer.is_some_and(|newer| self.runs[newer].undoes.is_some());
            let is_lost = due.is_none_or(|(due, _)| due < run);
            (catalog.stage(&job, rows_of(run)), Some(run), is_put_back && is_lost)
        } else {
            let commit = Commit { job: id(&job), manifest: Manifest::Restore };
            let maker = due.map(|(due, _)| due);
            // A newer rollback has put other rows there, which this one must leave.
            let is_late =
                newer.is_some_and(|it| self.runs[it].undoes.is_some()) && current != Some(maker);
            (commit, maker, is_late || due.is_some_and(|(_, is_made)| !is_made))
        };
        let answer = catalog.commit(&commit);
        let has_expired = || {
            let table = catalog.table("t");
            let staged = format!("/{}.{}.0/", maker.unwrap(), bundle * 1000);
            let retained = (table.oldest.0..=table.version.0).map(TableVersion);
            let listings = retained.map(|it| read::listing(&catalog.state, table.id, it, "data"));
            !listings.flat_map(|it| it.unwrap().files).any(|file| file.key.contains(&staged))
        };
        if *closed {
            assert_eq!(answer, JobAnswer::Recorded(Outcome::Abandoned));
        } else if matches!(answer, JobAnswer::Recorded(Outcome::Conflicted { .. })) {
            assert!(is_conflict || (undoes.is_some() && has_expired()), "{answer:?}");
        } else if is_conflict {
            panic!("{job} is {answer:?}");
        } else if let Some(holder) =
            newer.or(holder.filter(|it| current == Some(maker) && Some(*it) >= *undoes))
        {
            assert_eq!(answer, superseded(&holder.to_string()));
        } else {
            assert_eq!(answer, committed(maker.map_or(0, rows_of)));
            self.restored += usize::from(undoes.is_some());
            self.held.insert(bundle, (run, maker));
        }
        self.runs[run].answers.insert(bundle, (commit, answer));
    }

    fn check(&self, catalog: &Harness) {
        let rows =
            self.held.iter().filter_map(|(bundle, (_, maker))| Some((*bundle, rows_of((*maker)?))));
        assert_eq!(catalog.rows("t"), rows.collect::<Vec<_>>());
        let table = catalog.table("t");
        for version in (table.oldest.0..=table.version.0).map(TableVersion) {
            let files = read::listing(&catalog.state, table.id, version, "data").unwrap().files;
            assert!(files.iter().all(|file| catalog.bucket.contains_key(&file.key)));
        }
    }
}

#[test]
fn retained_versions_keep_every_file_and_in_the_end_nothing_else_is_left() {
    let mut restored = 0;
    for seed in 0..200 {
        println!("seed {seed}");
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        let (mut catalog, mut model) = (Harness::new(), Model::default());
        model.open(&mut catalog, None);
        for _ in 0..100 {
            let run = rng.random_range(model.runs.len().saturating_sub(3)..model.runs.len());
            match rng.random_range(0..16) {
                0 => model.open(&mut catalog, None),
                1 | 2 => model.open(&mut catalog, Some(run)),
                3 => {
                    let run = rng.random_range(0..model.runs.len());
                    catalog.close(&run.to_string());
                    model.runs[run].closed = true;
                }
                4 => catalog.wait(RETENTION / 2),
                5 => catalog.restart(),
                6 | 7 => _ = catalog.collect(),
                _ => model.commit(&mut catalog, run, rng.random_range(0..BUNDLES)),
            }
            model.check(&catalog);
        }
        (0..model.runs.len()).for_each(|run| catalog.close(&run.to_string()));
        // Long enough for the next look at any area, where a closed run may have uploaded late.
        catalog.wait(RETENTION * 24 * 30);
        catalog.collect();
        model.check(&catalog);
        assert_eq!(catalog.bucket.len(), catalog.rows("t").len());
        restored += model.restored;
    }
    assert!(restored > 200, "only {restored} bundles were restored");
}
