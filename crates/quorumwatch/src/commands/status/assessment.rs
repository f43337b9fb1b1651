//! What five replicas' accounts add up to. Its fields are the output of `status --json`.

use std::collections::{BTreeMap, BTreeSet};

use bitcoin::{Address, FeeRate, Script};
use claims::{Reserve, closes_payable_by, htlcs_covered_by, insured_sat_vb, mass_close_covered_by};
use quorum::{Birth, ChainStatus, DiskStatus, MAJORITY, MarkStatus, REPLICAS, Status, Trust};
use replica::metrics::{Unready, unready};
use serde::Serialize;
use wire::ClusterFile;

use super::{births, disks, marks, recovery, vitals};
use crate::text::{count, grouped, named};

/// Replicas see a new block at slightly different times, so one block apart is normal.
const MAX_BLOCKS_BEHIND: u32 = 1;

#[derive(Debug, Serialize)]
pub struct Assessment {
    /// Three or more replicas answer, are trusted, and can save the node's updates.
    pub serving: bool,
    /// All five are trusted, caught up and connected, so maintenance may go on.
    pub all_ready: bool,
    /// Why closes do not get through, apart from a want of votes.
    pub closes_held: Option<&'static str>,
    /// How many more replicas may fail, leaving three sound ones that the node reaches and one that watches the chain.
    pub failures_tolerated: usize,
    /// The zones whose loss would stop it.
    pub critical_zones: Vec<String>,
    /// Absent until the cluster is bootstrapped.
    pub birth: Option<Birth>,
    pub waiting: Option<Waiting>,
    /// The replicas whose lost stores count only after `quorumwatch replace`.
    pub awaiting_replace: Vec<u8>,
    /// The replicas whose stores are lost only for want of a durable witness.
    pub unwitnessed: Vec<u8>,
    /// The replicas that nothing vouches for after a blackout, while fewer than three are vouched for.
    pub awaiting_attest: Vec<u8>,
    /// The replicas whose marks show their stores to be old.
    pub exposed: Vec<u8>,
    /// What to do, while a proof of lost updates stops all closes.
    pub behind: Option<Vec<String>>,
    /// The replicas of which two processes run.
    pub twins: BTreeSet<u8>,
    pub replicas: Vec<ReplicaView>,
    pub nodes: Vec<super::nodes::NodeView>,
    /// Absent while no replica is trusted.
    pub channels: Option<Channels>,
    /// Absent while no replica has seen the chain.
    pub chain: Option<Chain>,
    /// Each alarm, with the replicas that raise it.
    pub alarms: BTreeMap<String, Vec<u8>>,
    pub warnings: Vec<String>,
}

#[derive(Debug, Serialize)]
pub struct Waiting {
    pub replicas: Vec<u8>,
    pub advice: Vec<String>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum State {
    Trusted,
    Doubted,
    /// Its store belongs to no cluster yet.
    Empty,
    OtherBirth,
    Unreachable,
}

#[derive(Debug, Serialize)]
pub struct ReplicaView {
    pub replica: u8,
    pub zone: String,
    pub address: String,
    pub state: State,
    pub version: Option<String>,
    pub birth: Option<Birth>,
    pub lag_ms: Option<u64>,
    pub chain_height: Option<u32>,
    pub disk: Option<DiskStatus>,
    pub marks: Option<MarkStatus>,
    /// The node is running, and does not reach it.
    pub missed_by_node: bool,
    pub watches_chain: bool,
    /// The replicas that exclude it. With two, a reboot can do without it.
    pub excluded_by: Vec<u8>,
    /// Why it is not ready, each a phrase that follows its name.
    pub problems: Vec<String>,
}

#[derive(Debug, Serialize)]
pub struct Channels {
    pub open: u64,
    pub closing: u64,
    pub closed: u64,
    pub updates_saved: u64,
    /// The node's own, which are no channels.
    pub values: u64,
    pub value_bytes: u64,
}

#[derive(Debug, Serialize)]
pub struct Chain {
    pub height: u32,
    pub fee_address: String,
    pub fee_coins: u64,
    pub fee_reserve_sat: u64,
    pub recommended_reserve_sat: u64,
    pub closes_promised: u64,
    /// The highest rate at which the wallet covers those.
    pub covered_feerate_sat_vb: u64,
    /// Closing channels that wait only for fees low enough to claim something small.
    pub dormant_channels: u64,
    pub pending_htlcs: u64,
    /// The highest rate at which the wallet could win them all, and the one that admission insures.
    pub htlcs_covered_sat_vb: u64,
    pub insured_sat_vb: u64,
    /// What those and the pending claims cost at today's rate.
    pub needed_reserve_sat: u64,
    pub reserve_nearly_short: bool,
    /// The rate behind `closes_payable`.
    pub feerate_sat_vb: u64,
    /// How many forced closes the wallet can pay for at the same time.
    pub closes_payable: u64,
    pub claims_pending: u64,
    /// The earliest height by which a pending claim should confirm.
    pub nearest_deadline: Option<u32>,
    pub claims_near_deadline: u64,
}

impl Assessment {
    pub fn new(
        cluster: &ClusterFile,
        statuses: [Option<Status>; REPLICAS],
        link_errors: &[Option<String>; REPLICAS],
        feerate: Option<u32>,
    ) -> Self {
        let answered: Vec<&Status> = statuses.iter().flatten().collect();
        let replicas: Vec<_> = (0..)
            .zip(statuses.iter().zip(link_errors))
            .map(|(index, (status, link_error))| {
                let heard = status.as_ref().ok_or(link_error.as_deref().unwrap_or("connected, but silent"));
                ReplicaView::new(cluster, index, heard, &answered)
            })
            .collect();
        let serving = replicas.iter().filter(|view| view.saves_updates()).count() >= MAJORITY;
        let sound: Vec<_> = replicas.iter().filter(|view| view.is_sound()).collect();
        let watching: Vec<_> = replicas.iter().filter(|view| view.watches_chain).collect();
        let zones: BTreeSet<_> = sound.iter().chain(&watching).map(|view| view.zone.to_lowercase()).collect();
        let outside = |views: &[&ReplicaView], zone: &str| {
            views.iter().filter(|view| view.zone.to_lowercase() != zone).count()
        };
        let is_critical = |zone: &String| {
            let is_in_zone = |replica: u8| replicas[usize::from(replica)].zone.to_lowercase() == *zone;
            outside(&sound, zone) < MAJORITY
                || outside(&watching, zone) == 0
                || !vitals::can_freeze(&answered, is_in_zone)
        };

        let birth = births::prevailing(&answered);
        let kin: Vec<_> = answered.iter().copied().filter(|status| status.birth == birth).collect();
        let channels = Channels::new(&kin);
        let open = channels.as_ref().map_or(0, |channels| channels.open);
        let chain = Chain::new(cluster, &answered, feerate);
        let mut alarms = BTreeMap::<_, Vec<_>>::new();
        for status in &answered {
            for alarm in &status.chain.alarms {
                alarms.entry(alarm.clone()).or_default().push(status.replica);
            }
            for alarm in disks::alarms(&status.disk).chain(marks::alarm(status, cluster.mark_every)) {
                alarms.entry(alarm).or_default().push(status.replica);
            }
        }
        Self {
            serving,
            all_ready: replicas.iter().all(|view| view.problems.is_empty()),
            closes_held: vitals::closes_held(&answered),
            failures_tolerated: sound
                .len()
                .saturating_sub(MAJORITY)
                .min(watching.len().saturating_sub(1))
                .min(vitals::failures_that_links_bear(&answered)),
            critical_zones: zones.into_iter().filter(|zone| serving && is_critical(zone)).collect(),
            birth,
            waiting: (!serving).then(|| Waiting::new(&replicas, &answered).with_advice_on_stores(&answered)),
            unwitnessed: recovery::unwitnessed(&answered),
            awaiting_attest: marks::awaiting_attest(&answered),
            exposed: marks::exposed(&answered),
            awaiting_replace: recovery::awaiting_replace(&answered),
            behind: Some(recovery::advice_when_behind(&answered)).filter(|advice| !advice.is_empty()),
            twins: recovery::twins(&answered),
            alarms,
            warnings: chain
                .iter()
                .flat_map(|chain| chain.warnings(open))
                .chain(answered.iter().flat_map(|status| disks::warnings(status)))
                .chain(marks::warnings(&answered))
                .chain(births::warnings(&answered))
                .chain(super::zones::warnings(cluster, &answered))
                .chain(recovery::drain_warning(&answered))
                .chain(recovery::proof_wait_warning(&answered))
                .chain(super::history::warning(&answered))
                .chain(super::history::rationing(&answered))
                .collect(),
            replicas,
            nodes: Vec::new(),
            channels,
            chain,
        }
    }
}

impl ReplicaView {
    fn new(cluster: &ClusterFile, replica: u8, heard: Result<&Status, &str>, answered: &[&Status]) -> Self {
        let entry = &cluster.replicas[usize::from(replica)];
        let (state, mut problems) = match heard {
            Ok(Status { birth: None, .. }) => (State::Empty, vec![Unready::Unborn.to_string()]),
            Ok(status) if status.birth != births::prevailing(answered) => {
                (State::OtherBirth, vec!["is of another birth, and takes no part".to_owned()])
            }
            Ok(status) if status.trust == Trust::Trusted => (State::Trusted, problems(status, answered)),
            Ok(status) => (State::Doubted, problems(status, answered)),
            Err(cause) if answered.iter().any(|other| other.live_peers.contains(&replica)) => {
                (State::Unreachable, vec![format!("answers other replicas, but not this machine: {cause}")])
            }
            Err(cause) => (State::Unreachable, vec![format!("does not answer: {cause}")]),
        };
        let excluders = answered.iter().filter(|other| other.excluded.contains(&replica));
        let excluded_by: Vec<_> = excluders.map(|other| other.replica).collect();
        if !excluded_by.is_empty() {
            problems.push(format!("is excluded by {} until it rejoins", named("replica", &excluded_by)));
        }
        let status = heard.ok();
        let missed_by_node = status.is_some_and(|status| vitals::is_missed_by_node(status, answered));
        if missed_by_node {
            problems.push("is not reached by the node".to_owned());
        }
        problems.extend(recovery::problems(replica, status, answered));
        Self {
            replica,
            zone: entry.zone.clone(),
            address: entry.address.to_string(),
            state,
            version: status.and_then(|status| status.version.clone()),
            birth: status.and_then(|status| status.birth),
            lag_ms: status.and_then(|status| status.lag_ms),
            chain_height: status.and_then(|status| status.chain.height),
            disk: status.map(|status| status.disk.clone()),
            marks: status.map(|status| status.recovery.marks.clone()),
            missed_by_node,
            watches_chain: status.is_some_and(vitals::watches_chain),
            excluded_by,
            problems,
        }
    }

    fn saves_updates(&self) -> bool {
        self.could_save_updates() && !self.missed_by_node
    }

    fn could_save_updates(&self) -> bool {
        self.state == State::Trusted && self.disk.as_ref().is_some_and(DiskStatus::takes_updates)
    }

    /// Whether the cluster can lean on it when another fails.
    fn is_sound(&self) -> bool {
        self.saves_updates() && self.disk.as_ref().is_some_and(|disk| disk.damaged.is_empty())
    }
}

fn problems(status: &Status, answered: &[&Status]) -> Vec<String> {
    let mut problems: Vec<_> = unready(status).iter().map(ToString::to_string).collect();
    problems
        .extend(status.vitals.start_obstacle.iter().map(|cause| format!("would not start again: {cause}")));
    problems.extend(marks::problem(status));
    if let Trust::Doubted { channels_trusted: done @ 1.., .. } = status.trust {
        problems.push(format!("has {} back", count(done, "channel")));
    }
    let kin = answered.iter().filter(|other| other.birth == status.birth);
    let others = kin.map(|other| other.replica).filter(|&other| other != status.replica);
    let unheard: Vec<_> = others
        .filter(|other| !status.live_peers.contains(other) && !status.recovery.strangers.contains(other))
        .collect();
    if !unheard.is_empty() {
        problems.push(format!("cannot reach {}", named("replica", &unheard)));
    }
    let tip = answered.iter().filter_map(|other| other.chain.height).max();
    if let Some(behind) = tip.zip(status.chain.height).map(|(tip, height)| tip - height)
        && behind > MAX_BLOCKS_BEHIND
    {
        problems.push(format!("is {} behind", count(behind.into(), "block")));
    }
    problems
}

impl Waiting {
    fn with_advice_on_stores(mut self, answered: &[&Status]) -> Self {
        self.advice.extend(marks::advice_on_exposed(answered));
        self.advice.extend(recovery::advice_on_attesting(&recovery::unwitnessed(answered)));
        self
    }

    fn new(views: &[ReplicaView], answered: &[&Status]) -> Self {
        let able = views.iter().filter(|view| view.could_save_updates());
        if able.clone().count() >= MAJORITY {
            let replicas = able.filter(|view| view.missed_by_node).map(|view| view.replica).collect();
            return Self { replicas, advice: vec![vitals::ADVICE_ON_THE_NODE.to_owned()] };
        }
        let in_state = |state| -> Vec<u8> {
            views.iter().filter(|view| view.state == state).map(|view| view.replica).collect()
        };
        let (absent, doubted) =
            (in_state(State::Unreachable), [in_state(State::Doubted), in_state(State::Empty)].concat());
        let lost = |status: &&Status| matches!(status.trust, Trust::Doubted { too_many_lost: true, .. });
        let blank = |status: &&&Status| matches!(status.trust, Trust::Doubted { blank: true, .. });

        let unreplaced = recovery::awaiting_replace(answered);
        // A store with no witness has advice of its own.
        let mut unvouched = marks::awaiting_attest(answered);
        unvouched.retain(|replica| !recovery::unwitnessed(answered).contains(replica));
        let (replicas, advice): (_, &[&str]) = if let Some(awaited) = births::awaited(answered) {
            awaited
        } else if answered.iter().any(lost) {
            let advice = &[
                "Three stores are empty, damaged or old, so a saved update may be missing from all the others.",
                "If one of them is only unmounted or misplaced, start that replica on its own disk again.",
                "Do not restore a backup, and keep the remaining stores as they are.",
            ];
            (answered.iter().filter(blank).map(|status| status.replica).collect(), advice)
        } else if !unreplaced.is_empty() {
            return Self { advice: recovery::advice_on_replacing(&unreplaced), replicas: unreplaced };
        } else if !unvouched.is_empty() {
            return Self { advice: marks::advice_on_attesting(answered), replicas: unvouched };
        } else if let Some(awaited) = disks::awaited(answered) {
            awaited
        } else if absent.is_empty() && answered.iter().any(|status| status.disk.is_full) {
            (
                doubted,
                &["All five are up, but a full disk rejoins only if it has missed little. Make room on it."],
            )
        } else if absent.is_empty() {
            (
                doubted,
                &["All five are up, so the rejoin ends by itself as long as they can reach each other."],
            )
        } else if answered.is_empty() {
            (absent, &["Start them, or check this machine's network and this bundle's certificate."])
        } else if doubted.is_empty() {
            (absent, &["Start them, or mend the network. Any three trusted replicas are enough."])
        } else {
            let advice = &[
                "A rebooted, new or excluded replica is trusted once it hears from three trusted ones, or from all.",
                "Two trusted ones are enough if both exclude another replica, and its own store is whole.",
                "Start the missing replicas. If a machine is gone, start its bundle on an empty one.",
            ];
            (absent, advice)
        };
        Self { replicas, advice: advice.iter().map(|&line| line.to_owned()).collect() }
    }
}

impl Channels {
    fn new(answered: &[&Status]) -> Option<Self> {
        let trusted = answered.iter().filter(|status| status.trust == Trust::Trusted);
        let newest = trusted.max_by_key(|status| (status.pruned, status.updates_saved, status.frozen))?;
        Some(Self {
            open: newest.open,
            closing: newest.sealed + newest.frozen,
            closed: newest.pruned,
            updates_saved: newest.updates_saved,
            values: newest.values,
            value_bytes: newest.value_bytes,
        })
    }
}

impl Chain {
    fn new(cluster: &ClusterFile, answered: &[&Status], feerate: Option<u32>) -> Option<Self> {
        // After a start, a replica knows no coins for the minutes that its node takes to scan for them.
        // One that is cut off or doubted has not heard of the newest closes.
        let rank = |status: &&&Status| {
            let ChainStatus { height, reachable, fee_coins, claims_pending, .. } = status.chain;
            (height, reachable, vitals::is_in_touch(status), fee_coins, claims_pending)
        };
        let status = answered.iter().max_by_key(rank)?;
        let (chain, covered) = (&status.chain, mass_close_covered_by(status));
        let feerate_sat_vb = feerate.map_or(chain.feerate_sat_vb, u64::from).max(1);
        let rate = FeeRate::from_sat_per_vb(feerate_sat_vb)?;
        let address = Address::from_script(Script::from_bytes(&chain.fee_script), cluster.network).ok()?;
        Some(Self {
            height: chain.height?,
            fee_address: address.to_string(),
            fee_coins: chain.fee_coins,
            fee_reserve_sat: chain.fee_reserve_sat,
            recommended_reserve_sat: Reserve::recommended_for(status).total_sat(),
            closes_promised: covered.channels.into(),
            covered_feerate_sat_vb: covered.feerate_sat_vb.into(),
            dormant_channels: chain.dormant_channels,
            pending_htlcs: chain.pending_htlcs,
            htlcs_covered_sat_vb: htlcs_covered_by(chain),
            insured_sat_vb: insured_sat_vb(chain),
            needed_reserve_sat: chain.fee_reserve_needed_sat,
            reserve_nearly_short: Reserve::is_nearly_short(chain),
            feerate_sat_vb,
            closes_payable: closes_payable_by(chain, rate),
            claims_pending: chain.claims_pending,
            nearest_deadline: chain.nearest_deadline,
            claims_near_deadline: chain.claims_near_deadline,
        })
    }

    fn warnings(&self, open: u64) -> impl Iterator<Item = String> {
        let short = (self.closes_payable < open.min(self.closes_promised) / 2).then(|| {
            format!(
                "At {} sat/vB the fee reserve closes only {} of {} at once. Send coins to {}.",
                grouped(self.feerate_sat_vb),
                grouped(self.closes_payable),
                count(open, "channel"),
                self.fee_address
            )
        });
        let nearly_short = self.reserve_nearly_short.then(|| {
            format!(
                "Pending HTLCs and claims need {} sat at today's rate, and the fee reserve has {}. Send coins to {}.",
                grouped(self.needed_reserve_sat),
                grouped(self.fee_reserve_sat),
                self.fee_address
            )
        });
        let late = (self.claims_near_deadline > 0).then(|| {
            let claims = count(self.claims_near_deadline, "claim");
            format!("{claims} near the deadline. Check the fee reserve and each replica's Bitcoin Core.")
        });
        short.into_iter().chain(nearly_short).chain(late)
    }
}
