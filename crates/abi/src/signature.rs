//! Turns what an analyst typed, a Solidity signature or an item of an ABI file, into a decoder.

use std::collections::BTreeMap;

use alloy_dyn_abi::Specifier;
use alloy_json_abi::{Event, Function, JsonAbi, Param};
use rebundle_model::Problem;
use serde::Deserialize;

use crate::decoder::{Argument, Decoder, Framing, Source};
use crate::types::{Scalar, Type, WORD, field_names};

const MAX_SIGNATURE_BYTES: usize = 8 << 10;
/// Alloy would take a name such as `Book.Order` for an enum, and a struct would then match nothing.
const NAMED_TYPE: &str = "write a struct as the tuple of its members, and an enum as uint8";

/// What a signature describes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Kind {
    Event,
    Call,
    Values,
}

impl Kind {
    pub fn example(self) -> &'static str {
        match self {
            Self::Event => "'Transfer(address indexed from, address indexed to, uint256 value)'",
            Self::Call => "'transfer(address to, uint256 amount)'",
            Self::Values => "'address owner, uint256[] amounts'",
        }
    }
}

/// A function's ABI files, by name.
#[derive(Debug, PartialEq, Eq, Hash)]
pub struct Abis(BTreeMap<String, JsonAbi>);

impl Abis {
    pub fn parse(files: &BTreeMap<String, String>) -> Result<Self, Problem> {
        let abis = files.iter().map(|(name, text)| {
            let abi = parse_file(text).map_err(|error| {
                Problem::invalid(format!("the ABI `{name}` cannot be read: {error}")).hint(
                    "give a JSON list of events and functions, or an artifact with an `abi` key",
                )
            })?;
            Ok((name.clone(), abi))
        });
        abis.collect::<Result<_, _>>().map(Self)
    }

    pub fn decoder(&self, kind: Kind, typed: &str) -> Result<Decoder, Problem> {
        if typed.len() > MAX_SIGNATURE_BYTES {
            let message = format!("a signature is longer than {MAX_SIGNATURE_BYTES} bytes");
            return Err(Problem::invalid(message).hint("put it in an ABI file"));
        }
        // Signatures are pasted from Solidity, with its line breaks, `payable` and semicolon.
        let text = typed.split_whitespace().collect::<Vec<_>>().join(" ");
        let text = text.replace("address payable ", "address ");
        let text = text.trim_end_matches([';', ' ']);
        let reference = text.split_once('(').map_or(text, |(name, _)| name).rfind('.');
        let reference = reference.map(|dot| (&text[..dot], &text[dot + 1..]));
        let decoder = match (kind, reference) {
            (Kind::Event, Some((abi, item))) => {
                let events = self.named(abi)?.events();
                event(pick(abi, item, events.map(|event| (event.signature(), event)))?)
            }
            (Kind::Call, Some((abi, item))) => {
                let functions = self.named(abi)?.functions();
                call(pick(abi, item, functions.map(|function| (function.signature(), function)))?)
            }
            _ if text.contains('.') => Err(NAMED_TYPE.into()),
            (Kind::Event, None) => Event::parse(text).map_err(cause).and_then(|e| event(&e)),
            (Kind::Call, None) => Function::parse(text).map_err(cause).and_then(|f| call(&f)),
            (Kind::Values, _) => Function::parse(&format!("values({text})"))
                .map_err(cause)
                .and_then(|function| parameters(&function, Framing::Bare)),
        };
        decoder.map_err(|cause| {
            Problem::invalid(format!("`{text:.200}` is not a valid signature: {cause}"))
                .hint(format!("write it like {}", kind.example()))
        })
    }

    fn named(&self, name: &str) -> Result<&JsonAbi, Problem> {
        self.0.get(name).ok_or_else(|| {
            Problem::invalid(format!("no ABI file is named `{name}`"))
                .hint(format!("pass it with `--abi {name}.json`"))
                .suggest(name, self.0.keys())
        })
    }
}

fn parse_file(text: &str) -> serde_json::Result<JsonAbi> {
    #[derive(Deserialize)]
    struct Artifact {
        abi: JsonAbi,
    }
    let text = text.trim_start_matches('\u{feff}');
    match text.trim_start().starts_with('{') {
        true => serde_json::from_str(text).map(|Artifact { abi }| abi),
        false => serde_json::from_str(text),
    }
}

/// The one item that `typed` names, by its name or, among overloads, by its signature.
fn pick<'a, T: PartialEq>(
    abi: &str,
    typed: &str,
    items: impl Iterator<Item = (String, &'a T)>,
) -> Result<&'a T, Problem> {
    let typed = typed.replace(' ', "");
    let name = |signature: &str| signature.split('(').next().unwrap_or_default().to_owned();
    let (mut found, others): (Vec<_>, Vec<_>) =
        items.partition(|(signature, _)| *signature == typed || name(signature) == typed);
    found.dedup();
    match found.as_slice() {
        [(_, item)] => Ok(item),
        [] => Err(Problem::invalid(format!("the ABI `{abi}` has no such item as `{typed}`"))
            .hint("`decode_event` takes an event's name, and `decode_call` a function's")
            .suggest(&typed, others.iter().map(|(signature, _)| name(signature)))),
        overloads => {
            let choices = overloads.iter().map(|(signature, _)| format!("'{abi}.{signature}'"));
            Err(Problem::invalid(format!("the ABI `{abi}` has several items named `{typed}`"))
                .hint(format!("choose {}", choices.collect::<Vec<_>>().join(" or "))))
        }
    }
}

/// Parser errors repeat the input on lines of their own; the last line holds the reason.
fn cause(error: impl ToString) -> String {
    let error = error.to_string();
    match error.lines().last().map(str::trim) {
        None | Some("" | "^") => "it is not Solidity syntax".into(),
        Some(reason) => reason.into(),
    }
}

fn event(event: &Event) -> Result<Decoder, String> {
    if event.num_topics() > 4 {
        return Err("a log has room for 3 indexed arguments, or 4 if it is anonymous".into());
    }
    let names = field_names(event.inputs.iter().map(|param| param.name.as_str()));
    let mut topics = usize::from(!event.anonymous)..;
    let arguments = event.inputs.iter().zip(names).map(|(param, name)| {
        let ty = Type::new(&param.resolve().map_err(cause)?, &param.components, 0)?;
        Ok(match param.indexed.then(|| topics.next()).flatten() {
            None => Argument { name, ty, source: Source::Data },
            Some(topic) => {
                // Anything but a scalar is indexed by its hash.
                let hash = Type::Scalar(Scalar::FixedBytes(WORD));
                let ty = if matches!(ty, Type::Scalar(_)) { ty } else { hash };
                Argument { name, ty, source: Source::Topic(topic) }
            }
        })
    });
    let topic0 = Some(hash(&event.signature())?).filter(|_| !event.anonymous);
    let framing = Framing::Log { topic0, topics: event.num_topics() };
    Ok(Decoder::new(&event.name, framing, arguments.collect::<Result<_, String>>()?))
}

fn call(function: &Function) -> Result<Decoder, String> {
    let [a, b, c, d, ..] = hash(&function.signature())?;
    parameters(function, Framing::Call { selector: [a, b, c, d] })
}

/// Parses the signature again, since Alloy keeps an ABI file's types as they are written, and the
/// hash of one with `uint` for `uint256` would match nothing.
fn hash(signature: &str) -> Result<[u8; WORD], String> {
    match signature.contains('.') {
        true => Err(NAMED_TYPE.into()),
        false => Ok(Event::parse(signature).map_err(cause)?.selector().0),
    }
}

fn parameters(function: &Function, framing: Framing) -> Result<Decoder, String> {
    let names = field_names(function.inputs.iter().map(|param| param.name.as_str()));
    let argument = |(param, name): (&Param, String)| {
        let ty = Type::new(&param.resolve().map_err(cause)?, &param.components, 0)?;
        Ok(Argument { name, ty, source: Source::Data })
    };
    let arguments = function.inputs.iter().zip(names).map(argument);
    Ok(Decoder::new(&function.name, framing, arguments.collect::<Result<_, String>>()?))
}
