//! Every event and function of some ABI files, with the fields that decoding it gives.

use std::collections::BTreeMap;

use rebundle_model::Problem;

use crate::abi_file::Item;
use crate::decoder::{Decoder, Framing};
use crate::signature::{Abis, Kind, parse, tidy};

#[derive(Debug)]
pub struct Listed {
    pub name: String,
    pub is_event: bool,
    /// As `decode_event` or `decode_call` takes it.
    pub signature: String,
    /// Its types, and which are indexed. Two with the same are one item.
    pub layout: String,
    /// The first four bytes of its hash.
    pub selector: [u8; 4],
    pub fields: Vec<String>,
    pub outputs: Option<Outputs>,
}

/// What a function returns.
#[derive(Debug)]
pub struct Outputs {
    /// As `decode_abi` takes them.
    pub types: String,
    layout: String,
    pub fields: Vec<String>,
}

/// Takes the text of each file, by name. Equal items count once, with the names that the first gives its
/// arguments. An inner error says what is left out, and why.
pub fn list(files: &[(String, String)]) -> Result<Vec<Result<Listed, String>>, Problem> {
    let mut all = Vec::<Result<Listed, String>>::new();
    for file in files {
        for item in Abis::parse(&BTreeMap::from([file.clone()]))?.into_items() {
            let left_out = match of(&item) {
                Ok(listed) => add(&mut all, listed, outputs(&item)).err(),
                Err(why) => Some(why),
            };
            all.extend(left_out.map(|why| Err(format!("`{}`: {why}", item.name))));
        }
    }
    Ok(all)
}

fn add(
    all: &mut Vec<Result<Listed, String>>,
    new: Listed,
    outputs: Result<Option<Outputs>, String>,
) -> Result<(), String> {
    let is_equal = |it: &Listed| (it.is_event, &it.layout) == (new.is_event, &new.layout);
    let at = all.iter().position(|it| it.as_ref().is_ok_and(is_equal)).unwrap_or(all.len());
    let (fields, signature) = (new.fields.clone(), new.signature.clone());
    if at == all.len() {
        all.push(Ok(new));
    }
    let first = all[at].as_mut().expect("it was found or added");
    if are_moved(&first.fields, &fields) {
        return Err(format!(
            "`{signature}` has its arguments in another order, and is read as `{}`. Decode its contract by itself",
            first.signature
        ));
    }
    match (&first.outputs, outputs.map_err(|why| format!("what it returns: {why}"))?) {
        (None, outputs) => first.outputs = outputs,
        (Some(own), Some(its))
            if own.layout != its.layout || are_moved(&own.fields, &its.fields) =>
        {
            return Err(format!(
                "what it returns as `({})`, which is read as `({})`",
                its.types, own.types
            ));
        }
        (Some(_), _) => {}
    }
    Ok(())
}

/// Whether one name stands for two arguments. Other names alone are no sign of another meaning.
fn are_moved(first: &[String], other: &[String]) -> bool {
    first.iter().zip(other).any(|(own, its)| own != its && other.contains(own))
}

fn outputs(item: &Item) -> Result<Option<Outputs>, String> {
    let types = item.outputs.as_deref().and_then(|it| it.strip_prefix('(')?.strip_suffix(')'));
    let Some(types) = types.map(tidy).filter(|it| !it.is_empty()) else { return Ok(None) };
    let parsed = parse(Kind::Values, &types)?;
    Ok(Some(Outputs { types, layout: parsed.layout, fields: fields(parsed.decoder) }))
}

fn fields(decoder: Decoder) -> Vec<String> {
    decoder.arguments.into_iter().map(|it| it.name).collect()
}

/// Without its outputs.
fn of(item: &Item) -> Result<Listed, String> {
    let signature = tidy(&item.signature.clone()?);
    // A bare signature does not say which it is, and Solidity's events begin with a capital.
    let by_name = if item.name.starts_with(char::is_uppercase) { Kind::Event } else { Kind::Call };
    let parsed = parse(item.kind.unwrap_or(by_name), &signature)?;
    let (is_event, selector) = match parsed.decoder.framing {
        Framing::Log { topic0, .. } => {
            (true, topic0.map_or([0; 4], |it| [it[0], it[1], it[2], it[3]]))
        }
        Framing::Call { selector } => (false, selector),
        Framing::Bare => unreachable!("it is an event or a call"),
    };
    let (name, layout) = (item.name.clone(), parsed.layout);
    Ok(Listed {
        name,
        is_event,
        signature,
        layout,
        selector,
        fields: fields(parsed.decoder),
        outputs: None,
    })
}
