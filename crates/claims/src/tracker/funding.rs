//! Checking that each channel's funding output is on the chain, with its amount and script.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Bound::{Excluded, Unbounded};

use bitcoin::{Amount, OutPoint, TxOut};
use channel::{ChannelName, ChannelState, tx};
use quorum::Channel;

use crate::Command;
use crate::alarm::Alarm;
use crate::engine::Engine;
use crate::tracker::deadlines::{ABANDONED, FUNDING_DEPTH};
use crate::tracker::identify::is_only_promised;
use crate::tracker::index::{funding, params};
use crate::tracker::look_ups::Lane;
use crate::tracker::past::Past;

/// A node counts confirmations from its own tip, which may be so many blocks past ours.
const NODES_LEAD: u32 = 2;
/// So many dormant channels are looked up for each block, in turn.
const DORMANT_PER_BLOCK: usize = 128;

#[derive(Default)]
pub(super) struct Fundings {
    lacking: BTreeMap<ChannelName, Lack>,
    /// What is to be looked up again once the chain has passed this height.
    to_recheck: BTreeSet<(u32, ChannelName)>,
    /// No funding that has been taken as final is in a later block.
    newest_final: u32,
    /// Closed channels whose funding was only ever promised. Nothing in them is at risk, and a peer makes them for
    /// nothing, so they have no claim and wait for their turn to be looked up.
    dormant: BTreeSet<ChannelName>,
    /// The height of the last such turn, and the last channel in it.
    dormant_turn: (u32, ChannelName),
}

struct Lack {
    fault: Fault,
    /// The first and the last height at which a node that is believed said so.
    seen: Option<(u32, u32)>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Fault {
    Missing,
    WrongScript,
    WrongAmount(Amount),
}

impl Lack {
    fn blocks(&self) -> u32 {
        self.seen.map_or(0, |(first, last)| last.saturating_sub(first))
    }
}

impl Fundings {
    /// Whether the opening stopped long ago, and the channel has neither a funding nor any use.
    pub fn is_abandoned(&self, record: &Channel) -> bool {
        self.lacking.get(&record.id).is_some_and(|lack| lack.blocks() >= ABANDONED)
            && record.states().all(|state| is_only_promised(state) || is_ours_and_unsigned(state))
    }

    fn take_dormant_turn(&mut self, height: u32) -> Vec<ChannelName> {
        let (turned_at, last) = self.dormant_turn;
        let in_turn = self.dormant.range((Excluded(last), Unbounded)).chain(self.dormant.range(..=last));
        let due: Vec<_> =
            in_turn.take(if turned_at == height { 0 } else { DORMANT_PER_BLOCK }).copied().collect();
        self.dormant_turn = (height, due.last().copied().unwrap_or(last));
        due
    }
}

/// A node sends no funding before the cluster has a commitment of ours to close with.
fn is_ours_and_unsigned(state: &ChannelState) -> bool {
    state.params.holder_is_funder && state.holder.is_none()
}

/// Whether no funding, however late, could bring us anything.
pub(super) fn holds_nothing_of_ours(state: &ChannelState) -> bool {
    let ours = state.holder.iter().map(|holder| &holder.commitment);
    let theirs = state.counterparty.iter().map(|version| &version.commitment);
    is_ours_and_unsigned(state)
        || ours.chain(theirs).all(|commitment| commitment.to_holder_sat == 0 && commitment.htlcs.is_empty())
}

impl Engine {
    /// Takes the answer to a look-up that was made at height `as_of`.
    pub(super) fn check_funding(&mut self, id: ChannelName, outpoint: OutPoint, past: &Past, as_of: u32) {
        let record = self.channels.index.get(id).filter(|record| funding(record) == Some(outpoint));
        let Some(params) = record.and_then(|record| params(record)) else { return };
        let (fault, is_final) = match past {
            _ if self.channels.cases.contains_key(&id) => (None, true),
            Past::Spent(_) => (None, true),
            Past::SpentLater | Past::Stale | Past::Unseen => (None, false),
            Past::Missing => (Some(Fault::Missing), false),
            Past::Unspent(found) => {
                let TxOut { value, script_pubkey } = &found.output;
                if *script_pubkey != tx::funding_script(params).to_p2wsh() {
                    (Some(Fault::WrongScript), false)
                } else if value.to_sat() != params.funding.value_sat {
                    (Some(Fault::WrongAmount(*value)), false)
                } else {
                    (None, found.confirmations >= FUNDING_DEPTH)
                }
            }
        };
        let believed = self.tracker.believed_height(self.now).map(|_| as_of);
        let fundings = &mut self.tracker.fundings;
        let is_dormant = fault == Some(Fault::Missing)
            && fundings.lacking.get(&id).is_some_and(|lack| lack.blocks() >= FUNDING_DEPTH)
            && record.is_some_and(|record| {
                record.is_closing() && record.states().all(|state| is_only_promised(state))
            });
        if is_dormant {
            fundings.dormant.insert(id);
        } else if !is_final {
            fundings.dormant.remove(&id);
            // What a doubtful node said is asked again as soon as it is believed.
            fundings.to_recheck.insert((believed.unwrap_or(0), id));
        } else {
            let latest = match past {
                Past::Unspent(found) => (as_of + 1 + NODES_LEAD).saturating_sub(found.confirmations),
                _ => (as_of + 1).saturating_sub(FUNDING_DEPTH),
            };
            fundings.newest_final = fundings.newest_final.max(latest);
        }
        let Some(fault) = fault else { return self.clear_funding_fault(id) };
        let lack = fundings.lacking.entry(id).or_insert(Lack { fault, seen: None });
        lack.fault = fault;
        if let Some(height) = believed {
            lack.seen = Some((lack.seen.map_or(height, |(first, _)| first), height));
        }
        // No commitment can spend a wrong output.
        self.channels.index.set_may_be_funded(id, fault == Fault::Missing && !is_dormant);
        if fault != Fault::Missing {
            self.command(Command::FlagMisfunded(id));
        }
        self.schedule_review(id);
    }

    /// Has every funding looked up again, if a reorg may have undone one that was taken as final.
    pub(super) fn doubt_fundings_above(&mut self, fork: u32) {
        let fundings = &mut self.tracker.fundings;
        if fork < fundings.newest_final {
            fundings.newest_final = fork;
            let ids = self.channels.index.records_from(ChannelName::MIN).map(|record| record.id);
            fundings
                .to_recheck
                .extend(ids.filter(|id| !self.channels.cases.contains_key(id)).map(|id| (0, id)));
        }
    }

    pub(super) fn clear_funding_fault(&mut self, id: ChannelName) {
        self.tracker.fundings.dormant.remove(&id);
        if self.tracker.fundings.lacking.remove(&id).is_some() {
            self.channels.stale.insert(id);
        }
    }

    /// Whether the funding output is known to be in no block, or wrong.
    pub(crate) fn lacks_funding_output(&self, id: ChannelName) -> bool {
        self.tracker.fundings.lacking.contains_key(&id)
    }

    /// Those that were given up without their funding, and take no fee coin.
    pub(crate) fn unfunded_closes(&self) -> usize {
        self.lacking_funding()
            .filter(|(_, record, _)| record.is_closing() && !self.channels.cases.contains_key(&record.id))
            .count()
    }

    pub(crate) fn funded_channels(&self) -> usize {
        self.channels.index.len().saturating_sub(self.tracker.fundings.lacking.len())
    }

    pub(super) fn recheck_fundings(&mut self) {
        let Some(height) = self.tracker.believed_height(self.now) else { return };
        let mut due = BTreeSet::from_iter(self.tracker.fundings.take_dormant_turn(height));
        while let Some((as_of, id)) = self.tracker.fundings.to_recheck.first().copied()
            && as_of < height
        {
            self.tracker.fundings.to_recheck.remove(&(as_of, id));
            due.insert(id);
        }
        for id in due {
            if let Some(outpoint) = self.channels.index.get(id).and_then(|record| funding(record)) {
                self.tracker.look_ups.ask(Lane::Routine, (outpoint, Some(id)));
            }
        }
    }

    fn lacking_funding(&self) -> impl Iterator<Item = (&Lack, &Channel, &ChannelState)> {
        self.tracker.fundings.lacking.iter().filter_map(|(id, lack)| {
            let record = self.channels.index.get(*id)?;
            Some((lack, &**record, &**record.newest()?))
        })
    }

    /// How many of each node's a peer was to fund. Closing one makes room no sooner than abandoning it would. Its deadline
    /// keeps that from beginning anew with each restart.
    pub(crate) fn unfunded(&self) -> BTreeMap<channel::NodeId, u64> {
        let height = self.tracker.height();
        let takes_room = |lack: &Lack, record: &Channel| {
            record.seal.as_ref().is_none_or(|seal| {
                lack.blocks() < ABANDONED && height < seal.intent.height().saturating_add(ABANDONED)
            })
        };
        let confirmed = self.lacking_funding().filter(|(lack, ..)| lack.seen.is_some());
        let mut counts = BTreeMap::new();
        for (lack, record, state) in confirmed {
            if !state.params.holder_is_funder && takes_room(lack, record) {
                *counts.entry(record.id.node).or_default() += 1;
            }
        }
        counts
    }

    /// A mere promise raises none: any peer could then raise as many as it liked.
    pub(super) fn funding_alarms(&self) -> impl Iterator<Item = Alarm> {
        let open = self.lacking_funding().filter(|(_, record, _)| !record.is_closing());
        open.filter(|(.., state)| !is_only_promised(state)).filter_map(|(lack, _, state)| {
            let is_in_use = state.holder_number().max(state.counterparty_number()) > Some(0);
            let cause = match lack.fault {
                Fault::Missing if is_in_use && lack.blocks() >= FUNDING_DEPTH => {
                    format!("has been in no block for {} blocks", lack.blocks())
                }
                Fault::Missing => return None,
                Fault::WrongScript => "pays another script".to_owned(),
                Fault::WrongAmount(found) => {
                    format!("holds {} sat, not {}", found.to_sat(), state.params.funding.value_sat)
                }
            };
            Some(Alarm::Unfunded { channel: state.id, cause })
        })
    }
}
