//! Where an import may have taken another's place, by the [roles](Role) that they had and would have.
//!
//! A function may change what it makes of the same imports, so there is no rivalry unless one is gone,
//! is read by a further path, or is moved by an update. What the function computes plays no part: a
//! rivalry only says what has to be compared.

use std::collections::BTreeSet;
use std::sync::LazyLock;

use itertools::{Itertools, iproduct};
use rebundle_model::flow::Aggregation;
use rebundle_model::inspection::Leeway;
use rebundle_model::{TableId, TableName};

use crate::state::roles::{Cast, Role, Share, is_index};

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Rivalry {
    pub old: TableId,
    pub new: TableId,
    pub stake: Stake,
    /// The old one is gone, or has left that to an import that the bundle has never read.
    pub is_ousted: bool,
}

/// What the target would lose if the new import were short.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Stake {
    Rows,
    /// As in a [`Survival`](rebundle_model::inspection::Survival).
    Values {
        column: String,
        heirs: Vec<String>,
        is_exact: bool,
        leeway: Leeway,
    },
    /// The rows and all values, which this import may have given.
    Everything(TableName),
}

pub struct Casts<'a> {
    pub before: &'a Cast,
    pub now: &'a Cast,
    /// The new rows are made from the held ones, or from the very rows that those were.
    pub builds_on_held: bool,
    /// Whether two imports have columns as two exports of one dataset would.
    pub are_alike: &'a dyn Fn(TableId, TableId) -> bool,
}

impl Casts<'_> {
    pub fn rivalries(&self) -> Vec<Rivalry> {
        let Self { before, now, .. } = *self;
        let paths = |(id, it): (&TableId, &Role)| (*id, it.paths, it.steps);
        if before.iter().map(paths).eq(now.iter().map(paths))
            || before.keys().chain(now.keys()).all_equal()
        {
            return Vec::new();
        }
        let mut found = Place::of(self, None).rivalries(&[]);
        for (column, heirs) in heirs([before, now]) {
            for heir in &heirs {
                found.extend(Place::of(self, Some([column, heir])).rivalries(&heirs));
            }
        }
        found
    }
}

/// Each old column, with those that may have its values now. One that is no longer written does not count,
/// unless it may have been renamed.
fn heirs(casts: [&Cast; 2]) -> Vec<(&String, Vec<String>)> {
    let [had, has] =
        casts.map(|it| BTreeSet::from_iter(it.values().flat_map(|it| it.columns.keys())));
    let each = had.iter().map(|&column| match has.contains(column) {
        true => (column, vec![column.clone()]),
        false => (column, has.difference(&had).map(|it| it.to_string()).collect()),
    });
    each.filter(|it| !it.1.is_empty()).collect()
}

/// The old columns that are still written under their names.
fn kept(casts: [&Cast; 2]) -> impl Iterator<Item = &String> {
    heirs(casts).into_iter().filter(|(column, heirs)| heirs.contains(column)).map(|it| it.0)
}

fn values_of(column: &str, leeway: Leeway) -> Stake {
    Stake::Values { column: column.into(), heirs: vec![column.into()], is_exact: false, leeway }
}

/// What a move asks of the output.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Scrutiny {
    /// The table must keep all that it has, but for what the order of rows can change.
    Values,
    /// That, but where an index shows that a row is the same one, its values may be corrected.
    Corrections,
    /// It must keep its rows and totals, and get no nulls for values.
    Totals,
    /// No nulls may take the place of values.
    Nulls,
}

/// Where the `old` import has given way to one that stands for it.
pub fn stakes_of_move(
    casts: [&Cast; 2],
    (old, is_alike): (TableId, bool),
    scrutiny: Scrutiny,
) -> Vec<Stake> {
    let keeps_all = matches!(scrutiny, Scrutiny::Values | Scrutiny::Corrections);
    let has_fed = |column| casts[0].get(&old).is_some_and(|it| it.columns.contains_key(column));
    let is_keyed = scrutiny == Scrutiny::Corrections && kept(casts).any(|it| is_index(it));
    let columns = heirs(casts).into_iter().filter(|it| keeps_all || has_fed(it.0));
    let columns = columns.map(|(column, mut heirs)| {
        // Where both imports have the same columns, a renamed one is fed by those that fed it before.
        let fed_by = |cast: &Cast, name: &str| {
            cast.values().filter_map(|it| it.columns.get(name)).fold(0, |all, it| all | it.fed_by)
        };
        heirs.retain(|it| {
            it == column || !is_alike || fed_by(casts[0], column) & !fed_by(casts[1], it) == 0
        });
        let names = || heirs.iter().filter(|it| keeps_all || *it == column);
        let shares =
            || iproduct!(names(), casts[1].values()).filter_map(|(name, it)| it.columns.get(name));
        let leeway = match shares().map(|it| it.aggregation).max() {
            None => Leeway::Dropped,
            Some(_) if scrutiny == Scrutiny::Nulls => Leeway::AnyButNulls,
            Some(Aggregation::None | Aggregation::Label | Aggregation::Choice) if !keeps_all => {
                Leeway::AnyButNulls
            }
            Some(Aggregation::None) if is_keyed && !is_index(column) => {
                if shares().any(|it| it.hides_nulls) { Leeway::Order } else { Leeway::AnyButNulls }
            }
            Some(Aggregation::None | Aggregation::Label) => Leeway::None,
            Some(Aggregation::Sum) => Leeway::Rounding,
            Some(Aggregation::Total | Aggregation::Choice) => Leeway::Order,
        };
        Stake::Values { column: column.clone(), heirs, is_exact: false, leeway }
    });
    columns.chain((scrutiny != Scrutiny::Nulls).then_some(Stake::Rows)).collect()
}

/// Where this `import` has begun to choose among others' rows, since further rows or a total can hide
/// those that it drops. Each column comes with an import that fed it.
pub fn stakes_of_choice(
    casts @ [before, now]: [&Cast; 2],
    import: TableId,
) -> Vec<(TableId, Stake)> {
    let had = before.get(&import);
    let Some(role) = now.get(&import).filter(|it| it.begins_to_choose(had)) else {
        return Vec::new();
    };
    let each = kept(casts).filter_map(|column| {
        // One that is gone has its rivalries.
        let mut others = before.iter().filter(|(id, _)| **id != import && now.contains_key(id));
        let (old, _) = others.find(|(_, was)| was.columns.contains_key(column))?;
        let is_product = had.is_none() && role.columns.get(column).is_some_and(|it| it.is_strict);
        Some((*old, values_of(column, if is_product { Leeway::AsMany } else { Leeway::None })))
    });
    each.collect()
}

/// The rows, or one column.
struct Place<'a> {
    casts: &'a Casts<'a>,
    /// Its held name, and its new one.
    column: Option<[&'a String; 2]>,
    /// The imports behind the held rows, and behind the new ones.
    olds: Vec<Change<'a>>,
    news: Vec<Change<'a>>,
}

impl<'a> Place<'a> {
    fn of(casts: &'a Casts, column: Option<[&'a String; 2]>) -> Self {
        static NOTHING: LazyLock<Role> = LazyLock::new(Role::default);
        let change = |import: &TableId| {
            let [was, is] = [casts.before, casts.now].map(|it| it.get(import).unwrap_or(&NOTHING));
            let (had, has) = column.map_or((was.rows, is.rows), |[old, new]| {
                (was.columns.get(old).copied(), is.columns.get(new).copied())
            });
            Change { import: *import, was, is, had, has }
        };
        let [olds, news] = [casts.before, casts.now].map(|it| it.keys().map(change).collect());
        Self { casts, column, olds, news }
    }

    fn rivalries(&self, heirs: &[String]) -> Vec<Rivalry> {
        let pairs = iproduct!(&self.olds, &self.news).filter(|(old, new)| {
            old.import != new.import
                && match (old.is_gone(), new.is_added()) {
                    (true, _) => self.is_left_without(new, old),
                    (false, true) => self.is_added_over(new, old),
                    (false, false) => self.is_moved_over(new, old),
                }
        });
        let rivalry = |(old, new): (&Change, &Change)| {
            // As by an upsert in two steps, which first deletes and then inserts.
            let is_exact =
                old.had.is_some_and(|it| it.is_thinned) && !old.is_gone() && new.is_newcomer();
            let stake = self.column.map_or(Stake::Rows, |[column, _]| Stake::Values {
                column: column.clone(),
                heirs: heirs.into(),
                is_exact,
                leeway: new.leeway_over(old),
            });
            let is_ousted = old.had.is_some()
                && old.has.is_none()
                && (old.is_gone() || new.was.paths == 0 && !self.is_renamed())
                && (self.column.is_some() || new.is_newcomer());
            Rivalry { old: old.import, new: new.import, stake, is_ousted }
        };
        pairs.map(rivalry).collect()
    }

    fn is_renamed(&self) -> bool {
        self.column.is_some_and(|[old, new]| old != new)
    }

    /// A dropped import is missed beside all that remain. Where another comes in its place, it is missed
    /// only beside those that have a part there, or in the rows that it had chosen.
    fn is_left_without(&self, new: &Change, old: &Change) -> bool {
        let (weight, takes_part) = (Weight::of(old.had), new.has.is_some());
        if self.is_renamed()
            && !(old.had.is_some() && takes_part && (new.is_added() || new.had.is_some()))
        {
            return false;
        }
        // More than a filter has chosen the rows, and so may have chosen any of their values.
        let was_a_base = old.was.shapes_rows()
            && (!old.was.columns.is_empty() || new.is.shapes_rows() && !new.was.shapes_rows());
        if weight >= Weight::Keys || was_a_base {
            return takes_part
                || was_a_base && new.is.shapes_rows()
                || !self.news.iter().any(Change::is_newcomer);
        }
        // Two shards on one side of a join would both have fed columns, or neither.
        let are_peers = [new.had, new.has].map(Weight::of) == [weight; 2]
            && (!old.was.columns.is_empty() || new.was.columns.is_empty());
        weight == Weight::Repeats && (new.is_newcomer() || are_peers)
    }

    /// It gains on an import that gives way. One that only repeats rows takes nothing from a weightier one.
    /// A join can take from a column that still reads its old import, as when it decides what a total counts.
    fn is_added_over(&self, new: &Change, old: &Change) -> bool {
        old.had.is_some()
            && Weight::of(new.has) >= Weight::of(old.has).clamp(Weight::Repeats, Weight::Keys)
            && (old.has.is_none() || new.enters() || new.gain() > old.gain())
            && (self.column.is_none()
                || old.may_give_way()
                || new.has.is_some_and(|it| it.is_joined) && new.enters())
    }

    /// An update puts one column in the place of another. Or it mixes into a column what may be a later
    /// export of that column's import.
    fn is_moved_over(&self, new: &Change, old: &Change) -> bool {
        let came_later = new.was.steps < old.was.steps;
        let may_update =
            self.casts.builds_on_held || came_later && self.news.iter().any(Change::is_added);
        may_update
            && new.is.steps > new.was.steps
            && new.enters()
            && [new.has, old.had].map(Weight::of) == [Weight::Values; 2]
            && (old.fades() || came_later && (self.casts.are_alike)(old.import, new.import))
    }
}

/// The most that an import can have given to a place. The rows have no values.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Weight {
    Nothing,
    Repeats,
    Keys,
    Values,
}

impl Weight {
    fn of(share: Option<Share>) -> Self {
        match share {
            None => Self::Nothing,
            Some(Share { paths: 0, .. }) => Self::Repeats,
            Some(Share { has_values: false, .. }) => Self::Keys,
            Some(_) => Self::Values,
        }
    }
}

/// Of one import's role, and of its share in one place.
struct Change<'a> {
    import: TableId,
    was: &'a Role,
    is: &'a Role,
    had: Option<Share>,
    has: Option<Share>,
}

impl Change<'_> {
    fn is_added(&self) -> bool {
        self.is.paths > self.was.paths
    }

    fn is_gone(&self) -> bool {
        self.is.paths == 0
    }

    fn enters(&self) -> bool {
        Weight::of(self.has) > Weight::of(self.had)
    }

    fn fades(&self) -> bool {
        Weight::of(self.has) < Weight::of(self.had)
    }

    fn is_newcomer(&self) -> bool {
        self.is_added() && self.enters()
    }

    /// A new import whose missing rows would leave nulls or fewer rows, and never other values.
    fn shows_what_it_lacks(&self) -> bool {
        (self.was.paths, self.is.paths) == (0, 1) && self.has.is_some_and(|it| it.is_strict)
    }

    fn leeway_over(&self, old: &Self) -> Leeway {
        if self.shows_what_it_lacks() && old.keeps_its_place() {
            Leeway::AsMany
        } else {
            Leeway::None
        }
    }

    fn keeps_its_place(&self) -> bool {
        !self.is_gone() && self.is.shapes_rows() == self.was.shapes_rows()
    }

    /// In paths to this place.
    fn gain(&self) -> i128 {
        let [had, has] = [self.had, self.has].map(|it| i128::from(it.map_or(0, |it| it.paths)));
        has - had
    }

    /// One that a rerun reads for a column as before does not, whatever is read beside it.
    fn may_give_way(&self) -> bool {
        let [had, has] = [self.had, self.has].map(|it| it.map(|it| it.exposures));
        self.fades() || self.gain() < 0 || has > had
    }
}
