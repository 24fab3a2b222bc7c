//! The command refuses a short export before it uploads anything. The catalog decides all else.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use object_store::ObjectStore;
use rebundle_model::api::tables::Import;
use rebundle_model::row_sums::{FindRows, Missing, Recorded, SumRows, Summed};
use rebundle_model::{Problem, TableName};

use super::{Change, Readers, find_rows, sum};
use crate::File;
use crate::copies::key_of;
use crate::stores::{Buckets, as_problem};

/// The buckets of some files, among which is the nameless one of local files.
#[derive(Clone)]
struct Opened {
    data_bucket: String,
    stores: BTreeMap<String, Arc<dyn ObjectStore>>,
}

/// `new` lists these `files`. Only their blocks and indexes are read, unless those show a loss.
pub async fn refuse_short_export(
    access: &dyn Buckets,
    (name, stamps): (&TableName, BTreeSet<String>),
    [old, new]: [&Import; 2],
    files: &[File],
) -> Result<(), Problem> {
    let own = files.iter().map(|it| (it.input.file.bucket.clone(), it.input.store.clone()));
    let mut stores = BTreeMap::from_iter(own);
    for bucket in BTreeSet::from_iter(old.listing.files.iter().map(|it| &it.bucket)) {
        stores.insert(bucket.clone(), access.open(bucket)?);
    }
    let readers = Opened { data_bucket: access.data_bucket().into(), stores };
    let index = key_of(&old.columns).into_iter().next();
    let others =
        old.columns.iter().filter(|it| it.name != old.block_column && Some(*it) != index.as_ref());
    let others = &BTreeSet::from_iter(others.map(|it| it.name.clone())) | &stamps;
    let mut outcome = Ok(());
    for stamps in [others, stamps] {
        let (recorded, counts) = (&Recorded { stamps, ..Recorded::default() }, &BTreeMap::new());
        let change = Change { name, old, new, recorded, counts, reorg: None };
        let losses = change.losses(&readers).await?;
        // Only the catalog knows what a file held that cannot be read.
        outcome = if losses.unproven.blocks.is_empty() { change.refuse(&losses) } else { Ok(()) };
        if outcome.is_ok() {
            break;
        }
    }
    outcome
}

impl Buckets for Opened {
    fn data_bucket(&self) -> &str {
        &self.data_bucket
    }

    fn open(&self, bucket: &str) -> Result<Arc<dyn ObjectStore>, Problem> {
        Ok(self.stores[bucket].clone())
    }
}

impl Readers for Opened {
    async fn sum(&self, question: SumRows) -> Result<Summed, Problem> {
        sum(self, question).await.map_err(as_problem)
    }

    async fn find_rows(&self, question: FindRows) -> Result<Missing, Problem> {
        find_rows(self, question).await.map_err(as_problem)
    }
}
