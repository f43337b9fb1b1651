//! Checking this replica's chain against those of the others. A node cannot know that it is on a chain of
//! its own, and knows that it is stuck only after hours.

mod lead;

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::fmt;
use std::time::Duration;

use bitcoin::BlockHash;
use bitcoin::hashes::Hash;
use bitcoind::Tip;
use borsh::{BorshDeserialize, BorshSerialize};
use quorum::{MAJORITY, REPLICAS, Time};

pub(crate) use self::lead::Lead;

/// Nodes learn of a block at different times. Heartbeats are remembered for this long, and a disagreement
/// must last as long before anybody is told.
pub(super) const PATIENCE: Duration = Duration::from_secs(3);
/// A longer lead over the other nodes, which is four hours of blocks, must be proved by the blocks' work.
const MAX_LEAD: u32 = 24;
const MAX_LAG: u32 = 2;
const BLOCKS_KEPT: u32 = 100;

/// The tracker's part of a heartbeat.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct ChainView {
    /// The replica may vote on a freeze.
    pub is_trusted: bool,
    /// It started too lately to know how long an HTLC has been pending.
    pub is_new: bool,
    /// Absent while its node has no say.
    tip: Option<(u32, [u8; 32])>,
    /// The others do not contradict that tip.
    is_agreed: bool,
    /// The replicas whose tips are no higher, and are not on its chain.
    strangers: [bool; REPLICAS],
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) enum Verdict {
    /// Too few others have spoken.
    #[default]
    Unknown,
    Agreed,
    Behind {
        blocks: u32,
    },
    Ahead {
        blocks: u32,
    },
    OtherChain,
}

#[derive(Clone, Copy)]
struct Peer {
    heard: Time,
    view: ChainView,
    /// The last tip that it named.
    tip: Option<Tip>,
    /// When it did, or else when it was first heard.
    tip_heard: Time,
}

#[derive(Default)]
pub(super) struct Agreement {
    pub verdict: Verdict,
    disputed_since: Option<Time>,
    peers: [Option<Peer>; REPLICAS],
    /// Recent blocks of our chain, and the older ones that peers stand on.
    ours: BTreeMap<u32, BlockHash>,
    /// The peers' tips that our node has left behind for a chain with more work.
    left_behind: Vec<Tip>,
    lead: Option<Lead>,
}

impl Agreement {
    pub fn hear(&mut self, now: Time, from: u8, view: ChainView) {
        let Some(slot) = self.peers.get_mut(usize::from(from)) else { return };
        let earlier = slot.filter(|peer| now < peer.heard + PATIENCE);
        let (tip, tip_heard) = match view.tip {
            Some((height, hash)) => (Some(Tip { height, hash: BlockHash::from_byte_array(hash) }), now),
            None => earlier.map_or((None, now), |peer| (peer.tip, peer.tip_heard)),
        };
        *slot = Some(Peer { heard: now, view, tip, tip_heard });
    }

    pub fn add_block(&mut self, block: Tip) {
        self.ours.insert(block.height, block.hash);
        let newest = self.ours.last_key_value().map_or(0, |(height, _)| *height);
        let peers = self.peers.iter().flatten().filter_map(|peer| peer.tip);
        self.ours.retain(|height, _| {
            height.saturating_add(BLOCKS_KEPT) > newest || peers.clone().any(|tip| tip.height == *height)
        });
    }

    pub fn add_left_behind(&mut self, tips: Vec<Tip>) {
        self.left_behind.retain(|old| {
            !tips.contains(old) && self.peers.iter().flatten().any(|peer| peer.tip == Some(*old))
        });
        self.left_behind.extend(tips);
    }

    pub fn recent_blocks(&self) -> Vec<Tip> {
        let oldest = self.ours.last_key_value().map_or(0, |(height, _)| height.saturating_sub(BLOCKS_KEPT));
        self.ours.range(oldest..).map(|(&height, &hash)| Tip { height, hash }).collect()
    }

    pub fn undo_above(&mut self, fork: u32) {
        self.left_behind.clear();
        self.ours.retain(|height, _| *height <= fork);
        self.lead.take_if(|lead| lead.proved.height > fork);
    }

    /// Our node's lead over the lowest peer on its chain, if too much of it is unproved.
    pub fn lead_to_prove(&self, now: Time, own: Tip) -> Option<Lead> {
        let far_behind = |tip: &Tip| !self.is_stranger(*tip, own) && self.unproved_lead(*tip, own) > MAX_LEAD;
        let lowest = self.tips(now).map(|(_, tip)| tip).filter(far_behind).min_by_key(|tip| tip.height)?;
        let begun = self.lead.filter(|lead| lead.covers(lowest));
        Some(begun.unwrap_or(Lead::over(lowest)).up_to(own.height))
    }

    pub fn take_proof(&mut self, lead: Lead) {
        self.lead = Some(lead);
    }

    fn unproved_lead(&self, over: Tip, own: Tip) -> u32 {
        let proof = self.lead.filter(|lead| lead.covers(over) && !self.is_stranger(over, own));
        own.height.saturating_sub(proof.map_or(over.height, |lead| lead.proved.height))
    }

    /// The peers' tips that our node should be asked about.
    pub fn unknown_tips(&self, now: Time, own: Tip) -> Vec<Tip> {
        self.tips(now).map(|(_, tip)| tip).filter(|tip| self.is_stranger(*tip, own)).collect()
    }

    /// A lagging node has yet to see blocks that are mined already. One wrong node can add only a few.
    pub fn mined_height(&self, now: Time, own: u32) -> u32 {
        let mut heights = Vec::from_iter(self.tips(now).map(|(_, tip)| tip.height));
        heights.sort_unstable_by_key(|height| Reverse(*height));
        let by_one = heights.first().map_or(own, |highest| own.saturating_add(MAX_LAG).min(*highest));
        own.max(by_one).max(heights.get((heights.len() / 2).max(1)).copied().unwrap_or(0))
    }

    pub fn trusted_peers(&self, now: Time) -> usize {
        self.heard(now).filter(|peer| peer.view.is_trusted).count()
    }

    /// Peers that have yet to be heard may be old.
    pub fn are_all_new(&self, now: Time) -> bool {
        self.has_heard_enough(now) && self.heard(now).all(|peer| peer.view.is_new)
    }

    pub fn has_heard_enough(&self, now: Time) -> bool {
        self.heard(now).count() + 1 >= MAJORITY
    }

    /// Whether some peer has seen both the chain and the HTLCs for long enough to know their age.
    pub fn has_seasoned_peer(&self, now: Time) -> bool {
        self.heard(now).any(|peer| !peer.view.is_new && peer.view.tip.is_some())
    }

    pub fn has_peer_with_a_say(&self, now: Time) -> bool {
        self.tips(now).next().is_some()
    }

    /// The verdict, if it is against us and has lasted.
    pub fn dispute(&self, now: Time) -> Option<Verdict> {
        self.disputed_since.filter(|since| now >= *since + PATIENCE).map(|_| self.verdict)
    }

    /// `own` is `None` unless this replica is level with a node that passes its checks.
    pub fn view(&self, now: Time, own: Option<Tip>) -> ChainView {
        // Stuck nodes must not outvote those that go on.
        let own = own.filter(|_| !matches!(self.dispute(now), Some(Verdict::Behind { .. })));
        let is_stranger = |peer: Option<Peer>| {
            peer.and_then(|peer| peer.tip).zip(own).is_some_and(|(tip, own)| self.is_stranger(tip, own))
        };
        ChainView {
            tip: own.map(|tip| (tip.height, tip.hash.to_byte_array())),
            is_agreed: own.is_some() && self.verdict == Verdict::Agreed,
            strangers: self.peers.map(is_stranger),
            ..ChainView::default()
        }
    }

    pub fn judge(&mut self, now: Time, me: u8, own: Option<Tip>) {
        self.verdict = own.map_or(Verdict::Unknown, |own| self.compare(now, me, own));
        match self.verdict {
            Verdict::Unknown | Verdict::Agreed => self.disputed_since = None,
            _ => self.disputed_since = self.disputed_since.or(Some(now)),
        }
    }

    fn compare(&self, now: Time, me: u8, own: Tip) -> Verdict {
        let voters = self.tips(now).count();
        if voters == 0 {
            // The last node that works has to be believed.
            let blind = self.heard(now).filter(|peer| peer.heard >= peer.tip_heard + PATIENCE).count();
            return if blind + 1 >= MAJORITY { Verdict::Agreed } else { Verdict::Unknown };
        }
        // Of two replicas, only the higher can tell whether they share a chain.
        let differs = |(peer, tip): &(&Peer, Tip)| {
            self.is_stranger(*tip, own) || (tip.height > own.height && peer.view.strangers[usize::from(me)])
        };
        if 2 * self.tips(now).filter(differs).count() > voters + 1 {
            return Verdict::OtherChain;
        }

        let leads = self.tips(now).map(|(_, tip)| self.unproved_lead(tip, own));
        let wild_leads = leads.filter(|lead| *lead > MAX_LEAD);
        if 2 * wild_leads.clone().count() > voters {
            return Verdict::Ahead { blocks: wild_leads.min().unwrap_or_default() };
        }

        let agreed = self.tips(now).filter(|voter| voter.0.view.is_agreed && !differs(voter));
        match agreed.map(|(_, tip)| tip.height.saturating_sub(own.height)).max() {
            Some(blocks) if blocks > MAX_LAG => Verdict::Behind { blocks },
            _ => Verdict::Agreed,
        }
    }

    fn is_stranger(&self, tip: Tip, own: Tip) -> bool {
        // A node that stopped at a block which our chain has since outgrown is merely behind.
        let is_outgrown = self.left_behind.contains(&tip) && own.height.saturating_sub(tip.height) > MAX_LAG;
        tip.height <= own.height && self.ours.get(&tip.height) != Some(&tip.hash) && !is_outgrown
    }

    fn heard(&self, now: Time) -> impl Iterator<Item = &Peer> + Clone {
        self.peers.iter().flatten().filter(move |peer| now < peer.heard + PATIENCE)
    }

    fn tips(&self, now: Time) -> impl Iterator<Item = (&Peer, Tip)> + Clone {
        let recent = self.heard(now).filter(|peer| peer.heard < peer.tip_heard + PATIENCE);
        recent.filter_map(|peer| Some((peer, peer.tip?)))
    }
}

impl fmt::Display for Verdict {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        match self {
            Self::Unknown => write!(f, "it has not been compared with the other replicas' nodes"),
            Self::Agreed => write!(f, "it agrees with the other replicas' nodes"),
            Self::Behind { blocks } => write!(f, "it is {blocks} blocks behind another replica's node"),
            Self::Ahead { blocks } => write!(f, "it is {blocks} blocks ahead of the other replicas' nodes"),
            Self::OtherChain => write!(f, "it follows another chain than the other replicas' nodes"),
        }
    }
}
