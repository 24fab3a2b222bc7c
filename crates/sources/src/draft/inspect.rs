//! Learns one file's columns, rows and blocks, or names what is wrong with it.

use rebundle_columnar::{Footer, Input};
use rebundle_model::table::{NO_BLOCK_COLUMN, Origin, SourceFile};
use rebundle_model::{BlockRange, Problem};

use super::Found;
use crate::stores::read_problem;
use crate::{File, Survey, blocks, checksums, names};

/// Its blocks run from the lowest in the file to the highest. A local file has no bucket yet.
pub async fn inspect(
    found: Found,
    recorded: Option<SourceFile>,
    block_column: String,
    survey: Survey,
) -> anyhow::Result<File> {
    let Found { name, bucket, store, meta, projection, csv_digest } = found;
    let (key, etag) = (meta.location.to_string(), meta.e_tag.unwrap_or_default());
    // Errors name a file by its key, which for a local file is not how the user knows it.
    let naming = |problem: Problem| Problem {
        message: match problem.message.contains(&key) {
            true => problem.message.replace(&key, &name),
            false => format!("{name}: {}", problem.message),
        },
        hint: problem.hint.or(Some("fix the file or move it away; nothing was imported".into())),
        ..problem
    };
    let footer = Footer::read(&store, &key, meta.size, &etag).await;
    let footer = footer.and_then(|it| it.project(&key, projection.as_deref()));
    let footer = footer.map_err(read_problem).map_err(naming)?;
    let schema = blocks::check_column(footer.schema(), &block_column).map_err(naming)?;

    let is_local = bucket.is_none();
    let file = SourceFile {
        bucket: bucket.unwrap_or_default(),
        key: key.clone(),
        bytes: meta.size,
        rows: footer.rows(),
        footer_crc: Some(footer.crc()),
        etag,
        blocks: BlockRange { start: 0, end: 0 },
        // A snapshot is its files' manifest.
        origin: Origin {
            is_counted: projection.is_some(),
            projection,
            csv_digest,
            ..Origin::default()
        },
    };
    let mut input = Input { store, file };
    checksums::inherit(&mut input.file, recorded.as_ref());
    // A link may be named for its blocks, or the file that it leads to.
    let path =
        if names::parse(&name).is_none() && names::parse(&key).is_some() { &key } else { &name };
    // A local file is near, and its owner can still mend it, so all of it is decoded.
    let mut columns = rebundle_columnar::unify([(&*key, &*schema)]).map_err(naming)?;
    columns.retain(|column| is_local || column.name == block_column);
    let bounds = footer.block_bounds(&block_column).filter(|_| !is_local);
    let held = if block_column == NO_BLOCK_COLUMN {
        let decoded = blocks::scan(input.clone(), columns, &block_column, None, |_, _| Ok(()));
        if is_local { decoded.await.map(|()| None) } else { Ok(None) }
    } else {
        survey.add(path, input.clone(), bounds, columns, &block_column).await
    };
    input.file.blocks = held.map_err(naming)?.unwrap_or(input.file.blocks);
    input.file.origin.name = is_local.then(|| path.clone());
    // The catalog shares the files of the store between workers for this.
    if is_local {
        checksums::record(&mut input, &footer).await.map_err(naming)?;
    }
    Ok(File::examine(path.clone(), input, &footer, &block_column).await.map_err(naming)?)
}
