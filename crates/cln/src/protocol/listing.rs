//! The node's channels, as `listpeerchannels` shows its database.

use channel::{Direction, Htlc, PaymentHash, Point};
use serde::Deserialize;

use super::peer::BoltId;

#[derive(Clone, Copy, Deserialize)]
#[serde(try_from = "String")]
pub struct Hex<const N: usize>(pub [u8; N]);

impl<const N: usize> TryFrom<String> for Hex<N> {
    type Error = String;

    fn try_from(text: String) -> Result<Self, String> {
        let mut bytes = [0; N];
        hex::decode_to_slice(text, &mut bytes).map_err(|_| format!("expected {} hex digits", 2 * N))?;
        Ok(Self(bytes))
    }
}

#[derive(Deserialize)]
pub struct Listed {
    channel_id: Hex<32>,
    peer_id: Hex<33>,
    pub state: String,
    pub short_channel_id: Option<String>,
    /// The peer is connected, and agrees with the database on the channel's state.
    #[serde(default)]
    pub reestablished: bool,
    /// It rises in the transaction that stores the HTLC.
    #[serde(default)]
    pub out_payments_offered: u64,
    #[serde(default)]
    pub last_tx_fee_msat: u64,
    alias: Option<Alias>,
    scratch_txid: Option<Hex<32>>,
    #[serde(default)]
    htlcs: Vec<ListedHtlc>,
    #[serde(default)]
    state_changes: Vec<Change>,
}

#[derive(Deserialize)]
struct Alias {
    local: Option<String>,
}

#[derive(Deserialize)]
struct Change {
    new_state: String,
    cause: String,
    #[serde(default)]
    message: String,
}

#[derive(Deserialize)]
struct ListedHtlc {
    direction: String,
    state: String,
    id: u64,
    amount_msat: u64,
    expiry: u32,
    payment_hash: Hex<32>,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Phase {
    Open,
    Cooperating,
    Forced,
    Spent,
}

impl Phase {
    fn of(state: &str) -> Self {
        match state.split('_').next() {
            Some("CHANNELD" | "DUALOPEND") => Self::Open,
            Some("CLOSINGD") => Self::Cooperating,
            Some("AWAITING") => Self::Forced,
            _ => Self::Spent,
        }
    }
}

impl Listed {
    pub fn id(&self) -> BoltId {
        BoltId(self.channel_id.0)
    }

    pub fn peer(&self) -> Point {
        Point(self.peer_id.0)
    }

    pub fn short_id(&self) -> Option<u64> {
        let id: client::ShortChannelId =
            self.short_channel_id.as_ref().filter(|_| !self.is_stub())?.parse().ok()?;
        Some(id.0.get())
    }

    pub fn phase(&self) -> Phase {
        Phase::of(&self.state)
    }

    /// Those under which the node may have recorded a forward.
    pub fn short_ids(&self) -> impl Iterator<Item = &String> {
        self.short_channel_id.iter().chain(self.alias.as_ref().and_then(|alias| alias.local.as_ref()))
    }

    /// Of our newest commitment, while the channel is open. It is in wire order.
    pub fn commitment_txid(&self) -> Option<[u8; 32]> {
        let Hex(mut txid) = self.scratch_txid?;
        txid.reverse();
        Some(txid)
    }

    /// Each with its id.
    pub fn htlcs(&self, direction: Direction) -> impl Iterator<Item = (u64, Htlc)> {
        let wanted = self
            .htlcs
            .iter()
            .filter(move |htlc| (htlc.direction == "in") == (direction == Direction::Received));
        wanted.map(move |&ListedHtlc { id, amount_msat, expiry, payment_hash: Hex(hash), .. }| {
            (id, Htlc { direction, amount_msat, payment_hash: PaymentHash(hash), cltv_expiry: expiry })
        })
    }

    /// The received ones that are in both commitments, and that the node has neither settled nor failed.
    pub fn undecided(&self) -> impl Iterator<Item = Htlc> {
        let is_undecided =
            |id| self.htlcs.iter().any(|one| one.id == id && one.state == "RCVD_ADD_ACK_REVOCATION");
        self.htlcs(Direction::Received).filter_map(move |(id, htlc)| is_undecided(id).then_some(htlc))
    }

    pub fn has_htlcs(&self) -> bool {
        !self.htlcs.is_empty()
    }

    /// Whether an HTLC shows that the peer has two commitments.
    pub fn awaits_revocation(&self) -> bool {
        self.htlcs.iter().any(|htlc| htlc.state.starts_with("SENT_") && htlc.state.ends_with("_COMMIT"))
    }

    /// `emergencyrecover` makes these, only to have the peer close.
    pub fn is_stub(&self) -> bool {
        self.short_channel_id.as_deref() == Some("1x1x1")
    }

    /// Whether the operator has had it closed by force, as against a peer or a deadline.
    pub fn is_close_ordered(&self) -> bool {
        self.forced_close().is_some_and(|change| change.cause == "user")
    }

    /// The HTLC that the node has settled, and at whose deadline it has closed the channel.
    pub fn closed_to_claim(&self) -> Option<Htlc> {
        let (named, _) = self.forced_close()?.message.strip_prefix("Fulfilled HTLC ")?.split_once(' ')?;
        self.htlcs(Direction::Received).find_map(|(id, htlc)| (named.parse() == Ok(id)).then_some(htlc))
    }

    fn forced_close(&self) -> Option<&Change> {
        self.state_changes.iter().find(|change| Phase::of(&change.new_state) == Phase::Forced)
    }
}
