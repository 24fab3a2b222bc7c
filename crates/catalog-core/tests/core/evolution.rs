use std::ops::Range;

use rebundle_model::catalog_link::{Commit, OpenKind, Opened};
use rebundle_model::digest::RowDigest;
use rebundle_model::job::Manifest;
use rebundle_model::layout::Digest;
use rebundle_model::schema::{Column, ColumnKind, ColumnType, Columns};

use crate::harness::{Harness, column, columns, committed, id};
use crate::opens::evolving;
use crate::rollback::assert_conflict;

const UNSIGNED: Option<ColumnKind> = Some(ColumnKind::Uint256);

impl Harness {
    fn open_with(&mut self, run: &str, bundles: Range<u64>, more: &[Column]) -> Opened {
        let open = self.submit(run, "swaps", bundles, [&columns(), more].concat(), &[]);
        self.try_open(&evolving(open)).unwrap()
    }

    pub fn write_with(&mut self, run: &str, bundles: Range<u64>, more: &[Column]) {
        self.open_with(run, bundles.clone(), more);
        bundles.for_each(|bundle| assert_eq!(self.land(run, bundle), committed(7)));
        self.close(run);
    }

    /// Beyond those that every table here has.
    fn more(&self) -> Vec<Column> {
        let Columns::Target(all) = self.table("swaps").pin().columns else { panic!() };
        all[columns().len()..].to_vec()
    }

    /// The type of both columns of [`words`].
    fn number(&self) -> Option<ColumnKind> {
        let [word, Column { ty: ColumnType::List(item), .. }] = &self.more()[..] else { panic!() };
        assert_eq!(word.kind, item.kind);
        word.kind
    }
}

fn words(number: Option<ColumnKind>) -> [Column; 2] {
    let word = |name| Column { kind: number, ..column(name, ColumnType::Binary) };
    [word("value"), column("values", ColumnType::List(Box::new(word("element"))))]
}

#[test]
fn a_run_that_commits_nothing_changes_no_column() {
    let mut catalog = Harness::new();
    catalog.write_with("first", 0..1, &words(UNSIGNED));
    let before = catalog.table("swaps").pin();
    catalog.open_with(
        "idle",
        0..1,
        &[&words(None)[..], &[column("fee", ColumnType::Int)]].concat(),
    );
    assert_eq!(catalog.table("swaps").pin(), before);
    catalog.write_with("again", 0..1, &words(UNSIGNED));
    catalog.close("idle");
    assert_eq!(catalog.table("swaps").pin().columns, before.columns);
}

#[test]
fn runs_that_add_columns_at_once_share_those_that_agree_and_the_first_wins_the_rest() {
    let mut catalog = Harness::new();
    catalog.write("first", "swaps", 0..1, 1);
    let (fee, pool) = (column("fee", ColumnType::Int), column("pool", ColumnType::Binary));
    catalog.open_with("text", 0..1, &[column("fee", ColumnType::String)]);
    catalog.open_with("upper", 0..1, &[column("FEE", ColumnType::Int)]);
    let one = catalog.open_with("one", 1..2, std::slice::from_ref(&fee));
    let both = catalog.open_with("both", 2..3, &[pool, fee]);
    catalog.restart();

    assert_eq!(catalog.land("one", 1), committed(7));
    assert_eq!(catalog.more(), one.columns[2..]);
    assert_eq!(catalog.land("both", 2), committed(7));
    for run in ["text", "upper"] {
        assert_conflict(&catalog.land(run, 0), "two columns named `fee`");
    }
    assert_eq!(catalog.more(), both.columns[2..]);
}

#[test]
fn a_column_has_a_number_type_just_while_all_its_rows_do() {
    let mut catalog = Harness::new();
    catalog.write("narrow", "swaps", 2..3, 1);
    catalog.write_with("typed", 0..2, &words(UNSIGNED));
    assert_eq!(catalog.number(), UNSIGNED);
    catalog.open_with("bytes", 0..2, &words(None));
    assert_eq!(catalog.land("bytes", 0), committed(7));
    assert_eq!(catalog.number(), None);
    catalog.write_with("mend", 0..1, &words(UNSIGNED));
    assert_eq!(catalog.number(), UNSIGNED);
    assert_eq!(catalog.land("bytes", 1), committed(7));
    catalog.write_with("part", 0..1, &words(UNSIGNED));
    assert_eq!(catalog.number(), None);
    catalog.roll_back("bytes");
    assert_eq!(catalog.number(), UNSIGNED);

    catalog.write_with("signed", 0..2, &words(Some(ColumnKind::Int256)));
    assert_eq!(catalog.number(), Some(ColumnKind::Int256));
    catalog.open_rollback("undo", "signed").unwrap();
    assert_eq!(catalog.restore("undo.0.0"), committed(7));
    assert_eq!(catalog.number(), None);
    assert_eq!(catalog.restore("undo.1000.0"), committed(7));
    assert_eq!(catalog.number(), UNSIGNED);
}

#[test]
fn an_undo_takes_back_the_columns_that_no_bundle_has_and_its_own_undo_returns_them() {
    let mut catalog = Harness::new();
    catalog.write("first", "swaps", 0..2, 1);
    let fee = [column("fee", ColumnType::Int)];
    catalog.write_with("wide", 0..1, &fee);
    catalog.write_with("wider", 1..2, &fee);
    let added = catalog.more();
    catalog.roll_back("wider");
    assert_eq!(catalog.more(), added);
    catalog.roll_back("wide");
    assert_eq!(catalog.more(), []);
    catalog.write("daily", "swaps", 2..3, 1);

    catalog.write_with("anew", 3..4, &fee);
    catalog.roll_back("undo-wide");
    assert_eq!(catalog.more(), added);
    catalog.undo("back", OpenKind::Restore(id("daily"))).unwrap();
    catalog.open_rollback("early", "undo-wider").unwrap();
    catalog.write_with("text", 3..4, &[column("fee", ColumnType::String)]);
    assert_conflict(&catalog.restore("early.1000.0"), "two columns named `fee`");
    assert!(catalog.open_rollback("late", "undo-wider").is_err());
}

#[test]
fn the_same_bytes_as_other_numbers_are_changed_rows() {
    for (number, stale) in [(UNSIGNED, 0), (Some(ColumnKind::Int256), 1)] {
        let mut catalog = Harness::new();
        for (run, number) in [("first", UNSIGNED), ("again", number)] {
            catalog.open_with(run, 0..1, &words(number));
            let job = format!("{run}.0.0");
            let (files, digest) =
                (vec![catalog.upload(&job, 1, 7)], RowDigest::of_unordered(7, Digest(1)));
            let commit = Commit { job: id(&job), manifest: Manifest::Digested { files, digest } };
            assert_eq!(catalog.commit(&commit), committed(7));
            if run == "first" {
                catalog.derive("sum", "swaps", "volume", 0..1);
            }
        }
        assert_eq!(catalog.stale("volume").len(), stale);
    }
}

#[test]
fn an_undo_takes_columns_back_though_a_newer_run_has_replaced_all_their_rows() {
    let mut catalog = Harness::new();
    catalog.write("first", "swaps", 0..1, 1);
    catalog.open_with("wide", 0..1, &[column("fee", ColumnType::Int)]);
    catalog.open("narrow", "swaps", 0..1);
    assert_eq!(["wide", "narrow"].map(|run| catalog.land(run, 0)), [committed(7), committed(7)]);
    catalog.roll_back("wide");
    assert_eq!(catalog.more(), []);
}

fn text(kind: Option<ColumnKind>) -> [Column; 1] {
    [Column { kind, ..column("x", ColumnType::String) }]
}

#[test]
fn a_column_is_hex_while_any_of_its_rows_are() {
    use ColumnKind::{BareHex, CutText, DecimalText, HexText, PaddedDigits};
    for (hex, other) in [
        (BareHex, None),
        (BareHex, Some(DecimalText)),
        (BareHex, Some(HexText)),
        (CutText, None),
        (CutText, Some(HexText)),
        (PaddedDigits, None),
        (HexText, None),
        (HexText, Some(DecimalText)),
    ] {
        let (mut catalog, hex) = (Harness::new(), Some(hex));
        catalog.write_with("first", 0..1, &text(other));
        catalog.write_with("hex", 1..2, &text(hex));
        assert_eq!(catalog.more()[0].kind, hex);
        catalog.write_with("more", 2..3, &text(other));
        assert_eq!(catalog.more()[0].kind, hex);
        catalog.write_with("mend", 1..2, &text(other));
        assert_eq!(catalog.more()[0].kind, other);
        catalog.roll_back("mend");
        assert_eq!(catalog.more()[0].kind, hex);
    }
}
