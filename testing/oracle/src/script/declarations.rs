//! What users say of an import, by themselves or because a refusal has told them to.

use std::fmt;
use std::ops::Range;

use itertools::Itertools;

use super::{Name, Step};

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Declaration {
    pub import: Name,
    pub word: Word,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Word {
    Complete,
    Replaces(Name),
    /// Of one column.
    Stamps(String),
    Chain(u32),
    KeepFrom(u32),
}

/// When a user types the declarations that a refusal prints, and tries again. A heedless one also types those that
/// it has [withheld](withheld_in).
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Heeds {
    Never,
    IfTrue,
    Always,
}

/// The declarations that a message has in backticks, with the restores that come before them. One that could not
/// be typed as it stands is a panic.
pub fn hints_in(message: &str) -> Vec<Step> {
    let commands =
        message.split("`rebundle ").filter_map(|it| it.split_once('`')?.0.split_once(' '));
    let step = |(command, arguments): (&str, &str)| match command {
        "declare" => Some(Step::Declare(
            Declaration::parse(arguments).unwrap_or_else(|| panic!("nobody can type {arguments}")),
        )),
        "restore" => arguments.parse().ok().map(Step::Restore),
        _ => None,
    };
    commands.unique().filter_map(step).collect()
}

/// The declarations that a message does not offer, since the new export has fewer rows in the blocks that it names.
pub fn withheld_in(message: &str) -> Vec<(Declaration, Range<u32>)> {
    let each = message.split(", with fewer rows, first in blocks ").tuple_windows();
    let parse = |(before, after): (&str, &str)| {
        let (old, _, new) = before.rsplit('`').skip(1).next_tuple()?;
        let (start, end) = after.split(|it: char| !it.is_ascii_digit()).next_tuple()?;
        Some((
            Declaration::parse(&format!("{new} --replaces {old}"))?,
            start.parse().ok()?..end.parse().ok()?,
        ))
    };
    each.map(|it| parse(it).unwrap_or_else(|| panic!("no export is named in {message}"))).collect()
}

impl Declaration {
    fn parse(arguments: &str) -> Option<Self> {
        let name = |it: &str| it.rsplit('.').next()?.parse().ok();
        let arguments = Vec::from_iter(arguments.split(' '));
        let word = match arguments[1..] {
            ["--complete"] => Word::Complete,
            ["--replaces", old] => Word::Replaces(name(old)?),
            ["--stamps", column] => Word::Stamps(column.into()),
            ["--chain", chain] => Word::Chain(chain.parse().ok()?),
            ["--keep-from", block] => Word::KeepFrom(block.parse().ok()?),
            _ => return None,
        };
        Some(Self { import: name(arguments[0])?, word })
    }
}

/// What follows `rebundle`.
impl fmt::Display for Declaration {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "declare {} --", self.import)?;
        match &self.word {
            Word::Complete => write!(f, "complete"),
            Word::Replaces(old) => write!(f, "replaces {old}"),
            Word::Stamps(column) => write!(f, "stamps {column}"),
            Word::Chain(chain) => write!(f, "chain {chain}"),
            Word::KeepFrom(block) => write!(f, "keep-from {block}"),
        }
    }
}
