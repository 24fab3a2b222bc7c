//! The stored format: its version, how it changes, and how a change to it is noticed.
//!
//! Records are JSON. A field that old records may lack needs `#[serde(default)]`, with a default
//! that is true of them. Any other change needs a migration. Either raises [`FORMAT_VERSION`],
//! once for each release, since an older release would drop what it does not know.

use std::collections::BTreeMap;
use std::fmt;

use itertools::Itertools;
use serde_json::Value;
use utoipa::ToSchema;

/// The version of everything that a cluster keeps in its store. A node refuses a newer one.
pub const FORMAT_VERSION: u32 = 9;

/// Lists the types that a crate stores. Only they get its `Stored` trait, and a test compares
/// their [`Layout`] with a snapshot.
#[macro_export]
macro_rules! stored_records {
    ($($record:ty),+ $(,)?) => {
        pub trait Stored: serde::Serialize + serde::de::DeserializeOwned {}
        $(impl Stored for $record {})+

        #[test]
        fn the_stored_format_changes_only_on_purpose() {
            let mut layout = $crate::format::Layout::default();
            $(layout.add::<$record>();)+
            insta::assert_snapshot!("format", layout.to_string());
        }
    };
}

/// The JSON shape of some types and of all that they contain, one type to a line.
#[derive(Default)]
pub struct Layout(BTreeMap<String, String>);

impl Layout {
    pub fn add<T: ToSchema>(&mut self) {
        let mut schemas = vec![(T::name().into_owned(), T::schema())];
        T::schemas(&mut schemas);
        for (name, schema) in schemas {
            let shape = shape(&serde_json::to_value(schema).expect("a schema is JSON"));
            // A list's name leaves out what it holds.
            let name = if name == "Vec" { format!("Vec{shape}") } else { name };
            let other = self.0.insert(name.clone(), shape.clone());
            assert!(other.is_none_or(|other| other == shape), "two stored types are named {name}");
        }
    }
}

impl fmt::Display for Layout {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.iter().try_for_each(|(name, shape)| writeln!(f, "{name} = {shape}"))
    }
}

fn shape(schema: &Value) -> String {
    let list = |key: &str| schema[key].as_array().into_iter().flatten();
    if let Some(path) = schema["$ref"].as_str() {
        path.trim_start_matches("#/components/schemas/").to_owned()
    } else if let Some(fields) = schema["properties"].as_object() {
        let field = |(name, schema): (&String, _)| {
            let mark = if list("required").any(|required| required == name) { "" } else { "?" };
            format!("{name}{mark}: {}", shape(schema))
        };
        format!("{{ {} }}", fields.iter().map(field).sorted().join(", "))
    } else if schema["oneOf"].is_array() {
        list("oneOf").map(shape).join(" | ")
    } else if schema["allOf"].is_array() {
        list("allOf").map(shape).join(" & ")
    } else if schema["enum"].is_array() {
        list("enum").join(" | ")
    } else if schema["prefixItems"].is_array() {
        format!("({})", list("prefixItems").map(shape).join(", "))
    } else if schema["items"].is_object() {
        format!("[{}]", shape(&schema["items"]))
    } else if schema["additionalProperties"].is_object() {
        format!("{{ *: {} }}", shape(&schema["additionalProperties"]))
    } else {
        schema.get("format").unwrap_or(&schema["type"]).to_string().replace('"', "")
    }
}
