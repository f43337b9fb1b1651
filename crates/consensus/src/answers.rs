//! Hands each peer's answer to the role that asked for it.

use std::time::Duration;

use quorum::{Answer, Change, Head, Inspection, Meta, Put, Setback};

use crate::{
    Replica,
    membership::exclusion::Exclusion,
    repair::{fetcher::Fetched, merge::Merge, missed, shipping, value_mender},
    trust::{
        rejoin::{self, Rejoin},
        tripwire,
    },
};

impl Replica {
    pub(super) fn hear(&mut self, peer: u8, id: u64, head: &Head, answer: Answer) {
        match &answer {
            Answer::Pong { last_vote: Some(vote), .. } => self.hear_of_last_vote(peer, **vote),
            Answer::Changes(listing) => self.hear_of_last_vote(peer, listing.last_vote),
            Answer::Page(page) => {
                self.hear_of_resumptions(&page.resumptions);
                self.hear_of_last_vote(peer, page.last_vote);
            }
            _ => {}
        }
        let (core, vector) = (&mut self.core, &head.vector);
        core.liveness.heard(peer, core.now);
        match answer {
            Answer::Pong {
                serving,
                has_room,
                height,
                promised,
                unheard,
                proof_wait_ms,
                doubts_channels,
                loss,
                has_accepted_a_loss,
                ..
            } => {
                if id == core.run {
                    let left = Duration::from_millis(proof_wait_ms.into());
                    self.proof_wait.hear_peer(core, left);
                }
                core.unheard_by[usize::from(peer)] = unheard;
                self.exclusion.hear_pong(core, peer, serving);
                core.epochs.entry(head.node.unwrap_or_default()).or_default().hear_peer(promised);
                core.liveness.set_serving(peer, serving);
                if has_room {
                    core.full_replicas.remove(peer)
                } else {
                    core.full_replicas.insert(peer)
                }
                match loss {
                    Some(_) => core.tripped_replicas.insert(peer),
                    None => core.tripped_replicas.remove(peer),
                }
                self.saving.hear_pong(peer, doubts_channels);
                core.height.reported(peer, height, core.now);
                if has_accepted_a_loss && core.image.meta.setback == Setback::None {
                    core.commit(Change::Meta(Meta { setback: Setback::Marked, ..core.image.meta }));
                }
                if let Some(loss) = loss.filter(|_| self.unborn.is_none()) {
                    self.hear_loss(*loss);
                }
            }
            Answer::Changes(_) | Answer::Copies { .. } | Answer::Inspected(_)
                if tripwire::keeps_apart(core) => {}
            Answer::Stance(stance) => self.hear_stance(peer, id, *stance),
            Answer::Nodes(reports) => self.hear_names(reports),
            Answer::Roster(theirs) => self.moves.learn(core, *theirs),
            Answer::Lineage(theirs) => self.origins.hear(core, peer, &theirs),
            answer if shipping::awaits(core, peer, id) => shipping::hear(core, peer, id, answer),
            Answer::Changes(listing) => self.catch_up.listed(core, peer, id, listing),
            Answer::Inspected(found) if core.value_mender.awaits(peer, id) => self.mend_values(peer, found),
            Answer::Inspected(Inspection { values, unreadable, covered, .. }) => {
                let unreadable = unreadable.iter().map(Put::summary);
                unreadable.clone().for_each(|put| value_mender::seek(core, put));
                if let Some(merge) =
                    open_page(&mut self.rejoin, &mut self.exclusion, |merge| merge.awaits_copies(peer, id))
                {
                    merge.could_not_copy(unreadable);
                }
                self.hear(peer, id, head, Answer::Copies { copies: Vec::new(), values, covered })
            }
            Answer::Copies { copies, values, covered } => {
                let mut fetched = Fetched { copies, values, covered };
                // An answer that has outlived its sender's disk is as old as that disk.
                let is_outlived = vector.of(peer) != core.vector().of(peer);
                fetched.copies.iter_mut().for_each(|copy| copy.is_doubted |= is_outlived);
                match open_page(&mut self.rejoin, &mut self.exclusion, |merge| merge.awaits_copies(peer, id))
                {
                    Some(merge) => {
                        merge.copied(core, peer, id, vector, fetched);
                        self.turn_pages();
                    }
                    None => {
                        if core.liveness.majority_serving(core.now) {
                            fetched
                                .copies
                                .iter_mut()
                                .for_each(crate::tails::lone_tails::leave_out_if_doubted);
                        }
                        fetched
                            .copies
                            .iter_mut()
                            .for_each(|copy| crate::tails::lone_tails::keep_doubted(core, copy));
                        self.catch_up.copied(core, peer, id, fetched)
                    }
                }
            }
            Answer::Rows(rows) if missed::history::awaits(core, id) => {
                missed::history::hear(core, peer, id, rows)
            }
            Answer::Rows(_) => self.mender.hear(core, peer, id, answer),
            _ if self.mender.awaits(id) => self.mender.hear(core, peer, id, answer),
            Answer::Page(page) => {
                rejoin::hear_of_cold_start(core, page.cold_start);
                self.merge_rejoined(&page.rejoined);
                if let Some(merge) =
                    open_page(&mut self.rejoin, &mut self.exclusion, |merge| merge.awaits_page(id))
                {
                    merge.listed(&self.core, peer, vector, page);
                    self.turn_pages();
                }
            }
            Answer::Doubted
                if let Some(merge) =
                    open_page(&mut self.rejoin, &mut self.exclusion, |merge| merge.awaits_page(id)) =>
            {
                merge.ask_later(core, peer)
            }
            answer => self.rounds.hear(core, peer, id, vector, answer),
        }
    }
}

/// The page of the rejoin or of an exclusion that an answer belongs to.
fn open_page<'a>(
    rejoin: &'a mut Option<Rejoin>,
    exclusion: &'a mut Exclusion,
    awaits: impl Fn(&Merge) -> bool,
) -> Option<&'a mut Merge> {
    rejoin.iter_mut().flat_map(Rejoin::merges).chain(exclusion.page()).find(|merge| awaits(merge))
}
