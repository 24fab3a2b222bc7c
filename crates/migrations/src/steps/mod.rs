//! The steps, each in a file that says what its format lacked.

mod censuses;
mod clocks;
mod decimals;
mod due;
mod forks;
mod guessed_decimals;
mod heirs;
mod indexes;
mod lineage;
mod listings;
mod meanings;
mod padded_digits;
mod pages;
mod patches;
mod paths;
mod per_bundle;
mod provenance;
mod prunings;
mod replacements;
mod replayed_arms;
mod same_rows;
mod staged_successors;
mod successors;
mod summaries;
mod unverified;
mod witnesses;
mod writers;

use crate::runner::{self, Migration, Next, Visit};

/// In order: each is done before the next begins. Add new ones at the end.
pub const MIGRATIONS: &[Migration] = &[
    // Format 2.
    Migration::new("edits", "table/", indexes::edit),
    // Format 4.
    Migration::new("functions", "run/", indexes::applications),
    Migration::new("open-runs", "progress/", indexes::open_run),
    // Format 6.
    Migration::new("summaries", "table/", summaries::summarise),
    Migration::new("listings", "table/", listings::share_pages),
    Migration::new("stamps", "table/", censuses::stamps),
    // The counts take the place of what formats 4 and 5 had found in older files.
    Migration::new("surveys", "survey/", runner::delete),
    Migration::new("lasting-writers", "run/", writers::keep_for_good),
    Migration::new("origins", writers::WITHOUT_ORIGINS, writers::origins),
    Migration::new("lineage", writers::IN_ORDER, lineage::complete),
    // What the steps above noted for each other.
    Migration::new("upgrade-notes", "upgrade/", runner::delete),
    // It needs the summaries, and each writer's inputs.
    Migration::new("provenance", "run/", provenance::of_run),
    Migration::new("heirs", "table/", heirs::inherit),
    // Format 7.
    Migration::new("successors", "edit/", successors::of_edit),
    Migration::new("per-bundle", "writer/", per_bundle::of_writer),
    Migration::new("due", "table/", due::present_version),
    Migration::new("clocks", "run/", clocks::of_run),
    Migration::new("replacements", "table/", replacements::of_restore),
    Migration::new("runs-in-order", "run/", paths::line_up),
    Migration::new("paths", paths::IN_ORDER, paths::trace_again),
    Migration::new("witnesses", "table/", witnesses::of_import),
    Migration::new("replayed-arms", "run/", replayed_arms::of_run),
    Migration::new("path-notes", paths::FORGOTTEN, runner::delete),
    Migration::new("patches", "writer/", patches::of_writer),
    // Format 8.
    Migration::new("decimals", "table/", decimals::declare),
    // No rule compares two exports any more.
    Migration::new("likenesses", "likeness/", runner::delete),
    Migration::new("unverified", "table/", unverified::ask_for_a_round),
    // From here on, a job, partition or step may be in its page alone.
    Migration::new("pages-of-jobs", "run/", pages::of_jobs),
    Migration::new("pages-of-partitions", "table/", pages::of_partitions),
    Migration::new("pages-of-steps", "table/", pages::of_steps),
    Migration::new("pages-of-remakes", "table/", pages::of_remakes),
    // Format 9.
    Migration::new("meanings-of-writers", "writer/", meanings::of_writer),
    Migration::new("meanings-of-remakes", "remake/", meanings::of_remake),
    Migration::new("guessed-decimals", "table/", guessed_decimals::withdraw),
    Migration::new("guessed-stamps", "retractions/", forks::of_retractions),
    Migration::new("guessed-rounds", "witnessed/", forks::of_doubts),
    Migration::new("retired-stages", "table/", staged_successors::of_retained),
    Migration::new("purged-stages", "successor/", staged_successors::of_purged),
    Migration::new("padded-digits", "run/", padded_digits::of_run),
    Migration::new("pruned-marks", "table/", prunings::last_marks),
];
