//! Functions, by the rows that they make.

#[derive(Clone, Copy)]
pub struct Function {
    /// With the names of its sources, it makes a run's digest.
    pub name: &'static str,
    /// Those that it makes of a block, from the block's number and its rows in each source.
    pub rows: fn(u64, &[u64]) -> u64,
    /// Its rows have the values of those that they replace.
    pub keeps_values: bool,
    /// It reads its sources whole too, as a total across bundles does.
    pub reads_whole: bool,
}

/// Or a `LEFT JOIN`.
pub const COPY: Function =
    Function { name: "copy", rows: |_, rows| rows[0], keeps_values: true, reads_whole: false };
pub const JOIN: Function =
    Function { name: "join", rows: |_, rows| *rows.iter().min().unwrap(), ..COPY };
pub const UNION: Function = Function { name: "union", rows: |_, rows| rows.iter().sum(), ..COPY };
/// Takes the rows of its second source where its first has none.
pub const FILL: Function =
    Function { name: "fill", rows: |_, rows| if rows[0] > 0 { rows[0] } else { rows[1] }, ..COPY };
pub const FILTER: Function = Function { name: "filter", rows: |_, rows| rows[0] / 2, ..COPY };
/// It keeps its one row however much input it loses, and always gets another value.
pub const TOTAL: Function = Function {
    name: "total",
    rows: |block, _| (block % 1000 == 0).into(),
    keeps_values: false,
    ..COPY
};
pub const RUNNING_TOTAL: Function = Function { name: "running total", reads_whole: true, ..TOTAL };
