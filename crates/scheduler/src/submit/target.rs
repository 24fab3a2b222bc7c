//! Asks the catalog which blocks a run's target has now, and in which it could lose rows.

use rebundle_model::connection::Secret;
use rebundle_model::table::TablePin;
use rebundle_model::{BlockSet, Coverage, Problem};
use rebundle_node::Settings;
use rebundle_node::http::Catalogs;

/// It asks over HTTP, where the catalog answers from a snapshot and no commit waits behind it.
pub struct Targets {
    catalogs: Catalogs,
    token: Secret,
}

impl Targets {
    pub fn new(settings: &Settings) -> anyhow::Result<Self> {
        let token = settings.token.clone().expect("the dialer needs it too");
        Ok(Self { catalogs: Catalogs::new(settings)?, token })
    }

    /// Nothing, if there is no table.
    pub async fn coverage(&self, target: Option<&TablePin>) -> Result<Coverage, Problem> {
        match target {
            Some(target) => self.catalogs.coverage(&target.name, &self.token).await,
            None => Ok(Coverage::default()),
        }
    }

    pub async fn risks(
        &self,
        target: Option<&TablePin>,
        sources: &[TablePin],
    ) -> Result<BlockSet, Problem> {
        let Some(target) = target else { return Ok(BlockSet::default()) };
        let sources: Vec<_> = sources.iter().map(|it| (it.id, it.version)).collect();
        self.catalogs.risks(&target.name, &sources, &self.token).await
    }
}
