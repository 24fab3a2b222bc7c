//! Names each patch over DataFusion, so that tests can show what happens without it.

use datafusion::execution::SessionState;
use rebundle_model::Problem;

/// A correction or a refusal. The module that holds it says what it puts right.
#[derive(Clone, Copy, Debug, PartialEq, Eq, strum::Display, strum::EnumIter, strum::EnumString)]
#[strum(serialize_all = "snake_case")]
pub enum Patch {
    AnyIntegers,
    Binder,
    CastNames,
    CheckedOperators,
    DecimalLiterals,
    DecimalProducts,
    EdgeCases,
    ExactDoubles,
    ExactFrames,
    FalseJoins,
    FieldNames,
    FloatDigits,
    GroupingKeys,
    JoinedKeys,
    ListNames,
    LongNumbers,
    LongValues,
    Lookups,
    LossyCoercion,
    LossyRecursion,
    NoDependencies,
    NoMerges,
    NullKeys,
    Nullability,
    OddCalls,
    OneOrder,
    OuterColumns,
    Percentiles,
    Repeats,
    SafeFilters,
    SameNames,
    SecondArguments,
    SecondDraws,
    Shorthands,
    SpelledComparisons,
    SubquerySorts,
    Survey,
    TimeFormats,
    TryCasts,
    TwinSubqueries,
    UnclearCasts,
    UnnestNames,
    UnorderedJoins,
    WatchLimits,
    WholeQuotients,
    WholeTimes,
    WideRanges,
    WideSums,
}

impl Patch {
    /// Takes the session of a [`Select`](crate::Select).
    pub fn applies(self, session: &SessionState) -> bool {
        session.config().get_extension::<Patches>().is_none_or(|patches| patches.has(self))
    }
}

/// The patches that apply to one query: all of them, in any build that users have.
#[derive(Clone, Debug, Default)]
pub struct Patches {
    off: Vec<Patch>,
    skips_first_try: bool,
}

/// Whether a test has named `first_try` among the patches to do without. Small tables then take the
/// operators that otherwise follow a lack of memory.
pub fn skips_first_try(session: &SessionState) -> bool {
    session.config().get_extension::<Patches>().is_some_and(|patches| patches.skips_first_try)
}

impl Patches {
    /// With the `sabotage` feature, a first line such as `-- without: wide_sums, one_order` switches
    /// those off. It is in the text so that it reaches every process that plans the query.
    pub fn of(text: &str) -> Result<Self, Problem> {
        let first_line = text.lines().next().filter(|_| cfg!(feature = "sabotage"));
        let Some(names) = first_line.and_then(|line| line.strip_prefix("-- without:")) else {
            return Ok(Self::default());
        };
        let parse = |name: &str| {
            name.trim().parse().map_err(|_| Problem::invalid(format!("there is no patch `{name}`")))
        };
        let (tries, names): (Vec<_>, _) = names.split(',').partition(|it| it.trim() == "first_try");
        let off = names.into_iter().map(parse).collect::<Result<_, _>>()?;
        Ok(Self { off, skips_first_try: !tries.is_empty() })
    }

    pub fn has(&self, patch: Patch) -> bool {
        !self.off.contains(&patch)
    }

    /// Those of `parts` whose patch applies, in order.
    pub fn keep<T>(&self, parts: impl IntoIterator<Item = (Patch, T)>) -> Vec<T> {
        parts.into_iter().filter(|(patch, _)| self.has(*patch)).map(|(_, part)| part).collect()
    }
}
