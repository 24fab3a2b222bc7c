//! A project's models, as files and as what those mean.

use std::collections::{BTreeMap, BTreeSet};

use rand::seq::IndexedRandom;
use rand::{Rng, RngExt};
use rebundle_model::BUNDLE_BLOCKS;

pub type Name = &'static str;
/// Each block's value.
pub type Rows = BTreeMap<i64, i64>;
pub type Tables = BTreeMap<Name, Rows>;
pub type Files = BTreeMap<Name, Model>;

pub const SOURCE: Name = "numbers";
/// Each reads only those before it. The last has no file at first, and so no reader.
pub const MODELS: [Name; 6] = ["a", "dex.b", "nft.b", "dex.c", "d", "dex.new"];
/// The block on which a broken model fails.
const BAD_BLOCK: i64 = 1999;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Shape {
    Copy,
    /// With this second input, in the blocks that both have.
    Sum(Name),
    RunningTotal,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Model {
    pub input: Name,
    pub shape: Shape,
    /// Added to every value. No two versions have the same.
    pub plus: i64,
    pub is_broken: bool,
}

impl Model {
    pub fn draw(chance: &mut impl Rng, table: Name, plus: i64) -> Self {
        let earlier =
            Vec::from_iter([SOURCE].into_iter().chain(MODELS).take_while(|it| *it != table));
        let [input, other] = [(); 2].map(|()| *earlier.choose(chance).unwrap());
        let shape = match chance.random_range(0..5) {
            0 => Shape::RunningTotal,
            1 | 2 if other != input => Shape::Sum(other),
            _ => Shape::Copy,
        };
        Self { input, shape, plus, is_broken: false }
    }

    pub fn inputs(&self) -> impl Iterator<Item = Name> {
        [self.input].into_iter().chain(if let Shape::Sum(it) = self.shape {
            Some(it)
        } else {
            None
        })
    }

    pub fn sql(&self) -> String {
        let (value, join) = match self.shape {
            Shape::Copy => ("x.n", String::new()),
            Shape::Sum(it) => {
                ("x.n + y.n", format!(" join {it} y on x.block_number = y.block_number"))
            }
            Shape::RunningTotal => ("sum(x.n % 97) over (order by x.block_number)", String::new()),
        };
        let fault = if self.is_broken {
            format!(" + 0 / (x.block_number - {BAD_BLOCK})")
        } else {
            String::new()
        };
        let mut columns = ["x.block_number".into(), format!("{value} + {}{fault} as n", self.plus)];
        // So that edits move the columns too.
        columns.rotate_left((self.plus / 1000 % 2) as usize);
        format!("select {} from {} x{join}", columns.join(", "), self.input)
    }

    pub fn rows(&self, tables: &Tables) -> Rows {
        let mut total = 0;
        let row = |(&block, &n): (&i64, &i64)| {
            total += n % 97;
            let value = match self.shape {
                Shape::Copy => n,
                Shape::Sum(other) => n + tables[other].get(&block)?,
                Shape::RunningTotal => total,
            };
            Some((block, value + self.plus))
        };
        tables[self.input].iter().filter_map(row).collect()
    }
}

/// What a table of production is to be refreshed with.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Recipe {
    pub model: Model,
    /// Run by hand on the first bundle.
    pub patch: Option<Model>,
    /// It tells a user's commands apart. None if a race has left it open which of them was the last to run.
    pub turn: Option<i64>,
}

impl Recipe {
    pub fn is_of(&self, file: &Model) -> bool {
        self.model == *file && self.patch.is_none()
    }

    pub fn rows(&self, tables: &Tables) -> Rows {
        let mut rows = self.model.rows(tables);
        let patched = self.patch.iter().flat_map(|it| it.rows(tables));
        rows.extend(patched.filter(|it| it.0 < BUNDLE_BLOCKS as i64));
        rows
    }
}

/// The `tables`, with these made anew, inputs first.
pub fn built(mut tables: Tables, rows: impl Fn(Name, &Tables) -> Option<Rows>) -> Tables {
    for name in MODELS {
        tables.extend(rows(name, &tables).map(|it| (name, it)));
    }
    tables
}

/// These models, and all below them.
pub fn below(files: &Files, is_first: impl Fn(Name) -> bool) -> BTreeSet<Name> {
    let mut all = BTreeSet::new();
    for name in MODELS.into_iter().filter(|it| files.contains_key(it)) {
        if is_first(name) || files[name].inputs().any(|it| all.contains(it)) {
            all.insert(name);
        }
    }
    all
}

/// What `--select` takes.
pub fn selection(files: &Files, selected: Name) -> BTreeSet<Name> {
    let mut all = below(files, |it| it == selected);
    for name in MODELS.into_iter().rev() {
        if all.contains(name) {
            all.extend(files[name].inputs().filter(|it| *it != SOURCE));
        }
    }
    all
}

/// The rows added and removed, up to the `old` table's last block.
pub fn difference(old: Option<&Rows>, new: &Rows) -> (u64, u64) {
    let Some(old) = old else { return (new.len() as u64, 0) };
    let end = old.keys().last().min(new.keys().last());
    let only_in = |own: &Rows, other: &Rows| {
        own.iter().filter(|it| Some(it.0) <= end && other.get(it.0) != Some(it.1)).count() as u64
    };
    (only_in(new, old), only_in(old, new))
}
