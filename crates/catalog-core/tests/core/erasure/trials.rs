//! A run may ask what the rule on less output would say, before it commits anything.

use rebundle_model::ProblemKind;
use rebundle_model::catalog_link::{Call, CallAnswer};

use super::*;

impl Harness {
    /// The first call is put off while the files are counted.
    fn refused_in_trial(&mut self, commits: &[Commit]) -> Vec<u64> {
        let call = Call::Try(commits.to_vec());
        assert_eq!(self.call(call.clone()).unwrap_err().kind, ProblemKind::Unavailable);
        let Ok(CallAnswer::Tried(refused)) = self.call(call) else { panic!("no verdict") };
        refused.into_iter().map(|(bundle, _)| bundle.0).collect()
    }
}

#[test]
fn a_trial_names_the_bundles_that_would_lose_rows_and_records_nothing() {
    let mut catalog = joined();
    let commits = catalog.begin(COPY, &["holey"], "joined");
    let before = catalog.state.records.clone();
    assert_eq!(catalog.refused_in_trial(&commits), [1]);
    assert!(catalog.state.records == before);
}

#[test]
fn a_verdict_holds_only_for_the_rows_that_were_counted() {
    let mut catalog = joined();
    catalog.accepts(FILTER, &["logs"], "t");
    let full = catalog.begin(COPY, &["logs"], "t");
    let half = catalog.begin(FILTER, &["whole"], "t");
    assert_eq!(catalog.refused_in_trial(&half), [0; 0]);
    catalog.finish(&full);
    assert_eq!(catalog.refused_in_trial(&half), [0, 1]);
}
