//! Compares what an import says of its files with the files themselves.

use std::collections::{BTreeMap, HashMap, HashSet};

use arrow::datatypes::{DataType, SchemaRef};
use itertools::Itertools;
use object_store::ObjectStoreExt;
use object_store::path::Path;
use rebundle_columnar::{Input, LITTLE_ENDIAN, WORD};
use rebundle_model::api::tables::{Import, ImportFlags};
use rebundle_model::census::{Recount, Vouching};
use rebundle_model::inspection::FileFacts;
use rebundle_model::layout::{UPLOAD_PLACES, UploadKey};
use rebundle_model::schema::SourceColumn;
use rebundle_model::table::{Listing, SourceFile};
use rebundle_model::{BlockRange, BlockSet, Coverage, Problem, ProblemKind};

use crate::checksums::{self, Recorded};
use crate::known::Examined;
use crate::steps::{concurrently, scanning};
use crate::stores::{Buckets, footer, inputs, store_problem};
use crate::vouching::{self, Witness};
use crate::{
    File, Survey, Version, blocks, columns, counting, coverage, datasets, guessed_types, known,
    lookups, names,
};

/// The version that appending makes. A file that is listed again is there once.
pub fn with_previous(mut import: Import, previous: &Import) -> Result<Import, Problem> {
    lookups::refuse_other_kind(import.is_lookup(), Some(previous))?;
    if import.block_column != previous.block_column {
        let message = format!("the source's block column is `{}`", previous.block_column);
        return Err(Problem::invalid(message).hint("appended files must have the same"));
    }
    let mut earlier = previous.columns.clone();
    if import.is_lookup() {
        // A column may have been text for want of values. `check_listing` then reads the old footers again.
        let declared = columns::schema(&import.columns)?;
        for column in earlier.iter_mut().filter(|it| it.ty == DataType::Utf8View.to_string()) {
            if let Ok(ty) = declared.field_with_name(&column.name).map(|it| it.data_type())
                && !ty.is_null()
                && !ty.is_binary()
            {
                column.ty = ty.to_string();
            }
        }
        // Its check reads the old values of such a decimal.
        for (column, old) in earlier.iter_mut().zip(columns::schema(&previous.columns)?.fields()) {
            if let Ok(ty) = declared.field_with_name(&column.name).map(|it| it.data_type())
                && columns::trades_digits_for_places(old.data_type(), ty)
            {
                column.ty = ty.to_string();
            }
        }
    }
    // `check_listing` refuses that unless the earlier files have only nulls there.
    let earlier = guessed_types::overruled(&earlier, &import.columns);
    import.columns = columns::merge(&earlier, &import.columns)?;
    let coverage = previous.listing.coverage().union(&import.listing.coverage());
    let vouching = Some(claimed(&import.listing));
    // A file takes the place of the one with its key, or of a damaged upload of the same content.
    let (mut files, mut added) = (previous.listing.files.clone(), Vec::new());
    let places: HashMap<_, _> = previous.listing.files.iter().map(place).zip(0..).collect();
    let uploads = files.iter().zip(0..).filter_map(|(file, at)| Some((digest(file)?, at)));
    let uploads: BTreeMap<_, usize> = uploads.collect();
    let of_csv = |(file, at): (&SourceFile, usize)| Some((file.origin.csv_digest.clone()?, at));
    let converted: HashMap<_, _> = files.iter().zip(0..).filter_map(of_csv).collect();
    let mut taken = HashSet::new();
    for mut file in import.listing.files {
        let near =
            |it: u128| it.saturating_sub(UPLOAD_PLACES - 1)..it.saturating_add(UPLOAD_PLACES);
        let same = || Some(uploads.range(near(digest(&file)?)).next()?.1);
        let same_csv = || converted.get(file.origin.csv_digest.as_ref()?);
        let earlier = places.get(&place(&file)).or_else(same).or_else(same_csv);
        match earlier.copied().filter(|at| taken.insert(*at)) {
            Some(at) => {
                if file.mark() == files[at].mark() && file.origin.cut_from.is_none() {
                    file.origin.cut_from = files[at].origin.cut_from.take();
                }
                files[at] = file;
            }
            None => added.push(file),
        }
    }
    files.append(&mut added);
    Ok(Import { listing: Listing { vouching, ..Listing::new(&coverage, files) }, ..import })
}

/// What an import vouches for, if it has the flag that says so.
fn claimed(listing: &Listing) -> Vouching {
    let all = || Vouching { whole: listing.coverage().known, ..Vouching::default() };
    listing.vouching.clone().unwrap_or_else(all)
}

fn digest(file: &SourceFile) -> Option<u128> {
    Some(UploadKey::parse(&file.key)?.digest.0)
}

fn place(file: &SourceFile) -> (&str, &str) {
    (&file.bucket, &file.key)
}

/// Makes every check of a whole version, and reads with no more rights than `access` has. Returns
/// the listing, with new files' checksums, and unsure of the blocks that nothing accounts for.
/// With it comes what the version's censuses need.
///
/// Files that `previous` lists just so are not read again, but for one in each bucket. Nor are those with `facts`.
pub async fn check_listing(
    access: &dyn Buckets,
    import: &Import,
    previous: Option<&Import>,
    flags: ImportFlags,
    facts: Vec<FileFacts>,
) -> anyhow::Result<(Listing, Recount)> {
    let Import { columns, block_column, listing } = import;
    if let Some((_, key)) = listing.files.iter().map(place).duplicates().next() {
        let problem = Problem::invalid(format!("the import lists {key} twice"));
        return Err(problem.hint("its rows would be doubled; list each file once").into());
    }
    refuse_appended_snapshot(import, previous, flags)?;
    let is_lookup = import.is_lookup();
    lookups::refuse_other_kind(is_lookup, previous)?;
    let has_blocks = |file: &SourceFile| file.blocks != BlockRange { start: 0, end: 0 };
    if is_lookup && (!listing.covered.is_empty() || listing.files.iter().any(has_blocks)) {
        let hint = "cover no bundle, and give each file the blocks 0 to 0";
        return Err(Problem::invalid("a lookup has no blocks").hint(hint).into());
    }
    let declared = columns::schema(columns)?;
    blocks::check_column(&declared, block_column)?;
    // What holds every value of the old columns holds every value of the old files.
    let holds = |schema: &SchemaRef| columns::hold(&declared, schema);
    let before = match previous {
        Some(previous) if flags.append => {
            let files = || inputs(access, previous.listing.files.clone());
            guessed_types::overruled_if_null(&previous.columns, columns, files).await?
        }
        _ => previous.map(|it| it.columns.clone()).unwrap_or_default(),
    };
    let checked = previous.filter(|previous| {
        let before = columns::schema(&before);
        previous.block_column == *block_column
            && before.is_ok_and(|before| holds(&before))
            && (flags.append || reversed(&previous.columns) == reversed(columns))
            // Nothing that was known of a version holds for one that replaces it.
            && (flags.vouch || !flags.replace)
    });
    let coverage = listing.coverage();
    let earlier = (checked.iter().flat_map(|previous| &previous.listing.files))
        .filter(|file| is_lookup || uncovered_end(file.blocks, &coverage.blocks).is_none());
    let earlier: HashMap<_, _> = earlier.map(|file| (place(file), file)).collect();
    let recorded = Recorded::of(previous);
    let listed = listing.files.iter().map(|file| {
        let mut listed = file.clone();
        checksums::inherit(&mut listed, recorded.find(&file.bucket, &file.key, &file.etag));
        listed
    });
    let (kept, new): (Vec<_>, Vec<_>) = (inputs(access, listed)?.into_iter())
        .partition(|input| earlier.get(&place(&input.file)) == Some(&&input.file));

    let buckets = new.iter().chain(&kept).unique_by(|input| &input.file.bucket).cloned().collect();
    concurrently(buckets, || (), may_read).await?;
    let examined = known::confirm(&new, known::among(facts, &new, block_column).await).await;
    let read = |(input, examined)| read_footer(input, examined, block_column.clone());
    let read = concurrently(new.into_iter().zip(examined).collect(), || (), read).await?;
    let survey = Survey::default();
    let bound = |(file, bounds): (File, Option<BlockRange>)| {
        let (column, name) = (blocks::column(columns, block_column), block_column.clone());
        let survey = survey.clone();
        async move {
            if is_lookup {
                return Ok((file, None));
            } else if flags.vouch && bounds.is_some() {
                return Ok((file, bounds));
            }
            let bounds = survey
                .add(&file.name, file.input.clone(), (bounds, file.counts()), column, &name)
                .await?;
            Ok((file, bounds))
        }
    };
    let mut files = Vec::new();
    for (file, bounds) in scanning(read, || (), bound).await? {
        bounds.map_or(Ok(()), |bounds| check_bounds(&file, bounds, &coverage.blocks))?;
        files.push(file);
    }
    let schemas =
        files.iter().filter_map(|file| Some((file, file.schema_without_guesses(|_| true)?)));
    let schemas: Vec<_> = schemas.unique_by(|(_, schema)| schema.fields().clone()).collect();
    if let Some((file, _)) = schemas.iter().find(|(_, schema)| !holds(schema)) {
        return Err(untrue(file, "has a column that is not listed, or not with its type").into());
    }
    let is_found = |name: &String| {
        let earlier = checked.iter().filter(|_| !kept.is_empty()).flat_map(|it| &it.columns);
        earlier.map(|column| &column.name).contains(name)
            || schemas.iter().any(|(_, schema)| schema.column_with_name(name).is_some())
    };
    let unfound = columns.iter().map(|column| &column.name).find(|name| !is_found(name));
    if let Some(name) =
        unfound.filter(|_| !listing.files.is_empty() && !flags.allow_missing_columns)
    {
        return Err(Problem::invalid(format!("no file has the column `{name}`")).hint(HINT).into());
    }
    files.extend(kept.into_iter().map(File::kept));
    if !is_lookup {
        crate::mark_counted(&mut files, &[]).await?;
    }
    let version = Version { access, files: &files, columns, block_column, coverage: &coverage };
    version.check(previous, flags, &()).await?;
    let mut checked: HashMap<_, _> =
        files.iter().map(|it| (place(&it.input.file), &it.input.file)).collect();
    let in_order = listing.files.iter().filter_map(|file| checked.remove(&place(file)).cloned());
    let in_order = in_order.collect();
    if is_lookup {
        return Ok((Listing::new(&coverage, in_order), Recount::default()));
    }

    let (rows, afresh) = match version.only_mends(previous, flags) {
        true => Default::default(),
        false => counting::of_changes(&version, previous).await?,
    };
    let before =
        previous.filter(|_| !flags.replace).map(|it| it.listing.coverage()).unwrap_or_default();
    let (mut known, mut vouching) = (coverage.known, claimed(listing));
    let datasets = datasets(&files);
    let placed = files.iter().filter(|it| it.input.file.rows > 0 || it.is_like(&datasets, columns));
    let placed = placed.collect_vec();
    let witnesses = placed.iter().map(|it| Witness::of(it)).collect_vec();
    let withdrawn = vouching::withdrawn(&witnesses);
    if !flags.vouch {
        let empty = placed.iter().filter(|file| file.input.file.rows == 0);
        empty.filter_map(|file| names::parse(&file.name)).for_each(|it| survey.add_empty(it));
        vouching = vouching::of(witnesses);
        known = known
            .intersection(&survey.coverage((&[], &before), columns, block_column).await?.known);
    }
    let coverage = coverage::carry(Coverage::new(coverage.blocks, known), &before);
    let narrow = files.iter().filter(|it| {
        it.input.file.rows > 0
            && it.schema.as_ref().is_some_and(|it| it.fields().len() < columns.len())
    });
    let withdrawn = withdrawn.union(&narrow.clone().map(|it| it.input.file.blocks).collect());
    let has_grown = previous.is_some_and(|it| it.columns.len() < columns.len());
    let earlier = files.iter().filter(|it| has_grown && it.schema.is_none());
    let recount = Recount {
        narrow: narrow.chain(earlier).map(|it| it.input.file.blocks).collect(),
        rows,
        afresh,
        vouching,
        withdrawn,
        replaces: flags.replace,
        ..Recount::default()
    };
    let mut listing = Listing::new(&coverage, in_order);
    note_order(&mut listing, previous.filter(|_| flags.append));
    Ok((listing, recount))
}

/// For uploads that come without names. An append says nothing of the order of the `earlier` ones.
fn note_order(listing: &mut Listing, earlier: Option<&Import>) {
    let blocks: HashSet<_> = listing.unordered_blocks().collect();
    let is_tied =
        |file: &SourceFile| file.origin.name.is_none() && blocks.contains(&file.blocks.start);
    let earlier = earlier.iter().flat_map(|it| &it.listing.files).filter(|it| is_tied(it));
    let earlier: HashSet<_> = earlier.map(place).collect();
    for file in listing.files.iter_mut().filter(|it| is_tied(it)) {
        file.origin.is_in_order |= !earlier.contains(&place(file));
    }
}

/// The columns whose bytes are not read as they are stored.
fn reversed(columns: &[SourceColumn]) -> Vec<&SourceColumn> {
    columns.iter().filter(|column| [LITTLE_ENDIAN, WORD].contains(&&*column.ty)).collect()
}

const HINT: &str =
    "list the files as they are, or let `rebundle import` do it; nothing was imported";

fn untrue(file: &File, what: &str) -> Problem {
    Problem::invalid(format!("{} {what}", file.name)).hint(HINT)
}

/// The store decides, and says nothing of what a closed bucket holds.
async fn may_read(Input { store, file }: Input) -> anyhow::Result<()> {
    use object_store::Error::{NotFound, PermissionDenied, Unauthenticated};
    let path = Path::parse(&file.key).map_err(|error| Problem::invalid(error.to_string()))?;
    match store.head(&path).await {
        Ok(_) | Err(NotFound { .. }) => Ok(()),
        Err(PermissionDenied { .. } | Unauthenticated { .. }) => {
            let message = format!("your store keys may not read the bucket `{}`", file.bucket);
            let problem = Problem::new(ProblemKind::Forbidden, message);
            Err(problem.hint("the operator decides which buckets analysts may read").into())
        }
        Err(error) => Err(store_problem(error).into()),
    }
}

/// The file with its schema, and its blocks if it has statistics.
async fn read_footer(
    input: Input,
    examined: Option<Examined>,
    block_column: String,
) -> anyhow::Result<(File, Option<BlockRange>)> {
    let mut file = File::kept(input);
    let SourceFile { rows, etag, .. } = &file.input.file;
    if etag.is_empty() || etag.contains(['*', ',']) {
        return Err(untrue(&file, "is not listed with its ETag").into());
    } else if let Some(examined) = examined {
        let bounds = examined.facts.stated;
        return Ok((examined.into_file(file.name, file.input), bounds));
    }
    let footer = footer(&file.input).await.map_err(|problem| match problem.kind {
        ProblemKind::Conflict => problem.hint(HINT),
        _ => problem,
    })?;
    if footer.rows() != *rows {
        return Err(untrue(&file, &format!("has {} rows, not {rows}", footer.rows())).into());
    }
    blocks::check_column(footer.schema(), &block_column)
        .map_err(|problem| Problem { message: format!("{}: {problem}", file.name), ..problem })?;
    checksums::record(&mut file.input, &footer).await?;
    Ok((
        File::examine(file.name, file.input, &footer, &block_column).await?,
        footer.block_bounds(&block_column),
    ))
}

fn uncovered_end(blocks: BlockRange, covered: &BlockSet) -> Option<u64> {
    let is_left_out =
        |&start: &u64| !covered.overlaps(BlockRange { start, end: start.saturating_add(1) });
    [blocks.start, blocks.end.saturating_sub(1)].into_iter().find(is_left_out)
}

fn check_bounds(file: &File, rows: BlockRange, covered: &BlockSet) -> Result<(), Problem> {
    let listed = file.input.file.blocks;
    if rows.start < listed.start || listed.end < rows.end {
        return Err(untrue(file, &format!("has rows of blocks {rows}, not only of {listed}")));
    }
    match uncovered_end(rows, covered) {
        Some(block) => {
            Err(untrue(file, &format!("has rows of block {block}, which is not covered")))
        }
        None => Ok(()),
    }
}

/// The files of two snapshots together have rows twice, and rows that the table has deleted.
fn refuse_appended_snapshot(
    import: &Import,
    previous: Option<&Import>,
    flags: ImportFlags,
) -> Result<(), Problem> {
    let Some(previous) = previous.filter(|_| flags.append && flags.from_block.is_none()) else {
        return Ok(());
    };
    let earlier: HashSet<_> = previous.listing.files.iter().map(place).collect();
    let mut projected = import.listing.files.iter().filter(|it| it.origin.projection.is_some());
    if projected.all(|it| earlier.contains(&place(it))) {
        return Ok(());
    }
    Err(Problem::invalid("a snapshot is imported whole, without `append`")
        .hint("list all of its files, and set `replace` if the table has lost rows"))
}
