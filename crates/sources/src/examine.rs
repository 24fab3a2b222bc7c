//! Fetches each new file of an import once, and finds all its facts and its filter in one pass over its rows.

use std::slice::from_ref;
use std::sync::{Arc, Mutex};

use arrow::array::RecordBatch;
use arrow::datatypes::FieldRef;
use futures::future::{OptionFuture, join};
use futures::{StreamExt, TryStreamExt, stream};
use object_store::ObjectStoreExt;
use object_store::memory::InMemory;
use object_store::path::Path;
use rebundle_columnar::{
    FileFilter, FilterBuilder, Footer, Input, PageStarts, little_endian_columns,
};
use rebundle_model::inspection::{CountsKept, ExamineFiles, FileFacts, RowFacts};
use rebundle_model::layout::UploadKey;
use rebundle_model::schema::{Columns, SourceColumn};
use rebundle_model::table::SourceFile;
use rebundle_model::{Coverage, Problem, ProblemKind};
use tokio::sync::Semaphore;

use crate::chains::{self, Found};
use crate::columns::block_hash;
use crate::copies::Order;
use crate::counting::Counting;
use crate::coverage::Presence;
use crate::kept_rows::{self, Summing};
use crate::steps::{SCANS, concurrently};
use crate::stores::{Buckets, as_problem, footer, inputs, store_problem};
use crate::{File, Version, blocks, checksums, columns, copies, draft, known};

/// A longer file is fetched in pieces of this size, several at once.
const PIECE_BYTES: u64 = 16 << 20;
const PIECES_AT_ONCE: usize = 4;
const KIB: u64 = 1024;

/// The files that it holds take at most `memory` bytes together. One that is larger is read where it is, and
/// so twice.
pub async fn files(
    access: &(impl Buckets + Clone + Send + 'static),
    mut question: ExamineFiles,
    memory: u64,
) -> anyhow::Result<Vec<(FileFacts, RowFacts)>> {
    let files = inputs(access, std::mem::take(&mut question.files))?;
    let (question, kept) = (Arc::new(question), Arc::new(Mutex::new(CountsKept::default())));
    let most = u32::try_from(memory / KIB).unwrap_or(u32::MAX);
    let room = Arc::new(Semaphore::new(most as usize));
    let data = question.filters.as_ref().map(|_| access.open(access.data_bucket())).transpose()?;
    let examine = |stored: Input| {
        let (access, question, room, kept, data) =
            (access.clone(), question.clone(), room.clone(), kept.clone(), data.clone());
        async move {
            // Its pieces are copied once, to be joined.
            let size = stored
                .file
                .bytes
                .saturating_add(stored.file.bytes.min(PIECE_BYTES * PIECES_AT_ONCE as u64));
            let size = u32::try_from(size.div_ceil(KIB)).ok().filter(|it| *it <= most);
            let credit = room.acquire_many(size.unwrap_or(0)).await?;
            let found = async {
                let input = if size.is_some() { fetch(&stored).await? } else { stored.clone() };
                one(&access, &question, input, &stored.file.etag).await
            };
            let Findings { mut facts, rows, filter } = match found.await {
                Ok(found) => found,
                Err(outage @ Problem { kind: ProblemKind::Unavailable, .. }) => {
                    return Err(outage.into());
                }
                Err(_) => return Ok(None),
            };
            drop(credit);
            if let Some((data, (key, filter))) = data.zip(filter) {
                let _is_built_later_instead = data.put(&key.into(), filter.into()).await;
            }
            facts.id = stored.file.id();
            kept.lock().expect("no holder panics").admit(&mut facts);
            let rows = if facts.counts.is_some() { rows } else { RowFacts::default() };
            Ok(Some((facts, rows)))
        }
    };
    Ok(concurrently(files, || (), examine).await?.into_iter().flatten().collect())
}

/// The same file, in a store of its own in memory.
async fn fetch(Input { store, file }: &Input) -> Result<Input, Problem> {
    let path = Path::parse(&file.key).map_err(|error| Problem::invalid(error.to_string()))?;
    let read = |start: u64| {
        let range = start..file.bytes.min(start + PIECE_BYTES);
        rebundle_s3::read_range(&**store, &path, &file.etag, range)
    };
    let starts = (0..file.bytes).step_by(PIECE_BYTES as usize);
    let (mut pieces, mut whole) =
        (stream::iter(starts).map(read).buffered(PIECES_AT_ONCE), Vec::new());
    while let Some((piece, size)) = pieces.try_next().await.map_err(store_problem)? {
        if size != file.bytes {
            return Err(Problem::conflict(format!("{} has another size", file.key)));
        } else if piece.len() as u64 == size {
            whole = piece.into();
        } else {
            whole.reserve_exact(size as usize - whole.len());
            whole.extend_from_slice(&piece);
        }
    }
    let (store, mut file) = (Arc::new(InMemory::new()), file.clone());
    file.etag =
        store.put(&path, whole.into()).await.map_err(store_problem)?.e_tag.unwrap_or_default();
    Ok(Input { store, file })
}

struct Findings {
    facts: FileFacts,
    rows: RowFacts,
    /// With the key to stage it under.
    filter: Option<(String, Vec<u8>)>,
}

/// The `input` may be a copy of the file that has this `etag` in the store.
async fn one(
    access: &dyn Buckets,
    question: &ExamineFiles,
    mut input: Input,
    etag: &str,
) -> Result<Findings, Problem> {
    let ExamineFiles { block_column, previous, options, .. } = question;
    let footer = footer(&input).await?;
    input.file.rows = footer.rows();
    checksums::record(&mut input, &footer).await?;
    let mut file = File::examine(input.file.key.clone(), input, &footer, block_column).await?;
    let columns = draft::columns((&[&file], &[]), previous.as_ref(), options).await?;
    let filter = filter_builder(question, &file.input.file, &footer, &columns);
    let page_starts = filter.is_some().then(|| PageStarts::find(&file.input, &footer));
    let (pass, page_starts) =
        join(Pass::over(question, &file.input, &columns, filter), OptionFuture::from(page_starts))
            .await;
    let Pass { counting, order, hashes, summing, filter } = pass?;
    let (counts, hashes) = (counting.finish(), hashes.map(|it| it.and_then(Found::unless_forked)));
    let held = Presence::of(&counts)?.bounds();
    file.input.file.blocks = held.unwrap_or(file.input.file.blocks);

    let has_one_fork =
        block_hash(&columns).is_none() || chains::has_hashes(&columns) && hashes[0].is_some();
    let has_no_copies = order.shows_no_copies() && has_one_fork || {
        let (files, coverage) = (from_ref(&file), &Coverage::default());
        let version = Version { access, files, columns: &columns, block_column, coverage };
        let earlier = copies::Earlier { files: &[], is_appended_to: false };
        match copies::refuse(&version, earlier, &()).await.map_err(as_problem) {
            Err(outage @ Problem { kind: ProblemKind::Unavailable, .. }) => return Err(outage),
            outcome => outcome.is_ok(),
        }
    };
    let listed = SourceFile { etag: etag.into(), ..file.input.file.clone() };
    let filter = filter.and_then(|it| {
        let key = FileFilter::staged_key(question.filters.as_ref()?, &listed, block_column);
        Some((key, it.finish(&listed, page_starts?.ok()?)?))
    });
    let folder = chains::of_folder(&file.input.file).map(Into::into);
    let names = footer.schema().fields().iter().map(|it| it.name());
    let facts = FileFacts {
        id: Default::default(),
        bytes: file.input.file.bytes,
        rows: footer.rows(),
        footer_crc: footer.crc(),
        schema: known::schema_digest(footer.schema()),
        contents: file.contents().map(|it| known::code(it.1)).collect(),
        chunk_crcs: file.input.file.origin.chunk_crcs,
        block_column: block_column.clone(),
        stated: footer.block_bounds(block_column),
        held,
        is_shuffled: footer.shuffles_blocks(block_column),
        counts: Some(counts),
        blank: names.filter(|it| footer.is_blank(it)).cloned().collect(),
        read_as: known::read_as(&columns),
        has_no_copies,
    };
    let rows = RowFacts { folder, hashes, sums: summing.map(Summing::with_apart) };
    Ok(Findings { facts, rows, filter })
}

/// None unless a pass with these `columns` shows it all that it takes, as that is stored.
fn filter_builder(
    question: &ExamineFiles,
    file: &SourceFile,
    footer: &Footer,
    columns: &[SourceColumn],
) -> Option<FilterBuilder> {
    question.filters.as_ref().filter(|_| FileFilter::suits(file))?;
    let shown = columns::schema(columns).ok()?;
    let reversed = little_endian_columns(&Columns::Imported(columns.to_vec()));
    let builder = FilterBuilder::new(footer, &question.block_column, &reversed);
    let taken = builder.columns().fields();
    let is_shown = |it: &FieldRef| {
        shown.field_with_name(it.name()).is_ok_and(|shown| shown.data_type() == it.data_type())
    };
    (!taken.is_empty() && taken.iter().all(is_shown)).then_some(builder)
}

/// All that is learnt from a file's rows.
struct Pass {
    counting: Counting,
    order: Order,
    hashes: [Option<Found>; 2],
    summing: Option<Summing>,
    filter: Option<FilterBuilder>,
}

impl Pass {
    async fn over(
        ExamineFiles { block_column, stamps, .. }: &ExamineFiles,
        input: &Input,
        columns: &[SourceColumn],
        filter: Option<FilterBuilder>,
    ) -> Result<Self, Problem> {
        let _turn = SCANS.acquire().await;
        let summing = kept_rows::can_be_overwritten(&input.file)
            .then(|| Summing::of_all(columns, block_column, stamps));
        let mut pass = Self {
            counting: Counting::default(),
            order: Order::of(columns)?,
            hashes: Found::of_all(columns),
            summing: summing.transpose()?,
            filter,
        };
        // The owner of an upload can still mend it, so all of it is decoded.
        let mut read = columns.to_vec();
        if pass.summing.is_none() && UploadKey::parse(&input.file.key).is_none() {
            let hashes = pass.hashes.iter().flatten().flat_map(Found::columns).map(|it| &it.name);
            let filtered = pass.filter.iter().flat_map(|it| it.columns().fields());
            let others = pass.order.columns().chain(filtered.map(|it| it.name()));
            let wanted = Vec::from_iter(hashes.chain(others).chain([block_column]));
            read.retain(|it| wanted.contains(&&it.name));
        }
        let folder = chains::of_folder(&input.file);
        let add = |batch: &RecordBatch, blocks: &[i64]| {
            pass.counting.add(blocks);
            pass.order.add(batch, blocks);
            pass.filter.iter_mut().for_each(|it| it.add(batch));
            for found in pass.hashes.iter().flatten() {
                found.add(batch, blocks, folder).map_err(|it| Problem::invalid(it.to_string()))?;
            }
            pass.summing.as_mut().map_or(Ok(()), |it| it.add(batch, blocks))
        };
        blocks::scan(input.clone(), read, block_column, None, add).await?;
        Ok(pass)
    }
}
