//! Whether two marks stand for the same rows, by their digests. Those outlast files and tables.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;

use itertools::{Itertools, iproduct};
use rebundle_model::digest::RowDigest;
use rebundle_model::schema::{Column, ColumnKind, ColumnType};
use rebundle_model::{BundleId, BundleSet, RunId, RunSeq, TableId};

use crate::lineage::{applied, copies};
use crate::state::load;
use crate::state::marks::{self, MarkMap};
use crate::state::provenance::Holes;
use crate::{Records, Result};

/// A table, and the marks that it had at some time.
pub(crate) type Marked<'a> = (TableId, &'a MarkMap);

/// Reads each job's record once, however many tables were made from its rows.
#[derive(Default)]
pub(crate) struct Digests(BTreeMap<(TableId, u64), Option<Made>>);

struct Made {
    run: RunId,
    holes: Holes,
    /// Equal bytes may be other numbers.
    kinds: Vec<Option<ColumnKind>>,
    /// In their order, by which a union matches them.
    names: Vec<String>,
    read: BundleSet,
    digests: BTreeMap<BundleId, Vec<RowDigest>>,
}

impl Digests {
    /// Those of `bundles` in which both are known to have the same rows, of the same blocks.
    pub fn same(
        &mut self,
        records: &dyn Records,
        both: [Marked; 2],
        bundles: &BundleSet,
    ) -> Result<BundleSet> {
        both.iter().try_for_each(|it| self.load(records, *it, bundles))?;
        let is_same = |bundle: &BundleId| -> Option<bool> {
            let made =
                |(id, marks): Marked| self.0[&(id, *marks.get(&bundle.first_block())?)].as_ref();
            let (a, b, blocks) = (made(both[0])?, made(both[1])?, bundle.blocks().into());
            let mut pairs = iproduct!(a.digests.get(bundle)?, b.digests.get(bundle)?);
            Some(
                pairs.any(|(a, b)| a.is_identical(*b))
                    && a.kinds == b.kinds
                    && (a.names == b.names
                        || both[0].0 == both[1].0 && a.names_in(b).eq(b.names_in(a)))
                    && a.holes.within(&blocks) == b.holes.within(&blocks),
            )
        };
        Ok(bundles.iter().filter(|it| is_same(it) == Some(true)).collect())
    }

    fn load(
        &mut self,
        records: &dyn Records,
        (id, all): Marked,
        bundles: &BundleSet,
    ) -> Result<()> {
        for (mark, its) in marks::by_mark(&marks::within(all, bundles)) {
            let made = match self.0.entry((id, mark)) {
                Entry::Occupied(known) => known.into_mut(),
                Entry::Vacant(place) => {
                    let run = applied::marker(records, id, RunSeq(mark))?;
                    place.insert(run.map(|it| Made::by(records, it)).transpose()?)
                }
            };
            if let Some(Made { run, read, digests, .. }) = made {
                digests.extend(copies::digests(records, run, &its.difference(read))?);
                *read = read.union(&its);
            }
        }
        Ok(())
    }
}

impl Made {
    fn names_in(&self, other: &Self) -> impl Iterator<Item = &String> {
        self.names.iter().filter(|it| other.names.contains(it))
    }

    fn by(records: &dyn Records, run: RunId) -> Result<Self> {
        let columns = load::run(records, &run)?.opened.columns;
        let kinds = columns.iter().sorted_by_key(|it| &it.name).flat_map(kinds).collect();
        let names = columns.into_iter().map(|it| it.name).collect();
        let (read, digests) = Default::default();
        Ok(Self { holes: Holes::of_run(records, &run)?, run, kinds, names, read, digests })
    }
}

fn kinds(column: &Column) -> Vec<Option<ColumnKind>> {
    let inner = match &column.ty {
        ColumnType::List(element) => kinds(element),
        ColumnType::Map { key, value } => [kinds(key), kinds(value)].concat(),
        ColumnType::Struct(fields) => fields.iter().flat_map(kinds).collect(),
        _ => Vec::new(),
    };
    [vec![column.kind.filter(|it| it.is_type())], inner].concat()
}
