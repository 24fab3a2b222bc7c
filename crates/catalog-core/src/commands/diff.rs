//! Diffs: runs that only compare their rows with a table's.
//!
//! A diff reads that table, as it does its sources. Its own target is a table that never comes to
//! exist, so it is nobody's rival, and all that it uploads is collected once it is closed.

use itertools::Itertools;
use rebundle_model::catalog_link::{Open, OpenDiff, Opened};
use rebundle_model::{Problem, RunSeq};

use crate::commands::{evolution, removal, reservations, runs, unchanged};
use crate::guards::{columns, overwrites};
use crate::lineage::run_input::RunInput;
use crate::lineage::{arms, asks};
use crate::state::load;
use crate::state::txn::Txn;
use crate::{Config, Result};

pub(crate) fn open(
    txn: &mut Txn,
    request: &Open,
    diff: &OpenDiff,
    config: Config,
) -> Result<Opened> {
    let OpenDiff {
        pins,
        sources,
        asked,
        compared,
        columns,
        left_null,
        block_column,
        evolve_schema,
        scratch,
    } = diff;
    pins.iter().try_for_each(|pin| runs::check_pin(txn, pin, false))?;
    columns::check(columns, block_column)?;
    let table = load::find_table(txn, &request.target)?;
    if table.as_ref().map(|it| it.id) != *compared {
        return Err(Problem::outdated(&request.target));
    }
    let (mut columns, mut rows_before, mut orphaned) = (columns.clone(), 0, None);
    match table {
        Some(mut it) => {
            columns =
                evolution::fit(txn, &mut it, &columns, left_null, block_column, *evolve_schema)?;
            rows_before = overwrites::rows(txn, &it, &request.bundles, RunSeq(u64::MAX))?;
            let ends = &Default::default();
            let (_, is_at_tip) =
                asks::edges(&RunInput::of(txn, [sources, &[]], &request.bundles, ends)?)?;
            if is_at_tip {
                let gone = arms::gone_after(txn, &it, &request.bundles)?;
                orphaned = removal::count(txn, &it, &gone.intersection(asked))?;
            }
        }
        None => columns::assign_ids(&mut columns, &mut 0),
    }
    let place = reservations::check(txn, request, None, None, config.sabotaged)?;
    let opened = Opened {
        seq: reservations::take(txn, request, *scratch, place)?,
        table: *scratch,
        rows_before: Some(rows_before),
        columns,
        digest_key: unchanged::key(txn, config.fresh_key)?,
        spot_check: None,
        undoing: None,
        orphaned,
    };
    let pins = pins.iter().map(|it| (it.id, it.version)).into_grouping_map().min();
    runs::record(txn, request, &opened, &pins.into_iter().collect(), None, None);
    Ok(opened)
}
