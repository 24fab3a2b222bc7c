//! Each guide that needs no other machine, with the rows that its steps must leave.

use rebundle_testkit::{Running, Shell, Signal, copy_folder, python};
use serde_json::Value;

use super::{carry_out, in_repository, page, shell_for};

/// The logs that are ERC-20 transfers, found without the guides' decoders.
const IS_TRANSFER: &str = "topic3 is null and length(data) = 32 \
    and topic0 = event_topic('Transfer(address,address,uint256)')";

/// Someone who follows guides from their top, in an empty folder.
struct Reader {
    up: Option<Running>,
    shell: Shell,
    unread: String,
}

impl Reader {
    fn of(guides: &[&str]) -> Self {
        let unread: String =
            guides.iter().map(|name| page(&format!("docs/guides/{name}.md"))).collect();
        Self { up: None, shell: shell_for(&unread), unread }
    }

    fn follow_until(&mut self, heading: &str) {
        let end = self.unread.find(&format!("# {heading}\n")).expect(heading);
        self.follow(end);
    }

    fn follow_the_rest(&mut self) {
        self.follow(self.unread.len());
    }

    fn follow(&mut self, bytes: usize) {
        let text: String = self.unread.drain(..bytes).collect();
        carry_out(&self.shell, &text, |words| {
            self.up.insert(self.shell.spawn(words)).until_it_says("Ready in");
        });
    }

    fn number(&self, sql: &str) -> u64 {
        self.shell.json::<Value>(&format!("query \"select ({sql}) as n\""))[0]["n"]
            .as_u64()
            .unwrap()
    }

    fn rows(&self, from: &str) -> u64 {
        self.number(&format!("select count(*) from {from}"))
    }

    /// `transfers` must have exactly the transfers of this import.
    fn assert_transfers_are_those_of(&self, logs: &str) {
        let raw = format!("{logs} where {IS_TRANSFER}");
        let both = format!(
            "transfers join (select block_number, log_index, to_address(address) as token \
             from {raw}) using (block_number, log_index, token)"
        );
        assert_eq!([self.rows("transfers"), self.rows(&both)], [self.rows(&raw); 2]);
    }

    fn stop(self) {
        self.up.expect("the guide starts a cluster").stop(Signal::TERM).exits(0);
    }
}

#[test]
fn a_decoder_is_fixed_as_printed() {
    let mut reader = Reader::of(&["fix-a-decoder"]);
    let totalled = "select sum(transfers) from activity";
    reader.follow_until("Run the fix");
    assert_eq!([reader.rows("transfers"), reader.number(totalled)], [82_862; 2]);
    reader.follow_until("Undo it");
    reader.assert_transfers_are_those_of("logs");
    assert_eq!(reader.number(totalled), 76_065);
    reader.follow_the_rest();
    assert_eq!([reader.rows("transfers"), reader.number(totalled)], [82_862; 2]);
    reader.stop();
}

#[test]
fn joins_and_the_daily_job_work_as_printed() {
    let mut reader = Reader::of(&["joins-and-totals", "daily-job"]);
    let in_volume = "select sum(transfers) from volume";
    let in_logs =
        format!("logs where {IS_TRANSFER} and address in (select to_address(address) from tokens)");
    reader.follow_until("Keep tables up to date");
    let yesterday = reader.number(in_volume);
    assert_eq!(yesterday, reader.rows(&in_logs));
    let amounts = "select count(amount) from transfers join tokens on to_address(address) = token";
    assert_eq!(reader.number("select count(usd) from dollars"), reader.number(amounts));
    reader.follow_the_rest();
    let today = reader.number(in_volume);
    assert!(today > yesterday && today == reader.rows(&in_logs));
    reader.stop();
}

#[test]
fn a_reorg_is_taken_as_printed() {
    let mut reader = Reader::of(&["reorg"]);
    reader.follow_until("Import the new fork");
    reader.assert_transfers_are_those_of("logs");
    let orphaned = reader.rows("transfers");
    reader.follow_the_rest();
    reader.assert_transfers_are_those_of("logs");
    assert_ne!(reader.rows("transfers"), orphaned);
    reader.stop();
}

#[test]
fn a_table_moves_to_another_export_as_printed() {
    let mut reader = Reader::of(&["another-export"]);
    reader.follow_until("If the new export has other rows");
    reader.assert_transfers_are_those_of("logs");
    let before = reader.rows("transfers");
    reader.follow_the_rest();
    reader.assert_transfers_are_those_of("logs_v3");
    assert_ne!(reader.rows("transfers"), before);
    reader.stop();
}

#[test]
fn the_example_project_works_as_printed() {
    let mut reader = Reader::of(&["project"]);
    copy_folder(&in_repository("examples"), &reader.shell.path(""));
    let counted = "select sum(transfers) from tokens.activity";
    reader.follow_until("Change a model");
    assert_eq!(reader.number(counted), 76_065);
    let empty = reader.rows("tokens.transfers where amount = 0");
    reader.follow_until("Review in a stage");
    assert!(empty > 0 && reader.number(counted) == 76_065 - empty);
    reader.follow_until("Undo it");
    assert!(reader.number(counted) < 76_065 - empty);
    reader.follow_the_rest();
    assert_eq!(reader.number(counted), 76_065 - empty);
    assert_eq!(reader.rows("erc20.erc20_evt_transfer"), 76_065);
    reader.stop();
}

#[test]
fn a_trino_model_runs_as_printed() {
    let mut reader = Reader::of(&["dbt-and-trino"]);
    reader.follow_the_rest();
    reader.assert_transfers_are_those_of("logs");
    reader.stop();
}

#[test]
fn a_python_function_runs_as_printed() {
    let mut reader = Reader::of(&["python"]);
    reader.shell = reader.shell.env("REBUNDLE_PYTHON__INTERPRETER", python());
    reader.follow_the_rest();
    assert_eq!(reader.rows("digits where digits = length(uint256_to_text(amount))"), 76_065);
    reader.stop();
}
