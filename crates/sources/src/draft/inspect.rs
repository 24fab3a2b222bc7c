//! Learns one file's columns, rows and blocks, or names what is wrong with it.

use rebundle_model::Problem;
use rebundle_model::inspection::FileFacts;
use rebundle_model::table::{NO_BLOCK_COLUMN, SourceFile};

use super::Found;
use crate::known::Examined;
use crate::stores::footer;
use crate::{File, Survey, blocks, checksums, names};

/// The order of a smaller file is not recorded, since few pieces of a hot bundle would read it.
const LEAST_SHUFFLED_BYTES: u64 = 128 << 20;

/// Its blocks run from the lowest in the file to the highest. A local file has no bucket yet.
pub async fn inspect(
    found: Found,
    recorded: Option<SourceFile>,
    block_column: String,
    survey: Survey,
) -> anyhow::Result<File> {
    inspect_unless(None, found, recorded, block_column, survey).await
}

/// It reads nothing that a worker has `examined`.
pub(super) async fn inspect_unless(
    examined: Option<Examined>,
    found: Found,
    recorded: Option<SourceFile>,
    block_column: String,
    survey: Survey,
) -> anyhow::Result<File> {
    let (mut input, Found { name, bucket, .. }) = (found.input(), found);
    let (key, is_local) = (input.file.key.clone(), bucket.is_none());
    // Errors name a file by its key, which for a local file is not how the user knows it.
    let naming = |problem: Problem| Problem {
        message: match problem.message.contains(&key) {
            true => problem.message.replace(&key, &name),
            false => format!("{name}: {}", problem.message),
        },
        hint: problem.hint.or(Some("fix the file or move it away; nothing was imported".into())),
        ..problem
    };
    // A link may be named for its blocks, or the file that it leads to.
    let path =
        if names::parse(&name).is_none() && names::parse(&key).is_some() { &key } else { &name };
    let origin = &mut input.file.origin;
    // A snapshot is its files' manifest.
    (origin.name, origin.is_counted) =
        (is_local.then(|| path.clone()), origin.projection.is_some());
    let is_large = input.file.bytes >= LEAST_SHUFFLED_BYTES;
    if let Some(examined) = examined {
        let FileFacts { rows, footer_crc, chunk_crcs, stated, held, counts, .. } = &*examined.facts;
        (input.file.rows, input.file.footer_crc) = (*rows, Some(*footer_crc));
        input.file.origin.is_shuffled = is_large && examined.facts.is_shuffled;
        if is_local {
            input.file.origin.chunk_crcs.clone_from(chunk_crcs);
        }
        let (known, column) =
            ((if is_local { *held } else { *stated }, counts.as_ref()), examined.column());
        let held =
            survey.add(path, input.clone(), known, column.map_err(naming)?, &block_column).await;
        input.file.blocks = held.map_err(naming)?.unwrap_or(input.file.blocks);
        return Ok(examined.into_file(path.clone(), input));
    }
    let footer = footer(&input).await.map_err(naming)?;
    let schema = blocks::check_column(footer.schema(), &block_column).map_err(naming)?;
    (input.file.rows, input.file.footer_crc) = (footer.rows(), Some(footer.crc()));
    input.file.origin.is_shuffled = is_large && footer.shuffles_blocks(&block_column);
    checksums::inherit(&mut input.file, recorded.as_ref());
    // A local file is near, and its owner can still mend it, so all of it is decoded.
    let mut columns = rebundle_columnar::unify([(&*key, &*schema)]).map_err(naming)?;
    columns.retain(|column| is_local || column.name == block_column);
    let bounds = footer.block_bounds(&block_column).filter(|_| !is_local);
    let held = if block_column == NO_BLOCK_COLUMN {
        let decoded = blocks::scan(input.clone(), columns, &block_column, None, |_, _| Ok(()));
        if is_local { decoded.await.map(|()| None) } else { Ok(None) }
    } else {
        survey.add(path, input.clone(), (bounds, None), columns, &block_column).await
    };
    input.file.blocks = held.map_err(naming)?.unwrap_or(input.file.blocks);
    // The catalog shares the files of the store between workers for this.
    if is_local {
        checksums::record(&mut input, &footer).await.map_err(naming)?;
    }
    Ok(File::examine(path.clone(), input, &footer, &block_column).await.map_err(naming)?)
}
