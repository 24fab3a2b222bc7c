//! The catalog's collector, with no grace at all.
//!
//! Listing, judging and deleting are separate events, so anything can happen in between: a commit,
//! an open, a pause or a takeover.

use rebundle_catalog_core::records::Sweep;
use rebundle_catalog_core::{Command, collect};
use rebundle_model::{TableId, layout};

use super::catalog::Input;
use crate::coverage::Seen;
use crate::env::{Env, Pid};
use crate::oracle::Verdict;

/// A step without a sweep belongs to `rebundle gc`, which looks everywhere.
#[derive(Debug)]
pub enum Step {
    Begin,
    ExpireMore(TableId),
    Judge(Option<Sweep>, Vec<String>),
    Delete(Option<Sweep>, Vec<String>),
}

const READABLE: &str = "the records can be read";

/// Returns what to tell the core.
pub fn take(env: &mut Env, pid: Pid, step: Step) -> Verdict<Vec<Command>> {
    let config = env.scenario.catalog;
    let records = env.catalog_state.seen_by(pid);
    match step {
        Step::Begin => {
            let now = env.clock(pid).wall;
            let tables = collect::expiring_tables(records, now, config.retention).expect(READABLE);
            for sweep in collect::due_sweeps(records, now).expect(READABLE) {
                let keys =
                    sweep.area.prefixes().iter().flat_map(|it| env.bucket.list(it)).collect();
                later(env, pid, Step::Judge(Some(sweep), keys));
            }
            // After the storm the sweeps alone must find everything.
            if env.is_stormy() && env.dice.chance(0.3) {
                later(env, pid, Step::Judge(None, env.bucket.list(layout::TABLES)));
            }
            env.post(env.scenario.collect_ms, pid, Input::Collector(Step::Begin));
            Ok(tables.into_iter().map(Command::Expire).collect())
        }
        Step::ExpireMore(table) => Ok(vec![Command::Expire(table)]),
        Step::Judge(sweep, keys) => {
            let names: Vec<_> = keys.iter().map(String::as_str).collect();
            let verdicts = collect::garbage(records, config.sabotaged, &names).expect(READABLE);
            let garbage = keys.into_iter().zip(verdicts).filter(|(_, goes)| *goes);
            later(env, pid, Step::Delete(sweep, garbage.map(|(key, _)| key).collect()));
            Ok(Vec::new())
        }
        Step::Delete(sweep, keys) => {
            for key in keys {
                if !env.bucket_answers() {
                    return Ok(Vec::new());
                }
                if !env.holds_term(pid) {
                    env.hit(Seen::DeposedCollectorDeleted);
                }
                env.delete(&key)?;
            }
            Ok(Vec::from_iter(sweep.map(|sweep| Command::Swept(vec![sweep]))))
        }
    }
}

fn later(env: &mut Env, pid: Pid, step: Step) {
    let wait = env.dice.spread(1..=400);
    env.post(wait, pid, Input::Collector(step));
}
