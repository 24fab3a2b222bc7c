//! The data bucket. A file holds no bytes, only a statement of which rows it would hold.

use std::collections::{BTreeMap, BTreeSet};

use rebundle_catalog_core::{Lookup, Sighting};
use rebundle_model::job::DataFile;
use rebundle_model::{AttemptId, Span, layout};

use super::{Env, Event};
use crate::coverage::Seen;
use crate::function::Behaviour;
use crate::oracle::Verdict;

pub const BUCKET: &str = "data";
const BYTES_PER_ROW: u64 = 100;
const ETAG: &str = "as-uploaded";

/// What this function makes of this span of these files.
#[derive(Clone, Debug)]
pub struct Rows {
    pub attempt: AttemptId,
    pub function: Behaviour,
    pub inputs: Vec<String>,
    pub span: Span,
}

#[derive(Debug)]
pub enum Object {
    Rows(Rows),
    Damaged,
}

#[derive(Default)]
pub struct Bucket {
    pub objects: BTreeMap<String, Object>,
    pub down_until: u64,
    /// Second copies of uploads that are still on their way.
    pub late_copies: u64,
    collected: BTreeSet<String>,
}

impl Bucket {
    pub fn list(&self, prefix: &str) -> Vec<String> {
        let keys = self.objects.range(prefix.to_owned()..).map(|(key, _)| key);
        keys.take_while(|key| key.starts_with(prefix)).cloned().collect()
    }
}

impl Env<'_> {
    /// It creates its file only if there is none, as after it has been collected.
    pub fn land_late_copy(&mut self, key: String, rows: Rows) {
        self.bucket.late_copies -= 1;
        if !self.bucket.objects.contains_key(&key) {
            self.hit(Seen::LateCopyRecreatedFile);
            if self.bucket.collected.contains(&key) {
                self.hit(Seen::LateCopyOutlivedCollection);
            }
            self.bucket.objects.insert(key, Object::Rows(rows));
        }
    }

    /// Whether one request gets through.
    pub fn bucket_answers(&mut self) -> bool {
        self.bucket.down_until <= self.now && !self.dice.chance(self.rates.store_error)
    }

    /// None if the uploader is told that it failed. The file may be there all the same.
    pub fn upload(&mut self, key: String, rows: Rows) -> Verdict<Option<DataFile>> {
        self.oracle.uploading(&key, &rows.attempt.job)?;
        let count = rows.function.rows(rows.span);
        let file = DataFile {
            key: key.clone(),
            bytes: count * BYTES_PER_ROW,
            rows: count,
            checksum: "0".repeat(16),
            footer_crc: None,
            times: Vec::new(),
            etag: ETAG.into(),
            blocks: rows.attempt.job.bundle.blocks(),
        };
        if self.dice.chance(self.rates.store_error) {
            let wait = self.dice.spread(100..=30_000);
            self.bucket.late_copies += 1;
            self.after(wait, Event::LateCopy(key.clone(), Box::new(rows.clone())));
        }
        let is_acknowledged = self.bucket_answers();
        let object = if !is_acknowledged {
            self.hit(Seen::UploadFailed);
            self.dice.chance(0.5).then_some(Object::Rows(rows))
        } else if !self.dice.chance(self.rates.bad_upload) {
            Some(Object::Rows(rows))
        } else if self.befalls(0.8, Seen::UploadDamaged) {
            Some(Object::Damaged)
        } else {
            self.hit(Seen::UploadLost);
            None
        };
        self.bucket.objects.extend(object.map(|object| (key, object)));
        Ok(is_acknowledged.then_some(file))
    }

    pub fn head(&mut self, Lookup { file, job, .. }: &Lookup) -> Sighting {
        let key = &file.key;
        if !self.bucket_answers() {
            return Sighting::StoreError;
        }
        if self.rates.refuses_lookups && job.bundle.0 % 4 == 1 {
            self.oracle.refused(job);
            return Sighting::Refused("AccessDenied".into());
        }
        // Chance alone would hardly ever deny a rollback's file for long enough to fail it.
        let is_hidden = self.rates.false_404 > 0.0
            && layout::job_of(key)
                .is_some_and(|job| job.bundle.0 % 2 == 0 && self.oracle.has_committed(&job));
        if self.befalls(self.rates.false_404, Seen::False404) || is_hidden {
            self.oracle.denied(key);
            return Sighting::NotFound;
        }
        match self.bucket.objects.get(key) {
            Some(Object::Rows(rows)) => {
                self.oracle.sighted(key);
                let bytes = rows.function.rows(rows.span) * BYTES_PER_ROW;
                Sighting::Found { bytes, etag: ETAG.into() }
            }
            Some(Object::Damaged) => {
                self.oracle.found_bad(key);
                Sighting::Found { bytes: BYTES_PER_ROW, etag: "other".into() }
            }
            None => {
                self.oracle.denied(key);
                Sighting::NotFound
            }
        }
    }

    pub fn delete(&mut self, key: &str) -> Verdict {
        self.note(format_args!("    deleted {key}"));
        self.bucket.objects.remove(key);
        self.bucket.collected.insert(key.into());
        self.oracle.deleted(self.true_wall(), key)
    }
}
