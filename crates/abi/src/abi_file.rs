//! Reads an ABI file, in the forms that compilers, explorers and libraries save, as signatures.
//!
//! A signature is parsed only when SQL names it, so an item that is not used refuses no file.

use std::fmt;

use serde::Deserialize;
use serde::de::value::MapAccessDeserializer;
use serde::de::{Deserializer, Error, MapAccess, SeqAccess, Visitor};
use serde_json::Value;

use crate::signature::Kind;
use crate::solidity::signatures;

/// An event or a function.
#[derive(Debug, PartialEq, Eq, Hash)]
pub struct Item {
    /// `None` for a signature that does not say which it is.
    pub kind: Option<Kind>,
    pub name: String,
    /// In Solidity's syntax.
    pub signature: String,
}

pub fn read(text: &str) -> Result<Vec<Item>, String> {
    let text = text.trim_start_matches('\u{feff}');
    match text.trim_start().chars().next() {
        None => Err("it is empty".into()),
        Some('[' | '{' | '"') => {
            serde_json::from_str(text).map(|Items(items)| items).map_err(|e| e.to_string())
        }
        Some(_) => signatures(text),
    }
}

/// The items in a JSON value of any kind.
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

    fn visit_map<A: MapAccess<'de>>(self, map: A) -> Result<Self, A::Error> {
        let object = Object::deserialize(MapAccessDeserializer::new(map))?;
        object.items().map(Self).map_err(A::Error::custom)
    }
}

/// An item, or something that holds an ABI.
#[derive(Deserialize)]
struct Object {
    #[serde(alias = "ABI")]
    abi: Option<Items>,
    /// Etherscan's replies.
    result: Option<Value>,
    /// solc's metadata.
    output: Option<Value>,
    /// solc's standard and combined JSON.
    contracts: Option<Value>,
    #[serde(rename = "type")]
    kind: Option<String>,
    name: Option<String>,
    inputs: Option<Vec<Input>>,
    anonymous: Option<bool>,
}

impl Object {
    fn items(self) -> Result<Vec<Item>, String> {
        let within =
            |value: &Value| Items::deserialize(value).map(|it| it.0).map_err(|e| e.to_string());
        if let Some(Items(items)) = self.abi {
            return Ok(items);
        }
        if let Some(holder) = self.result.as_ref().or(self.output.as_ref()) {
            return within(holder);
        }
        if let Some(contracts) = &self.contracts {
            let abis = abi_keys(contracts).into_iter().map(within);
            return Ok(abis.collect::<Result<Vec<_>, _>>()?.into_iter().flatten().collect());
        }
        let kind = match (self.kind.as_deref(), &self.inputs) {
            (Some("event"), _) => Kind::Event,
            (Some("function"), _) | (None, Some(_)) => Kind::Call,
            (Some(_), _) => return Ok(Vec::new()),
            (None, None) => return Err("an object has no `abi`, `type` or `inputs`".into()),
        };
        let name = self.name.ok_or("an event or function has no name")?;
        let inputs = parameters(&self.inputs.unwrap_or_default(), kind == Kind::Event);
        let anonymous = kind == Kind::Event && self.anonymous == Some(true);
        let signature = format!("{name}{inputs}{}", if anonymous { " anonymous" } else { "" });
        Ok(vec![Item { kind: Some(kind), name, signature }])
    }
}

fn abi_keys(value: &Value) -> Vec<&Value> {
    match value.get("abi") {
        Some(abi) => vec![abi],
        None => value.as_object().into_iter().flatten().flat_map(|(_, it)| abi_keys(it)).collect(),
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

fn parameters(inputs: &[Input], of_event: bool) -> String {
    let parameter = |input: &Input| {
        let mut text = match (input.ty.strip_prefix("tuple"), &input.components) {
            (Some(lengths), Some(members)) => parameters(members, false) + lengths,
            _ => input.ty.clone(),
        };
        if of_event && input.indexed == Some(true) {
            text += " indexed";
        }
        // No keyword starts with an underscore, and a field's name drops it.
        let name = input.name.as_deref().unwrap_or_default();
        format!("{text} _{}", name.replace(|c: char| !c.is_ascii_alphanumeric(), "_"))
    };
    format!("({})", inputs.iter().map(parameter).collect::<Vec<_>>().join(", "))
}
