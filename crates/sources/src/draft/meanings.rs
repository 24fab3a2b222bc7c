//! Decides what columns hold where the files' types do not say, as in ClickHouse's.

use std::collections::{BTreeMap, HashMap, HashSet};
use std::sync::Arc;

use arrow::array::AsArray;
use arrow::datatypes::{DataType, Field, FieldRef, Fields, Schema};
use itertools::Itertools;
use rebundle_columnar::{Content, Footer, LITTLE_ENDIAN, Scan, ScanOptions, WORD};
use rebundle_model::api::drafts::DraftOptions;
use rebundle_model::api::tables::Import;
use rebundle_model::schema::{Columns, SourceColumn};
use rebundle_model::table::NO_BLOCK_COLUMN;
use rebundle_model::table::{Projection, SourceFile};
use rebundle_model::{Problem, ProblemKind};

use crate::columns::{self, as_declared, fields_as_declared, find, merge};
use crate::stores::{Buckets, inputs, read_problem};
use crate::{File, guessed_types, outline, with_bytes};

/// The columns of the `new` files and the `kept` ones. Each means what the options say, or else
/// what it did in the `previous` version, or else what its values show.
pub async fn columns(
    (new, kept): (&[&File], &[File]),
    previous: Option<&Import>,
    options: &DraftOptions,
) -> Result<Vec<SourceColumn>, Problem> {
    let DraftOptions { little_endian, raw_bytes, flags, .. } = options;
    let before = &previous.map(|previous| renamed(previous, new, options)).unwrap_or_default()[..];
    let earlier = if flags.append { before } else { &[] };
    let new = &guessed_types::without(new, earlier)?;
    let mut found = BTreeMap::<&String, (Content, &DataType)>::new();
    for (field, content) in new.iter().flat_map(|file| file.contents()) {
        let (most, ty) = found.entry(field.name()).or_insert((content, field.data_type()));
        *most = content.max(*most);
        // Where only some files label their text, it is the others that need a decision.
        if ty.is_null() || as_text(field.data_type()).is_some() {
            *ty = field.data_type();
        }
    }
    let mut named = little_endian.iter().chain(raw_bytes);
    if let Some(unknown) = named.find(|name| !new.is_empty() && !found.contains_key(name)) {
        let problem = Problem::invalid(format!("the files have no column `{unknown}`"));
        return Err(problem.suggest(unknown, found.into_keys().cloned()));
    }
    if let Some(name) = little_endian.iter().find(|name| raw_bytes.contains(name)) {
        let message = format!("`{name}` is named by both `--little-endian` and `--raw-bytes`");
        return Err(Problem::invalid(message));
    }

    // Files that share nothing with the last ones may have been converted since.
    let old: HashSet<_> = previous.iter().flat_map(|it| &it.listing.files).map(outline).collect();
    let goes_on = flags.append || new.iter().any(|file| old.contains(&outline(&file.input.file)));
    let (mut marks, mut retyped) = (BTreeMap::new(), BTreeMap::new());
    for (name, (content, ty)) in found {
        let was = |ty: &str| find(before, name).is_some_and(|column| column.ty == ty);
        let was_raw = find(before, name).is_some_and(|column| column.raw_bytes);
        let is_decimal = matches!(ty, DataType::Decimal256(_, 0));
        let identity = find(before, name).and_then(|it| it.identity.as_ref());
        let goes_on = goes_on || identity.is_some() && identity == options.identities.get(name);
        let is_still_backward = was(LITTLE_ENDIAN)
            && !raw_bytes.contains(name)
            && (ty.is_binary() || ty.is_null())
            && (goes_on || content == Content::Ambiguous);
        let mark = if little_endian.contains(name) || is_still_backward {
            Some(LITTLE_ENDIAN)
        } else {
            (is_decimal && (raw_bytes.contains(name) || was(WORD))).then_some(WORD)
        };
        if mark.is_some() || raw_bytes.contains(name) || was_raw {
            marks.insert(name, mark);
            retyped.extend((mark == Some(WORD)).then_some((name, DataType::BinaryView)));
        } else if let Some(text) = as_text(ty) {
            let is_text = match (content, find(earlier, name)) {
                (Content::Bytes | Content::Ambiguous | Content::Word, _) => false,
                (_, Some(column)) if column.ty == text.to_string() => true,
                (Content::Nulls | Content::Unknown, _) => {
                    let mut fields = new.iter().flat_map(|file| file.contents());
                    was(&text.to_string())
                        || fields.any(|(it, _)| it.name() == name && it.data_type().is_string())
                }
                (Content::ShortHex | Content::HexText, None) => true,
                (Content::ShortHex | Content::HexText, Some(_)) => {
                    with_bytes(kept, name).await?.is_none()
                }
            };
            retyped.extend(is_text.then_some((name, text)));
        }
    }

    let retype = |field: &FieldRef| match retyped.get(field.name()) {
        Some(ty) if as_text(field.data_type()).is_some() || ty.is_binary() => {
            Arc::new(field.as_ref().clone().with_data_type(ty.clone()))
        }
        Some(_) | None => field.clone(),
    };
    let declared = rebundle_columnar::scan_schema(&Columns::Target(options.schema.clone()))?;
    let promote = |field: FieldRef| match declared.field_with_name(field.name()) {
        Ok(it) => {
            Field::new(it.name(), as_declared(field.data_type(), it.data_type()), true).into()
        }
        Err(_) => field,
    };
    let schema = |file: &File| {
        Schema::new(file.contents().map(|it| promote(retype(it.0))).collect::<Fields>())
    };
    let schemas = new.iter().map(|it| schema(it)).collect_vec();
    let mut added = rebundle_columnar::unify(new.iter().map(|file| &*file.name).zip(&schemas))?;
    if !options.schema.is_empty() {
        let fields = fields_as_declared(columns::schema(&added)?.fields(), declared.fields());
        added = rebundle_columnar::unify([("the table", &Schema::new(fields))])?;
    }
    for column in &mut added {
        match marks.get(&column.name) {
            Some(Some(mark)) => column.ty = (*mark).into(),
            Some(None) => column.raw_bytes = true,
            None => {}
        }
    }
    let files = || Ok(kept.iter().map(|it| it.input.clone()).collect());
    let earlier = guessed_types::overruled_if_null(earlier, &added, files).await?;
    let mut merged = merge(&earlier, &added)?;
    let block_column = options.block_column.as_ref().or(previous.map(|it| &it.block_column));
    if block_column.is_some_and(|it| it == NO_BLOCK_COLUMN) {
        // No run could return a column without a type.
        let untyped = merged.iter_mut().filter(|it| it.ty == DataType::Null.to_string());
        untyped.for_each(|it| it.ty = DataType::Utf8View.to_string());
    }
    for column in merged.iter_mut().filter(|it| marks.contains_key(&it.name)) {
        column.identity = options.identities.get(&column.name).cloned();
    }
    Ok(merged)
}

/// Takes the type from each column of a lookup that is text only because no file has given it one.
pub async fn forget_unshown_types(
    access: &dyn Buckets,
    lookup: &mut Import,
) -> Result<(), Problem> {
    let files = inputs(access, lookup.listing.files.clone())?;
    let may_be =
        |it: &&mut SourceColumn| files.is_empty() || it.ty == DataType::Utf8View.to_string();
    let mut unshown = lookup.columns.iter_mut().filter(may_be).collect_vec();
    for rebundle_columnar::Input { store, file } in &files {
        if unshown.is_empty() {
            break;
        }
        let footer = Footer::read(store, &file.key, file.bytes, &file.etag).await;
        let footer = footer.and_then(|it| it.project(&file.key, file.origin.projection.as_deref()));
        let schema = match footer.map_err(read_problem) {
            Ok(footer) => footer.schema().clone(),
            Err(problem) if problem.kind == ProblemKind::Unavailable => return Err(problem),
            // A file that is lost may have had values, and must not stop the import that replaces it.
            Err(_) => return Ok(()),
        };
        let is_typed =
            |name: &str| schema.field_with_name(name).is_ok_and(|it| !it.data_type().is_null());
        unshown.retain(|it| !is_typed(&it.name));
    }
    unshown
        .into_iter()
        .for_each(|it| *it = SourceColumn::new(&it.name, DataType::Null.to_string()));
    Ok(())
}

/// Shows each text in a `column` of these `files` to `see`. False if one of them is lost.
pub async fn read_texts(
    access: &dyn Buckets,
    files: &[SourceFile],
    column: &str,
    mut see: impl FnMut(&str),
) -> Result<bool, Problem> {
    let schema = Arc::new(Schema::new(vec![Field::new(column, DataType::Utf8View, true)]));
    let mut scan = Scan::start(inputs(access, files.to_vec())?, ScanOptions::new(schema));
    loop {
        match scan.next().await.map_err(read_problem) {
            Ok(None) => return Ok(true),
            Ok(Some(it)) => it.batch[column].as_string_view().iter().flatten().for_each(&mut see),
            Err(problem) if problem.kind == ProblemKind::Unavailable => return Err(problem),
            Err(_) => return Ok(false),
        }
    }
}

/// The `previous` columns, under the names that the `new` files of their snapshot now give them.
fn renamed(previous: &Import, new: &[&File], options: &DraftOptions) -> Vec<SourceColumn> {
    fn projected(file: &SourceFile) -> Option<((u64, u32), &Projection)> {
        Some(((file.bytes, file.footer_crc?), file.origin.projection.as_deref()?))
    }
    let old: HashMap<_, _> = previous.listing.files.iter().filter_map(projected).collect();
    let mut names = HashMap::new();
    for (file, now) in new.iter().filter_map(|it| projected(&it.input.file)) {
        let Some(then) = old.get(&file) else { continue };
        for stored in then.names.keys().chain(now.names.keys()) {
            let [was, is] =
                [*then, now].map(|it| it.names.get(stored).map_or(Some(stored), Option::as_ref));
            names.extend(was.map(|was| (was, is)));
        }
    }
    let column = |it: &SourceColumn| {
        let same = options.identities.iter().find(|(_, id)| it.identity.as_ref() == Some(id));
        let by_files = names.get(&it.name).copied().unwrap_or(Some(&it.name));
        let name = same.map(|(name, _)| name).or(by_files)?;
        Some(SourceColumn { name: name.clone(), ..it.clone() })
    };
    previous.columns.iter().filter_map(column).collect()
}

fn as_text(ty: &DataType) -> Option<DataType> {
    match ty {
        DataType::Dictionary(_, values) => as_text(values),
        DataType::List(item) | DataType::LargeList(item) | DataType::FixedSizeList(item, _) => {
            item.data_type().is_binary().then(|| DataType::new_list(DataType::Utf8View, true))
        }
        _ => ty.is_binary().then_some(DataType::Utf8View),
    }
}
