//! Tells apart runs of one text, by what their digests leave out.

use std::collections::BTreeMap;

use itertools::{Itertools, iproduct};
use rebundle_model::{RunSeq, TableId, TableName};

use crate::lineage::history::History;
use crate::state::load;
use crate::state::marks::Input;
use crate::state::succession::Successions;
use crate::state::writers::{Recipe, Writer};
use crate::{Records, Result};

pub(crate) struct Likeness {
    /// For each name under which several tables were read, what now stands for each.
    sources: BTreeMap<TableName, BTreeMap<TableId, Option<TableId>>>,
}

impl Likeness {
    /// Among the runs of a table, and one that may be about to join them.
    pub fn load(
        records: &dyn Records,
        history: &History,
        newcomer: Option<&Recipe>,
    ) -> Result<Self> {
        let read = history
            .functions_before(RunSeq(u64::MAX))
            .filter_map(Writer::recipe)
            .chain(newcomer)
            .flat_map(Recipe::tables);
        let read = read.map(|it| (&it.name, it.id)).sorted().dedup().collect_vec();
        let (mut lines, mut sources) =
            (Successions::new(records), BTreeMap::<_, BTreeMap<_, _>>::new());
        for namesakes in read.chunk_by(|a, b| a.0 == b.0).filter(|it| it.len() > 1) {
            let bearer = load::find_table(records, namesakes[0].0)?.map(|it| it.id);
            for &(name, id) in namesakes {
                let now = lines.living(id, name)?.map(|it| it.id).or(bearer);
                sources.entry(name.clone()).or_default().insert(id, now);
            }
        }
        Ok(Self { sources })
    }

    /// Whether two of them may make other rows, even if they have one text.
    pub fn differ(&self, a: &Recipe, b: &Recipe) -> bool {
        let now = |it: &Input| self.sources.get(&it.name)?.get(&it.id);
        a.has_another_scope(b)
            || iproduct!(a.tables(), b.tables()).any(|(a, b)| a.name == b.name && now(a) != now(b))
    }
}
