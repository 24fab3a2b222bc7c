//! Stands in for the files that workers have [examined](crate::examine), so that no check reads them again.

use std::collections::{BTreeMap, HashMap};
use std::sync::Arc;

use arrow::datatypes::{Schema, SchemaRef};
use futures::{StreamExt, future, stream};
use itertools::Itertools;
use object_store::ObjectStoreExt;
use object_store::path::Path;
use rebundle_columnar::{Content, Input};
use rebundle_model::Problem;
use rebundle_model::inspection::{FileFacts, FileId};
use rebundle_model::schema::SourceColumn;
use rebundle_model::table::SourceFile;
use xxhash_rust::xxh3::xxh3_64;

use crate::steps::FILES_AT_ONCE;
use crate::stores::footer;
use crate::{File, blocks};

const LOOKUPS_AT_ONCE: usize = 256;
/// Each at the place of its code.
const CONTENTS: [Content; 7] = {
    use Content::{Ambiguous, Bytes, HexText, Nulls, ShortHex, Unknown, Word};
    [Nulls, Unknown, ShortHex, HexText, Bytes, Ambiguous, Word]
};

pub(crate) fn code(content: Content) -> u8 {
    CONTENTS.iter().position(|it| *it == content).expect("each has a code") as u8
}

pub(crate) fn schema_digest(schema: &Schema) -> u64 {
    xxh3_64(format!("{:?}", schema.fields()).as_bytes())
}

/// It is equal for columns that give a file the same values.
pub fn read_as(columns: &[SourceColumn]) -> u64 {
    let each = columns.iter().map(|it| (&it.name, &it.ty, it.raw_bytes)).collect_vec();
    xxh3_64(&serde_json::to_vec(&each).expect("it has no map"))
}

#[derive(Clone)]
pub struct Examined {
    pub facts: Arc<FileFacts>,
    schema: SchemaRef,
    contents: Vec<Content>,
}

impl Examined {
    pub fn into_file(self, name: String, input: Input) -> File {
        let Self { facts, schema, contents } = self;
        File { name, input, schema: Some(schema), contents, facts: Some(facts) }
    }

    /// Its block column, unless that has been counted.
    pub fn column(&self) -> Result<Vec<SourceColumn>, Problem> {
        let (FileFacts { id, block_column, counts, .. }, schema) = (&*self.facts, &*self.schema);
        match counts {
            Some(_) => Ok(Vec::new()),
            None => {
                Ok(blocks::column(&rebundle_columnar::unify([(&*id[1], schema)])?, block_column))
            }
        }
    }

    /// Whether all that is listed of a `file` is true.
    pub fn bears_out(&self, file: &SourceFile) -> bool {
        let FileFacts { rows, footer_crc, chunk_crcs, .. } = &*self.facts;
        (file.rows, file.footer_crc, &file.origin.chunk_crcs)
            == (*rows, Some(*footer_crc), chunk_crcs)
    }
}

/// What is known of each of the `inputs`. It reads one footer for each schema.
pub(crate) async fn among(
    facts: Vec<FileFacts>,
    inputs: &[Input],
    block_column: &str,
) -> Vec<Option<Examined>> {
    let facts = facts.into_iter().filter(|it| it.block_column == block_column);
    let facts: HashMap<FileId, _> = facts.map(|it| (it.id.clone(), Arc::new(it))).collect();
    let of =
        |it: &Input| facts.get(&it.file.id()).filter(|its| its.bytes == it.file.bytes).cloned();
    let each = inputs.iter().map(|it| (!facts.is_empty()).then(|| of(it)).flatten()).collect_vec();
    let examples = each
        .iter()
        .zip(inputs)
        .filter_map(|(it, input)| Some((it.as_ref()?.schema, input.clone())));
    let read = |(digest, input): (u64, Input)| async move {
        Some((
            digest,
            blocks::check_column(footer(&input).await.ok()?.schema(), block_column).ok()?,
        ))
    };
    let reads = examples.unique_by(|it| it.0).map(read).collect_vec();
    let schemas = stream::iter(reads).buffer_unordered(FILES_AT_ONCE).filter_map(future::ready);
    let schemas: HashMap<_, _> = schemas.collect().await;
    let examined = |facts: Arc<FileFacts>| {
        let contents = facts.contents.iter().map(|it| CONTENTS.get(usize::from(*it)).copied());
        Some(Examined {
            schema: schemas.get(&facts.schema)?.clone(),
            contents: contents.collect::<Option<_>>()?,
            facts,
        })
    };
    each.into_iter().map(|it| it.and_then(examined)).collect()
}

/// Forgets those of the `inputs` that the store no longer shows as they were. Facts may be days old.
pub(crate) async fn confirm(
    inputs: &[Input],
    known: Vec<Option<Examined>>,
) -> Vec<Option<Examined>> {
    let look = |(Input { store, file }, known): (Input, Option<Examined>)| async move {
        let known = known.filter(|it| it.bears_out(&file))?;
        let found = store.head(&Path::parse(&file.key).ok()?).await.ok()?;
        (found.size == file.bytes && found.e_tag == Some(file.etag)).then_some(known)
    };
    let looks = inputs.iter().cloned().zip(known).map(look).enumerate();
    let looks = looks.map(|(at, look)| future::join(future::ready(at), look)).collect_vec();
    // A late answer must not keep later looks from starting.
    let found = stream::iter(looks).buffer_unordered(LOOKUPS_AT_ONCE);
    found.collect::<BTreeMap<_, _>>().await.into_values().collect()
}

#[cfg(test)]
mod tests {
    #[test]
    fn each_content_is_at_the_place_of_its_code() {
        assert!(super::CONTENTS.iter().enumerate().all(|(at, it)| *it as usize == at));
    }
}
