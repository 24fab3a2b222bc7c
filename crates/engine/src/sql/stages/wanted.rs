//! What each stage can leave out if a run [wants](rebundle_model::stages::Wanted) only some bundles.

use rebundle_model::stages::Cut;

use super::cutter::Cutter;
use super::placing::Placing;

impl Cutter<'_> {
    /// For a whole query's stages. If it `draws` random numbers, no bundle follows from any blocks.
    pub fn note_uses(&mut self, draws: bool) {
        let last = self.stages.len() - 1;
        let has_blocks = self.stages[last].stage.cut == Cut::Blocks;
        self.stages[last].stage.looks_back = has_blocks && self.looking_back == last && !draws;
        for at in (0..last).rev() {
            let (own, later) = self.stages[at..].split_first_mut().expect("it is there");
            let mut readers = (at + 1..).zip(&*later).filter(|it| it.1.stage.inputs.contains(&at));
            if matches!(own.placing, Some(Placing::Bundle(_))) {
                own.is_for_jobs = has_blocks
                    && readers.all(|(at, it)| at == last || it.stage.gathers && it.is_for_jobs);
            } else if let Some(merge) = self.summaries.remove(&at)
                && own.stage.inputs.is_empty()
                && readers.all(|it| it.1.is_for_jobs)
            {
                own.stage.summarises = true;
                self.merges.extend(merge.map(|it| (at, it)));
            }
        }
    }
}
