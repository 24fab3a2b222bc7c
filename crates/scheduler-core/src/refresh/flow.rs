//! Whose rows and values a recipe with updates returns, so that a reorg finds the arms that its runs had.

use std::collections::{BTreeMap, BTreeSet};

use itertools::{Itertools, iproduct};
use rebundle_model::flow::proof::{Claim, Given, Proof, Stays};
use rebundle_model::flow::{Flow, Origin, Part};
use rebundle_model::replay::StepSource;
use rebundle_model::schema::Column;
use rebundle_model::table::TablePin;

use super::PreparedPass;

/// A source, or the output of a step, in terms of the pass's sources.
#[derive(Clone, Default)]
struct Traced {
    sources: BTreeSet<usize>,
    /// None for a source.
    columns: Option<BTreeMap<String, BTreeSet<Origin>>>,
    arms: BTreeSet<BTreeSet<usize>>,
    meetings: BTreeSet<(usize, usize)>,
}

impl PreparedPass {
    /// From that of its `first` step, which reads so many of its `sources`. It is unknown but for its
    /// arms, its meetings, where its values come from, and what its steps prove together.
    pub fn flow(&self, first: (&Flow, usize), columns: &[Column], sources: &[TablePin]) -> Flow {
        let mut made = Traced::step(first.0, &(0..first.1).map(Traced::source).collect_vec());
        let mut proof = first.0.proof.clone();
        for (update, flow) in self.updates.iter().zip_eq(&self.flows) {
            // Its own table is not among the pass's.
            let place = |pin: &TablePin| sources.iter().position(|it| it.id == pin.id);
            let planned =
                |it: &StepSource| it.readable.versions.first().and_then(|it| place(&it.pin));
            let read = update
                .sources
                .iter()
                .map(|it| planned(it).map_or_else(|| made.clone(), Traced::source));
            let own = update.sources.iter().filter(|it| planned(it).is_none());
            let own = own.map(|it| it.pin.name.to_string()).collect_vec();
            let both = proof.zip(flow.as_ref().and_then(|it| it.proof.as_deref()));
            proof = both.map(|(before, update)| after(&before, update, &own).into());
            let flow = Flow::or_unknown(flow.as_ref(), &update.columns, update.sources.len());
            made = Traced::step(&flow, &read.collect_vec());
        }
        let last = self.updates.last().map_or(&[][..], |it| &it.columns);
        let mut flow = Flow::unknown(&[columns, last].concat(), sources.len());
        for (name, column) in &mut flow.columns {
            column.from = made.origins(&Part::Column(name.clone()));
        }
        Flow { bases: made.arms, meetings: made.meetings.into_iter().collect(), proof, ..flow }
    }
}

/// What an `update` proves, if its `own` table has the rows of the step `before`.
fn after(before: &Proof, update: &Proof, own: &[String]) -> Proof {
    // No table has this name, so it is never taken to hold.
    let unknown = Claim::given([&String::new()], Stays::Everything);
    let through = |Claim { looks_back, premises }: &Claim| {
        let (of_own, premises): (BTreeSet<Given>, _) =
            premises.iter().cloned().partition(|it| own.contains(&it.table));
        of_own.iter().fold(Claim { looks_back: *looks_back, premises }, |all, it| {
            all.and(match &it.stays {
                Stays::Rows => &before.rows,
                Stays::Column(name) => before.columns.get(name).unwrap_or(&unknown),
                Stays::Blocks | Stays::Everything => &unknown,
            })
        })
    };
    let columns = update.columns.iter().map(|(name, it)| (name.clone(), through(it))).collect();
    Proof { rows: through(&update.rows), columns, filters: BTreeSet::new() }
}

impl Traced {
    fn source(place: usize) -> Self {
        Self { sources: [place].into(), arms: [[place].into()].into(), ..Self::default() }
    }

    fn step(flow: &Flow, read: &[Self]) -> Self {
        let columns = flow.columns.iter().map(|(name, column)| {
            let from = column.from.iter().flat_map(|it| read[it.source].origins(&it.part));
            (name.clone(), from.collect())
        });
        let arms = flow.arms(read.len()).into_iter().flat_map(|arm| {
            let choices = arm.into_iter().map(|it| &read[it].arms).multi_cartesian_product();
            choices.map(|it| it.into_iter().flatten().copied().collect())
        });
        let met =
            flow.meetings.iter().flat_map(|&(a, b)| iproduct!(&read[a].sources, &read[b].sources));
        let met_before = read.iter().flat_map(|it| it.meetings.iter().copied());
        Self {
            sources: read.iter().flat_map(|it| &it.sources).copied().collect(),
            columns: Some(columns.collect()),
            arms: arms.collect(),
            meetings: met.map(|(&a, &b)| (a.min(b), a.max(b))).chain(met_before).collect(),
        }
    }

    fn origins(&self, part: &Part) -> BTreeSet<Origin> {
        let of_all = |part: &Part| {
            self.sources.iter().map(|&source| Origin { source, part: part.clone() }).collect()
        };
        match (&self.columns, part) {
            (None, _) => of_all(part),
            (Some(columns), Part::Column(name)) if columns.contains_key(name) => {
                columns[name].clone()
            }
            (Some(_), _) => of_all(&Part::Any),
        }
    }
}
