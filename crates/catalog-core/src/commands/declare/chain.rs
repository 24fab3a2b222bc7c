//! `--chain` supplies an ID that an import's files lack. It cannot overrule them.

use itertools::Itertools;
use rebundle_model::Problem;
use rebundle_model::chains::ChainName;

use crate::lineage::chains;
use crate::state::censuses::Stamps;
use crate::state::records::Table;
use crate::{Records, Result};

pub(super) fn check(records: &dyn Records, import: &Table, text: &str) -> Result<ChainName> {
    let (name, chain) = (&import.name, ChainName::new(text));
    if !chain.is_id() {
        return Err(Problem::invalid(format!("`{text}` is no chain ID"))
            .hint("give the chain's number, such as 1 for Ethereum or 8453 for Base"));
    } else if import.pin().is_lookup() {
        return Err(Problem::invalid(format!("`{name}` is a lookup, and so has no chain"))
            .hint("declare the imports with blocks that it is joined to"));
    }
    let found = chains::of(records, import.id, &Stamps::load(records, import.id, import.version)?)?;
    let named = found.into_iter().map(|it| it.label).filter(ChainName::names_one).collect_vec();
    if named.len() > 1 || named.iter().any(|it| it.has_other_id_than(&chain)) {
        return Err(Problem::conflict(format!(
            "`{name}` cannot be of chain {}: its files name {}",
            chain.0,
            named.iter().map(|it| format!("`{}`", it.0)).join(" and ")
        ))
        .hint("import each chain under a name of its own"));
    }
    Ok(chain)
}
