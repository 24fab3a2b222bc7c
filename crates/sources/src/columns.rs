//! Tells a column that was added or dropped, which reads as null elsewhere, from one that some
//! files spell differently, whose values would go missing under each of its names.

use std::collections::BTreeMap;
use std::sync::{Arc, LazyLock};

use arrow::datatypes::{DataType, Field, FieldRef, Fields, Schema, SchemaRef};
use itertools::Itertools;
use rebundle_model::Problem;
use rebundle_model::api::tables::Import;
use rebundle_model::schema::{Columns, SourceColumn};
use regex::Regex;
use xxhash_rust::xxh3::xxh3_64;

use crate::File;

/// How a message names the files that a version keeps.
const EARLIER: &str = "the files imported earlier";
/// Files of more shapes than this are not one dataset, and would take long to compare.
const MAX_SHAPES: usize = 1000;

/// Each column and nested field, by its path.
type Shape = BTreeMap<String, DataType>;

/// A name without its case and punctuation.
pub(crate) fn plain(name: &str) -> String {
    plain_chars(name).collect()
}

fn plain_chars(name: &str) -> impl Iterator<Item = char> {
    name.chars().filter(|char| char.is_alphanumeric()).flat_map(char::to_lowercase)
}

/// With its block, each of these names a log.
pub(crate) const LOG_INDEX: [&str; 4] = ["logindex", "logidx", "evtindex", "eventindex"];
pub(crate) const CHAIN: [&str; 5] =
    ["chainid", "chain", "blockchain", "network", "metanetworkname"];
const BLOCK_HASH: [&str; 2] = ["blockhash", "evtblockhash"];
const PARENT_HASH: [&str; 3] = ["parenthash", "blockparenthash", "parentblockhash"];
/// A call's place in its transaction.
pub(crate) const TRACE: [&str; 2] = ["traceaddress", "calltraceaddress"];

/// The column that has the first of these [`plain`] names that any has.
pub(crate) fn first_of(columns: &[SourceColumn], names: &[&str]) -> Option<SourceColumn> {
    let named = |name: &&str| columns.iter().find(|it| plain_chars(&it.name).eq(name.chars()));
    names.iter().find_map(named).cloned()
}

/// Whether these are the columns of logs that nothing has decoded, which have one row for each log.
pub(crate) fn are_raw_logs(columns: &[SourceColumn]) -> bool {
    [&LOG_INDEX[..], &["topic0", "topics"], &["data"]]
        .iter()
        .all(|it| first_of(columns, it).is_some())
}

/// Whether each row is a block. A table of uncles has their hashes where this has its own.
pub(crate) fn are_blocks(columns: &[SourceColumn]) -> bool {
    let uncle = ["uncleindex", "uncleposition", "nephewhash", "nephewnumber"];
    first_of(columns, &["parenthash"]).is_some() && first_of(columns, &uncle).is_none()
}

pub(crate) fn parent_hash(columns: &[SourceColumn]) -> Option<SourceColumn> {
    first_of(columns, &PARENT_HASH)
}

/// The column with the hash of each row's block.
pub(crate) fn block_hash(columns: &[SourceColumn]) -> Option<SourceColumn> {
    let own = || first_of(columns, &["hash"]).filter(|_| are_blocks(columns));
    first_of(columns, &BLOCK_HASH).or_else(own)
}

/// Whether a column has a block's hash or its parent's, which describes no extraction, whatever is declared.
pub fn names_a_fork(name: &str) -> bool {
    let name = plain(name);
    name == "hash" || BLOCK_HASH.contains(&&*name) || PARENT_HASH.contains(&&*name)
}

/// The chain of a file that has it in a folder's name, as in `chain=base/`.
pub fn chain_in(path: &str) -> Option<&str> {
    let mut partitions = path.split('/').filter_map(|folder| folder.split_once('='));
    let (_, chain) = partitions.find(|(key, _)| CHAIN.contains(&&*plain(key)))?;
    Some(chain)
}

/// Stands for [`chain_in`].
pub(crate) fn chain_number(path: &str) -> Option<u64> {
    chain_in(path).map(|chain| xxh3_64(chain.as_bytes()))
}

/// Whether a column describes an extraction, and so differs between two of the same rows.
pub(crate) fn is_stamp(name: &str) -> bool {
    static STAMP: LazyLock<Regex> = LazyLock::new(|| {
        let words =
            "extract|ingest|export|fetch|sync|insert|updat|scrap|loaded|load_|etl|batch_id|run_id";
        let loaders = "_|airbyte|ab_|dlt_|fivetran|gs_|hoodie|peerdb|sdc_|partition|file|version$";
        let files = "modified|file_?name|source_file";
        Regex::new(&format!("(?i)^_({loaders})|_at$|(^|_)({words})|{files}")).expect("it is valid")
    });
    STAMP.is_match(name)
}

/// This guess may refuse or advise. Only `declare --stamps` permits.
pub fn may_be_stamp(column: &SourceColumn) -> bool {
    is_stamp(&column.name) || is_temporal(column)
}

fn is_temporal(column: &SourceColumn) -> bool {
    column.ty.parse().is_ok_and(|it: DataType| it.is_temporal())
}

/// Warehouses write their integers as decimals.
pub(crate) fn is_whole(ty: &DataType) -> bool {
    ty.is_integer() || matches!(ty, DataType::Decimal128(_, 0))
}

pub fn find<'a>(columns: &'a [SourceColumn], name: &str) -> Option<&'a SourceColumn> {
    columns.iter().find(|column| column.name == name)
}

/// The columns of a source once files with the `added` ones are appended.
pub fn merge(
    earlier: &[SourceColumn],
    added: &[SourceColumn],
) -> Result<Vec<SourceColumn>, Problem> {
    // New values may be the first to show what a column holds.
    let (before, after) = (schema(earlier)?, schema(added)?);
    let shown = |(column, field): (&SourceColumn, &FieldRef)| match after
        .column_with_name(&column.name)
    {
        Some((place, new)) if !column.raw_bytes && reads_as(field.data_type(), new.data_type()) => {
            added[place].clone()
        }
        Some(_) | None => column.clone(),
    };
    let earlier = &earlier.iter().zip(before.fields()).map(shown).collect_vec();
    let schemas = [(EARLIER, &*schema(earlier)?), ("the new files", &*after)];
    let mut merged = rebundle_columnar::unify(schemas)?;
    // A type that is not Arrow's says how the bytes are read, which all files must agree on.
    for marked in earlier.iter().chain(added).filter(|it| it.ty.parse::<DataType>().is_err()) {
        let SourceColumn { name, ty, .. } = marked;
        if earlier.iter().chain(added).any(|it| it.name == *name && it.ty != *ty) {
            return Err(Problem::invalid(format!("`{name}` is {ty} in only some of the files"))
                .hint("append files with the options that the source was imported with"));
        }
        merged.iter_mut().filter(|it| it.name == *name).for_each(|it| it.ty.clone_from(ty));
    }
    for column in &mut merged {
        column.raw_bytes =
            earlier.iter().chain(added).any(|it| it.name == column.name && it.raw_bytes);
        column.csv_type = [added, earlier].iter().find_map(|it| find(it, &column.name)?.csv_type);
    }
    Ok(merged)
}

/// Whether `declared` has each column of `file`, with a type that holds its values.
pub(crate) fn hold(declared: &Schema, file: &Schema) -> bool {
    file.fields().iter().all(|field| {
        let Ok(known) = declared.field_with_name(field.name()) else { return false };
        let field =
            &Field::new(field.name(), as_declared(field.data_type(), known.data_type()), true);
        let [known_alone, alone] = [known, field].map(|field| Schema::new([field.clone().into()]));
        let unified = |other| rebundle_columnar::unify([("", &known_alone), ("", other)]);
        reads_as(field.data_type(), known.data_type())
            || trades_digits_for_places(field.data_type(), known.data_type())
            || unified(&alone).is_ok_and(|wider| Ok(wider) == unified(&known_alone))
    })
}

/// Whether a decimal is read with more places and fewer digits before them, so that only its values
/// show whether it fits.
pub(crate) fn trades_digits_for_places(stored: &DataType, declared: &DataType) -> bool {
    let whole = |precision: u8, scale: i8| i16::from(precision) - i16::from(scale);
    matches!((stored, declared), (&DataType::Decimal128(p, s), &DataType::Decimal128(q, t))
        if s < t && whole(p, s) > whole(q, t))
}

/// The type of a file's values in a table that has promoted them, or has given its times a zone. It is
/// the `stored` type wherever the `declared` one would not hold them.
pub(crate) fn as_declared(stored: &DataType, declared: &DataType) -> DataType {
    use DataType::*;
    let inner = |ours: &FieldRef, theirs: &FieldRef| {
        let ty = as_declared(ours.data_type(), theirs.data_type());
        Arc::new(Field::clone(ours).with_data_type(ty))
    };
    match (stored, declared) {
        (Timestamp(unit, _), Timestamp(least, zone)) => Timestamp(*unit.max(least), zone.clone()),
        (List(ours) | LargeList(ours), List(theirs)) => List(inner(ours, theirs)),
        (Struct(ours), Struct(theirs)) => Struct(fields_as_declared(ours, theirs)),
        (Map(ours, _), Map(theirs, _))
            if let (Struct(ours), Struct(theirs)) = (ours.data_type(), theirs.data_type()) =>
        {
            let parts: Fields = ours.iter().zip(theirs).map(|(a, b)| inner(a, b)).collect();
            Map(Arc::new(Field::new_struct("entries", parts, false)), false)
        }
        _ => {
            let [ours, theirs] =
                [stored, declared].map(|it| Schema::new(vec![Field::new("", it.clone(), true)]));
            let unified = |other| rebundle_columnar::unify([("", &theirs), ("", other)]);
            let is_held = *stored != UInt64 && unified(&ours) == unified(&theirs);
            if is_held { declared } else { stored }.clone()
        }
    }
}

/// In the `declared` order, and with those that the file lacks.
pub(crate) fn fields_as_declared(stored: &Fields, declared: &Fields) -> Fields {
    let own = |theirs: &FieldRef| {
        let ours = stored.find(theirs.name()).map_or(&DataType::Null, |(_, it)| it.data_type());
        Arc::new(Field::new(theirs.name(), as_declared(ours, theirs.data_type()), true))
    };
    let others = stored.iter().filter(|it| declared.find(it.name()).is_none());
    declared.iter().map(own).chain(others.cloned()).collect()
}

/// Whether a column may mean something else than its type says: text for bytes, bytes for a decimal.
pub(crate) fn reads_as(stored: &DataType, declared: &DataType) -> bool {
    let is_text = |text: &DataType, bytes: &DataType| text.is_string() && bytes.is_binary();
    match (declared, stored) {
        (DataType::List(text), DataType::List(bytes)) => {
            is_text(text.data_type(), bytes.data_type())
        }
        (DataType::BinaryView, DataType::Decimal256(_, 0)) => true,
        _ => is_text(declared, stored),
    }
}

pub(crate) fn schema(columns: &[SourceColumn]) -> Result<SchemaRef, Problem> {
    rebundle_columnar::scan_schema(&Columns::Imported(columns.to_vec()))
}

/// Refuses two columns that no file has both of, if their names or their types are alike.
pub(crate) fn refuse_renamed(files: &[File], previous: Option<&Import>) -> Result<(), Problem> {
    let mut shapes = Vec::new();
    if let Some(previous) = previous.filter(|_| files.iter().any(|file| file.schema.is_none())) {
        shapes.push((EARLIER, shape(&*schema(&previous.columns)?)));
    }
    let new = files.iter().filter_map(|file| Some((&*file.name, file.schema.as_ref()?)));
    for (name, columns) in new.unique_by(|(_, schema)| schema.fields()) {
        shapes.push((name, shape(&*schema(&rebundle_columnar::unify([(name, &**columns)])?)?)));
        if shapes.len() > MAX_SHAPES {
            let message = format!("the files have over {MAX_SHAPES} different sets of columns");
            return Err(Problem::invalid(message).hint("choose one dataset with `--only`"));
        }
    }
    // For each column, which shapes have it, and its type in the first.
    let mut holders: BTreeMap<&str, (Vec<usize>, &DataType)> = BTreeMap::new();
    for (place, (_, shape)) in shapes.iter().enumerate() {
        for (path, ty) in shape {
            holders.entry(path).or_insert((Vec::new(), ty)).0.push(place);
        }
    }
    holders.retain(|_, (places, _)| places.len() < shapes.len());
    let apart =
        holders.iter().array_combinations().map(|[a, b]| (a, b)).filter(
            |((_, (a, _)), (_, (b, _)))| a.iter().all(|place| b.binary_search(place).is_err()),
        );
    let alike = |a: &DataType, b: &DataType| a == b || a.is_integer() && b.is_integer();
    let renamed = (apart.clone().find(|((a, _), (b, _))| plain(a) == plain(b)))
        .or_else(|| apart.clone().find(|((_, (_, a)), (_, (_, b)))| alike(a, b)));
    let Some(((a, (with_a, _)), (b, (with_b, _)))) = renamed else { return Ok(()) };
    let (with_a, with_b) = (shapes[with_a[0]].0, shapes[with_b[0]].0);
    let message = format!(
        "a column seems to be spelt in two ways: `{a}` in {with_a}, but `{b}` in {with_b}. Each \
         would read as null in the other files"
    );
    Err(Problem::invalid(message).hint(
        "rename one, or import different datasets one at a time with `--only`; if they are two \
         columns, pass `--allow-missing-columns`",
    ))
}

/// Refuses a file that lacks one of the source's columns, while its folder gives that column's value.
pub(crate) fn refuse_partition_keys(
    files: &[File],
    columns: &[SourceColumn],
) -> Result<(), Problem> {
    for File { name, schema, .. } in files {
        let Some(schema) = schema else { continue };
        let keys = name.rsplit('/').skip(1).filter_map(|folder| Some(folder.split_once('=')?.0));
        let mut shared = keys.filter(|key| find(columns, key).is_some());
        if let Some(key) = shared.find(|key| schema.column_with_name(key).is_none()) {
            let message = format!(
                "{name} has `{key}` only in its folder's name, and other files have it as a \
                 column. It would read as null there"
            );
            return Err(Problem::invalid(message)
                .hint("export it with that column, or pass `--allow-missing-columns`"));
        }
    }
    Ok(())
}

fn shape(schema: &Schema) -> Shape {
    fn add_fields(shape: &mut Shape, prefix: &str, fields: &Fields) {
        for field in fields {
            let path = format!("{prefix}{}", field.name());
            add_inner(shape, &path, field.data_type());
            shape.insert(path, field.data_type().clone());
        }
    }
    fn add_inner(shape: &mut Shape, path: &str, ty: &DataType) {
        match ty {
            DataType::List(inner) | DataType::Map(inner, _) => {
                add_inner(shape, path, inner.data_type());
            }
            DataType::Struct(fields) => add_fields(shape, &format!("{path}."), fields),
            _ => {}
        }
    }
    let mut shape = Shape::new();
    add_fields(&mut shape, "", schema.fields());
    shape
}
