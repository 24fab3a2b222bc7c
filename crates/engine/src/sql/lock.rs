//! What the check at submit fixes of a SQL function's meaning, for the life of its run.

use itertools::Itertools;

const CHECKS_HASHES: &str = "checks hashes";
const EXACT_DECIMALS: &str = "exact decimals";

/// A run of 0.1.0 has neither.
#[derive(Clone, Copy, Debug)]
pub struct Lock {
    /// The run is right only while certain hashes are not null.
    pub checks_hashes: bool,
    /// `uint256_to_decimal` and the other conversions of words fail where they once gave null.
    pub exact_decimals: bool,
}

impl Lock {
    pub fn parse(text: Option<&str>) -> Self {
        let has = |line| text.is_some_and(|text| text.lines().contains(line));
        Self { checks_hashes: has(CHECKS_HASHES), exact_decimals: has(EXACT_DECIMALS) }
    }

    /// It goes into the function's digest, so it says no more than it must.
    pub fn text(self) -> Option<String> {
        let lines = [(self.checks_hashes, CHECKS_HASHES), (self.exact_decimals, EXACT_DECIMALS)];
        let text = lines.iter().filter(|line| line.0).map(|line| line.1).join("\n");
        (!text.is_empty()).then_some(text)
    }
}
