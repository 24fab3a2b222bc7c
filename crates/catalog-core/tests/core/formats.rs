//! Turns the records into those of an earlier format, and upgrades them again.

use rebundle_migrations::{MIGRATIONS, SCHEDULERS};
use serde_json::{Value, json};

use crate::harness::Harness;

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

    /// Runs one migration from its start.
    pub fn migrate(&mut self, name: &str) {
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
