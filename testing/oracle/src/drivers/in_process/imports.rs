//! The product's own import, of real files. Only the requests between its parts are left out.

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::path::Path;

use object_store::ObjectStoreExt;
use rebundle_catalog_core::censuses::{self, CensusId};
use rebundle_catalog_core::{
    Answer, Command, Edit, PagedImport, PresentFiles, Retraction, block_hashes, read,
};
use rebundle_model::api::drafts::DraftOptions;
use rebundle_model::api::tables::{Import, ImportFlags, TableSummary};
use rebundle_model::census::Recount;
use rebundle_model::layout::{Digest, UploadKey};
use rebundle_model::row_sums::{FindRows, Missing, SumRows, Summed};
use rebundle_model::table::{NO_BLOCK_COLUMN, SourceFile};
use rebundle_model::{BlockRange, BlockSet, BundleSet, Problem, TableName};
use rebundle_sources::File;
use rebundle_sources::kept_rows::{self, Change, Readers, Reorg};
use rebundle_sources::names::{alone, reaches};
use rebundle_sources::stores::Buckets;
use rebundle_tables::{Destination, ImportOptions, Place, Progress};
use tokio::runtime::Runtime;
use xxhash_rust::xxh3::xxh3_128;

use super::bucket::{DATA_BUCKET, Uploads};
use super::cluster::Cluster;
use super::parsed;
use crate::drivers::{Outcome, files};
use crate::script::{self, Mode, Name};

thread_local! {
    static RUNTIME: Runtime =
        tokio::runtime::Builder::new_current_thread().max_blocking_threads(1).enable_time().build().unwrap();
}

struct Importer<'a> {
    cluster: RefCell<&'a mut Cluster>,
    uploads: Uploads,
}

impl Cluster {
    /// Its export has been written to `path`.
    pub fn import(&mut self, import: &script::Import, path: &Path) -> Result<Outcome, Problem> {
        let (name, blocks) = (parsed(import.name), &import.export.blocks);
        let blocks = BlockRange { start: blocks.start.into(), end: blocks.end.into() };
        let draft = DraftOptions {
            blocks: Vec::from_iter(import.declares_blocks.then_some(blocks)),
            block_column: (import.name == Name::List).then(|| NO_BLOCK_COLUMN.into()),
            flags: ImportFlags {
                append: import.mode == Mode::Append,
                replace: matches!(import.mode, Mode::Replace | Mode::Retract),
                from_block: import.retracts_from().map(u64::from),
                allow_missing_shards: import.allow_missing_shards,
                vouch: true,
                ..ImportFlags::default()
            },
            ..DraftOptions::default()
        };
        let options = ImportOptions {
            location: path.display().to_string(),
            draft,
            ..ImportOptions::default()
        };
        let before = read::find_table(&self.records, &name)?.map(|it| it.version);
        let importer =
            Importer { uploads: self.bucket.uploads.clone(), cluster: RefCell::new(self) };
        let imported = RUNTIME
            .with(|it| it.block_on(rebundle_tables::import(&importer, &name, &options, &())))
            .map_err(|error| error.downcast::<Problem>().unwrap())?;
        let is_new_version = before != Some(imported.table.pin.version);
        Ok(Outcome { is_new_version, ..Outcome::default() })
    }

    fn version(&self, name: &TableName) -> Result<Option<Import>, Problem> {
        let found = read::find_table(&self.records, name)?;
        found.map(|_| read::files(&self.records, name)?.try_into()).transpose()
    }

    /// The key under which the source has this content, or else a free one.
    fn upload_key(&mut self, name: &TableName, digest: u128) -> Result<String, Problem> {
        let listed = self.version(name)?.into_iter().flat_map(|it| it.listing.files);
        let kept = listed.filter_map(|it| UploadKey::parse(&it.key)).find(|it| it.is_for(digest));
        let mut digest = kept.as_ref().map_or(Digest(digest), |it| it.digest);
        loop {
            let answer = self.command(Command::OfferUploads(name.clone(), vec![digest], None))?;
            let Answer::Uploads(keys) = answer else { panic!("no keys in {answer:?}") };
            if keys.first() == kept.as_ref() || !self.bucket.rows.contains_key(&keys[0].to_string())
            {
                return Ok(keys[0].to_string());
            }
            digest.0 += 1;
        }
    }
}

impl Readers for Importer<'_> {
    async fn sum(&self, question: SumRows) -> Result<Summed, Problem> {
        Ok(kept_rows::sum(&self.uploads, question).await.unwrap())
    }

    async fn find_rows(&self, question: FindRows) -> Result<Missing, Problem> {
        Ok(kept_rows::find_rows(&self.uploads, question).await.unwrap())
    }
}

impl Destination for Importer<'_> {
    fn buckets(&self) -> &dyn Buckets {
        &self.uploads
    }

    async fn current(&self, table: &TableName) -> anyhow::Result<(u64, Option<Import>)> {
        let cluster = self.cluster.borrow();
        Ok((read::revision(&cluster.records)?, cluster.version(table)?))
    }

    async fn stamps(&self, table: &TableName) -> anyhow::Result<BTreeSet<String>> {
        let records = &self.cluster.borrow().records;
        Ok(censuses::recorded(records, &read::table(records, table)?, &BundleSet::default())?
            .stamps)
    }

    async fn place(
        &self,
        Place { table, .. }: Place<'_>,
        files: Vec<File>,
        _: &dyn Progress,
    ) -> anyhow::Result<Vec<SourceFile>> {
        let mut placed = Vec::new();
        for File { input, .. } in files {
            let mut file = input.file;
            if file.bucket.is_empty() {
                let (bytes, store) = (
                    input.store.get(&file.key.as_str().into()).await?.bytes().await?,
                    &self.uploads.0,
                );
                let rows = files::read(bytes.clone()).into();
                file.bucket = DATA_BUCKET.into();
                file.key = self.cluster.borrow_mut().upload_key(table, xxh3_128(&bytes))?;
                let etag = match store.head(&file.key.as_str().into()).await {
                    Ok(found) => found.e_tag,
                    Err(_) => store.put(&file.key.as_str().into(), bytes.into()).await?.e_tag,
                };
                file.etag = etag.unwrap();
                self.cluster.borrow_mut().bucket.rows.insert(file.key.clone(), rows);
            }
            placed.push(file);
        }
        Ok(placed)
    }

    async fn record(
        &self,
        table: &TableName,
        import: &Import,
        mut flags: ImportFlags,
        revision: u64,
    ) -> anyhow::Result<TableSummary> {
        let (mut import, mut previous) = (import.clone(), self.cluster.borrow().version(table)?);
        let (old, may_lose_rows, mut retraction) = (previous.clone(), flags.replace, None);
        if let Some(from) = flags.from_block {
            let listings =
                [&mut Import::to_retract(previous.as_mut(), table)?.listing, &mut import.listing];
            let records = &self.cluster.borrow().records;
            let source = (records as _, read::table(records, table)?.id);
            let taken = alone(listings[0].files.iter().filter(|it| reaches(it, from)));
            let alone = Some(taken.flat_map(SourceFile::marks).collect());
            let (it, _) = Retraction::apply(source, listings, from, |it| reaches(it, from))?;
            retraction = Some(Retraction { alone, ..it });
            (flags.append, flags.replace) = (true, false);
        }
        let passed = import.listing.passed_over.clone();
        if let Some(previous) = previous.as_ref().filter(|_| flags.append) {
            import = rebundle_sources::with_previous(import, previous)?;
        }
        let (listing, recount) = rebundle_sources::check_listing(
            &self.uploads,
            &import,
            previous.as_ref(),
            flags,
            Vec::new(),
        )
        .await?;
        let import = Import { listing, ..import };
        let rehashed = previous.map(|it| block_hashes::with_other_files([&it, &import]));
        let retracted = retraction.as_ref().map(|it| it.blocks);
        let recount = Recount { rehashed: rehashed.unwrap_or_default(), retracted, ..recount };

        let (new_table, known, mut new, stamps) = {
            let mut cluster = self.cluster.borrow_mut();
            let (new_table, id) = (cluster.new_table(), CensusId(cluster.next_serial() << 32));
            let (known, coverage) =
                (read::find_table(&cluster.records, table)?, import.listing.coverage());
            let (mut new, stamps) =
                censuses::plan(&cluster.records, known.as_ref(), &coverage, recount, id)?;
            let replaced = BundleSet::covering(retracted.filter(|_| may_lose_rows));
            censuses::begin_lines(&mut new, &replaced);
            (new_table, known, new, stamps)
        };
        if let Some(known) = known.as_ref().filter(|_| !passed.is_empty()) {
            let marks = import.listing.files.iter().flat_map(SourceFile::marks).collect();
            let (blocks, shared) = (import.listing.coverage().known, BlockSet::default());
            let present = PresentFiles { marks, blocks, shared, stamps: stamps.clone() };
            let lacking = Retraction::unreplaced(
                (&self.cluster.borrow().records, known.id),
                &passed,
                &present,
            )?;
            if !lacking.is_empty() {
                Err(Problem::conflict("nothing has taken the place of these retracted files"))?;
            }
        }
        if let Some((known, old)) = known.as_ref().zip(old.as_ref()).filter(|_| flags.replace) {
            let bundles = new.iter().map(|it| it.bundle).collect();
            let recorded = &censuses::recorded(&self.cluster.borrow().records, known, &bundles)?;
            let counts = &censuses::next_counts(recorded, &new, &import.listing.covered);
            let change = Change { name: table, old, new: &import, recorded, counts, reorg: None };
            censuses::replace_lines(
                &mut new,
                &change.same_bundles(self, &BlockSet::default()).await?,
            );
        } else if let Some((known, old)) =
            known.as_ref().zip(old.as_ref()).filter(|_| !may_lose_rows && !import.is_lookup())
        {
            let bundles = kept_rows::at_issue(old, &import);
            let recorded = &censuses::recorded(&self.cluster.borrow().records, known, &bundles)?;
            let counts = &censuses::next_counts(recorded, &new, &import.listing.covered);
            // No hashes are recorded here.
            let reorg = flags.from_block.map(|from| Reorg { from, unforked: BlockSet::default() });
            let change =
                Change { name: table, old, new: &import, recorded, counts, reorg: reorg.as_ref() };
            change.refuse_losses(self).await?;
        }
        let mut cluster = self.cluster.borrow_mut();
        for batch in censuses::batches(known.map_or(new_table, |it| it.id), new) {
            cluster.command(batch)?;
        }
        let (name, mut import) = (table.clone(), Box::new(PagedImport::new(import)?));
        import.retraction = retraction;
        let edit =
            Edit::Import { name, import, stamps, new_table, data_bucket: DATA_BUCKET.into() };
        cluster.command(Command::Edit(edit, revision))?;
        Ok(read::table(&cluster.records, table)?.summary())
    }
}
