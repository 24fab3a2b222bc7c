//! Imports the files that appear in a folder, reorgs included. What it keeps in memory only saves reading them again.

mod next;

use std::collections::{BTreeMap, BTreeSet};

use itertools::Itertools;
use rebundle_client::{Client, Error};
use rebundle_model::api::revisions::Collection;
use rebundle_model::api::tables::Import;
use rebundle_model::chains::MAX_BUNDLES_OF_HASHES;
use rebundle_model::table::{SourceFile, TableVersion};
use rebundle_model::{
    BUNDLE_BLOCKS, BlockRange, BlockSet, BundleSet, DEFAULT_BLOCK_COLUMN, Problem, ProblemKind,
    TableId, TableName,
};
use rebundle_sources::draft::Found;
use rebundle_sources::{file_hashes, names};

use self::next::{Claim, Next};
use super::{Choice, Destination, ImportOptions, Imported, find, import};
use crate::steps::{Progress, concurrently};

const LONGEST_REORG: u64 = 1000;

pub struct Follower {
    table: TableName,
    options: ImportOptions,
    files: BTreeMap<String, Seen>,
    source: Option<((TableId, TableVersion), Import)>,
}

struct Seen {
    /// Its size, time and ETag.
    version: object_store::ObjectMeta,
    state: State,
}

enum State {
    HalfWritten,
    Read(Claim),
    /// It is further back than any reorg, and has nothing left to give.
    Settled,
}

/// One look at the folder.
#[derive(Default)]
pub struct Look {
    pub imported: Option<Imported>,
    /// The next look may find more to do at once.
    pub has_more: bool,
    /// What it waits for and passes over, in a sentence each.
    pub remarks: BTreeSet<String>,
}

impl Follower {
    pub fn new(table: TableName, options: ImportOptions) -> Self {
        Self { table, options, files: BTreeMap::new(), source: None }
    }

    /// Makes at most one import.
    pub async fn look(&mut self, client: &Client, progress: &dyn Progress) -> anyhow::Result<Look> {
        let revision = client.revision(Collection::Tables).await?;
        self.read_source(client).await?;
        self.read_files(client).await?;
        let mut look = Look::default();
        let mut read = Vec::new();
        let mut is_behind_half = false;
        for (name, seen) in self.files.iter().sorted_by_key(|it| it.1.version.last_modified) {
            match &seen.state {
                State::HalfWritten => {
                    look.remarks.insert(format!("Waiting for {name}, which is half written"));
                    is_behind_half = true;
                }
                // Only a name could show that the half written one leaves no gap before it.
                State::Read(claim) if is_behind_half && claim.named.is_empty() => {}
                State::Read(claim) => read.push((name.clone(), claim)),
                State::Settled => {}
            }
        }
        let bundles = BundleSet::covering(read.iter().filter_map(|it| it.1.span));
        let Some((source, retracted)) = self.source_claim(client, &bundles).await? else {
            return Ok(Look { has_more: true, ..look });
        };
        let Next { files, from_block, gap, retracted } =
            next::next(&read.iter().map(|it| it.1).collect_vec(), &source, &retracted);
        look.remarks.extend(
            retracted
                .iter()
                .map(|it| format!("Passing over {}, which has a retracted hash", read[*it].0)),
        );
        look.remarks.extend(gap.map(|(at, blocks)| {
            format!("Waiting for blocks {blocks}, which come before {}", read[at].0)
        }));

        let end = source.span.map_or(0, |it| it.end);
        let chosen = BTreeSet::from_iter(files.iter().map(|it| read[*it].0.clone()));
        if let Some(from) = from_block.filter(|it| end - it > LONGEST_REORG) {
            let (table, file) = (&self.table, &read[files[0]].0);
            return Err(Problem::conflict(format!(
                "{file} forks from `{table}` at block {from}, over {LONGEST_REORG} blocks before its end"
            ))
            .hint(format!("move it away, or if that is a reorg, `rebundle import {table} {file} --from-block {from} --replace`")))?;
        } else if chosen.is_empty() {
            let is_far_back = |it: &Claim| it.span.is_none_or(|it| it.end + LONGEST_REORG < end);
            let settled =
                read.iter().filter(|it| is_far_back(it.1)).map(|it| it.0.clone()).collect_vec();
            self.settle(&settled);
            return Ok(look);
        }
        let mut options = ImportOptions {
            choice: Some(Choice { names: chosen.clone(), revision }),
            ..self.options.clone()
        };
        options.draft.flags.from_block = from_block;
        options.draft.flags.append = from_block.is_none() && self.source.is_some();
        let imported = import(client, &self.table, &options, progress).await?;
        let has_changed = Some(imported.table.pin.version) != self.version();
        for name in &chosen {
            let state = &mut self.files.get_mut(name).expect("it was just read").state;
            match state {
                State::Read(claim) if has_changed || claim.is_untried => claim.is_untried = false,
                // The import has passed it over, and would again.
                _ => *state = State::Settled,
            }
        }
        Ok(Look { imported: Some(imported).filter(|_| has_changed), has_more: true, ..look })
    }

    /// The source's, at the last look.
    pub fn version(&self) -> Option<TableVersion> {
        self.source.as_ref().map(|it| it.0.1)
    }

    fn settle<'a>(&mut self, names: impl IntoIterator<Item = &'a String>) {
        for name in names {
            self.files.get_mut(name).expect("it was just read").state = State::Settled;
        }
    }

    async fn read_source(&mut self, client: &Client) -> anyhow::Result<()> {
        let version = match client.pin(&self.table).await {
            Err(Error::Refused(it)) if it.kind == ProblemKind::NotFound => None,
            pin => pin.map(|it| Some((it.id, it.version)))?,
        };
        let known = self.source.as_ref().map(|it| it.0);
        if version != known {
            let end = self.end();
            self.source = version.zip(client.current(&self.table).await?.1);
            // A source that was dropped or has gone back may need any file again.
            if version.map(|it| it.0) != known.map(|it| it.0) && known.is_some() || self.end() < end
            {
                self.files.retain(|_, it| !matches!(it.state, State::Settled));
            }
        }
        Ok(())
    }

    fn listed(&self) -> &[SourceFile] {
        self.source.as_ref().map_or(&[], |it| &it.1.listing.files)
    }

    fn end(&self) -> u64 {
        self.listed().iter().map(|it| names::span(it).end).max().unwrap_or(0)
    }

    async fn read_files(&mut self, client: &Client) -> anyhow::Result<()> {
        let found = find::all_there(client.buckets(), &self.options).await?;
        let present = BTreeMap::from_iter(found.iter().map(|it| (&it.name, &it.meta)));
        let is_first_look = self.files.is_empty();
        self.files.retain(|name, it| present.get(name) == Some(&&it.version));
        let end = self.end();
        let listed =
            self.listed().iter().map(|it| ((ending(&names::shown(it)), it.bytes), names::span(it)));
        let listed = BTreeMap::from_iter(listed);
        let given = self
            .options
            .draft
            .block_column
            .clone()
            .or(self.source.as_ref().map(|it| it.1.block_column.clone()));
        let block_column = given.unwrap_or_else(|| DEFAULT_BLOCK_COLUMN.into());
        let read = |file: Found| {
            let listed = listed.get(&(ending(&file.name), file.meta.size)).copied();
            // At its start it would otherwise read the hashes of all history.
            let is_known = file.bucket.is_some() || named(&file.name, None).is_some();
            let is_old =
                is_first_look && is_known && listed.is_some_and(|it| it.end + LONGEST_REORG < end);
            let block_column = block_column.clone();
            async move {
                let state = match is_old {
                    true => State::Settled,
                    false => file_hashes::read(&file, &block_column)
                        .await?
                        .map_or(State::HalfWritten, |it| {
                            State::Read(claim(&file.name, it, listed))
                        }),
                };
                Ok((file.name, Seen { version: file.meta, state }))
            }
        };
        let new =
            found.iter().filter(|it| !self.files.contains_key(&it.name)).cloned().collect_vec();
        self.files.extend(concurrently(new, || (), read).await?);
        Ok(())
    }

    /// With its retracted hashes, in these `bundles`. None if it has changed since its files were read.
    async fn source_claim(
        &self,
        client: &Client,
        bundles: &BundleSet,
    ) -> anyhow::Result<Option<(Claim, BTreeSet<(u64, u32)>)>> {
        let Some(((_, version), _)) = self.source else { return Ok(Some(Default::default())) };
        let (mut present, mut retracted) = (Vec::new(), Vec::new());
        // Nothing was retracted far beyond its end, where a first import has all of its files.
        let known = BundleSet::covering([BlockRange {
            start: 0,
            end: self.end() + MAX_BUNDLES_OF_HASHES * BUNDLE_BLOCKS,
        }]);
        for page in
            bundles.intersection(&known).iter().collect_vec().chunks(MAX_BUNDLES_OF_HASHES as usize)
        {
            let mut found = client.hashes(&self.table, &page.iter().copied().collect()).await?;
            if found.version != version {
                return Ok(None);
            }
            present.append(&mut found.present);
            retracted.append(&mut found.retracted);
        }
        let named = self
            .listed()
            .iter()
            .filter_map(|it| named(&names::shown(it), (it.rows > 0).then_some(it.blocks)));
        let span = BlockSet::from_iter(self.listed().iter().map(names::span)).hull();
        let claim = Claim {
            hashes: present.into_iter().collect(),
            named: named.collect(),
            span,
            is_untried: false,
        };
        Ok(Some((claim, retracted.into_iter().collect())))
    }
}

/// A file's name and folder, as the source has them.
fn ending(path: &str) -> String {
    match path.starts_with("s3://") {
        true => path.into(),
        false => path.rsplit('/').take(2).join("/"),
    }
}

/// The source has `listed` a file of this name and size for those blocks.
fn claim(name: &str, hashes: BTreeMap<u64, u32>, listed: Option<BlockRange>) -> Claim {
    let rows = hashes
        .keys()
        .minmax()
        .into_option()
        .map(|(first, last)| BlockRange { start: *first, end: last + 1 });
    let named = named(name, rows);
    let span = named.or(rows);
    Claim { hashes, named: named.into_iter().collect(), span, is_untried: listed != span }
}

/// The blocks that a file's name gives it alone, unless its `rows` show that those numbers are no blocks.
fn named(name: &str, rows: Option<BlockRange>) -> Option<BlockRange> {
    let blocks = names::parse(name).filter(|it| !it.is_part)?.blocks;
    rows.is_none_or(|it| blocks.start <= it.start && it.end <= blocks.end).then_some(blocks)
}
