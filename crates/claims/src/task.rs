//! The engine's slow work: talking to the Bitcoin node, reading history, and signing.

use std::sync::Arc;

use bitcoin::OutPoint;
use bitcoind::{Coin, Error, Tip};
use channel::{ChannelName, ChannelParams};
use quorum::{Channel, History};
use signer::Signer;

use crate::broadcaster::coins::check_coins;
use crate::broadcaster::mempool_watch::{Changes, Probe, probe};
use crate::broadcaster::preimages::{Offered, Reading, read_spenders};
use crate::broadcaster::send::{Order, Verdict, send};
use crate::broadcaster::survey::{Survey, survey};
use crate::node::Node;
use crate::resolver::case::Vetting;
use crate::resolver::claim::{Claim, Key};
use crate::resolver::market::Market;
use crate::resolver::wallet::CoinUse;
use crate::resolver::withdrawal::leaving;
use crate::tracker::agreement::Lead;
use crate::tracker::fitness::{self, Checkup};
use crate::tracker::follow::{self, Spend, Step};
use crate::tracker::identify::{Closure, identify_around_gaps};
use crate::tracker::look_ups::{Batch, Lane};
use crate::tracker::past::{Answers, look_up};

/// To be run off the engine's thread, in any order. Its [`Report`] must always go back to the engine.
///
/// No more than [`Task::MAX_AT_ONCE`] are ever out. With that many threads, none waits behind another.
pub struct Task {
    work: Work,
    is_urgent: bool,
}

/// What a [`Task`] found.
pub struct Report(pub(crate) Finding);

pub(crate) enum Work {
    Follow(follow::Ask),
    ScanWallet {
        era: u64,
    },
    CheckCoins(Vec<OutPoint>),
    FindLeaving(Vec<OutPoint>),
    Check {
        era: u64,
        tips: Vec<Tip>,
        lead: Option<Lead>,
    },
    LookUp {
        era: u64,
        tip: Tip,
        batch: Batch,
    },
    Identify {
        closes: Vec<(Arc<Channel>, Arc<ChannelParams>, Spend, Vetting)>,
        are_suspects: bool,
        is_due: bool,
    },
    Survey(Vec<Arc<Claim>>),
    Send(Vec<Order>),
    Probe(Vec<(Key, Probe)>),
    ReadSpenders(Vec<Offered>),
}

pub(crate) enum Finding {
    Followed(Result<Step, Error>),
    WalletScanned { era: u64, coins: Result<Vec<Coin>, Error> },
    CoinsChecked(Vec<OutPoint>, Result<Vec<Option<CoinUse>>, Error>),
    FoundLeaving(Result<Vec<OutPoint>, Error>),
    Checked(Checkup),
    LookedUp { era: u64, tip: Tip, batch: Batch, answers: Answers },
    Identified { are_suspects: bool, closures: Vec<(ChannelName, Spend, Closure, Vetting)> },
    Surveyed(Vec<Arc<Claim>>, Result<(Market, Survey), Error>),
    Probed(Result<Option<Changes>, Error>),
    SpendersRead(Result<Vec<Reading>, Error>),
    Sent(Vec<Order>, Result<Vec<Verdict>, Error>),
}

// How many tasks of each kind may be out. Following, scanning, checking the node, checking coins and the two
// watches of the mempool have one each. Penalties have the last three again, to themselves.
pub(crate) const MAX_LOOK_UPS: usize = 4;
pub(crate) const MAX_IDENTIFIES: usize = 2;
pub(crate) const MAX_SURVEYS: usize = 2;
pub(crate) const MAX_SENDS: usize = 3;

/// A claim with no more blocks left than this stops giving way to updates, which on a full machine leave it little.
const PRESSING: u32 = 2;

/// The tasks of one kind that are out. Penalties are counted apart, so none waits for a task that gives way to updates.
#[derive(Default)]
pub(crate) struct Slots([usize; 2]);

impl Slots {
    pub fn taken(&self, by_penalties: bool) -> usize {
        self.0[usize::from(by_penalties)]
    }

    pub fn is_any_taken(&self) -> bool {
        self.0 != [0; 2]
    }

    pub fn take(&mut self, for_penalties: bool) {
        self.0[usize::from(for_penalties)] += 1;
    }

    pub fn free(&mut self, of_penalties: bool) {
        self.0[usize::from(of_penalties)] -= 1;
    }
}

impl Task {
    pub const MAX_AT_ONCE: usize = 6 + MAX_LOOK_UPS + 2 * (MAX_IDENTIFIES + MAX_SURVEYS + MAX_SENDS);

    /// `blocks_queued` are the whole blocks that our claims fill. A claim has that many fewer to spare.
    pub(crate) fn new(work: Work, height: u32, blocks_queued: u32) -> Self {
        let soon = height + PRESSING + blocks_queued;
        let is_pressing = |claim: &Claim| claim.is_penalty || !claim.is_unfunded && claim.deadline <= soon;
        let is_urgent = match &work {
            Work::Follow(_) | Work::Check { .. } | Work::Probe(_) | Work::ReadSpenders(_) => true,
            Work::ScanWallet { .. } | Work::CheckCoins(_) | Work::FindLeaving(_) => false,
            Work::LookUp { batch, .. } => batch.lane != Lane::Routine,
            Work::Identify { are_suspects, is_due, .. } => *are_suspects || *is_due,
            Work::Survey(claims) => claims.iter().any(|claim| is_pressing(claim)),
            Work::Send(orders) => orders.iter().any(|order| is_pressing(order.claim())),
        };
        Self { work, is_urgent }
    }

    /// Whether a penalty, or a claim near its deadline, may be waiting for it. The others can give way to updates.
    pub fn is_urgent(&self) -> bool {
        self.is_urgent
    }

    pub fn run(self, signer: &Signer, history: &dyn History, node: &dyn Node) -> Report {
        Report(match self.work {
            Work::Follow(ask) => Finding::Followed(follow::step(node, ask)),
            Work::ScanWallet { era } => Finding::WalletScanned { era, coins: node.scan(signer.fee_script()) },
            Work::CheckCoins(coins) => {
                let uses = check_coins(node, signer, &coins);
                Finding::CoinsChecked(coins, uses)
            }
            Work::FindLeaving(coins) => Finding::FoundLeaving(leaving(node, signer, coins)),
            Work::Check { era, tips, lead } => Finding::Checked(fitness::check(node, era, tips, lead)),
            Work::LookUp { era, tip, batch } => {
                let outpoints: Vec<_> = batch.questions.iter().map(|(outpoint, _)| *outpoint).collect();
                Finding::LookedUp { era, tip, batch, answers: look_up(node, tip, &outpoints) }
            }
            Work::Identify { closes, are_suspects, .. } => {
                let identified = closes.into_iter().map(|(record, params, spend, evidence)| {
                    let (closure, has_gap) =
                        identify_around_gaps(signer, history, (&record, &params), &spend);
                    (record.id, spend, closure, if has_gap { Vetting::Own } else { evidence })
                });
                Finding::Identified { are_suspects, closures: identified.collect() }
            }
            Work::Survey(claims) => {
                let (market, _) = Market::read_what_there_is(node);
                let standings = survey(node, signer, &claims).map(|survey| (market, survey));
                Finding::Surveyed(claims, standings)
            }
            Work::Probe(probes) => Finding::Probed(probe(node, probes)),
            Work::ReadSpenders(outputs) => Finding::SpendersRead(read_spenders(node, outputs)),
            Work::Send(orders) => {
                let verdicts = send(node, signer, &orders);
                Finding::Sent(orders, verdicts)
            }
        })
    }
}
