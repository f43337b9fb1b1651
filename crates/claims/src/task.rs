//! The engine's slow work: talking to the Bitcoin node, reading history, and signing.

use std::ops::RangeInclusive;
use std::sync::Arc;

use bitcoin::{Amount, Block, OutPoint};
use bitcoind::{Coin, Error, Tip};
use channel::ChannelName;
use quorum::History;
use signer::{PaymentScripts, Signer};

use crate::broadcaster::coins::check_coins;
use crate::broadcaster::mempool_watch::{Changes, Probe, probe};
use crate::broadcaster::preimages::{Offered, Reading, read_spenders};
use crate::broadcaster::send::{Order, Verdict, send};
use crate::broadcaster::survey::{Survey, ToldChild, survey};
use crate::broadcaster::waiting_closes::{Closes, find_closes};
use crate::node::Node;
use crate::plan::block_rates::Paid;
use crate::plan::market::Market;
use crate::priority::Priority;
use crate::resolver::case::Vetting;
use crate::resolver::claim::{Claim, Key};
use crate::resolver::outlay::{Unpriced, read_fees};
use crate::resolver::wallet::CoinUse;
use crate::resolver::withdrawal::leaving;
use crate::tracker::agreement::Lead;
use crate::tracker::coin_hint;
use crate::tracker::empty_blocks::find_empty_blocks;
use crate::tracker::fitness::{self, Checkup};
use crate::tracker::follow::{self, Spend, Step};
use crate::tracker::identify::{Closure, Unidentified, identify_around_gaps};
use crate::tracker::look_ups::{Batch, Lane};
use crate::tracker::past::{Answers, look_up};
use crate::tracker::past_rates::read_past_rates;
use crate::tracker::preimage_search::{Searched, search};
use crate::tracker::recent::read_closes;
use crate::tracker::siblings::Siblings;

/// To be run off the engine's thread, in any order. Its [`Report`] must always go back to the engine.
///
/// No more than [`Task::MAX_AT_ONCE`] are ever out. With that many threads, none waits behind another.
pub struct Task(pub(crate) Work);

/// What a [`Task`] found.
pub struct Report(pub(crate) Finding);

pub(crate) enum Work {
    Follow(follow::Ask, Siblings),
    ReadCloses { tip: u32 },
    ReadPastRates(Vec<Arc<Block>>, Siblings),
    FindEmptyBlocks { era: u64, heights: RangeInclusive<u32> },
    SearchPreimages(Vec<u32>),
    ReadFees(Vec<Unpriced>),
    ScanWallet { era: u64, strays: Arc<PaymentScripts> },
    CheckHint { era: u64, hint: Vec<OutPoint> },
    CheckCoins(Vec<OutPoint>),
    FindLeaving(Vec<OutPoint>),
    Check { era: u64, tips: Vec<Tip>, lead: Option<Lead> },
    LookUp { era: u64, tip: Tip, batch: Batch },
    Identify(Priority, Vec<Unidentified>),
    Survey(Priority, Vec<Arc<Claim>>, Vec<Option<ToldChild>>, Siblings),
    Send(Priority, Vec<Order>),
    Probe(Vec<(Key, Probe)>),
    ReadSpenders(Vec<Offered>),
    FindCloses(Vec<(ChannelName, OutPoint)>),
}

pub(crate) enum Finding {
    Followed(Box<Result<Step, follow::Failure>>),
    ClosesRead((Vec<Spend>, Vec<Arc<Block>>)),
    PastRatesRead(Vec<(Arc<Block>, Paid, Vec<bool>)>),
    FoundEmptyBlocks { era: u64, heights: Vec<u32> },
    PreimagesSearched(Searched),
    FeesRead(Vec<Unpriced>, Vec<Option<Amount>>),
    WalletScanned { era: u64, coins: Result<Vec<Coin>, Error> },
    HintChecked { era: u64, hint: Vec<OutPoint>, coins: Result<Vec<Coin>, Error> },
    CoinsChecked(Vec<OutPoint>, Result<Vec<Option<CoinUse>>, Error>),
    FoundLeaving(Result<Vec<(bitcoin::Txid, OutPoint)>, Error>),
    Checked(Checkup),
    LookedUp { era: u64, tip: Tip, batch: Batch, answers: Answers },
    Identified(Priority, Vec<(ChannelName, Spend, Closure, Vetting)>),
    Surveyed(Priority, Vec<Arc<Claim>>, Result<(Market, Survey), Error>),
    Probed(Result<Option<Changes>, Error>),
    SpendersRead(Result<Vec<Reading>, Error>),
    FoundCloses(Result<Closes, Error>),
    Sent(Priority, Vec<Order>, Result<Vec<Verdict>, Error>),
}

// How many tasks of each kind may be out. Following, reading recent or empty blocks, their rates or old fees, searching, scanning, checking the
// node, a hint or coins, and the three watches of the mempool have one each. The last three are for each priority.
pub(crate) const MAX_LOOK_UPS: usize = 4;
pub(crate) const MAX_IDENTIFIES: usize = 2;
pub(crate) const MAX_SURVEYS: usize = 2;
pub(crate) const MAX_SENDS: usize = 3;

impl Task {
    pub const MAX_AT_ONCE: usize =
        13 + MAX_LOOK_UPS + Priority::COUNT * (MAX_IDENTIFIES + MAX_SURVEYS + MAX_SENDS);

    /// Whether a penalty, or a claim near its deadline, may be waiting for it. The others can give way to updates.
    pub fn is_urgent(&self) -> bool {
        match &self.0 {
            Work::Follow(..)
            | Work::ReadCloses { .. }
            | Work::ReadPastRates(..)
            | Work::ScanWallet { .. }
            | Work::CheckHint { .. }
            | Work::Check { .. }
            | Work::Probe(_)
            | Work::FindCloses(_)
            | Work::ReadSpenders(_) => true,
            Work::FindEmptyBlocks { .. }
            | Work::SearchPreimages(_)
            | Work::ReadFees(_)
            | Work::CheckCoins(_)
            | Work::FindLeaving(_) => false,
            Work::LookUp { batch, .. } => batch.lane != Lane::Routine,
            Work::Identify(priority, _) | Work::Survey(priority, ..) | Work::Send(priority, _) => {
                *priority != Priority::Routine
            }
        }
    }

    /// Whether it takes minutes on the real chain.
    pub fn is_scan(&self) -> bool {
        matches!(self.0, Work::ScanWallet { .. })
    }

    pub fn run(self, signer: &Signer, history: &dyn History, node: &dyn Node) -> Report {
        Report(match self.0 {
            Work::Follow(ask, siblings) => Finding::Followed(follow::step(node, ask, &siblings).into()),
            Work::ReadCloses { tip } => Finding::ClosesRead(read_closes(node, tip)),
            Work::ReadPastRates(blocks, siblings) => {
                Finding::PastRatesRead(read_past_rates(node, blocks, &siblings))
            }
            Work::FindEmptyBlocks { era, heights } => {
                Finding::FoundEmptyBlocks { era, heights: find_empty_blocks(node, heights) }
            }
            Work::SearchPreimages(heights) => Finding::PreimagesSearched(search(node, heights)),
            Work::ReadFees(asked) => {
                let fees = read_fees(node, &asked);
                Finding::FeesRead(asked, fees)
            }
            Work::ScanWallet { era, strays } => {
                let scripts = [signer.fee_script().to_owned()].into_iter().chain(strays.keys().cloned());
                Finding::WalletScanned { era, coins: node.scan(&Vec::from_iter(scripts)) }
            }
            Work::CheckHint { era, hint } => {
                let coins = coin_hint::check(node, signer.fee_script(), &hint);
                Finding::HintChecked { era, hint, coins }
            }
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
            Work::Identify(priority, closes) => {
                let identified = closes.into_iter().map(|close| {
                    let (closure, has_gap) = identify_around_gaps(signer, history, &close);
                    (
                        close.record.id,
                        close.spend,
                        closure,
                        if has_gap { Vetting::Own } else { close.evidence },
                    )
                });
                Finding::Identified(priority, identified.collect())
            }
            Work::Survey(priority, claims, told, siblings) => {
                let (market, _) = Market::read_what_there_is(node);
                let standings =
                    survey(node, signer, &siblings, &claims, &told).map(|survey| (market, survey));
                Finding::Surveyed(priority, claims, standings)
            }
            Work::Probe(probes) => Finding::Probed(probe(node, probes)),
            Work::ReadSpenders(outputs) => Finding::SpendersRead(read_spenders(node, outputs)),
            Work::FindCloses(fundings) => Finding::FoundCloses(find_closes(node, fundings)),
            Work::Send(priority, orders) => {
                let verdicts = send(node, signer, &orders);
                Finding::Sent(priority, orders, verdicts)
            }
        })
    }
}
