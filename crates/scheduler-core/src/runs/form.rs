//! What a run does, apart from the tables that it does it to.

use itertools::Itertools;
use rebundle_model::plan::Language;
use rebundle_model::refresh::Mandate;
use sha2::{Digest, Sha256};

use crate::stored::FunctionSpec;

impl FunctionSpec {
    /// As in an [`OpenKind`](rebundle_model::catalog_link::OpenKind).
    pub(super) fn form(&self) -> Option<String> {
        let clock = self.mandate.as_ref().and_then(Mandate::ask).and_then(|it| it.clock);
        // Without a clearance it may be meant to write another chain's values.
        (self.replay.is_empty() && clock.is_none() && self.clearance.is_some()).then(|| {
            // Python's sources are named only by its `SOURCE`.
            let has_names = self.function.language == Language::Sql || self.has_query;
            let names = self.pins().filter(|_| has_names).map(|it| &it.name).collect_vec();
            let form = (self.function.nameless(&names), &self.lock, self.per_bundle, self.meaning);
            const_hex::encode(Sha256::digest(serde_json::to_vec(&form).expect("only strings")))
        })
    }
}
