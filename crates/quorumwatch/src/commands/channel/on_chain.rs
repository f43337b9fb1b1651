//! What the chain shows of a channel's close, as text and JSON.

use bitcoin::{Txid, hashes::Hash};
use quorum::{CloseStatus, Confirmed, ConfirmedClose, Spender};
use serde::{Serialize, Serializer};

use crate::{
    text::{grouped, table},
    words::spender,
};

#[derive(Serialize)]
#[serde(tag = "status", rename_all = "snake_case")]
pub(super) enum Chain {
    Unknown,
    Unconfirmed {
        as_of_height: u32,
    },
    Confirmed {
        as_of_height: u32,
        #[serde(flatten)]
        close: Spend,
    },
    Buried(Spend),
}

#[derive(Serialize)]
pub(super) struct Spend {
    #[serde(serialize_with = "by_name")]
    pub by: Spender,
    pub commitment: Option<u64>,
    txid: String,
    height: u32,
    swept_sat: u64,
    fees_sat: Option<u64>,
}

#[derive(Serialize)]
pub(super) struct Transaction {
    kind: &'static str,
    txid: String,
    height: u32,
    claimed_sat: u64,
    swept_sat: u64,
    fee_sat: Option<u64>,
}

impl Chain {
    pub fn new(status: CloseStatus<ConfirmedClose>) -> Self {
        let spend = |ConfirmedClose { by, number, txid, height, swept_sat, fees_sat, .. }| {
            let txid = Txid::from_byte_array(txid).to_string();
            Spend { by, commitment: number, txid, height, swept_sat, fees_sat }
        };
        match status {
            CloseStatus::Unknown => Self::Unknown,
            CloseStatus::Unconfirmed { as_of } => Self::Unconfirmed { as_of_height: as_of },
            CloseStatus::Confirmed { as_of, close } => {
                Self::Confirmed { as_of_height: as_of, close: spend(close) }
            }
            CloseStatus::Buried(close) => Self::Buried(spend(close)),
        }
    }

    pub fn spend(&self) -> Option<&Spend> {
        match self {
            Self::Unknown | Self::Unconfirmed { .. } => None,
            Self::Confirmed { close, .. } | Self::Buried(close) => Some(close),
        }
    }

    /// For a list: what closed the channel, the sum swept and the txid.
    pub fn cells(chain: Option<&Self>) -> [String; 3] {
        let word = match chain {
            None => "-",
            Some(Self::Unknown) => "not_known",
            Some(Self::Unconfirmed { .. }) => "unconfirmed",
            Some(Self::Confirmed { close, .. } | Self::Buried(close)) => {
                return [spender(close.by).to_owned(), grouped(close.swept_sat), close.txid.clone()];
            }
        };
        [word, "-", "-"].map(str::to_owned)
    }

    pub fn describe(&self) -> String {
        let (close, when) = match self {
            Self::Unknown => return "Chain     not known".to_owned(),
            Self::Unconfirmed { as_of_height } => {
                return format!("Chain     no close has confirmed, as of height {as_of_height}");
            }
            Self::Confirmed { as_of_height, close } => (close, format!("as of height {as_of_height}")),
            Self::Buried(close) => (close, "in all".to_owned()),
        };
        let Spend { txid, height, .. } = close;
        let number = close.commitment.map(|number| format!(" {number}")).unwrap_or_default();
        let fees = close
            .fees_sat
            .map_or("fees that are not known".to_owned(), |sat| format!("{} sat in fees", grouped(sat)));
        format!(
            "Closed by {}{number}\n          {txid} at height {height}\nSwept     {} sat {when}, for {fees}",
            close.by.describe(),
            grouped(close.swept_sat)
        )
    }
}

impl Transaction {
    pub fn new(&Confirmed { kind, txid, height, claimed_sat, swept_sat, fee_sat }: &Confirmed) -> Self {
        let (kind, txid) = (kind.name(), Txid::from_byte_array(txid).to_string());
        Self { kind, txid, height, claimed_sat, swept_sat, fee_sat }
    }

    pub fn table(all: &[Self]) -> String {
        let rows = all.iter().map(|one| {
            [
                one.kind.to_owned(),
                one.height.to_string(),
                grouped(one.claimed_sat),
                grouped(one.swept_sat),
                one.fee_sat.map_or("?".to_owned(), grouped),
                one.txid.clone(),
            ]
        });
        table(["OURS", "HEIGHT", "CLAIMED_SAT", "SWEPT_SAT", "FEE_SAT", "TXID"], &[1, 2, 3, 4], rows)
    }
}

fn by_name<S: Serializer>(by: &Spender, serializer: S) -> Result<S::Ok, S::Error> {
    serializer.serialize_str(spender(*by))
}
