//! Until format 8, each job, partition, undo step and list of remakes was looked up by its own key. Now a page of 256 is
//! asked first, so each record is noted in its page. None is moved.

use itertools::Itertools;
use serde_json::json;

use super::{Next, Visit};
use crate::records::tables::Table;
use crate::txn::Txn;
use crate::{Records, Result};

const PAGE: u64 = 256;
const RECORDS_PER_STEP: usize = 8192;

pub fn of_jobs(txn: &mut Txn, visit: &Visit) -> Result<Next> {
    let run: String = visit.id(txn)?;
    note(txn, &format!("jobs/{run}"), &format!("paged-jobs/{run}"), visit.part)
}

pub fn of_partitions(txn: &mut Txn, visit: &Visit) -> Result<Next> {
    of_table(txn, visit, ["partition", "paged-partitions"])
}

pub fn of_steps(txn: &mut Txn, visit: &Visit) -> Result<Next> {
    of_table(txn, visit, ["step", "paged-steps"])
}

pub fn of_remakes(txn: &mut Txn, visit: &Visit) -> Result<Next> {
    of_table(txn, visit, ["remade", "paged-remakes"])
}

fn of_table(txn: &mut Txn, visit: &Visit, [records, pages]: [&str; 2]) -> Result<Next> {
    let table: Table = visit.record(txn)?;
    // Its purge may have passed the place of the pages.
    if !table.is_whole() {
        return Ok(Next::Record);
    }
    let folder = format!("in/{}", table.id);
    note(txn, &format!("{folder}/{records}"), &format!("{folder}/{pages}"), visit.part)
}

/// Writes whole pages, starting with the one that begins at `from`.
fn note(txn: &mut Txn, records: &str, pages: &str, from: u64) -> Result<Next> {
    let found =
        txn.scan(format!("{records}/{from:020}")..format!("{records}0"), RECORDS_PER_STEP)?;
    let place = |key: &str| {
        let place = key[records.len() + 1..].parse::<u64>();
        place.map_err(|_| txn.damaged(format!("record `{key}` has no number in its key")))
    };
    let places: Vec<_> = found.iter().map(|(key, _)| place(key)).try_collect()?;
    let mut by_page = places.chunk_by(|a, b| a / PAGE == b / PAGE).collect_vec();
    let cut = by_page.pop_if(|_| places.len() == RECORDS_PER_STEP);
    for places in by_page {
        // A cell is 1 if it has a record. Each pair is a difference, and how often it comes in a row.
        let mut kinds = vec![0_i64; (places[places.len() - 1] % PAGE) as usize + 2];
        places.iter().for_each(|it| kinds[(it % PAGE) as usize + 1] = 1);
        let steps = kinds.iter().tuple_windows().map(|(before, it)| it - before);
        let kinds = steps.dedup_with_count().map(|(times, step)| (step, times)).collect_vec();
        let page = json!({ "shapes": [], "cells": { "kinds": kinds } });
        txn.put(format!("{pages}/{:020}", places[0] / PAGE), &page);
    }
    Ok(cut.map_or(Next::Record, |places| Next::Part(places[0] / PAGE * PAGE)))
}
