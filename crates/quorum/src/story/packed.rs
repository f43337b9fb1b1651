//! A story as a tombstone keeps it. Every replica holds those in memory for ever, so they are half the size.

use bitcoin::{
    VarInt,
    consensus::{Decodable, serialize},
};
use borsh::{BorshDeserialize, BorshSerialize};
use channel::Funding;

use super::{Confirmed, ConfirmedClose, Origin, Story, TransactionKind};

/// Goes before an origin. A story begins with its spender, which is a small number.
const HAS_ORIGIN: u8 = 0xff;

/// The origin and then the story, each if it is known. It is stored, so fields may only be added at the end.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct PackedStory(Box<[u8]>);

impl PackedStory {
    pub fn of(origin: Origin, story: Option<&Story>) -> Self {
        let origin =
            origin.is_known().then(|| borsh::to_vec(&(HAS_ORIGIN, origin)).expect("it is in memory"));
        Self([origin, story.map(Self::pack)].into_iter().flatten().flatten().collect())
    }

    fn pack(Story { close, transactions, holder_is_funder }: &Story) -> Vec<u8> {
        let ConfirmedClose { swept_sat, fees_sat, by, number, txid, height, funding } = *close;
        let mut bytes = [&[by as u8][..], &txid, &funding.txid].concat();
        put(&mut bytes, [funding.vout.into(), funding.value_sat, height.into(), transactions.len() as u64]);
        put(&mut bytes, [swept_sat, or_zero(fees_sat), or_zero(number)]);
        for one in transactions {
            bytes.push(one.kind as u8);
            if !one.kind.is_close() {
                bytes.extend(one.txid);
            }
            let later_by = one.height.wrapping_sub(height);
            put(&mut bytes, [later_by.into(), one.claimed_sat, one.swept_sat, or_zero(one.fee_sat)]);
        }
        bytes.extend(holder_is_funder.map(u8::from));
        bytes
    }

    pub fn origin(&self) -> Origin {
        self.parts().map(|(origin, _)| origin).unwrap_or_default()
    }

    fn parts(&self) -> Option<(Origin, &[u8])> {
        match self.0.strip_prefix(&[HAS_ORIGIN]) {
            Some(mut rest) => Some((Origin::deserialize(&mut rest).ok()?, rest)),
            None => Some((Origin::default(), &self.0)),
        }
    }

    pub fn unpack(&self) -> Option<Story> {
        let bytes = &mut Some(self.parts()?.1).filter(|bytes| !bytes.is_empty())?;
        let (by, txid, funding_txid) = BorshDeserialize::deserialize(bytes).ok()?;
        let [vout, value_sat, height, count, swept_sat, fees_sat, number] = take(bytes)?;
        let (funding, height) = (Funding { txid: funding_txid, vout: vout as u16, value_sat }, height as u32);
        let (fees_sat, number) = (fees_sat.checked_sub(1), number.checked_sub(1));
        let transaction = |_| {
            let kind = TransactionKind::deserialize(bytes).ok()?;
            let txid = if kind.is_close() { txid } else { BorshDeserialize::deserialize(bytes).ok()? };
            let [later_by, claimed_sat, swept_sat, fee_sat] = take(bytes)?;
            let (height, fee_sat) = (height.wrapping_add(later_by as u32), fee_sat.checked_sub(1));
            Some(Confirmed { height, kind, txid, claimed_sat, swept_sat, fee_sat })
        };
        let transactions = (0..count).map(transaction).collect::<Option<_>>()?;
        Some(Story {
            close: ConfirmedClose { swept_sat, fees_sat, by, number, txid, height, funding },
            transactions,
            holder_is_funder: bytes.first().map(|flag| *flag != 0),
        })
    }

    pub fn len(&self) -> usize {
        self.0.len()
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub(crate) fn fuller(&self, other: &Self, origin: Origin) -> Self {
        Self::of(origin, self.unpack().max(other.unpack()).as_ref())
    }
}

impl TransactionKind {
    fn is_close(self) -> bool {
        matches!(self, Self::Commitment | Self::CooperativeClose)
    }
}

/// Every other number is one higher.
fn or_zero(number: Option<u64>) -> u64 {
    number.map_or(0, |number| number.saturating_add(1))
}

fn put<const N: usize>(bytes: &mut Vec<u8>, numbers: [u64; N]) {
    bytes.extend(numbers.into_iter().flat_map(|number| serialize(&VarInt(number))));
}

fn take<const N: usize>(bytes: &mut &[u8]) -> Option<[u64; N]> {
    let mut numbers = [0; N];
    for number in &mut numbers {
        *number = VarInt::consensus_decode(bytes).ok()?.0;
    }
    Some(numbers)
}
