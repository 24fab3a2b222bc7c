//! The hashes that one file gives its blocks, by which a follower tells the next file from a reorg's.

use std::collections::BTreeMap;
use std::iter::zip;

use itertools::Itertools;
use rebundle_columnar::{Footer, Input};
use rebundle_model::chains::Fingerprint;
use rebundle_model::table::SourceFile;
use rebundle_model::{BlockRange, Problem, ProblemKind};

use crate::block_hashes::fingerprints;
use crate::blocks;
use crate::columns::block_hash;
use crate::draft::Found;
use crate::stores::read_problem;

/// None if it has no footer, as while it is being written.
pub async fn read(
    found: &Found,
    block_column: &str,
) -> Result<Option<BTreeMap<u64, Fingerprint>>, Problem> {
    let Found { name, store, meta, .. } = found;
    let (key, etag) = (meta.location.to_string(), meta.e_tag.clone().unwrap_or_default());
    let footer = match Footer::read(store, &key, meta.size, &etag).await.map_err(read_problem) {
        Err(problem) if problem.kind == ProblemKind::Unavailable => return Err(problem),
        Err(_) => return Ok(None),
        Ok(footer) => footer,
    };
    let naming =
        |problem: Problem| Problem { message: format!("{name}: {}", problem.message), ..problem };
    let schema = blocks::check_column(footer.schema(), block_column).map_err(naming)?;
    let columns = rebundle_columnar::unify([(&*key, &*schema)]).map_err(naming)?;
    let hash = block_hash(&columns).ok_or_else(|| {
        Problem::invalid(format!("{name} has no block hashes, without which no reorg can be seen"))
            .hint("export `block_hash` too, or import with `--append` in a job of your own")
    })?;
    let (rows, footer_crc, blocks) =
        (footer.rows(), Some(footer.crc()), BlockRange { start: 0, end: 0 });
    let (bucket, origin) = Default::default();
    let file = SourceFile { bucket, key, bytes: meta.size, rows, footer_crc, etag, blocks, origin };
    let (mut wanted, mut all) = (blocks::column(&columns, block_column), BTreeMap::new());
    wanted.push(hash.clone());
    let add = |batch: &arrow::array::RecordBatch, blocks: &[i64]| {
        let hashes =
            fingerprints(&batch[&hash.name]).map_err(|it| Problem::invalid(it.to_string()))?;
        for (block, hash) in zip(blocks, hashes).dedup() {
            let Some(hash) = hash.map(|it| (it as Fingerprint).max(1)) else { continue };
            if *all.entry(*block as u64).or_insert(hash) != hash {
                return Err(Problem::invalid(format!("it gives block {block} two hashes"))
                    .hint("a followed file has one fork of one chain; move it away"));
            }
        }
        Ok(())
    };
    blocks::scan(Input { store: store.clone(), file }, wanted, block_column, None, add)
        .await
        .map_err(naming)?;
    if rows > 0 && all.is_empty() {
        return Err(Problem::invalid(format!("{name} has only empty block hashes"))
            .hint("extract it again"));
    }
    Ok(Some(all))
}
