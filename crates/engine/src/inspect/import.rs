//! Questions about the files of a source.

use rebundle_model::api::drafts::Draft;
use rebundle_model::api::tables::Import;
use rebundle_model::census::Recount;
use rebundle_model::connection::StoreAccess;
use rebundle_model::inspection::{Abridged, CheckFooters, CheckImport, DraftImport};
use rebundle_model::{Problem, ProblemKind};
use rebundle_sources::digits::{Blanks, mark_hex};
use rebundle_sources::steps::concurrently;
use rebundle_sources::stores::{footer, inputs};

pub async fn draft(store: &StoreAccess, question: DraftImport) -> anyhow::Result<Draft> {
    rebundle_sources::draft::in_place(store, question.request, question.previous, question.facts)
        .await
}

pub async fn check(
    store: &StoreAccess,
    question: CheckImport,
) -> anyhow::Result<(Abridged, Recount)> {
    let CheckImport { import, previous, flags, facts } = question;
    let (import, blanks) = (import.whole(previous.as_ref()), Blanks::of(&facts));
    let (listing, recount) =
        rebundle_sources::check_listing(store, &import, previous.as_ref(), flags, facts).await?;
    let mut import = Import { listing, ..import };
    mark_hex(store, &mut import, previous.as_ref(), &blanks).await?;
    Ok((Abridged::new(import, previous.as_ref()), recount))
}

pub async fn footers(store: &StoreAccess, question: CheckFooters) -> anyhow::Result<Vec<Problem>> {
    let look = |input| async move {
        match footer(&input).await.err() {
            Some(outage) if outage.kind == ProblemKind::Unavailable => Err(outage.into()),
            problem => Ok(problem),
        }
    };
    let problems = concurrently(inputs(store, question.files)?, || (), look).await?;
    Ok(problems.into_iter().flatten().collect())
}
