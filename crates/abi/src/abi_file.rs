//! Reads an ABI file, in the forms that compilers, explorers and libraries save, as signatures.
//!
//! A signature is parsed only when SQL names it, so an item that is not used refuses no file.

use std::fmt;

use serde::Deserialize;
use serde::de::{DeserializeSeed, Deserializer, Error, IgnoredAny, MapAccess, SeqAccess, Visitor};
use serde_json::Value;

use crate::signature::Kind;
use crate::solidity::signatures;

/// What compilers, nodes and explorers call an ABI, in lower case.
const ABI_KEYS: [&str; 5] = ["abi", "abidefinition", "entrys", "interface", "jsoninterface"];
/// The types of the items that no decoding takes.
const OTHER_ITEMS: [&str; 3] = ["constructor", "fallback", "receive"];
/// `solc --abi` prints this line above each contract's.
const SOLC_HEADING: &str = "Contract JSON ABI";
/// No ABI lies deeper in its file, whereas an artifact's syntax tree has any depth.
const MAX_DEPTH: usize = 8;

/// An event, a function, or an error, which is encoded as a call is.
#[derive(Debug, PartialEq, Eq, Hash)]
pub struct Item {
    /// `None` for a signature that does not say which it is.
    pub kind: Option<Kind>,
    pub name: String,
    /// In Solidity's syntax, or why it has none.
    pub signature: Result<String, String>,
    /// What a function returns, in parentheses.
    pub outputs: Option<String>,
}

pub fn read(text: &str) -> Result<Vec<Item>, String> {
    let text = text.trim_start_matches('\u{feff}');
    match text.trim_start().chars().next() {
        None => Err("it is empty".into()),
        Some('[' | '{' | '"') => {
            let values = serde_json::Deserializer::from_str(text).into_iter();
            joined(values.map(|it| it.map(|Items(items)| items).map_err(|e| e.to_string())))
        }
        Some('=') if text.contains(SOLC_HEADING) => {
            let abis = text.split(SOLC_HEADING).skip(1).filter_map(|it| it.trim().lines().next());
            joined(abis.map(read))
        }
        Some(_) => signatures(text),
    }
}

fn joined(parts: impl Iterator<Item = Result<Vec<Item>, String>>) -> Result<Vec<Item>, String> {
    Ok(parts.collect::<Result<Vec<_>, _>>()?.into_iter().flatten().collect())
}

/// Those of an item, a list of them, or an object that holds such lists.
struct Items(Vec<Item>);

impl<'de> Deserialize<'de> for Items {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_any(Items(Vec::new()))
    }
}

impl<'de> Visitor<'de> for Items {
    type Value = Self;

    fn expecting(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.write_str("events and functions")
    }

    fn visit_str<E: Error>(self, text: &str) -> Result<Self, E> {
        read(text).map(Self).map_err(E::custom)
    }

    fn visit_seq<A: SeqAccess<'de>>(mut self, mut list: A) -> Result<Self, A::Error> {
        while let Some(Self(items)) = list.next_element()? {
            self.0.extend(items);
        }
        Ok(self)
    }

    fn visit_map<A: MapAccess<'de>>(self, mut map: A) -> Result<Self, A::Error> {
        let (mut entry, mut own, mut reply) = (Entry::default(), None, None::<Value>);
        let mut search = Search::within(MAX_DEPTH);
        while let Some(key) = map.next_key::<String>()? {
            match key.as_str() {
                // Read in place, so that a mistake has its line.
                "abi" => own = map.next_value()?,
                // An explorer's reply has the ABI there, or says why not.
                "result" => reply = map.next_value()?,
                "type" => entry.kind = map.next_value()?,
                "name" => entry.name = map.next_value()?,
                "inputs" => entry.inputs = map.next_value()?,
                "outputs" => entry.outputs = map.next_value()?,
                "anonymous" => entry.anonymous = map.next_value()?,
                _ => search.next_value(&key, &mut map)?,
            }
        }
        let mut abis = search.found();
        abis.extend(reply.filter(|_| abis.is_empty()));
        let within = |abi| Self::deserialize(abi).map(|it| it.0).map_err(|e| format!("{e}"));
        let items = match own {
            Some(Self(items)) => Ok(items),
            None if abis.is_empty() => entry.item().map(Vec::from_iter),
            None => joined(abis.iter().map(within)),
        };
        items.map(Self).map_err(A::Error::custom)
    }
}

/// Finds the outermost values that are called an ABI.
struct Search {
    levels: usize,
    /// In the object at hand, for each of [`ABI_KEYS`].
    own: [Option<Value>; ABI_KEYS.len()],
    deeper: Vec<Value>,
}

impl Search {
    fn within(levels: usize) -> Self {
        Self { levels, own: Default::default(), deeper: Vec::new() }
    }

    fn next_value<'de, A: MapAccess<'de>>(
        &mut self,
        key: &str,
        map: &mut A,
    ) -> Result<(), A::Error> {
        match ABI_KEYS.iter().position(|it| key.eq_ignore_ascii_case(it)) {
            Some(at) => self.own[at] = map.next_value()?,
            None => self.deeper.extend(map.next_value_seed(Self::within(self.levels - 1))?),
        }
        Ok(())
    }

    fn found(self) -> Vec<Value> {
        self.own.into_iter().flatten().next().map_or(self.deeper, |abi| vec![abi])
    }
}

impl<'de> DeserializeSeed<'de> for Search {
    type Value = Vec<Value>;

    fn deserialize<D: Deserializer<'de>>(self, deserializer: D) -> Result<Vec<Value>, D::Error> {
        match self.levels {
            0 => IgnoredAny::deserialize(deserializer).map(|_| Vec::new()),
            _ => deserializer.deserialize_any(self),
        }
    }
}

macro_rules! hold_none {
    ($($visit:ident($($ty:ty)?)),*) => {$(
        fn $visit<E>(self $(, _: $ty)?) -> Result<Vec<Value>, E> {
            Ok(Vec::new())
        }
    )*};
}

impl<'de> Visitor<'de> for Search {
    type Value = Vec<Value>;

    fn expecting(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.write_str("JSON")
    }

    hold_none!(visit_unit(), visit_bool(bool), visit_str(&str));
    hold_none!(visit_i64(i64), visit_u64(u64), visit_f64(f64));

    fn visit_seq<A: SeqAccess<'de>>(mut self, mut list: A) -> Result<Vec<Value>, A::Error> {
        while let Some(abis) = list.next_element_seed(Self::within(self.levels - 1))? {
            self.deeper.extend(abis);
        }
        Ok(self.found())
    }

    fn visit_map<A: MapAccess<'de>>(mut self, mut map: A) -> Result<Vec<Value>, A::Error> {
        while let Some(key) = map.next_key::<String>()? {
            self.next_value(&key, &mut map)?;
        }
        Ok(self.found())
    }
}

#[derive(Default)]
struct Entry {
    kind: Option<String>,
    name: Option<String>,
    inputs: Option<Vec<Input>>,
    /// Only `decode` reads them, so they refuse no file.
    outputs: Value,
    anonymous: Option<bool>,
}

impl Entry {
    fn item(self) -> Result<Option<Item>, String> {
        let kind = match self.kind.map(|it| it.to_lowercase()).as_deref() {
            Some("event") => Kind::Event,
            None if self.inputs.is_none() => {
                return Err("an object has no `abi`, `type` or `inputs`".into());
            }
            Some("function" | "error") | None => Kind::Call,
            Some(other) if OTHER_ITEMS.contains(&other) => return Ok(None),
            Some(other) => {
                let signature = Err(format!("its type is `{other:.80}`, not event or function"));
                return Ok(self.name.map(|name| Item {
                    kind: None,
                    name,
                    signature,
                    outputs: None,
                }));
            }
        };
        let name = self.name.ok_or("an event or function has no name")?;
        let inputs = parameters(&self.inputs.unwrap_or_default(), kind == Kind::Event);
        let anonymous = kind == Kind::Event && self.anonymous == Some(true);
        let signature =
            inputs.map(|it| format!("{name}{it}{}", if anonymous { " anonymous" } else { "" }));
        let outputs =
            Vec::deserialize(self.outputs).ok().and_then(|it| parameters(&it, false).ok());
        Ok(Some(Item { kind: Some(kind), name, signature, outputs }))
    }
}

#[derive(Deserialize)]
struct Input {
    #[serde(rename = "type")]
    ty: String,
    name: Option<String>,
    indexed: Option<bool>,
    components: Option<Vec<Input>>,
}

fn parameters(inputs: &[Input], of_event: bool) -> Result<String, String> {
    let parameter = |input: &Input| {
        let mut text = match (input.ty.strip_prefix("tuple"), &input.components) {
            (Some(lengths), Some(members)) => parameters(members, false)? + lengths,
            // Tron's nodes do not keep them.
            (Some(_), None) => {
                return Err(
                    "the file leaves out a tuple's `components`; use the compiler's ABI".to_owned()
                );
            }
            _ => input.ty.clone(),
        };
        if of_event && input.indexed == Some(true) {
            text += " indexed";
        }
        // No keyword starts with an underscore, and a field's name drops it.
        let name = input.name.as_deref().unwrap_or_default();
        Ok(format!("{text} _{}", name.replace(|c: char| !c.is_ascii_alphanumeric(), "_")))
    };
    Ok(format!("({})", inputs.iter().map(parameter).collect::<Result<Vec<_>, _>>()?.join(", ")))
}
