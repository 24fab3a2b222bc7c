//! Answers the questions of [`rebundle_model::inspection`].

mod comparisons;
mod counts;
mod digests;
mod files;
mod filters;
mod hashes;
mod import;
mod lost_rows;
mod rows;
mod shares;

use std::path::PathBuf;
use std::sync::Arc;

use datafusion::execution::runtime_env::{RuntimeEnv, RuntimeEnvBuilder};
use rebundle_columnar::Io;
use rebundle_model::Problem;
use rebundle_model::connection::StoreAccess;
use rebundle_model::inspection::{Inspection, Question};
use rebundle_model::inspection_link::Encoded;
use rebundle_model::slot_link::SlotSetup;
use rebundle_sources::stores::store_problem;
use rebundle_sources::{chains, digits, examine, kept_rows, shared_values};
use tokio::runtime::Handle;

use crate::budget::Budget;
use crate::sql::EvenPool;
use crate::task::Stores;

/// The memory of a process, and where it spills.
#[derive(Clone)]
pub struct Room {
    pub memory: u64,
    pub scratch: PathBuf,
}

impl Room {
    pub(crate) fn of(setup: &SlotSetup) -> Self {
        Self { memory: setup.memory, scratch: setup.scratch.clone() }
    }

    fn budget(&self) -> Budget {
        Budget::new(self.memory)
    }

    pub(crate) fn operators(&self) -> anyhow::Result<Arc<RuntimeEnv>> {
        Ok(RuntimeEnvBuilder::new()
            .with_memory_pool(Arc::new(EvenPool::new(self.budget().operators())))
            .with_disk_manager_builder(rebundle_sql::spill_to(self.scratch.clone()))
            .build_arc()?)
    }
}

/// The facts that `question` asks for, read with no more rights than `store` has.
pub async fn inspect(
    store: StoreAccess,
    room: Room,
    question: Encoded,
) -> Result<Encoded, Problem> {
    let stores = Arc::new(Stores::new(store.clone(), Io::on(Handle::current())));
    inspect_with(store, stores, room, question).await
}

/// `stores` has the clients of `store` that earlier inspections have used.
pub(crate) async fn inspect_with(
    store: StoreAccess,
    stores: Arc<Stores>,
    room: Room,
    question: Encoded,
) -> Result<Encoded, Problem> {
    let memory = room.budget().operators();
    let reader = rows::Reader { stores: &stores, memory, scratch: &room.scratch };
    match question.decode()? {
        Inspection::DraftImport(it) => answer(*it, |it| import::draft(&store, it)).await,
        Inspection::CheckImport(it) => answer(*it, |it| import::check(&store, it)).await,
        Inspection::ExamineFiles(it) => {
            answer(*it, |it| examine::files(&store, it, room.memory / 3)).await
        }
        Inspection::CountImport(it) => answer(*it, |it| counts::import(&store, it)).await,
        Inspection::CompareCopies(it) => {
            answer(*it, |it| rebundle_sources::earlier_rows::compare(&store, it)).await
        }
        Inspection::SumRows(it) => answer(*it, |it| kept_rows::sum(&store, it)).await,
        Inspection::FindRows(it) => answer(*it, |it| kept_rows::find_rows(&store, it)).await,
        Inspection::MatchValues(it) => {
            answer(*it, |it| shared_values::first_mismatch(&store, it)).await
        }
        Inspection::CompareRows(it) => {
            answer(it, |it| comparisons::of_bundles(&store, stores.clone(), &room, it)).await
        }
        Inspection::CheckDecimals(it) => answer(it, |it| digits::check_decimals(&store, it)).await,
        Inspection::FindChecksums(it) => answer(it, |it| counts::checksums(&store, it)).await,
        Inspection::DigestRows(it) => answer(it, |it| digests::of_bundles(&store, it)).await,
        Inspection::ReadChains(it) => answer(it, |it| chains::read(&store, it)).await,
        Inspection::Hashes(it) => hashes::inspect(stores, room, *it).await,
        Inspection::CheckFiles(it) => answer(it, |it| files::check(&stores, it)).await,
        Inspection::WriteFilters(it) => answer(it, |it| filters::write(&stores, it)).await,
        Inspection::CheckRows(it) => answer(it, |it| reader.check(it)).await,
        Inspection::DiffRows(it) => answer(it, |it| reader.diff(it)).await,
        Inspection::CheckFooters(it) => answer(it, |it| import::footers(&store, it)).await,
    }
}

async fn answer<Q: Question, F: Future<Output = anyhow::Result<Q::Facts>>>(
    question: Q,
    find: impl FnOnce(Q) -> F,
) -> Result<Encoded, Problem> {
    let facts = find(question).await.map_err(|error| {
        let known = error.downcast::<Problem>();
        let known = known.or_else(|it| it.downcast::<object_store::Error>().map(store_problem));
        known.unwrap_or_else(|error| Problem::unavailable(format!("{error:#}")))
    })?;
    Ok(Encoded::new(&facts))
}
