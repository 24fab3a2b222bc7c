//! Reads which chains an import's rows are of, and the hashes of their blocks.

use std::collections::{BTreeMap, BTreeSet};
use std::iter::zip;
use std::mem::take;
use std::sync::{Arc, Mutex};

use arrow::array::{ArrayRef, AsArray, RecordBatch, new_null_array};
use arrow::compute::{cast, partition};
use arrow::datatypes::DataType;
use arrow::error::ArrowError;
use itertools::Itertools;
use rebundle_columnar::Input;
use rebundle_model::chains::{BlockHashes, ChainName, ChainsByBundle, Fingerprint, ParentOf};
use rebundle_model::connection::StoreAccess;
use rebundle_model::inspection::ReadChains;
use rebundle_model::schema::SourceColumn;
use rebundle_model::table::SourceFile;
use rebundle_model::{BUNDLE_BLOCKS, BlockRange, BlockSet, BundleId, BundleSet, Problem};

use crate::block_hashes::fingerprints;
use crate::columns::{
    CHAIN, TRACE, are_blocks, block_hash, chain_in, first_of, parent_hash, plain,
};
use crate::steps::scanning;
use crate::stores::{inputs, unless_unreadable};
use crate::{File, blocks, columns};

/// A column with more values than this does not say which chain a row is of.
pub const MAX_CHAINS: usize = 200;

/// Whether there is anything to read in files with these columns.
pub fn are_shown_by(columns: &[SourceColumn]) -> bool {
    name_and_hash(columns, false).iter().any(Option::is_some)
}

pub(crate) fn has_hashes(columns: &[SourceColumn]) -> bool {
    name_and_hash(columns, false)[1].is_some()
}

/// The chain of those of a file's rows that name none.
pub fn of_folder(file: &SourceFile) -> Option<&str> {
    file.origin.chain.as_deref().or(chain_in(&file.key))
}

/// The chains that a file's rows name, or else its folder. One that is kept has the `known` columns.
pub(crate) async fn named_by(
    File { name, input, schema, .. }: &File,
    known: &[SourceColumn],
    block_column: &str,
) -> Result<BTreeSet<ChainName>, Problem> {
    let own = schema.as_ref().map(|it| rebundle_columnar::unify([(&**name, &**it)])).transpose()?;
    let (columns, folder) = (own.as_deref().unwrap_or(known), of_folder(&input.file));
    let mut names = BTreeSet::new();
    if let [Some(column), _] = name_and_hash(columns, false) {
        let wanted = [blocks::column(columns, block_column), vec![column.clone()]].concat();
        let add = |batch: &RecordBatch, _: &[i64]| {
            let values = &batch[&column.name];
            let runs = partition(std::slice::from_ref(values));
            let runs = runs.map_err(|it| Problem::invalid(it.to_string()))?.ranges();
            let room = if names.len() > MAX_CHAINS { 0 } else { MAX_CHAINS + 1 };
            let each = runs.iter().filter_map(|it| name_in(&values.slice(it.start, 1)));
            names.extend(each.unique().take(room).map(|it| ChainName::new(&it)));
            Ok(())
        };
        blocks::scan(input.clone(), wanted, block_column, None, add).await?;
    }
    let is_told = (1..=MAX_CHAINS).contains(&names.len());
    Ok(if is_told { names } else { folder.map(ChainName::new).into_iter().collect() })
}

/// None unless files with these columns may give both a block's hash and its parent's.
pub fn link_in(columns: &[SourceColumn]) -> Option<ParentOf> {
    let [[_, own], [_, parent]] = [false, true].map(|it| name_and_hash(columns, it));
    let names_a_block = plain(&own.and(parent)?.name).contains("block");
    Some(if names_a_block || are_blocks(columns) && first_of(columns, &TRACE).is_none() {
        ParentOf::Unknown
    } else {
        ParentOf::Row
    })
}

fn name_and_hash(columns: &[SourceColumn], of_parent: bool) -> [Option<SourceColumn>; 2] {
    let is_flat = |column: &SourceColumn| {
        columns::schema(std::slice::from_ref(column))
            .is_ok_and(|it| !it.field(0).data_type().is_nested())
    };
    let hash = if of_parent { parent_hash(columns) } else { block_hash(columns) };
    [first_of(columns, &CHAIN), hash].map(|it| it.filter(is_flat))
}

pub async fn read(access: &StoreAccess, question: ReadChains) -> anyhow::Result<ChainsByBundle> {
    let [name, hash] = name_and_hash(&question.columns, question.as_parents);
    let mut chains = scan(access, &question, [name, hash.clone()]).await?;
    if chains.len() > MAX_CHAINS {
        chains = scan(access, &question, [None, hash]).await?;
    }
    Ok(by_bundle(chains))
}

fn by_bundle(chains: BTreeMap<ChainName, Hashes>) -> ChainsByBundle {
    let mut all = ChainsByBundle::new();
    for (chain, bundles) in chains {
        for (bundle, found) in bundles {
            let mut hashes = [0; _];
            found.into_iter().flatten().for_each(|(place, hash)| hashes[usize::from(place)] = hash);
            all.entry(bundle).or_default().0.insert(chain.clone(), BlockHashes::pack(&hashes));
        }
    }
    all
}

/// By each block's place in its bundle. None once a block has had two: the bundle then holds both
/// forks on purpose, and is on neither.
type Hashes = BTreeMap<BundleId, Option<BTreeMap<u16, Fingerprint>>>;

async fn scan(
    access: &StoreAccess,
    ReadChains { files, columns, block_column, bundles, as_parents, marks_rows, required }: &ReadChains,
    name_and_hash: [Option<SourceColumn>; 2],
) -> anyhow::Result<BTreeMap<ChainName, Hashes>> {
    let (mut wanted, within) =
        (blocks::column(columns, block_column), BlockSet::from(bundles).hull());
    wanted.extend(name_and_hash.iter().flatten().cloned());
    let found = Arc::new(Found {
        mark: (*marks_rows && name_and_hash[1].is_none()).then_some(1),
        name_and_hash,
        as_parents: *as_parents,
        bundles: bundles.clone(),
        chains: Mutex::default(),
    });
    let read = |input: Input| {
        let (access, found) = (access.clone(), found.clone());
        let (wanted, block_column) = (wanted.clone(), block_column.clone());
        let is_required = required.overlaps(input.file.blocks);
        async move {
            let folder = of_folder(&input.file);
            let add = |batch: &RecordBatch, blocks: &[i64]| {
                found.add(batch, blocks, folder).map_err(|it| Problem::invalid(it.to_string()))
            };
            let scan = || blocks::scan(input.clone(), wanted.clone(), &block_column, within, add);
            if is_required {
                return Ok(scan().await?);
            }
            Ok(unless_unreadable(&access, &input, scan).await.map(drop)?)
        }
    };
    scanning(inputs(access, files.clone())?, || (), read).await?;
    Ok(take(&mut *found.chains.lock().expect("no holder panics")))
}

/// The text of one value. Bytes that are no text are a number.
fn name_in(value: &ArrayRef) -> Option<String> {
    if !value.data_type().is_binary() {
        return cast(value, &DataType::Utf8)
            .ok()?
            .as_string::<i32>()
            .iter()
            .next()?
            .map(Into::into);
    }
    let value = cast(value, &DataType::Binary).ok()?;
    let bytes = value.as_binary::<i32>().iter().next()??;
    let is_text = |it: &&str| {
        !it.contains(char::is_control) && (it.len() != 1 || it.contains(char::is_numeric))
    };
    let text = str::from_utf8(bytes).ok().map(|it| it.trim_end_matches('\0')).filter(is_text);
    Some(text.map_or_else(|| const_hex::encode_prefixed(bytes), Into::into))
}

pub(crate) struct Found {
    name_and_hash: [Option<SourceColumn>; 2],
    as_parents: bool,
    /// For rows without a hash.
    mark: Option<u64>,
    bundles: BundleSet,
    chains: Mutex<BTreeMap<ChainName, Hashes>>,
}

impl Found {
    /// For the blocks' own hashes and for their parents', as far as these `columns` have them.
    pub fn of_all(columns: &[SourceColumn]) -> [Option<Self>; 2] {
        [(false, are_shown_by(columns)), (true, link_in(columns).is_some())].map(
            |(as_parents, is_shown)| {
                is_shown.then(|| Self {
                    name_and_hash: name_and_hash(columns, as_parents),
                    as_parents,
                    mark: None,
                    bundles: BundleSet::covering([BlockRange { start: 0, end: u64::MAX }]),
                    chains: Mutex::default(),
                })
            },
        )
    }

    pub fn columns(&self) -> impl Iterator<Item = &SourceColumn> {
        self.name_and_hash.iter().flatten()
    }

    /// None if a block has two hashes, or the chains are too many.
    pub fn unless_forked(self) -> Option<ChainsByBundle> {
        let chains = self.chains.into_inner().expect("no holder panics");
        let is_plain = chains.len() <= MAX_CHAINS
            && chains.values().flat_map(Hashes::values).all(Option::is_some);
        is_plain.then(|| by_bundle(chains))
    }

    /// Rows that name no chain are of their `folder`'s.
    pub fn add(
        &self,
        batch: &RecordBatch,
        blocks: &[i64],
        folder: Option<&str>,
    ) -> Result<(), ArrowError> {
        let [names, hashes] = self.name_and_hash.each_ref().map(|column| match column {
            Some(column) => batch[&column.name].clone(),
            None => new_null_array(&DataType::Utf8View, blocks.len()),
        });
        let hashes = fingerprints(&hashes)?;
        for rows in partition(std::slice::from_ref(&names))?.ranges() {
            let name = name_in(&names.slice(rows.start, 1));
            let name = ChainName::new(name.as_deref().or(folder).unwrap_or_default());
            let rows = zip(&blocks[rows.clone()], &hashes[rows]).dedup().collect_vec();
            let mut chains = self.chains.lock().expect("no holder panics");
            if chains.len() > MAX_CHAINS {
                break;
            }
            let chain = chains.entry(name).or_default();
            rows.into_iter()
                .for_each(|(block, hash)| self.note(chain, *block as u64, hash.or(self.mark)));
        }
        Ok(())
    }

    fn note(&self, chain: &mut Hashes, block: u64, hash: Option<u64>) {
        let Some(block) = block.checked_sub(self.as_parents.into()) else { return };
        let bundle = BundleId::of_block(block);
        if !self.bundles.contains(bundle) {
            return;
        }
        let entry = chain.entry(bundle).or_insert(Some(BTreeMap::new()));
        if let (Some(hashes), Some(hash)) = (&mut *entry, hash.map(|it| (it as Fingerprint).max(1)))
            && *hashes.entry((block % BUNDLE_BLOCKS) as u16).or_insert(hash) != hash
        {
            *entry = None;
        }
    }
}
