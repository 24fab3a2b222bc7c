//! Turns the records into those of an earlier format, and upgrades them again.

use itertools::Itertools;
use rebundle_catalog_core::read;
use rebundle_migrations::{MIGRATIONS, SCHEDULERS};
use rebundle_model::TableId;
use serde_json::{Value, json};

use crate::harness::{Harness, id};

impl Harness {
    pub fn as_in_format(&mut self, format: u32) {
        self.as_in_formats(|_| format);
    }

    /// `format_of` is given each run's ID.
    pub fn as_in_formats(&mut self, format_of: impl Fn(&str) -> u32) {
        let records = &mut self.state.records;
        let mut newest = 0;
        for (key, record) in
            Vec::from_iter(records.extract_if(.., |it, _| it.starts_with("writer/")))
        {
            let [_, table, seq] = *Vec::from_iter(key.split('/')) else { panic!("{key}") };
            let mut writer: Value = serde_json::from_slice(&record).unwrap();
            let run = writer["run"].as_str().unwrap().to_owned();
            newest = newest.max(format_of(&run));
            if let Some(recipe) = writer.pointer_mut("/act/function") {
                let spec = json!({ "purpose": { "function": { "sources": recipe["inputs"] } } });
                let spec_key = format!("{SCHEDULERS}run/{run}/spec");
                records.entry(spec_key).or_insert(spec.to_string().into());
                forget(recipe, format_of(&run));
            }
            if format_of(&run) > 1 && !records.contains_key(&format!("purged/{table}")) {
                records.insert(format!("in/{table}/writer/{seq}"), writer.to_string().into());
            }
        }
        records.retain(|key, _| newest > 2 || !key.contains("/inherited/"));
        self.make_anew("functions", "function/");
        for name in ["lasting-writers", "origins", "lineage", "upgrade-notes", "heirs", "clocks"] {
            self.migrate(name);
        }
    }

    /// Has a migration make the records under `prefix` anew.
    pub fn make_anew(&mut self, name: &str, prefix: &str) {
        self.state.records.retain(|key, _| !key.starts_with(prefix));
        self.migrate(name);
    }

    /// Runs one migration from its start. It is from before pages.
    pub fn migrate(&mut self, name: &str) {
        self.as_without_pages(|it| it.run_migration(name));
    }

    /// Gives each job, partition and step a record of its own, and upgrades that again afterwards.
    pub fn as_without_pages(&mut self, meanwhile: impl FnOnce(&mut Self)) {
        let (records, mut own) = (&mut self.state.records, Vec::new());
        let mut add = |folder: &str, place: u64, record: Value| {
            own.push((format!("{folder}/{place:020}"), record.to_string().into()));
        };
        let is_page = |key: &str| key.contains("paged-") && !key.contains("paged-remakes");
        let pages = records.keys().filter(|it| is_page(it));
        for folder in pages.map(|it| it.rsplit_once('/').unwrap().0).dedup() {
            match *Vec::from_iter(folder.split('/')) {
                ["paged-jobs", run] => {
                    for it in read::jobs(records, &id(run), read::EVERY_BUNDLE).unwrap() {
                        add(&format!("jobs/{run}"), it.bundle.0, json!(it));
                    }
                }
                ["in", table, "paged-partitions"] => {
                    let id = TableId(table.parse().unwrap());
                    for it in read::held(records, id, read::EVERY_BUNDLE).unwrap() {
                        add(&format!("in/{table}/partition"), it.job.bundle.0, json!(it));
                    }
                }
                ["in", table, "paged-steps"] => {
                    for it in read::steps(records, TableId(table.parse().unwrap())).unwrap() {
                        add(&format!("in/{table}/step"), it.version.0, json!(it));
                    }
                }
                _ => panic!("{folder}"),
            }
        }
        records.retain(|key, _| !is_page(key));
        records.extend(own);
        meanwhile(self);
        ["pages-of-jobs", "pages-of-partitions", "pages-of-steps"]
            .into_iter()
            .for_each(|it| self.run_migration(it));
    }

    fn run_migration(&mut self, name: &str) {
        let migration = MIGRATIONS.iter().find(|it| it.name == name).unwrap();
        let records = &mut self.state.records;
        records.remove(&format!("migration/{name}"));
        while let Some(batch) = migration.next_batch(records, Default::default()).unwrap() {
            for change in batch {
                match change.value {
                    Some(value) => records.insert(change.key, value),
                    None => records.remove(&change.key),
                };
            }
        }
        self.restart();
    }
}

fn forget(recipe: &mut Value, format: u32) {
    let fields = recipe.as_object_mut().unwrap();
    fields.remove("meaning");
    fields.retain(|it, _| format > 2 || ["digest", "is_update", "inputs"].contains(&&it[..]));
    let own = json!({ "own": format.saturating_sub(2) });
    for (since, field, value) in
        [(3, "tells_origin", json!(true)), (4, "meanings", own), (5, "is_traced", json!(true))]
    {
        fields.extend((format >= since).then(|| (field.into(), value)));
    }
    for input in recipe["inputs"].as_array_mut().unwrap() {
        input.as_object_mut().unwrap().retain(|it, _| format > 2 || it != "ancestry");
        for ancestor in
            input.get_mut("ancestry").and_then(Value::as_array_mut).into_iter().flatten()
        {
            ancestor.as_object_mut().unwrap().retain(|it, _| format > 3 || it != "beside");
        }
    }
}
