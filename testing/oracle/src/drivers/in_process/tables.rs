//! The calls that the catalog's server makes for a table.

use itertools::Itertools;
use rebundle_catalog_core::chains::{Check, Memo};
use rebundle_catalog_core::{Answer, Command, Edit, collect, erasure, read, restore};
use rebundle_model::table::SourceFile;
use rebundle_model::{BundleId, Problem, TableName};

use super::bucket::DATA_BUCKET;
use super::cluster::{Cluster, RETENTION};

fn damaged() -> Problem {
    Problem::conflict("a file is gone")
}

impl Cluster {
    pub fn files(&self, table: &TableName) -> Result<Vec<SourceFile>, Problem> {
        Ok(read::files(&self.records, table)?.content.source_files(DATA_BUCKET))
    }

    pub fn publish(
        &mut self,
        table: TableName,
        name: TableName,
        allow_shrink: bool,
    ) -> Result<(), Problem> {
        if !self.files(&table)?.iter().all(|it| self.bucket.rows.contains_key(&it.key)) {
            return Err(damaged());
        }
        if let Some(old) = read::find_table(&self.records, &name)?.filter(|_| !allow_shrink) {
            let new = read::table(&self.records, &table)?;
            let changes = Check::new(&self.records, &Memo::default()).publish(&new, &old, false)?;
            for it in erasure::of_publish(&self.records, &new, &old, &changes)?.comparisons {
                it.publish_refusal(&table, &self.bucket.compare(&it.sides)).map_or(Ok(()), Err)?;
            }
        }
        self.edit(Edit::Publish { table, name, allow_shrink }).map(drop)
    }

    pub fn restore(&mut self, name: TableName) -> Result<(), Problem> {
        let other = restore::other_name(&self.records, &name)?;
        self.edit(Edit::Restore { name, other, data_bucket: DATA_BUCKET.into() }).map(drop)
    }

    pub fn lose(&mut self, table: &TableName, bundle: BundleId) -> Result<(), Problem> {
        let file = self.files(table)?.into_iter().find(|it| it.blocks.overlaps(bundle.blocks()));
        self.bucket.delete(&file.ok_or_else(|| Problem::not_found("it has no file"))?.key);
        Ok(())
    }

    pub fn expire(&mut self) -> Result<(), Problem> {
        self.skip(RETENTION);
        for table in collect::expiring_tables(&self.records, self.now.wall, RETENTION)? {
            while let Answer::Expired { more: true, .. } = self.command(Command::Expire(table))? {}
        }
        self.collect()
    }

    pub fn collect(&mut self) -> Result<(), Problem> {
        let keys = self.bucket.rows.keys().cloned().collect_vec();
        let names = keys.iter().map(String::as_str).collect_vec();
        let verdicts = collect::garbage(&self.records, self.config.sabotaged, &names)?;
        keys.iter().zip(verdicts).filter(|it| it.1).for_each(|(key, _)| self.bucket.delete(key));
        Ok(())
    }
}
