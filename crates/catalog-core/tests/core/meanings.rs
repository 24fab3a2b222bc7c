//! A table does not mix two meanings of one SQL text unnoticed.

use rebundle_model::plan::MEANING;

use crate::harness::{Harness, committed};
use crate::lineage::NONE;
use crate::marks::decoded;
use crate::redo::of;

type Forget = fn(&mut Harness);

/// Each earlier format, with its meaning.
const RELEASES: [(Forget, u32); 3] =
    [(Harness::as_in_format_1, 0), (Harness::as_in_format_2, 0), (Harness::as_in_format_3, 1)];

fn upgraded(mut catalog: Harness, oldest_meaning: u32) -> Harness {
    catalog.as_in_format_3();
    catalog.oldest_meaning = oldest_meaning;
    catalog
}

#[test]
fn a_stopped_rerun_over_rows_of_format_3_is_marked_only_if_its_sql_has_a_new_meaning() {
    for (oldest_meaning, marks) in [(0, 0), (1, 0), (MEANING, 1)] {
        let mut catalog = upgraded(decoded(), oldest_meaning);
        assert!(catalog.open_like("fix", "bug", "logs", 0..3));
        assert_eq!(catalog.land("fix", 0), committed(7));
        assert_eq!(catalog.stale("swaps").len(), marks);
    }
}

#[test]
fn a_run_of_sql_with_a_new_meaning_marks_the_blocks_that_keep_the_old_one() {
    for (forget, meaning) in RELEASES {
        for (is_changed, bundle) in [(true, 0), (true, 3), (false, 0), (false, 3)] {
            let mut catalog = Harness::new();
            catalog.import("logs", &[0, 1, 2, 3]).unwrap();
            catalog.derive("bug", "logs", "swaps", 0..3);
            catalog.derive("other", "logs", "swaps", 2..3);
            forget(&mut catalog);
            catalog.oldest_meaning = meaning + u32::from(is_changed);
            assert!(catalog.open_like("part", "bug", "logs", bundle..bundle + 1));
            assert_eq!(catalog.land("part", bundle), committed(7));
            catalog.close("part");
            let blocks = if bundle == 0 { "1000:2000" } else { "0:2000" };
            let mark = format!(
                "{blocks} an earlier release accepted run `bug`, and the same SQL may give other \
                 rows in this one"
            );
            assert_eq!(catalog.stale("swaps"), Vec::from_iter(is_changed.then_some(mark)));
            catalog.derive("reader", "swaps", "volume", 0..3);
            catalog.redo("rest", of("part"), "logs", 0..2).unwrap();
            assert_eq!(catalog.stale("swaps"), NONE);
        }
    }
}

#[test]
fn the_redo_that_a_refusal_names_marks_the_rows_that_other_runs_made_with_its_sql() {
    let mut catalog = decoded();
    catalog.redo("again", of("bug"), "logs", 2..3).unwrap();
    let mut catalog = upgraded(catalog, MEANING);
    catalog.redo("anew", of("again"), "logs", 2..3).unwrap();
    assert!(catalog.stale("swaps")[0].starts_with("0:2000 an earlier release accepted run `bug`"));
}

#[test]
#[should_panic(expected = "known issue")]
fn known_issue_sql_that_has_another_digest_now_marks_the_blocks_with_its_old_meaning() {
    let mut catalog = upgraded(decoded(), MEANING);
    assert!(catalog.open_like("part", "bug with a check of hashes", "logs", 0..1));
    assert_eq!(catalog.land("part", 0), committed(7));
    assert_ne!(catalog.stale("swaps"), NONE, "known issue: only digests are compared");
}
