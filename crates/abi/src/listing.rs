//! Every event and function of some ABI files, with the fields that decoding it gives.

use std::collections::BTreeMap;

use rebundle_model::Problem;

use crate::abi_file::Item;
use crate::decoder::Framing;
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
    /// The types that a function returns, as `decode_abi` takes them, and their fields.
    pub outputs: Option<(String, Vec<String>)>,
}

/// Takes the text of each file, by name. Equal items count once, with the names that the first gives its
/// arguments. The inner error says why one cannot be decoded.
pub fn list(files: &[(String, String)]) -> Result<Vec<Result<Listed, String>>, Problem> {
    let mut all = Vec::<Result<Listed, String>>::new();
    for file in files {
        for item in Abis::parse(&BTreeMap::from([file.clone()]))?.into_items() {
            let listed = of(&item).map_err(|why| format!("`{}`: {why}", item.name));
            let is_repeat = |new: &Listed| {
                all.iter()
                    .flatten()
                    .any(|it| (it.is_event, &it.layout) == (new.is_event, &new.layout))
            };
            if !listed.as_ref().is_ok_and(is_repeat) {
                all.push(listed);
            }
        }
    }
    Ok(all)
}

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
    let fields = |it: crate::decoder::Decoder| it.arguments.into_iter().map(|it| it.name).collect();
    let written = signature.rsplit_once("returns").map(|it| it.1.trim().to_owned());
    let types = item.outputs.clone().or(written).filter(|_| !is_event);
    let types =
        types.and_then(|it| Some(it.strip_prefix('(')?.strip_suffix(')')?.trim().to_owned()));
    let outputs = types.filter(|it| !it.is_empty()).map(|types| {
        let decoder =
            parse(Kind::Values, &types).map_err(|why| format!("what it returns: {why}"))?.decoder;
        Ok::<_, String>((types, fields(decoder)))
    });
    let (name, outputs, layout) = (item.name.clone(), outputs.transpose()?, parsed.layout);
    Ok(Listed {
        name,
        is_event,
        signature,
        layout,
        selector,
        fields: fields(parsed.decoder),
        outputs,
    })
}
