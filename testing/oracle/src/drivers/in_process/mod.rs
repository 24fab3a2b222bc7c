//! Plays a script on the product's own imports, catalog and scheduler, all in this thread.
//!
//! What it stands in for is the requests between them, the store, and the engine that runs SQL.

mod bucket;
mod cluster;
mod imports;
mod planner;
mod refreshes;
mod repairs;
mod runs;
mod tables;
mod worker;

use std::rc::Rc;
use std::str::FromStr;

use itertools::Itertools;
use rebundle_catalog_core::{Edit, Sabotaged, read};
use rebundle_model::declarations::Declare;
use rebundle_model::{BundleId, Problem, ProblemKind};
use rebundle_scheduler_core::{Order, Submitted};
use rebundle_testkit::Shell;

use self::cluster::Cluster;
use super::{Driver, FOLDER_BYTES, Outcome, Tables, files};
use crate::script::Step;
use crate::script::chain::{Chain, in_bundle};
use crate::script::declarations::{Declaration, Word};

pub struct InProcess<'a> {
    chain: &'a Chain,
    cluster: Cluster,
}

/// One of the script's names or IDs, as the product's type.
fn parsed<T: FromStr<Err = Problem>>(name: impl ToString) -> T {
    name.to_string().parse().unwrap()
}

fn request(word: &Word) -> Declare {
    let nothing = Declare::default();
    match word {
        Word::Complete => Declare { complete: true, ..nothing },
        Word::Replaces(old) => Declare { replaces: Some(parsed(old)), ..nothing },
        Word::Stamps(column) => Declare { stamps: vec![column.clone()], ..nothing },
        Word::Chain(chain) => Declare { chain: Some(chain.to_string()), ..nothing },
        Word::KeepFrom(block) => Declare { keep_from: Some((*block).into()), ..nothing },
    }
}

impl<'a> InProcess<'a> {
    pub fn start(sabotaged: Sabotaged, chain: &'a Chain) -> Self {
        Self { chain, cluster: Cluster::start(sabotaged) }
    }

    fn answer(&mut self, step: &Step) -> Result<Outcome, Problem> {
        let (cluster, done) = (&mut self.cluster, |()| Outcome::default());
        match step {
            Step::Import(import) => {
                let scratch = Shell::with_binary("").in_memory(FOLDER_BYTES);
                let path = scratch.path(files::folder_name(import));
                files::write(self.chain, import, &path);
                cluster.import(import, &path).map_err(|it| Problem {
                    message: it.message.replace(path.to_str().unwrap(), "export"),
                    ..it
                })
            }
            Step::Declare(Declaration { import, word }) => {
                let edit = rebundle_catalog_core::plan_declaration(
                    &cluster.records,
                    parsed(import),
                    request(word),
                );
                edit.and_then(|it| cluster.edit(it)).map(drop).map(done)
            }
            Step::Run { id, function, into, options } => {
                let work = cluster.run((function, function.sql(self.chain)), into, options)?;
                cluster.submit(parsed(id), work, options.cancel_after)
            }
            Step::Redo { id, of, options } => {
                let work = cluster.redo(parsed(of), options)?;
                cluster.submit(parsed(id), work, options.cancel_after)
            }
            Step::Resume(run) => {
                cluster.order(&parsed(run), Order::Resume).map(|()| cluster.wait(&parsed(run)))
            }
            Step::Close(run) => cluster.order(&parsed(run), Order::Close).map(done),
            Step::Rollback { id, of } => {
                cluster.submit(parsed(id), Submitted::Rollback(parsed(of)), None)
            }
            Step::RestoreTo { id, table, to } => {
                let work = Submitted::Restore { table: parsed(table), to: parsed(to) };
                cluster.submit(parsed(id), work, None)
            }
            Step::Publish { table, name, allow_shrink } => {
                cluster.publish(parsed(table), parsed(name), *allow_shrink).map(done)
            }
            Step::Drop(name) => cluster.edit(Edit::Drop(parsed(name))).map(drop).map(done),
            Step::Restore(name) => cluster.restore(parsed(name)).map(done),
            Step::Lose { table, bundle } => {
                cluster.lose(&parsed(table), BundleId(*bundle as u64)).map(done)
            }
            Step::Repair { id, table, cancel_after } => {
                cluster.repair(&id.to_string(), &parsed(table), *cancel_after)
            }
            Step::Expire => cluster.expire().map(done),
        }
    }
}

impl Driver for InProcess<'_> {
    fn perform(&mut self, step: &Step) -> Outcome {
        let answer = self.answer(step);
        self.cluster.pause();
        self.cluster.collect().unwrap();
        answer.unwrap_or_else(|problem| {
            assert_ne!(problem.kind, ProblemKind::Unavailable, "{problem}");
            Outcome::refused([problem.message].into_iter().chain(problem.hint).join("; "))
        })
    }

    fn read(&mut self) -> Tables {
        let tables = read::tables(&self.cluster.records).unwrap().into_iter().map(|table| {
            let files = self.cluster.files(&table.name).unwrap();
            let read = |it| match table.pin().is_lookup() {
                true => Some(in_bundle(&self.cluster.bucket.read_whole(&files)?, it).into()),
                false => self.cluster.bucket.read(&files, BundleId(it as u64)).map(Rc::from),
            };
            (table.name.name().parse().unwrap(), std::array::from_fn(read))
        });
        tables.collect()
    }
}
