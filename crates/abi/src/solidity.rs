//! Reads Solidity's declarations, or a list of signatures, and writes out the types that they declare.

use std::collections::{BTreeMap, BTreeSet};

use crate::abi_file::Item;
use crate::signature::{Kind, tidy};

/// How a declaration may begin, besides `name(`.
const KEYWORDS: &str = "abstract constructor contract enum error event fallback function import \
                        interface library modifier pragma receive struct type using";
/// Those that hold other declarations.
const CONTAINERS: [&str; 4] = ["abstract", "contract", "interface", "library"];

struct Declaration {
    /// The head of the contract around it, or nothing.
    container: String,
    /// Without its body, unless it is a struct.
    text: String,
    /// With its body, but without comments and strings.
    code: String,
}

pub fn signatures(text: &str) -> Result<Vec<Item>, String> {
    let declarations = declarations(text);
    let (mut types, mut items) = (Types::of(&declarations), Vec::new());
    for Declaration { container, text, .. } in &declarations {
        let is_variable = !container.is_empty() || text.contains(" constant ");
        let mut item = match signature(text) {
            Ok(Some(item)) => item,
            Err(cause) if !is_variable => return Err(cause),
            Ok(None) | Err(_) => continue,
        };
        // The selectors of a library's functions keep the names of types.
        if first_word(container) != "library" || matches!(first_word(text), "error" | "event") {
            let contract = introduced(container).map_or("", |it| it.1);
            item.signature = item
                .signature
                .and_then(|it| types.write_out(&it, contract, 0).transpose().unwrap_or(Ok(it)));
            // A type that cannot be written out refuses only the use of the outputs.
            item.outputs =
                item.outputs.map(|it| match types.write_out(&format!("f{it}"), contract, 0) {
                    Ok(Some(written)) => written[1..].into(),
                    Ok(None) | Err(_) => it,
                });
        }
        items.push(item);
    }
    Ok(items)
}

/// Each ends at its semicolon, with its body, or where the next line starts another.
fn declarations(text: &str) -> Vec<Declaration> {
    let (mut container, mut code) = (String::new(), String::new());
    let (mut declarations, mut pending) = (Vec::new(), String::new());
    let (mut brackets, mut braces) = (0_usize, 0_usize);
    let mut rest = text;
    while let Some(next) = rest.chars().next() {
        if let Some(comment) = rest.strip_prefix("//") {
            rest = comment.trim_start_matches(|c| c != '\n');
            continue;
        }
        if let Some(comment) = rest.strip_prefix("/*") {
            rest = comment.split_once("*/").map_or("", |(_, after)| after);
            pending.push(' ');
            code.push(' ');
            continue;
        }
        rest = &rest[next.len_utf8()..];
        code.push(next);
        if matches!(next, '"' | '\'') {
            rest = after_string(rest, next).unwrap_or(rest);
        }
        let opens = next == '{' && braces == 0 && CONTAINERS.contains(&first_word(&pending));
        let closes = next == '}' && braces == 0;
        if braces > 0 && next != '}' && first_word(&pending) == "struct" || next == '{' {
            pending.push(if next == '{' { ' ' } else { next });
        }
        let ends = match next {
            _ if opens => true,
            '{' | '}' => {
                braces = if next == '{' { braces + 1 } else { braces.saturating_sub(1) };
                braces == 0 && !matches!(first_word(&pending), "import" | "using")
            }
            _ if braces > 0 => false,
            ';' => true,
            '\n' if brackets == 0 && starts_declaration(rest, &pending) => true,
            _ => {
                brackets =
                    (brackets + usize::from(next == '(')).saturating_sub((next == ')').into());
                pending.push(next);
                false
            }
        };
        if ends {
            let text = tidy(&std::mem::take(&mut pending));
            let code = std::mem::take(&mut code);
            declarations.push(Declaration {
                container: container.clone(),
                text: text.clone(),
                code,
            });
            if opens || closes {
                container = if opens { text } else { String::new() };
            }
        }
    }
    declarations.push(Declaration { container, text: tidy(&pending), code });
    declarations
}

/// What follows the `quote` that ends a string, if its line has one.
fn after_string(text: &str, quote: char) -> Option<&str> {
    let mut is_escaped = false;
    let end = text.find(|c| {
        let ends = c == '\n' || c == quote && !is_escaped;
        is_escaped = c == '\\' && !is_escaped;
        ends
    });
    text[end?..].strip_prefix(quote)
}

fn is_name(c: char) -> bool {
    c.is_alphanumeric() || matches!(c, '_' | '$')
}

fn first_word(text: &str) -> &str {
    text.trim_start().split(|c| !is_name(c)).next().unwrap_or_default()
}

fn is_keyword(word: &str) -> bool {
    KEYWORDS.split_whitespace().any(|keyword| keyword == word)
}

fn starts_declaration(line: &str, before: &str) -> bool {
    let line = line.trim_start_matches([' ', '\t']).lines().next().unwrap_or_default();
    let word = first_word(line);
    let is_call = !matches!(word, "" | "returns" | "override")
        && line.trim_start()[word.len()..].trim_start().starts_with('(');
    is_keyword(word) || is_call && before.contains('(')
}

/// Without the modifiers and results that follow its parameters.
fn up_to_parameters(function: &str) -> &str {
    let mut depth = 0;
    let end = function.find(|c| {
        depth += i32::from(c == '(') - i32::from(c == ')');
        c == ')' && depth == 0
    });
    end.map_or(function, |end| &function[..=end])
}

fn signature(text: &str) -> Result<Option<Item>, String> {
    let word = first_word(text);
    if text.is_empty() || is_keyword(word) && !matches!(word, "error" | "event" | "function") {
        return Ok(None);
    }
    let head = text.split_once('(').map_or("", |(head, _)| head);
    let (kind, name) = match head.split_whitespace().collect::<Vec<_>>()[..] {
        ["function"] => return Ok(None),
        ["event", name] => (Some(Kind::Event), name),
        ["function" | "error", name] => (Some(Kind::Call), name),
        [name] => (None, name),
        _ => return Err(format!("`{text:.80}` is neither JSON nor a signature")),
    };
    let head = up_to_parameters(text);
    let results = text[head.len()..].rsplit_once("returns").map(|it| it.1.trim_start());
    let outputs = results.filter(|it| it.starts_with('(')).map(|it| up_to_parameters(it).into());
    let text = if kind == Some(Kind::Call) { head } else { text };
    Ok(Some(Item { kind, name: name.into(), signature: Ok(text.into()), outputs }))
}

/// Of all that a file's types are written out to. A struct may hold itself, or double at each level.
const MAX_WRITTEN_BYTES: usize = 4 << 20;
const MAX_DEPTH: usize = 32;

/// What each declared name stands for, by its contract. The file's own have an empty one.
struct Types<'a> {
    declared: BTreeMap<(&'a str, &'a str), String>,
    /// What each contract inherits directly.
    bases: BTreeMap<&'a str, Vec<&'a str>>,
    /// The names that each contract uses as only a contract's can be.
    created: BTreeSet<(&'a str, &'a str)>,
    /// Without an import, a file that lacks a base was put together by hand, and means its own types.
    has_imports: bool,
    bytes_left: usize,
}

impl<'a> Types<'a> {
    fn of(declarations: &'a [Declaration]) -> Self {
        let declared = declarations.iter().filter_map(|Declaration { container, text, .. }| {
            let (keyword, name, rest) = introduced(text)?;
            let meaning = match keyword {
                "enum" => "uint8".into(),
                "contract" | "interface" => "address".into(),
                "type" => rest.trim().strip_prefix("is ")?.into(),
                "struct" => {
                    format!("({})", rest.trim_end_matches([';', ' ']).replace(';', ",").trim())
                }
                _ => return None,
            };
            Some(((introduced(container).map_or("", |it| it.1), name), meaning))
        });
        let heads = declarations.iter().filter_map(|it| introduced(&it.text));
        let bases = heads.filter(|it| CONTAINERS.contains(&it.0)).map(|it| (it.1, bases(it.2)));
        let created = declarations.iter().filter_map(|it| {
            let contract = introduced(&it.container)?.1;
            Some(created(&it.code).map(move |name| (contract, name)))
        });
        Self {
            declared: declared.collect(),
            bases: bases.collect(),
            created: created.flatten().collect(),
            has_imports: declarations.iter().any(|it| first_word(&it.text) == "import"),
            bytes_left: MAX_WRITTEN_BYTES,
        }
    }

    /// `contract`, and all that it inherits.
    fn family<'b>(&'b self, contract: &'b str) -> Vec<&'b str> {
        let (mut pending, mut family, mut seen) = (vec![contract], Vec::new(), BTreeSet::new());
        while let Some(home) = pending.pop() {
            family.push(home);
            pending
                .extend(self.bases.get(home).into_iter().flatten().filter(|it| seen.insert(**it)));
        }
        family
    }

    /// Where `contract` or one that it inherits declares `name`, and as what.
    fn find(&self, contract: &str, name: &str) -> Option<(String, String)> {
        let meaning = |home: &str| Some((home.into(), self.declared.get(&(home, name))?.clone()));
        self.family(contract).into_iter().find_map(meaning)
    }

    /// Takes a type of the file's own. In a contract, that of any base would be meant in its place.
    fn refuse_if_shadowed(&self, contract: &str, name: &str) -> Result<(), String> {
        let is_unseen = |it: &&str| !it.is_empty() && !self.bases.contains_key(it);
        match self.family(contract).into_iter().find(is_unseen) {
            Some(base) if self.has_imports && !self.created.contains(&(contract, name)) => {
                Err(format!(
                    "`{contract}` inherits `{base}`, which is not in the file and may have a `{name}` \
                 of its own; add its source to the file, or `interface {base} {{}}` if it has none, \
                 or give the compiler's JSON"
                ))
            }
            Some(_) | None => Ok(()),
        }
    }

    /// An imported name is left as it is, for the signature's parser to refuse. `None` if it grows
    /// too large.
    fn write_out(
        &mut self,
        text: &str,
        contract: &str,
        depth: usize,
    ) -> Result<Option<String>, String> {
        let left = self.bytes_left.checked_sub(text.len()).filter(|_| depth < MAX_DEPTH);
        let mut pieces = text.split_inclusive(['(', ',']);
        let (Some(left), Some(first)) = (left, pieces.next()) else { return Ok(None) };
        self.bytes_left = left;
        let mut written = first.to_owned();
        for piece in pieces.map(str::trim_start) {
            let (name, rest) = piece.split_at(piece.find(|c| !is_name(c) && c != '.').unwrap_or(0));
            let places =
                name.split_once('.').map_or(vec![(contract, name), ("", name)], |it| vec![it]);
            let found = places.iter().find_map(|(home, name)| self.find(home, name));
            if found.as_ref().is_some_and(|(home, _)| home.is_empty()) {
                self.refuse_if_shadowed(contract, name)?;
            }
            match found {
                Some((home, tuple)) if tuple.starts_with('(') => {
                    let Some(tuple) = self.write_out(&tuple, &home, depth + 1)? else {
                        return Ok(None);
                    };
                    written += &tuple;
                }
                Some((_, plain)) => written += &plain,
                None => written += name,
            }
            written += rest;
            written += if rest.ends_with(',') { " " } else { "" };
        }
        Ok(Some(written))
    }
}

/// The names in `new Pool(...)` and `new Pool{salt: s}(...)`.
fn created(code: &str) -> impl Iterator<Item = &str> {
    code.match_indices("new").filter_map(|(at, word)| {
        let rest = code[at + word.len()..].strip_prefix(char::is_whitespace)?.trim_start();
        let name = first_word(rest);
        let is_call = rest[name.len()..].trim_start().starts_with(['(', '{']);
        (is_call && !code[..at].ends_with(is_name)).then_some(name)
    })
}

/// The names in ` is A, B(1, C)`, without the arguments.
fn bases(rest: &str) -> Vec<&str> {
    let mut depth = 0;
    let words = rest.split(|c| {
        depth += i32::from(c == '(') - i32::from(c == ')');
        depth > 0 || !is_name(c) && c != '.'
    });
    words.filter(|it| !matches!(*it, "" | "is")).collect()
}

/// A declaration's keyword, its name, and the rest.
fn introduced(text: &str) -> Option<(&str, &str, &str)> {
    let (keyword, rest) = text.strip_prefix("abstract ").unwrap_or(text).split_once(' ')?;
    let name = first_word(rest);
    Some((keyword, name, &rest[name.len()..]))
}
