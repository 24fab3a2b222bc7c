use std::ops::Range;

use rebundle_model::catalog_link::Opened;
use rebundle_model::schema::{Column, ColumnType, Columns, Number};

use crate::harness::{Harness, column, columns, committed};
use crate::opens::evolving;
use crate::rollback::assert_conflict;

const UNSIGNED: Option<Number> = Some(Number::Uint256);

impl Harness {
    fn open_with(&mut self, run: &str, bundles: Range<u64>, more: &[Column]) -> Opened {
        let open = self.submit(run, "swaps", bundles, [&columns(), more].concat(), &[]);
        self.try_open(&evolving(open)).unwrap()
    }

    fn write_with(&mut self, run: &str, bundles: Range<u64>, more: &[Column]) {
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
    fn number(&self) -> Option<Number> {
        let [word, Column { ty: ColumnType::List(item), .. }] = &self.more()[..] else { panic!() };
        assert_eq!(word.number, item.number);
        word.number
    }
}

fn words(number: Option<Number>) -> [Column; 2] {
    let word = |name| Column { number, ..column(name, ColumnType::Binary) };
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

    catalog.write_with("signed", 0..2, &words(Some(Number::Int256)));
    assert_eq!(catalog.number(), Some(Number::Int256));
    catalog.open_rollback("undo", "signed").unwrap();
    assert_eq!(catalog.restore("undo.0.0"), committed(7));
    assert_eq!(catalog.number(), None);
    assert_eq!(catalog.restore("undo.1000.0"), committed(7));
    assert_eq!(catalog.number(), UNSIGNED);
}
