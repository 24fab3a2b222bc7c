//! Turns what an analyst typed, a Solidity signature or an item of an ABI file, into a decoder.

use std::collections::BTreeMap;

use alloy_dyn_abi::DynSolType;
use alloy_json_abi::{Event, Function, Param};
use rebundle_model::Problem;

use crate::abi_file::{self, Item};
use crate::decoder::{Argument, Decoder, Framing, Source};
use crate::types::{Scalar, Type, WORD, field_names};

const MAX_SIGNATURE_BYTES: usize = 8 << 10;
/// Alloy would take a name such as `Book.Order` for an enum, and a struct would then match nothing.
const NAMED_TYPE: &str = "write a struct as the tuple of its members, and an enum as uint8";
const INDEXED: &str = " indexed";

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
pub struct Abis(BTreeMap<String, Vec<Item>>);

impl Abis {
    pub fn parse(files: &BTreeMap<String, String>) -> Result<Self, Problem> {
        let abis = files.iter().map(|(name, text)| {
            let abi = abi_file::read(text).map_err(|error| {
                Problem::invalid(format!("the ABI `{name}` cannot be read: {error}")).hint(
                    "give a JSON list of events and functions, a compiler's artifact, \
                     Etherscan's reply or a list of signatures",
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
        let text = tidy(typed);
        let dot = head(&text).rfind('.').filter(|_| kind != Kind::Values);
        let parsed = match dot.map(|dot| (&text[..dot], &text[dot + 1..])) {
            Some((abi, item)) => pick(kind, abi, item, self.named(abi)?)?,
            None => parse(kind, &text),
        };
        parsed.map(|parsed| parsed.decoder).map_err(|cause| {
            Problem::invalid(format!("`{text:.200}` is not a valid signature: {cause}"))
                .hint(format!("write it like {}", kind.example()))
        })
    }

    pub fn into_items(self) -> impl Iterator<Item = Item> {
        self.0.into_values().flatten()
    }

    fn named(&self, name: &str) -> Result<&[Item], Problem> {
        self.0.get(name).map(Vec::as_slice).ok_or_else(|| {
            Problem::invalid(format!("no ABI file is named `{name}`"))
                .hint(format!("pass it with `--abi {name}.json`"))
                .suggest(name, self.0.keys())
        })
    }
}

/// Signatures are pasted from Solidity, with its line breaks, `payable` and semicolon.
pub fn tidy(typed: &str) -> String {
    let text = typed.split_whitespace().collect::<Vec<_>>().join(" ");
    let text = text.replace("address payable ", "address ").replace("address payable[", "address[");
    text.trim_end_matches([';', ' ']).to_owned()
}

fn head(signature: &str) -> &str {
    signature.split_once('(').map_or(signature, |(head, _)| head).trim()
}

pub struct Parsed {
    pub decoder: Decoder,
    /// All that tells it from another item of its name: its types, and which are indexed.
    pub layout: String,
    /// As they were written, with their names.
    parameters: String,
}

impl Parsed {
    fn new(decoder: Decoder, layout: String, text: &str) -> Result<Self, String> {
        // Alloy takes `uint08` for `uint8`, yet hashes it as it is written.
        let types = &layout[head(&layout).len()..];
        if types.split(|c: char| !c.is_ascii_digit()).any(|size| size.starts_with('0')) {
            return Err("a size starts with a zero".into());
        }
        let parameters = text[text.find('(').unwrap_or(0)..].into();
        Ok(Self { decoder, layout, parameters })
    }
}

pub fn parse(kind: Kind, text: &str) -> Result<Parsed, String> {
    if text.contains('.') {
        return Err(NAMED_TYPE.into());
    }
    if kind == Kind::Event {
        let parsed = Event::parse(text).map_err(cause)?;
        let types = parsed.inputs.iter().map(|input| {
            format!("{}{}", input.selector_type(), if input.indexed { INDEXED } else { "" })
        });
        let anonymous = if parsed.anonymous { " anonymous" } else { "" };
        let layout = format!("{}({}){anonymous}", parsed.name, types.collect::<Vec<_>>().join(","));
        return Parsed::new(event(&parsed)?, layout, text);
    }
    let function = match kind {
        Kind::Values => Function::parse(&format!("values({text})")),
        _ => Function::parse(text.strip_prefix("error ").unwrap_or(text)),
    };
    let function = function.map_err(cause)?;
    let framing = match kind {
        Kind::Values => Framing::Bare,
        _ => Framing::Call { selector: function.selector().0 },
    };
    Parsed::new(parameters(&function, framing)?, function.signature(), text)
}

/// The one item that `typed` names, by its name or, among overloads, by its signature. The inner
/// error says why that item cannot be used.
fn pick(
    kind: Kind,
    abi: &str,
    typed: &str,
    items: &[Item],
) -> Result<Result<Parsed, String>, Problem> {
    let items = items.iter().filter(|item| item.kind.is_none_or(|it| it == kind));
    let named = items.clone().filter(|item| item.name == head(typed));
    let mut found = Vec::<Result<Parsed, String>>::new();
    for item in named.map(|item| parse(kind, &item.signature.clone()?)) {
        let is_repeat = |it: &Parsed| found.iter().flatten().any(|seen| seen.decoder == it.decoder);
        if !item.as_ref().is_ok_and(is_repeat) {
            found.push(item);
        }
    }
    let layouts: Vec<_> = found.iter().flatten().map(|it| it.layout.clone()).collect();
    // Two contracts may give one event's arguments different names, which then tell them apart.
    let choice = |it: &Parsed| match layouts.iter().filter(|other| **other == it.layout).count() {
        1 => format!("'{abi}.{}'", it.layout),
        _ => format!("'{abi}.{}{}'", head(typed), it.parameters),
    };
    let mut choices: Vec<_> = found.iter().flatten().map(choice).collect();
    choices.sort();
    let choose = || format!("choose {}", choices.join(" or "));
    if typed.contains('(') && !choices.is_empty() {
        let wanted = match parse(kind, typed) {
            Ok(wanted) => wanted,
            invalid => return Ok(invalid),
        };
        // Without `indexed`, a signature stands for every event of those types.
        let plain = |layout: &str| layout.replace(INDEXED, "").replace(" anonymous", "");
        let fits = |layout: &str| match layouts.contains(&wanted.layout) {
            true => layout == wanted.layout,
            false => plain(layout) == wanted.layout,
        };
        found.retain(|item| item.as_ref().is_ok_and(|it| fits(&it.layout)));
        let is_wanted =
            |item: &Result<Parsed, _>| item.as_ref().is_ok_and(|it| it.decoder == wanted.decoder);
        if found.iter().any(is_wanted) {
            found.retain(is_wanted);
        }
    }
    if found.len() > 1 && !choices.is_empty() {
        let cause = format!("the ABI `{abi}` has several items named `{typed}`");
        return Err(Problem::invalid(cause).hint(choose()));
    }
    found.into_iter().next().ok_or_else(|| {
        let problem = Problem::invalid(format!("the ABI `{abi}` has no such item as `{typed}`"));
        match choices.is_empty() {
            false => problem.hint(choose()),
            true => problem
                .hint("`decode_event` takes an event's name, and `decode_call` a function's or an error's")
                .suggest(head(typed), items.map(|item| &item.name)),
        }
    })
}

/// Parser errors repeat the input on lines of their own; the last line holds the reason.
fn cause(error: impl ToString) -> String {
    let error = error.to_string();
    match error.lines().last().map(str::trim) {
        None | Some("" | "^") => "it is not Solidity syntax".into(),
        Some(reason) if reason.starts_with("invalid type string") => {
            format!("{reason}; {NAMED_TYPE}")
        }
        Some(reason) => reason.into(),
    }
}

/// Tron's `trcToken` is encoded as a `uint256`, and hashed under its own name.
fn resolve(ty: &str, components: &[Param]) -> Result<Type, String> {
    Type::new(&DynSolType::parse(&ty.replace("trcToken", "uint256")).map_err(cause)?, components, 0)
}

fn event(event: &Event) -> Result<Decoder, String> {
    if event.num_topics() > 4 {
        return Err("a log has room for 3 indexed arguments, or 4 if it is anonymous".into());
    }
    let names = field_names(event.inputs.iter().map(|param| param.name.as_str()));
    let mut topics = usize::from(!event.anonymous)..;
    let arguments = event.inputs.iter().zip(names).map(|(param, name)| {
        let ty = resolve(&param.selector_type(), &param.components)?;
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
    let topic0 = Some(event.selector().0).filter(|_| !event.anonymous);
    let framing = Framing::Log { topic0, topics: event.num_topics() };
    Ok(Decoder::new(&event.name, framing, arguments.collect::<Result<_, String>>()?))
}

fn parameters(function: &Function, framing: Framing) -> Result<Decoder, String> {
    let names = field_names(function.inputs.iter().map(|param| param.name.as_str()));
    let argument = |(param, name): (&Param, String)| {
        let ty = resolve(&param.selector_type(), &param.components)?;
        Ok(Argument { name, ty, source: Source::Data })
    };
    let arguments = function.inputs.iter().zip(names).map(argument);
    Ok(Decoder::new(&function.name, framing, arguments.collect::<Result<_, String>>()?))
}
