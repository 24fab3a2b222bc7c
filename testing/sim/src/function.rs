//! Users' functions, reduced to what they cost, what they give and how they fail.
//!
//! A function's text is its description, so a slot knows it only through the plan that the
//! scheduler sent, and the oracle only through what the user submitted.

use std::fmt::Debug;
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher, Hash};

use rebundle_model::digest::RowDigest;
use rebundle_model::layout::Digest;
use rebundle_model::plan::{Function, Language, Splitting};
use rebundle_model::schema::{Column, ColumnType};
use rebundle_model::{BundleId, Span};
use serde::{Deserialize, Serialize};

use crate::dice::Dice;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Behaviour {
    /// Tells apart two functions that behave alike.
    pub salt: u64,
    pub splitting: Splitting,
    /// One row comes of each position that is a multiple of this. With None there is no output.
    pub row_every: Option<u64>,
    pub ms_per_bundle: u64,
    /// The bundle that costs much more than its size says.
    pub hot: Option<BundleId>,
    pub flaw: Option<Flaw>,
    pub columns: Shape,
    /// Set for a function that differs from others only in some bundles.
    pub fix: Option<Fix>,
}

/// It changes the bundles that are multiples of `every`. In the rest, all fixes give the same rows.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Fix {
    pub every: u64,
    pub rewrite: bool,
}

/// Strikes halfway through the input of each bundle that is a multiple of `every`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Flaw {
    pub every: u64,
    pub effect: Effect,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Effect {
    Raises,
    KillsItsSlot,
    Hangs,
    /// It works, but only in a task of its own.
    NeedsTheWholeSlot,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Shape {
    Usual,
    OneMore,
    /// No target can hold this.
    NoBlockColumn,
}

pub const BLOCK_COLUMN: &str = "block_number";
const HOT_FACTOR: u64 = 12;
/// So that a run which is only slow is not taken for one that is stuck.
const LONGEST_BUNDLE_MS: u64 = 20_000;

impl Behaviour {
    /// Whether it stands for a Python `transform`, which shares a scan although it may never be split.
    pub fn transforms_table(&self) -> bool {
        self.splitting != Splitting::Rows && self.salt % 2 == 1
    }

    pub fn choose(dice: &mut Dice, bundles: u64, ms_per_bundle: u64) -> Self {
        use Effect::*;
        let effect = dice.pick(&[Raises, Raises, KillsItsSlot, Hangs, NeedsTheWholeSlot]);
        let flaw = Flaw { every: dice.pick(&[1, 1, 3, 1000]), effect };
        let odd = dice.pick(&[Shape::OneMore, Shape::OneMore, Shape::NoBlockColumn]);
        Self {
            salt: dice.within(0..=999_999),
            splitting: if dice.chance(0.7) {
                Splitting::Rows
            } else {
                dice.pick(&[Splitting::Blocks, Splitting::Never])
            },
            row_every: dice.chance(0.9).then(|| dice.pick(&[1, 1, 1, 7, 400])),
            ms_per_bundle: dice.within(ms_per_bundle / 2..=ms_per_bundle),
            hot: dice.chance(0.4).then(|| BundleId(dice.within(0..=bundles - 1))),
            flaw: dice.chance(0.15).then_some(flaw),
            columns: if dice.chance(0.06) { odd } else { Shape::Usual },
            fix: None,
        }
    }

    pub fn text(&self) -> String {
        serde_json::to_string(self).expect("it has only string keys")
    }

    pub fn parse(text: &str) -> Self {
        serde_json::from_str(text).expect("every function here is a behaviour")
    }

    pub fn function(&self) -> Function {
        Function::new(Language::Sql, self.text())
    }

    pub fn columns(&self) -> Vec<Column> {
        let names: &[&str] = match self.columns {
            Shape::Usual => &[BLOCK_COLUMN, "amount"],
            Shape::OneMore => &[BLOCK_COLUMN, "amount", "fee"],
            Shape::NoBlockColumn => &["amount"],
        };
        names.iter().map(|&name| Column::new(name, ColumnType::Long)).collect()
    }

    pub fn allows_shrink(&self) -> bool {
        self.salt.is_multiple_of(3)
    }

    pub fn rows(&self, span: Span) -> u64 {
        self.row_every.map_or(0, |every| span.end.div_ceil(every) - span.start.div_ceil(every))
    }

    /// Over equal input, two functions give equal rows in a bundle just where this is equal.
    pub fn output_in(&self, bundle: BundleId) -> impl Hash + Eq + Debug + use<> {
        let is_own = self.fix.is_none_or(|fix| bundle.0.is_multiple_of(fix.every));
        (is_own.then_some(self.salt), self.row_every, self.splitting as u8, self.columns as u8)
    }

    /// Adds up across spans, as the real one does.
    pub fn digest(&self, bundle: BundleId, inputs: &[String], span: Span) -> RowDigest {
        let hasher = BuildHasherDefault::<DefaultHasher>::default();
        let (rows, each) = (self.rows(span), hasher.hash_one((self.output_in(bundle), inputs)));
        RowDigest::of_unordered(rows, Digest(u128::from(rows) * u128::from(each)))
    }

    pub fn cost_ms(&self, bundle: BundleId) -> u64 {
        let factor = if self.hot == Some(bundle) { HOT_FACTOR } else { 1 };
        (self.ms_per_bundle * factor).min(LONGEST_BUNDLE_MS)
    }

    pub fn effect_on(&self, bundle: BundleId) -> Option<Effect> {
        self.flaw.filter(|flaw| bundle.0.is_multiple_of(flaw.every)).map(|flaw| flaw.effect)
    }

    pub fn fails_on(&self, bundle: BundleId) -> bool {
        self.effect_on(bundle).is_some_and(|effect| effect != Effect::NeedsTheWholeSlot)
    }
}
