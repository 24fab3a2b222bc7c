//! Joins, updates and copies that each earlier release made, with or without the files behind them.

use itertools::iproduct;

use super::upgrades::staged;
use super::*;

/// Those that did not count their imports.
const FORMATS: Range<u8> = 1..6;

/// With another second file.
fn exported_again(rows: u64) -> Export {
    logs().with(1000..2000, rows)
}

#[test]
fn a_sparse_join_and_its_copy_are_made_again_but_not_from_a_new_hole() {
    for format in FORMATS {
        let mut catalog = joined().counted_after(format);
        catalog.accepts(COPY, &["joined"], "copy");
        catalog.accepts(COPY, &["logs", "rare"], "joined");
        for table in ["joined", "copy"] {
            catalog.stops(COPY, &["holey", "rare"], table);
        }
    }
}

#[test]
fn a_new_hole_in_a_joins_own_source_erases_nothing_through_another_join() {
    for (format, has_expired) in iproduct!(FORMATS, [false, true]) {
        let mut catalog = joined().counted_after(format);
        catalog.load("logs", logs().unsure_of(HOLE));
        if has_expired {
            catalog.outlast_retention();
        }
        catalog.accepts(JOIN, &["logs", "whole"], "staging");
        catalog.stops(COPY, &["staging", "rare"], "joined");
        let [_, second] = catalog.begin(COPY, &["staging"], "joined");
        catalog.turns_away(&second, "joined");
    }
}

#[test]
fn a_copy_that_is_made_again_keeps_what_another_import_has_filled_in() {
    for format in FORMATS.map(Some).chain([None]) {
        let mut catalog = joined();
        catalog.accepts(JOIN, &["holey", "whole"], "staging");
        catalog.accepts(COPY, &["staging"], "t");
        catalog.accepts(FILL, &["t", "logs"], "t");
        if let Some(format) = format {
            catalog = catalog.counted_after(format);
        }
        let [_, second] = catalog.begin(COPY, &["staging"], "t");
        catalog.turns_away(&second, "t");
    }
}

#[test]
fn runs_that_format_4_took_for_sure_erase_nothing() {
    let mut catalog = staged();
    let mend = catalog.begin(COPY, &["logs"], "staging");
    catalog.accepts(COPY, &["staging"], "early");
    catalog.finish(&mend);
    let misled = catalog.begin(COPY, &["early"], "third");
    catalog.finish(&misled);
    let [_, unfinished] = catalog.begin(COPY, &["early"], "sound");
    for run in [&misled[1].job.run, &unfinished.job.run] {
        let holes = br#"{"missing":[],"unsure":[],"is_of_every_bundle":true,"unseen":[]}"#;
        catalog.state.records.insert(format!("holes/{run}"), holes.into());
    }
    let mut catalog = catalog.counted_after(4);
    catalog.turns_away(&unfinished, "sound");
    catalog.stops(COPY, &["third"], "sound");
}

#[test]
fn a_rerun_that_changed_nothing_counts_for_a_copy_also_where_it_added_a_bundle() {
    for format in 2..FORMATS.end {
        let mut catalog = Harness::new();
        catalog.load("logs", logs());
        let [first, _] = catalog.begin(TOTAL, &["logs"], "staging");
        let kept = Manifest::Unchanged(first.manifest.digest().unwrap());
        catalog.finish(&[first]);
        catalog.load("logs", export(9));
        let mut again = catalog.begin(TOTAL, &["logs"], "staging");
        again[0].manifest = kept;
        catalog.finish(&again);
        catalog.accepts(COPY, &["staging"], "copy");
        catalog.accepts(TOTAL, &["logs"], "sound");
        catalog.outlast_retention();
        catalog.counted_after(format).accepts(COPY, &["copy"], "sound");
    }
}

#[test]
fn a_mend_that_was_stopped_counts_for_no_copy() {
    for format in FORMATS {
        let mut catalog = staged();
        let [stopped, _] = catalog.begin(COPY, &["logs"], "staging");
        catalog.close(&stopped.job.run.to_string());
        catalog.accepts(COPY, &["staging"], "late");
        catalog.counted_after(format).stops(COPY, &["late"], "sound");
    }
}

#[test]
fn a_hole_is_traced_through_a_table_that_has_been_purged() {
    for format in FORMATS {
        let mut catalog = staged();
        catalog.drop_for_good("staging");
        let mut catalog = catalog.counted_after(format);
        if format == 1 {
            // It has no marks, so the input is unknown and gives way only where its source is sure.
            let [_, second] = catalog.begin(COPY, &["second"], "sound");
            catalog.turns_away(&second, "sound");
            catalog.load("holey", logs());
        } else {
            catalog.stops(COPY, &["second"], "sound");
        }
        catalog.accepts(COPY, &["holey"], "second");
    }
}

#[test]
fn a_table_whose_files_are_gone_can_be_updated_and_so_can_those_that_were_made_from_it() {
    for format in 2..FORMATS.end {
        let mut catalog = Harness::new();
        catalog.load("logs", logs());
        for (from, into) in [("logs", "staging"), ("staging", "second"), ("second", "third")] {
            catalog.accepts(COPY, &[from], into);
        }
        let unfinished = catalog.begin(COPY, &["staging"], "staging");
        catalog.lose_files_of("logs");
        let mut catalog = catalog.counted_after(format);
        catalog.finish(&unfinished);
        catalog.load("whole", Export { column: "price", ..export(9) });
        catalog.accepts(COPY, &["staging"], "staging");
        catalog.accepts(COPY, &["staging"], "second");
        catalog.accepts(JOIN, &["second", "whole"], "third");
        catalog.accepts(JOIN, &["staging", "whole"], "staging");

        catalog.load("holey", Export { column: "gas", ..logs().unsure_of(HOLE) });
        for table in ["third", "second"] {
            let [_, second] = catalog.begin(JOIN, &["second", "holey"], table);
            catalog.turns_away(&second, table);
        }
        catalog.load("sound", logs());
        catalog.accepts(COPY, &["sound"], "other");
        for source in ["staging", "second"] {
            let [_, second] = catalog.begin(FILTER, &[source], "other");
            catalog.turns_away(&second, "other");
        }
    }
}

#[test]
fn a_join_whose_files_are_gone_is_made_again_from_sound_ones_and_not_from_a_hole() {
    for format in 2..FORMATS.end {
        let mut catalog = joined();
        catalog.load("logs", exported_again(9));
        catalog.outlast_retention();
        let mut catalog = catalog.counted_after(format);
        let [_, second] = catalog.begin(JOIN, &["holey", "whole"], "joined");
        catalog.turns_away(&second, "joined");
        catalog.accepts(COPY, &["logs", "rare"], "joined");
        catalog.accepts(JOIN, &["holey", "whole"], "staging");
        catalog.load("logs", logs().unsure_of(HOLE));
        catalog.accepts(COPY, &["logs", "rare"], "anew");
        for source in ["staging", "anew"] {
            let [_, second] = catalog.begin(COPY, &[source], "copy");
            catalog.turns_away(&second, "copy");
        }
    }
}

#[test]
fn lost_files_do_not_replace_the_rows_that_a_table_has_from_others_too() {
    for (format, is_patch_lost) in iproduct!(FORMATS, [false, true]) {
        let mut catalog = staged();
        catalog.load("patch", logs());
        catalog.accepts(COPY, &["staging"], "patched");
        catalog.accepts(FILL, &["patched", "patch"], "patched");
        catalog.accepts(UNION, &["staging", "patch"], "united");
        catalog.lose_files_of("holey");
        if is_patch_lost {
            catalog.lose_files_of("patch");
        }
        let mut catalog = catalog.counted_after(format);
        for table in ["patched", "united"] {
            let [_, second] = catalog.begin(COPY, &["staging"], table);
            catalog.turns_away(&second, table);
        }
        if !is_patch_lost {
            catalog.accepts(UNION, &["staging", "patch"], "united");
        }
    }
}

#[test]
fn a_table_whose_file_cannot_be_read_keeps_its_rows_from_another_imports_hole() {
    for format in FORMATS {
        let mut catalog = staged();
        catalog.lose_files_of("logs");
        let mut catalog = catalog.counted_after(format);
        let [_, second] = catalog.begin(COPY, &["holey"], "sound");
        catalog.turns_away(&second, "sound");
    }
}
