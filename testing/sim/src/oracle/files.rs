//! What the bucket holds: that committed files are exactly right, and stay while anyone needs them.

use itertools::Itertools;
use rebundle_catalog_core::read;
use rebundle_catalog_core::records::TableKind;
use rebundle_model::api::tables::TableContent;
use rebundle_model::job::{DataFile, Outcome};
use rebundle_model::layout::{self, Place};
use rebundle_model::table::{Listing, SourceFile, TablePin, TableVersion};
use rebundle_model::{BundleId, JobId, Span, TableId, UnixMillis};

use super::{Oracle, Promise, Run, Swap, Verdict, Violation, ensure};
use crate::coverage::Seen;
use crate::env::bucket::{BUCKET, Bucket, Object};
use crate::env::state::Records;

/// A file that was denied fewer times is not "definitely missing".
const DENIALS_THAT_CONVINCE: u32 = 3;

impl Oracle {
    /// What the job staged, or kept.
    pub(super) fn files(&self, job: &JobId) -> &[DataFile] {
        self.jobs.get(self.stager(job)).map_or(&[], |job| job.manifest.files())
    }

    pub(super) fn is_imported(&self, pin: &TablePin) -> bool {
        self.imports.contains_key(&(pin.id, pin.version))
    }

    pub(super) fn history(&self, table: TableId, bundle: BundleId) -> &[Swap] {
        self.swaps.get(&(table, bundle)).map_or(&[], Vec::as_slice)
    }

    /// The job whose rows a bundle had at that version.
    pub(super) fn content_at(
        &self,
        table: TableId,
        bundle: BundleId,
        version: TableVersion,
    ) -> Option<&JobId> {
        self.history(table, bundle).iter().rfind(|swap| swap.version <= version)?.content.as_ref()
    }

    pub(super) fn input(&self, pin: &TablePin, bundle: BundleId) -> Vec<SourceFile> {
        if let Some(listing) = self.imports.get(&(pin.id, pin.version)) {
            let overlaps = |file: &&SourceFile| file.blocks.overlaps(bundle.blocks());
            return listing.files.iter().filter(overlaps).cloned().collect();
        }
        let files =
            self.content_at(pin.id, bundle, pin.version).map_or(&[][..], |it| self.files(it));
        files.iter().map(|file| file.as_source(BUCKET)).collect()
    }

    pub(super) fn whole_input(&self, run: &Run, bundle: BundleId) -> Span {
        let input = run.sources().iter().flat_map(|pin| self.input(pin, bundle)).collect_vec();
        let function = run.function.expect("only a function has input");
        Span { start: 0, end: function.splitting.extent(&input) }
    }

    /// Each row of the function's output over its pinned input is in exactly one of the job's
    /// files, and nothing else is. Returns how many there are.
    pub(super) fn check_content(&self, job: &JobId, bucket: &Bucket) -> Verdict<u64> {
        let run = &self.runs[&job.run];
        let function = run.function.expect("only a function stages files");
        ensure!(!function.fails_on(job.bundle), Promise::P1, "{job} has no output to commit");
        if self.stager(job) != job {
            self.check_same_rows(job)?;
            return self.check_content(self.stager(job), bucket);
        }
        let input = run.sources().iter().flat_map(|pin| self.input(pin, job.bundle)).collect_vec();
        let whole = self.whole_input(run, job.bundle);
        let (mut position, mut rows) = (0, 0);
        for DataFile { key, .. } in self.files(job) {
            let Some(Object::Rows(file)) = bucket.objects.get(key) else {
                let detail = format!("{job} holds {key}, which is missing or damaged");
                return Err(Violation { promise: Promise::P1, detail });
            };
            ensure!(
                file.attempt.job == *job
                    && file.function == function
                    && file.inputs.iter().eq(input.iter().map(|file| &file.key)),
                Promise::P1,
                "{job} holds {file:?}, and not the output of {function:?} over {input:?}"
            );
            ensure!(file.span.start >= position, Promise::P1, "{job} has the rows of {key} twice");
            position = file.span.end;
            rows += function.rows(file.span);
        }
        let due = function.rows(whole);
        ensure!(
            position <= whole.end && rows == due,
            Promise::P1,
            "{job} has {rows} rows of {due}, up to position {position} of {whole}"
        );
        Ok(rows)
    }

    /// Reads every target as a user would.
    pub fn read_tables(&self, records: &Records, bucket: &Bucket) -> Verdict {
        let named = self.tables.values().filter(|table| table.retired.is_none());
        for table in named.filter(|table| matches!(table.kind, TableKind::Target(_))) {
            let found = read::files(records, &table.name).map(|files| files.content);
            let Ok(TableContent::Target(found)) = found else {
                let detail = format!("reading `{}` gave {found:?}", table.name);
                return Err(Violation { promise: Promise::P4, detail });
            };
            let bundles = self.swaps.range((table.id, BundleId(0))..(table.id, BundleId(u64::MAX)));
            let holders = bundles.filter_map(|(_, history)| history.last());
            let due = holders.filter_map(|it| Some((&it.by, self.files(it.content.as_ref()?))));
            ensure!(
                due.eq(found.iter().map(|partition| (&partition.job, &partition.files[..]))),
                Promise::Rule9,
                "`{}` reads as {found:?}, which is not what was committed",
                table.name
            );
            let mut keys = found.iter().flat_map(|it| &it.files).map(|file| &file.key);
            let lost = keys.find(|key| !bucket.objects.contains_key(*key));
            ensure!(lost.is_none(), Promise::P4, "`{}` has lost {lost:?}", table.name);
        }
        Ok(())
    }

    pub fn uploading(&mut self, key: &str, job: &JobId) -> Verdict {
        ensure!(self.uploads.insert(key.into()), Promise::Rule2, "{key} was written twice");
        let opened = &self.runs[&job.run].opened;
        let is_late = self.jobs.contains_key(job);
        let is_overtaken =
            self.holder(opened.table, job.bundle).is_some_and(|it| it.seq > opened.seq);
        self.coverage.hit_if(is_late, Seen::ZombieUploaded);
        self.coverage.hit_if(is_late && is_overtaken, Seen::ZombieUploadedUnderNewerRun);
        Ok(())
    }

    pub fn denied(&mut self, key: &str) {
        let denials = self.denials.entry(key.into()).or_default();
        *denials += 1;
        if *denials >= DENIALS_THAT_CONVINCE {
            self.found_bad(key);
        }
    }

    pub fn refused(&mut self, job: &JobId) {
        self.refusals.insert(job.clone());
    }

    /// A version's list of files never changes, and lasts while a run reads it.
    pub fn files_listed(
        &mut self,
        table: TableId,
        version: TableVersion,
        found: Option<&Listing>,
    ) -> Verdict {
        let need = self.need_for_version(table, |pinned| pinned == version);
        ensure!(found.is_some() || need.is_none(), Promise::Rule8, "no listing, but {need:?}");
        self.coverage.hit_if(found.is_none(), Seen::ListingExpired);
        let changed = found.zip(self.imports.get(&(table, version))).filter(|(is, was)| is != was);
        ensure!(changed.is_none(), Promise::Rule9, "a listing is not as imported: {changed:?}");
        Ok(())
    }

    pub fn found_bad(&mut self, key: &str) {
        self.convictions.insert(key.into(), self.commits.len());
    }

    pub fn has_committed(&self, job: &JobId) -> bool {
        matches!(self.outcome(job), Some(Outcome::Committed { .. }))
    }

    pub fn sighted(&mut self, key: &str) {
        self.sightings.insert(key.into(), self.commits.len());
    }

    /// A worker has found it sound, when it was asked to for this sealed job.
    pub fn vouched(&mut self, key: &str, job: &JobId) {
        self.vouchers.insert((key.into(), job.clone()));
    }

    /// Whether the file has been found sound for that job's seal, or since its commit was first sent.
    pub(super) fn was_checked(&self, key: &str, job: &JobId) -> bool {
        self.sightings.get(key).is_some_and(|sent| *sent > self.sent_after[job])
            || self.vouchers.contains(&(key.into(), job.clone()))
    }

    /// Whether a lookup has shown one of them to be bad since the job's commit was first sent. What
    /// the bucket holds now is no evidence, since a late copy may have made a lost file again.
    pub(super) fn seemed_bad(&self, files: &[DataFile], job: &JobId) -> bool {
        let mut convictions = files.iter().filter_map(|file| self.convictions.get(&file.key));
        convictions.any(|sent| *sent > self.sent_after[job])
    }

    pub fn deleted(&mut self, now: UnixMillis, key: &str) -> Verdict {
        let need = match layout::place(key) {
            Some((table, Place::Job(job))) => self.need_for_file(now, table, &job, key),
            Some((_, Place::Listing(_) | Place::Other)) | None => {
                Some("it is not the collector's".into())
            }
        };
        need.map_or(Ok(()), |need| {
            Err(Violation {
                promise: Promise::Rule8,
                detail: format!("{key} was deleted, but {need}"),
            })
        })
    }

    fn need_for_version(
        &self,
        table: TableId,
        has: impl Fn(TableVersion) -> bool,
    ) -> Option<String> {
        let is_pinned = |pin: &TablePin| pin.id == table && has(pin.version);
        let mut unclosed = self.runs.iter().filter(|(_, run)| !run.is_closed);
        let (reader, _) =
            unclosed.find(|(_, run)| run.function.is_some() && is_pinned(run.source()))?;
        Some(format!("the unclosed run {reader} reads it"))
    }

    fn need_for_file(
        &mut self,
        now: UnixMillis,
        id: TableId,
        job: &JobId,
        key: &str,
    ) -> Option<String> {
        if !self.jobs.contains_key(job) && !self.runs[&job.run].is_closed {
            return Some(format!("{job} has no outcome"));
        }
        let was_committed =
            self.has_committed(job) && self.files(job).iter().any(|file| file.key == key);
        self.coverage.hit(if was_committed {
            Seen::ReplacedFileCollected
        } else {
            Seen::LoserCollected
        });
        if !was_committed {
            return None;
        }
        let (table, history) = (&self.tables[&id], self.history(id, job.bundle));
        let is_its = |content: Option<&JobId>| content.is_some_and(|it| self.stager(it) == job);
        let last_held = history.iter().rposition(|swap| is_its(swap.content.as_ref()))?;
        let replacement = history.get(last_held + 1);
        let given_up = replacement.map(|swap| swap.at).or(table.retired.as_ref().map(|it| it.at));
        let has_it = |version| is_its(self.content_at(id, job.bundle, version));
        let is_retained =
            replacement.is_none_or(|swap| swap.before >= table.oldest && has_it(swap.before));
        if is_retained && !self.purged.contains(&id) {
            Some("a version that can still be read has it".into())
        } else if given_up.zip(self.retention).is_some_and(|(at, retention)| now < at + retention) {
            Some("its retention time is not over".into())
        } else {
            self.need_for_version(id, has_it)
        }
    }

    /// The objects that no current version of a named table has a use for.
    pub fn garbage<'b>(&self, bucket: &'b Bucket) -> Vec<&'b String> {
        let is_used = |key: &str| {
            let (id, place) = layout::place(key)?;
            self.tables.get(&id).filter(|table| table.retired.is_none())?;
            Some(match place {
                Place::Job(job) => {
                    let content = self.holder(id, job.bundle)?.content.as_ref()?;
                    self.files(content).iter().any(|file| file.key == key)
                }
                Place::Listing(_) | Place::Other => false,
            })
        };
        bucket.objects.keys().filter(|key| is_used(key) != Some(true)).collect()
    }
}
