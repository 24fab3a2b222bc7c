//! Imports the files that appear in a folder, reorgs included. All that it needs is in the folder and the source,
//! but for which files it has seen overwritten.

mod attempt;
mod extract;
mod folder;
mod gaps;
mod next;
mod orphans;
mod overlaps;
mod refuted;
mod remarks;
mod repeats;
mod source;

use std::collections::{BTreeSet, HashMap};
use std::slice::from_ref;

use itertools::Itertools;
use rebundle_client::{Client, Error};
use rebundle_model::api::revisions::{CHANGED_MEANWHILE, Collection};
use rebundle_model::api::tables::Import;
use rebundle_model::layout::UploadKey;
use rebundle_model::table::TableVersion;
use rebundle_model::{
    BlockRange, BlockSet, DEFAULT_BLOCK_COLUMN, Problem, ProblemKind, TableId, TableName,
};
use rebundle_sources::names;
use rebundle_sources::series::Layout;

use self::attempt::Attempt;
use self::extract::{Extract, rows_of};
use self::folder::{FILES_KEPT_FOR, Folder, Standing, State};
use self::next::Next;
use self::orphans::File;
use self::remarks::Remark;
use self::repeats::Sightings;
use self::source::{Remembered, Source, end_of};
use super::copy::copy_blocks;
use super::cut::examine;
use super::overlap::columns_of;
use super::{Choice, Destination, ImportOptions, Imported, find, import, problem_of};
use crate::steps::Progress;

const LONGEST_REORG: u64 = 1000;

pub struct Follower {
    table: TableName,
    options: ImportOptions,
    folder: Folder,
    source: Option<Version>,
    remembered: Remembered,
    sightings: Sightings,
}

struct Version {
    id: (TableId, TableVersion),
    import: Import,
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
        Self {
            table,
            options,
            folder: Folder::default(),
            source: None,
            remembered: Remembered::new(),
            sightings: Sightings::default(),
        }
    }

    /// Makes at most one import.
    pub async fn look(&mut self, client: &Client, progress: &dyn Progress) -> anyhow::Result<Look> {
        // It is read before the source, or a second follower would repeat a reorg over what the first has appended.
        let revision = client.revision(Collection::Tables).await?;
        self.read_source(client).await?;
        let Some(Next { attempts, remarks, if_refused, too_deep, may_be_shards, .. }) =
            self.choose(client).await?
        else {
            return Ok(Look { has_more: true, ..Look::default() });
        };
        if let Some((file, from)) = too_deep {
            let (table, import) = (&self.table, self.command(Some(&file)));
            return Err(Problem::conflict(format!(
                "{file} forks from `{table}` at block {from}, over {LONGEST_REORG} blocks before its end"
            ))
            .hint(format!("move it away, or if that is a reorg, `{import} --from-block {from} --replace`")))?;
        }
        let remarks = remarks.iter().map(|it| it.describe(|file| self.command(file))).collect();
        let (mut look, mut refusals) = (Look { remarks, ..Look::default() }, Vec::new());
        for attempt in &attempts {
            let outcome = self.import(client, (attempt, revision), progress).await;
            match problem_of(&outcome).filter(|it| is_refusal(it)) {
                Some(_) => refusals.push(outcome),
                None => return Ok(self.note(attempt, outcome?, look)),
            }
        }
        // Until all shards or partitions have been extracted again, their files are of two forks.
        let mut files = attempts.iter().flat_map(|it| &it.files);
        let may_lack_files =
            may_be_shards || files.any(|it| it.label.is_share) || !self.lost().is_empty();
        let mut problems = refusals.iter().filter_map(problem_of);
        if let Some(remark) = if_refused {
            look.remarks.insert(remark.describe(|file| self.command(file)));
        } else if let Some(Problem { message, .. }) =
            problems.find(|it| may_lack_files || may_pass(it))
        {
            let import = self.command(None);
            look.remarks.insert(format!(
                "Waiting for more files, since {message}. If none is to come, `{import} --append` says how to go on"
            ));
        } else if let Some(Err(first)) = refusals.into_iter().next() {
            return Err(first);
        }
        Ok(look)
    }

    /// The source's, at the last look.
    pub fn version(&self) -> Option<TableVersion> {
        self.source.as_ref().map(|it| it.id.1)
    }

    /// The one that imports this file alone, or all.
    fn command(&self, file: Option<&str>) -> String {
        let options = self.options.clone();
        let alone =
            file.map(|it| ImportOptions { location: it.into(), only: None, ..options.clone() });
        alone.unwrap_or(options).command(&self.table)
    }

    /// See [`Source::lost`].
    fn lost(&self) -> BlockSet {
        let end = self.end();
        let is_lost = |name: String| {
            !self.folder.files.contains_key(&name) && find::would_list(&self.options, &name)
        };
        let listed = self.source.iter().flat_map(|it| &it.import.listing.files);
        let last = listed.filter(|it| it.blocks.end + FILES_KEPT_FOR > end);
        // A copy of some of its rows is named for the folder too.
        let last = last.filter(|it| UploadKey::parse(&it.key).is_none());
        last.filter(|it| is_lost(names::shown(it))).map(names::span).collect()
    }

    fn end(&self) -> u64 {
        self.source.as_ref().map_or(0, |it| end_of(&it.import))
    }

    fn block_column(&self) -> String {
        let known = self.source.as_ref().map(|it| &it.import.block_column);
        let column = self.options.draft.block_column.as_ref().or(known);
        column.map_or(DEFAULT_BLOCK_COLUMN, String::as_str).into()
    }

    async fn read_source(&mut self, client: &Client) -> anyhow::Result<()> {
        let id = match client.pin(&self.table).await {
            Err(Error::Refused(it)) if it.kind == ProblemKind::NotFound => None,
            pin => pin.map(|it| Some((it.id, it.version)))?,
        };
        let known = self.source.as_ref().map(|it| it.id);
        if id != known {
            let end = self.end();
            let current = id.zip(client.current(&self.table).await?.1);
            self.source = current.map(|(id, import)| Version { id, import });
            // A source that was dropped or has gone back may need any file again.
            if known.is_some_and(|known| id.is_none_or(|it| it.0 != known.0)) || self.end() < end {
                self.folder = Folder::default();
            }
        }
        Ok(())
    }

    /// None if the source has changed since it was read.
    async fn choose(&mut self, client: &Client) -> anyhow::Result<Option<Next>> {
        let found = find::all_there(client.buckets(), &self.table, &self.options).await?;
        let location = &self.options.location;
        let absolute = std::path::absolute(location).map(|it| it.display().to_string());
        let spellings = [location.clone(), absolute.unwrap_or_default()];
        let layout = Layout::new(&spellings, found.iter().map(|it| &*it.name));
        let (block_column, import) =
            (self.block_column(), self.source.as_ref().map(|it| &it.import));
        self.folder.read(found, import, &block_column).await?;
        let standings = match import {
            Some(import) => self.folder.standings(import, &mut self.remembered).await?,
            None => HashMap::new(),
        };
        let (files, mut remarks) = self.whole_files(&layout, &standings);
        let source = match &self.source {
            Some(Version { id: (_, version), import }) => {
                let wanted = (&layout, files.iter().map(|it| it.extract.span).collect());
                Source::read(client, (&self.table, *version, import), wanted, &mut self.remembered)
                    .await?
            }
            None => Some(Source::default()),
        };
        let Some(source) = source else { return Ok(None) };
        let kept_from = source.end.saturating_sub(FILES_KEPT_FOR).max(source.keep_from);
        let old = files.iter().filter(|it| it.extract.span.end <= kept_from);
        let old = old.map(|it| it.extract.name.clone()).collect_vec();
        let mut next =
            next::next(files, Source { lost: self.lost(), ..source }, &mut self.sightings);
        next.remarks.append(&mut remarks);
        for (name, seen) in &mut self.folder.files {
            let is_done = next.is_caught_up || standings.get(name) == Some(&Standing::Imported);
            if is_done && old.binary_search(name).is_ok() {
                seen.state = State::Settled;
            }
        }
        Ok(Some(next))
    }

    /// By their names, and with a remark on each other one.
    fn whole_files(
        &self,
        layout: &Layout,
        standings: &HashMap<String, Standing>,
    ) -> (Vec<File>, Vec<Remark>) {
        let all = self.folder.files.iter();
        let half = all.clone().filter(|it| matches!(it.1.state, State::HalfWritten));
        let first_half = half.clone().map(|it| it.1.found.meta.last_modified).min();
        let files = all.filter_map(|(name, seen)| {
            let State::Read(read) = &seen.state else { return None };
            let (label, written) =
                (layout.label(name, rows_of(&read.blocks)), seen.found.meta.last_modified);
            let standing = standings.get(name).copied().unwrap_or(Standing::Unknown);
            // Only a name could show that a half written file leaves no gap before this one.
            let is_behind = first_half.is_some_and(|it| it <= written) && label.blocks.is_none();
            (!is_behind || standing != Standing::Unknown).then_some(File {
                extract: Extract::new(name.clone(), label, read.clone())?,
                written: Some(written.into()),
                standing,
                is_taken: false,
                is_untried: standing == Standing::Unknown && !seen.is_tried,
                is_futile: seen.is_futile_at.is_some() && seen.is_futile_at == self.version(),
            })
        });
        (files.collect(), half.map(|it| Remark::HalfWritten { file: it.0.clone() }).collect())
    }

    async fn import(
        &self,
        client: &Client,
        (attempt, revision): (&Attempt, u64),
        progress: &dyn Progress,
    ) -> anyhow::Result<Imported> {
        let (copies, block_column, mut files) =
            (tempfile::tempdir()?, self.block_column(), Vec::new());
        for file in &attempt.files {
            let mut found = self.folder.files[&file.name].found.clone();
            if !file.is_whole() {
                let whole = examine(found, block_column.clone()).await?;
                let current = BlockRange { start: 0, end: file.until };
                let columns = (&*columns_of(from_ref(&whole))?, &*block_column);
                found = copy_blocks(&whole, columns, current, copies.path()).await?;
            }
            files.push(found);
        }
        files.sort_by(|a, b| a.name.cmp(&b.name));
        let mut options =
            ImportOptions { choice: Some(Choice { files, revision }), ..self.options.clone() };
        options.draft.flags.from_block = attempt.from_block;
        // A file that is only sent again or comes late says nothing of the exporter's present fork.
        options.draft.flags.followed = attempt.files.is_empty()
            || attempt.from_block.is_some()
            || attempt.files.iter().any(|it| self.end() < it.current().end);
        options.draft.flags.append = attempt.from_block.is_none() && self.source.is_some();
        import(client, &self.table, &options, progress).await
    }

    fn note(&mut self, attempt: &Attempt, imported: Imported, mut look: Look) -> Look {
        let version = imported.table.pin.version;
        let has_changed = Some(version) != self.version();
        for file in &attempt.files {
            let seen = self.folder.files.get_mut(&file.name).expect("it was just read");
            look.has_more |= has_changed || seen.is_futile_at != Some(version);
            (seen.is_tried, seen.is_futile_at) = (true, Some(version).filter(|_| !has_changed));
        }
        Look { imported: Some(imported).filter(|_| has_changed), ..look }
    }
}

/// Of the files, as opposed to an outage or a lost race.
fn is_refusal(problem: &Problem) -> bool {
    matches!(problem.kind, ProblemKind::Invalid | ProblemKind::Conflict)
        && !problem.message.contains(CHANGED_MEANWHILE)
}

/// Whether files that have yet to come can lift a refusal: a shard, or the blocks that these follow.
fn may_pass(Problem { message, hint, .. }: &Problem) -> bool {
    message.contains("not follow")
        || hint.as_ref().is_some_and(|it| it.contains("--allow-missing-shards"))
}
