//! What a follower says of the files that it waits for or passes over.

use rebundle_model::BlockRange;

use super::LONGEST_REORG;
use super::refuted::Verdict;

#[derive(Debug)]
pub enum Remark {
    HalfWritten {
        file: String,
    },
    SetAside {
        file: String,
        needs_others: bool,
        verdict: Verdict,
        /// The source's.
        end: u64,
    },
    /// No file has these blocks before it.
    Gap {
        file: String,
        blocks: BlockRange,
    },
    /// It is a shard or partition that only its time or a retraction orphans, from that block on.
    Unrefuted {
        file: String,
        from: u64,
    },
    /// It has the next blocks, but is taken for an orphan.
    CouldFill {
        file: String,
        is_share: bool,
        from: u64,
    },
    /// It has blocks that the source lacks, but is older than a reorg.
    Presumed {
        file: String,
        from: u64,
    },
    Tie {
        files: [String; 2],
        block: u64,
    },
    /// The new fork's files end before the source's last one begins.
    ShortFork {
        file: String,
        from: u64,
        end: u64,
        /// A later reorg has orphaned only its last blocks, so it must stay.
        is_cut: bool,
    },
    MayBeDeeper {
        file: String,
        from: u64,
    },
    /// An import from that block would lose rows of the source's file.
    Gone {
        file: String,
        from: u64,
    },
    /// The source's files of these blocks have been deleted from the store.
    Deleted {
        blocks: BlockRange,
    },
    TooLate {
        file: String,
    },
    /// It forks from the source at that block, but the source has later hashes of its fork.
    Mixed {
        file: String,
        from: u64,
    },
    /// Another import has taken a reorg in these blocks, and no file has them for a second time.
    Doubted {
        blocks: BlockRange,
    },
}

impl Remark {
    /// `import` gives the command that imports one file, or all.
    pub fn describe(&self, import: impl Fn(Option<&str>) -> String) -> String {
        // An import from a block must have all shards and partitions.
        let with_others = |file: &str, is_share: &bool| import((!is_share).then_some(file));
        match self {
            Self::HalfWritten { file } => format!("Waiting for {file}, which is half written"),
            Self::SetAside { file, verdict: Verdict::Retracted, .. } => {
                format!("Passing over {file}, which has a retracted hash")
            }
            Self::SetAside { file, verdict: Verdict::Overtaken, .. } => {
                format!("Passing over {file}, which is of an earlier fork")
            }
            Self::SetAside { file, needs_others, verdict: Verdict::Unreplaced(block), end } => {
                format!(
                    "Waiting at {file}, whose block {block} was retracted, and is in no other file. If it is an \
                 orphan, move it away. Otherwise run `{} --from-block {}`",
                    with_others(file, needs_others),
                    block.min(end)
                )
            }
            Self::SetAside { file, needs_others, verdict: Verdict::MayBeBack(block), .. } => {
                format!(
                    "Waiting at {file}, which has a retracted hash, though its fork is the last to be written from block {block}. If the \
                 chain has gone back to its fork, {}run `{} --from-block {block} --replace`. Otherwise move it away, or \
                 extract its blocks again",
                    if *needs_others {
                        "move away all files with orphaned rows, and the earlier extractions' files with rows from there on. Then "
                    } else {
                        ""
                    },
                    with_others(file, needs_others)
                )
            }
            Self::SetAside { file, verdict: Verdict::Undated(block), .. } => format!(
                "Waiting at {file}, which forks from the source at block {block}, but is older than the source's \
                 later files. If it is an orphan, move it away. Otherwise move any orphans away, and run \
                 `{} --from-block {block} --replace`",
                import(None)
            ),
            Self::Gap { file, blocks } => {
                format!("Waiting for blocks {blocks}, which come before {file}")
            }
            Self::Unrefuted { file, from } => format!(
                "Waiting at {file}, which is older than a reorg, but disagrees with no file. If it is an orphan, move \
                 it away. Otherwise move any orphans away, and run `{} --from-block {from}`",
                import(None)
            ),
            Self::CouldFill { file, is_share, from } => format!(
                "{file} has those blocks, but is taken for an orphan. If it is none, run `{} --from-block {from}`",
                with_others(file, is_share)
            ),
            Self::Presumed { file, from } => format!(
                "Passing over {file}, which was written before the reorg at block {from}. If it is of the new fork, \
                 write it again"
            ),
            Self::Tie { files: [a, b], block } => format!(
                "Waiting at {a} and {b}, which disagree from block {block}, and were written at the same time. Write \
                 the present fork's files again from there on"
            ),
            Self::ShortFork { file, from, end, is_cut } => format!(
                "Waiting for blocks from {end} on, before {file} is taken as a reorg at block {from}. {}If the \
                 source's later files are of its fork, write them again",
                if *is_cut { "" } else { "If it is an orphan, move it away. " }
            ),
            Self::MayBeDeeper { file, from } => format!(
                "{file} has no block before {from} that agrees with the source, so the reorg may be deeper. To \
                 be sure, extract again from an earlier block"
            ),
            Self::Gone { file, from } => format!(
                "Waiting for the rows of {file} from block {from} on, which an import from there would lose. \
                 Extract them again"
            ),
            Self::Deleted { blocks } => format!(
                "Waiting for blocks {blocks}, whose files in the store have been deleted. Extract them again"
            ),
            Self::Doubted { blocks } => format!(
                "Another import has taken a reorg, and joins with it wait for blocks {blocks} until they are written \
                 again, or the next file comes. If they are of the new fork, you can run `{} --append --blocks {blocks}`",
                import(None)
            ),
            Self::Mixed { file, from } => format!(
                "Waiting at {file}, which forks from the source at block {from}, though later blocks keep their \
                 hashes. If a file was cut short, extract it again. If the new fork's later files came first, move any \
                 orphans away, and run `{} --from-block {from} --replace`",
                import(None)
            ),
            Self::TooLate { file } => format!(
                "Waiting at {file}, which ends over {LONGEST_REORG} blocks back, and shares no hash with the \
                 source. If it is an orphan, move it away. Otherwise run `{} --append`",
                import(Some(file))
            ),
        }
    }
}
