//! Functions, by the rows that they make and by what their plans would show.

use rebundle_model::flow::{Flow, Origin, Part};
use rebundle_model::schema::Columns;

use crate::harness::Harness;

#[derive(Clone, Copy)]
pub struct Function {
    /// Those that it makes of a block, from the block's number and its rows in each source.
    pub rows: fn(u64, &[u64]) -> u64,
    plan: Plan,
    /// Without one, each run counts as another function's.
    pub digest: Option<&'static str>,
    /// Its rows have the values of those that they replace.
    pub keeps_values: bool,
}

impl Function {
    pub const fn keeping_values(self) -> Self {
        Self { keeps_values: true, ..self }
    }
}

/// A table that comes first has its other columns passed on.
#[derive(Clone, Copy, PartialEq)]
enum Plan {
    /// A later source fills the column that its export names, or `data` if it is a table.
    LeftJoin,
    /// The later sources only filter.
    InnerJoin,
    Union,
    /// Counts its sources into [`VALUE`]. Of a table that comes first, it takes only the keys.
    Total,
    /// Adds the later sources' counts to the first one's [`VALUE`].
    Sum,
    /// Takes that count in the place of [`VALUE`] wherever it has one.
    Upsert,
    Unknown,
}

/// Or a `LEFT JOIN`.
pub const COPY: Function =
    Function { rows: |_, rows| rows[0], plan: Plan::LeftJoin, digest: None, keeps_values: false };
pub const JOIN: Function =
    Function { rows: |_, rows| *rows.iter().min().unwrap(), plan: Plan::InnerJoin, ..COPY };
pub const UNION: Function =
    Function { rows: |_, rows| rows.iter().sum(), plan: Plan::Union, ..COPY.keeping_values() };
/// Takes the rows of its second source where its first has none.
pub const FILL: Function =
    Function { rows: |_, rows| if rows[0] > 0 { rows[0] } else { rows[1] }, ..UNION };
pub const FILTER: Function = Function { rows: |_, rows| rows[0] / 2, ..JOIN };
pub const TOTAL: Function =
    Function { rows: |block, _| (block % 1000 == 0).into(), plan: Plan::Total, ..COPY };
pub const ADD_TO_TOTAL: Function = Function { plan: Plan::Sum, ..TOTAL };
pub const UPSERT_TOTAL: Function = Function { plan: Plan::Upsert, ..TOTAL };
pub const PYTHON_TOTAL: Function = Function { plan: Plan::Unknown, ..TOTAL };

/// The harness's own column, and those that joins fill.
pub const COLUMNS: [&str; 6] = [VALUE, "data", "time", "price", "gas", "status"];
const VALUE: &str = "amount";

impl Harness {
    pub(super) fn flow(&self, Function { plan, .. }: Function, sources: &[&str]) -> Flow {
        let exported = |name: &&str| match self.table(name).pin().columns {
            Columns::Imported(columns) => Some(columns.last().unwrap().name.clone()),
            Columns::Target(_) => None,
        };
        let exported = Vec::from_iter(sources.iter().map(exported));
        let has_table = exported[0].is_none();
        let column = |source, name: &str| Origin { source, part: Part::Column(name.into()) };
        let mut flow = Flow::default();
        for name in COLUMNS.into_iter().filter(|_| has_table) {
            let passed = flow.columns.entry(name.into()).or_default();
            passed.from.insert(column(0, name));
            passed.keeps_all.insert(0);
        }
        for (source, name) in exported.iter().enumerate() {
            let is_joined = source > 0 && has_table;
            let (name, rows) =
                (name.as_deref().unwrap_or("data"), Origin { source, part: Part::Rows });
            let (into, origin) = match plan {
                Plan::InnerJoin if source > 0 => {
                    flow.rows.insert(rows);
                    continue;
                }
                Plan::LeftJoin if source > 0 => (name, column(source, VALUE)),
                Plan::LeftJoin | Plan::InnerJoin | Plan::Union => (VALUE, column(source, VALUE)),
                Plan::Unknown => (VALUE, Origin { source, part: Part::Any }),
                _ if source == 0 && has_table && sources.len() > 1 => (VALUE, column(0, VALUE)),
                Plan::Total | Plan::Sum | Plan::Upsert => (VALUE, rows.clone()),
            };
            let written = flow.columns.entry(into.into()).or_default();
            if is_joined && plan != Plan::Union {
                written.keeps_all.clear();
                if !matches!(plan, Plan::Sum | Plan::Upsert | Plan::Unknown) {
                    written.from.retain(|it| it.source > 0);
                }
            }
            written.from.insert(origin);
            if source == 0
                || !has_table && plan == Plan::Total
                || matches!(plan, Plan::InnerJoin | Plan::Union | Plan::Unknown)
            {
                flow.rows.insert(rows);
            }
        }
        for column in flow.columns.values_mut().filter(|_| plan == Plan::InnerJoin) {
            column.keeps_all.clear();
        }
        flow
    }
}
