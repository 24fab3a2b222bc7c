//! Learns one file's columns, rows and blocks, or names what is wrong with it.

use arrow::datatypes::{FieldRef, SchemaRef};
use rebundle_columnar::{Content, Footer, Input};
use rebundle_model::table::SourceFile;
use rebundle_model::{BlockRange, Problem};
use rebundle_sources::{File, blocks};

use super::census::Census;
use super::coverage::Claim;
use super::find::Found;
use super::names::{self, Named};
use crate::stores::read_problem;

pub struct Inspected {
    pub name: String,
    pub is_local: bool,
    pub schema: SchemaRef,
    /// For each of its columns.
    contents: Vec<Content>,
    /// Its blocks run from the lowest in the file to the highest.
    pub input: Input,
    /// What the name says, if the rows agree.
    pub named: Option<Named>,
    /// The blocks that the file stands for, with rows or not.
    pub claims: Vec<Claim>,
}

impl Inspected {
    pub fn contents(&self) -> impl Iterator<Item = (&FieldRef, Content)> {
        self.schema.fields().iter().zip(self.contents.iter().copied())
    }

    pub fn file(&self) -> File {
        let (name, input) = (self.name.clone(), self.input.clone());
        File { name, input, schema: Some(self.schema.clone()) }
    }
}

pub async fn inspect(found: Found, block_column: String) -> anyhow::Result<Inspected> {
    let Found { name, bucket, store, meta } = found;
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
    let footer = footer.map_err(read_problem).map_err(naming)?;
    let schema = footer.schema().clone();
    blocks::check_column(&schema, &block_column).map_err(naming)?;

    let is_local = bucket.is_none();
    let file = SourceFile {
        bucket: bucket.unwrap_or_default(),
        key: key.clone(),
        bytes: meta.size,
        rows: footer.rows(),
        footer_crc: Some(footer.crc()),
        etag,
        blocks: BlockRange { start: 0, end: 0 },
    };
    let mut input = Input { store, file };
    let named = names::parse(&name).or_else(|| names::parse(&key));
    let (held, (claims, named)) = match (named, footer.block_bounds(&block_column)) {
        (Some(named @ Named { blocks, .. }), Some(held))
            if !is_local && blocks.start <= held.start && held.end <= blocks.end =>
        {
            (Some(held), (vec![Claim::named(named)], Some(named)))
        }
        // A local file is about to be read whole anyway, so damage inside it is found now.
        _ => {
            let census = census(&input, &schema, &block_column, is_local).await.map_err(naming)?;
            (census.bounds(), census.claims(named))
        }
    };
    input.file.blocks = held.unwrap_or(input.file.blocks);
    let contents = schema.fields().iter().map(|field| footer.content(field.name())).collect();
    Ok(Inspected { name, is_local, schema, contents, input, named, claims })
}

async fn census(
    input: &Input,
    schema: &SchemaRef,
    block_column: &str,
    every_column: bool,
) -> Result<Census, Problem> {
    let mut columns = rebundle_columnar::unify([(&*input.file.key, &**schema)])?;
    columns.retain(|column| every_column || column.name == block_column);
    let mut census = Census::default();
    blocks::scan(input.clone(), columns, block_column, None, |_, blocks| census.add(blocks))
        .await?;
    Ok(census)
}
