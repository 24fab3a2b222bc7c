//! Has a function's own keys computed, where its tables' hashes alone leave a doubt.

use std::pin::pin;

use futures::{Stream, StreamExt, TryStreamExt, stream};
use rebundle_model::hash_keys::{
    Computed, FindNull, HashQuestion, IndexKeys, Repeat, Repeats, Segment, ShowKey, TieKeys,
};
use rebundle_model::inspection::Question;
use rebundle_model::table::SourceFile;
use rebundle_model::{BlockRange, BundleId, BundleSet, Problem};

use crate::compare::compare;
use crate::index::keeps_losing;
use crate::words::{null_in_list, repeated, unchecked_keys, unchecked_list};
use crate::{Desk, INSPECTIONS_AT_ONCE, Result, batches};

/// Refuses the function if its rows would differ from one query's. Otherwise says whether each of
/// its hashes lies in one block. `found` is the comparison of its [`crate::columns`].
pub async fn judge(desk: &impl Desk, question: &HashQuestion, found: &Repeats) -> Result<bool> {
    let ties = &question.uses.ties;
    if found.example.is_some() || ties.iter().any(|tie| tie.is_respelt || tie.list_may_have_null) {
        let mut files = Vec::new();
        for source in &question.function.sources {
            files.push(desk.files(source).await?);
        }
        Keys { desk, question, files }.refuse(found).await?;
    }
    Ok(!found.is_any_in_two_blocks)
}

struct Keys<'a, D> {
    desk: &'a D,
    question: &'a HashQuestion,
    /// Of each source.
    files: Vec<Vec<SourceFile>>,
}

impl<D: Desk> Keys<'_, D> {
    async fn refuse(&self, found: &Repeats) -> Result<()> {
        let filled = BundleSet::covering(self.with_rows().map(|file| file.blocks));
        let ties = Vec::from_iter(self.question.uses.ties.iter().copied().enumerate());
        for (at, tie) in ties.clone() {
            if tie.list_may_have_null {
                let mut answers = pin!(self.ask_in_shares(at, &filled, FindNull));
                while let Some(has_null) = answers.try_next().await? {
                    if has_null.map_err(|cause| unchecked_list(&cause))? {
                        return Err(null_in_list());
                    }
                }
            }
        }
        for (at, tie) in ties {
            let (bundles, known) = match tie.is_respelt {
                true => (&filled, None),
                false => (&found.bundles, found.example.map(|it| it.bundles)),
            };
            let refusal = self.repeat(at, bundles).await?;
            if let Some(refusal) = refusal.map_err(|cause| unchecked_keys(known, &cause))? {
                return Err(refusal);
            }
        }
        Ok(())
    }

    /// The refusal, if the tie would bring together rows of two of these bundles.
    async fn repeat(&self, tie: usize, bundles: &BundleSet) -> Result<Computed<Option<Problem>>> {
        if bundles.len() < 2 {
            return Ok(Ok(None));
        }
        let mut segments: Vec<Segment> = Vec::new();
        let mut answers = pin!(self.ask_in_shares(tie, bundles, IndexKeys));
        while let Some(answer) = answers.try_next().await? {
            match answer {
                Ok(more) => segments.extend(more),
                Err(cause) => return self.desk.delete(&segments).await.map(|()| Err(cause)),
            }
        }
        let compared = compare(self.desk, &segments, &[]).await?;
        self.desk.delete(&segments).await?;
        if !compared.lost.is_empty() {
            return Err(keeps_losing(&compared.lost));
        }
        let Some(Repeat { fingerprint, bundles }) = compared.repeats.example else {
            return Ok(Ok(None));
        };
        let keys = self.keys(tie, BundleSet::from_iter([bundles[0]]));
        let shown = self.desk.ask(ShowKey(keys, fingerprint)).await?;
        Ok(shown.map(|hash| Some(repeated(hash, bundles))))
    }

    /// The answers come in the order of their bundles.
    fn ask_in_shares<Q: Question>(
        &self,
        tie: usize,
        bundles: &BundleSet,
        question: fn(TieKeys) -> Q,
    ) -> impl Stream<Item = Result<Q::Facts>> + Send {
        let ask = move |share: BundleSet| self.desk.ask(question(self.keys(tie, share)));
        stream::iter(self.shares(bundles)).map(ask).buffered(INSPECTIONS_AT_ONCE).boxed()
    }

    fn shares(&self, bundles: &BundleSet) -> Vec<BundleSet> {
        let mut files = Vec::from_iter(self.with_rows().filter(|it| bundles.overlaps(it.blocks)));
        files.sort_by_key(|file| file.blocks.start);
        let first_block = |it: &Vec<&SourceFile>| BundleId::of_block(it[0].blocks.start).blocks();
        let batches = batches(files, |file| file.rows);
        let mut cuts = Vec::from_iter(batches.iter().map(|batch| first_block(batch).start));
        cuts.extend(bundles.ranges().last().map(|last| last.end));
        cuts.dedup();
        let ranges = cuts.windows(2).map(|cut| BlockRange { start: cut[0], end: cut[1] });
        let shares = ranges.map(|blocks| BundleSet::covering([blocks]).intersection(bundles));
        shares.filter(|share| !share.is_empty()).collect()
    }

    fn keys(&self, tie: usize, bundles: BundleSet) -> TieKeys {
        let inside = |files: &Vec<SourceFile>| {
            files.iter().filter(|file| bundles.overlaps(file.blocks)).cloned().collect()
        };
        let files = self.files.iter().map(inside).collect();
        TieKeys { function: self.question.function.clone(), tie, bundles, files }
    }

    fn with_rows(&self) -> impl Iterator<Item = &SourceFile> {
        self.files.iter().flatten().filter(|file| file.rows > 0)
    }
}
