//! Routes each command of a user, or of the catalog's own tasks, to its transaction.

use rebundle_model::ProblemKind;

use super::{Catalog, Moment};
use crate::commands::faults::FaultPlayer;
use crate::commands::{
    amendments, applies, block_hashes, censuses, checksums, collect, declare, expire, faults,
    hash_keys, late_counts, pending_censuses, repair, reservations, restore, resume, stages,
    tables, unchanged, uploads,
};
use crate::panics;
use crate::state::records::Table;
use crate::state::txn::Txn;
use crate::{Action, Answer, Command, Edit, Peer};

impl Catalog {
    pub(super) fn obey(&mut self, at: Moment, peer: Peer, command: Command) {
        let config = self.config;
        let mut new_faults = None;
        let changed = |table: Table| Answer::Table(table.summary());
        let carry_out = |txn: &mut Txn| {
            let answer = match command {
                Command::OfferUploads(table, digests, seen) => {
                    uploads::offer(txn, &table, &digests, seen).map(Answer::Uploads)
                }
                Command::Edit(
                    Edit::Import { name, import, stamps, new_table, data_bucket },
                    seen,
                ) => restore::logging(txn, &name, None, |txn| {
                    tables::import(
                        txn,
                        name.clone(),
                        &import,
                        &stamps,
                        new_table,
                        &data_bucket,
                        seen,
                    )
                })
                .map(changed),
                Command::Edit(Edit::Publish { table, name, allow_shrink }, seen) => {
                    restore::logging(txn, &name, Some(&table), |txn| {
                        tables::publish(txn, &table, name.clone(), allow_shrink, seen)
                    })
                    .map(changed)
                }
                Command::Edit(Edit::Declare(name, request), seen) => {
                    declare::declare(txn, &name, (&request, None), seen).map(Answer::Declared)
                }
                Command::Edit(Edit::Prune(name, request, pruning), seen) => {
                    declare::declare(txn, &name, (&request, Some(&pruning)), seen)
                        .map(Answer::Declared)
                }
                Command::Edit(Edit::Drop(name), seen) => {
                    restore::logging(txn, &name, None, |txn| tables::drop(txn, &name, seen))
                        .map(changed)
                }
                Command::Edit(Edit::Restore { name, other, data_bucket }, seen) => {
                    restore::restore(txn, &name, other.as_ref(), &data_bucket, seen)
                        .map(Answer::Restored)
                }
                Command::Edit(Edit::SetFaults(faults), seen) => {
                    faults::set(txn, faults, config.testing, seen).map(|is_new| {
                        new_faults = is_new.then_some(faults);
                        Answer::Done
                    })
                }
                Command::Reserve { run, user, on_arrival, key } => {
                    reservations::reserve(txn, &run, user, on_arrival, key).map(Answer::Reserved)
                }
                Command::ReserveApply { apply, user, models, key } => {
                    applies::reserve(txn, (&apply, user), models, key).map(Answer::Reserved)
                }
                Command::Place(it) => applies::place(txn, &it).map(Answer::Moved),
                Command::PlaceStage(it) => stages::place(txn, &it).map(Answer::Moved),
                Command::Switch(it) => {
                    stages::switch(txn, &it, config.retention).map(|()| Answer::Done)
                }
                Command::Edit(Edit::DropStage(name), seen) => {
                    stages::drop(txn, &name, seen).map(Answer::Stage)
                }
                Command::Seat(it) => applies::seat(txn, &it).map(Answer::Seated),
                Command::Withdraw { run, owner, up_to } => {
                    reservations::withdraw(txn, &run, owner.as_ref(), up_to).map(Answer::Withdrawal)
                }
                Command::Resume(run, request) => {
                    resume::prepare(txn, &run, request).map(|()| Answer::Done)
                }
                Command::Amend(it) => amendments::amend(txn, &it).map(|()| Answer::Done),
                Command::Expire(table) => expire::expire(txn, table, config.retention),
                Command::WithdrawOffers(offers) => {
                    uploads::withdraw(txn, &offers).map(|()| Answer::Done)
                }
                Command::BeginCensus(import, id) => {
                    pending_censuses::begin(txn, import, id);
                    Ok(Answer::Done)
                }
                Command::AbandonCensus(id) => pending_censuses::abandon(txn, id),
                Command::RecordCensuses(import, new) => {
                    censuses::record(txn, import, &new);
                    Ok(Answer::Done)
                }
                Command::RecordHashes(new) => {
                    block_hashes::record(txn, &new)?;
                    Ok(Answer::Done)
                }
                Command::RecordHashKeys(record) => {
                    hash_keys::record(txn, &record).map(|()| Answer::Done)
                }
                Command::Counted(counted) => {
                    late_counts::record(txn, &counted).map(|()| Answer::Done)
                }
                Command::EndCount { import, is_done } => {
                    late_counts::end_round(txn, import, is_done).map(|()| Answer::Done)
                }
                Command::AddChecksums(table, version, files) => {
                    checksums::add(txn, table, version, &files).map(|()| Answer::Done)
                }
                Command::DigestKey => unchanged::key(txn, config.fresh_key).map(Answer::DigestKey),
                Command::AddDigests(digests) => {
                    repair::add_digests(txn, digests).map(|()| Answer::Done)
                }
                Command::Swept(sweeps) => collect::swept(txn, sweeps).map(|()| Answer::Done),
            };
            Ok(Action::Answer(peer, crate::unless_unreadable(answer)?))
        };
        // It is no refusal: the revision is not used up, so a copy of the command could still act.
        let outcome = self.transact(at, |txn, panics| {
            panics.contain(txn, carry_out)?.ok_or_else(|| panics::problem(ProblemKind::Unavailable))
        });
        if let Some(faults) = new_faults {
            self.faults = FaultPlayer::new(faults);
        }
        if let Err(problem) = outcome {
            self.actions.push(Action::Answer(peer, Err(problem)));
        }
    }
}
