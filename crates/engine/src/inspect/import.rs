//! The checks of a source's next version.

use rebundle_model::api::tables::Import;
use rebundle_model::census::Recount;
use rebundle_model::connection::StoreAccess;
use rebundle_model::inspection::CheckImport;

pub async fn check(
    store: &StoreAccess,
    question: CheckImport,
) -> anyhow::Result<(Import, Recount)> {
    let CheckImport { import, previous, flags } = question;
    let (listing, recount) =
        rebundle_sources::check_listing(store, &import, previous.as_ref(), flags).await?;
    Ok((Import { listing, ..import }, recount))
}
