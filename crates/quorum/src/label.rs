//! What the node and the network call a channel. Only the operator's commands read it.

use std::{fmt, num::NonZeroU64, str::FromStr};

use borsh::{BorshDeserialize, BorshSerialize};
use channel::Point;

use crate::{Channel, Fact};

/// It is the node's word, and nothing checks it. The highest wins.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct Label {
    /// The node raises it with each change, since a reorg can lower the short id.
    pub revision: u32,
    pub short_id: Option<ShortChannelId>,
    pub peer: Point,
}

/// BOLT 7's, which is written as `BLOCKxTRANSACTIONxOUTPUT`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize)]
pub struct ShortChannelId(pub NonZeroU64);

impl From<Label> for Fact {
    fn from(Label { revision, short_id, peer }: Label) -> Self {
        Self::Label { revision, short_id, peer }
    }
}

impl Channel {
    pub fn label(&self) -> Option<Label> {
        let Fact::Label { revision, short_id, peer } = *self.facts.last()? else { return None };
        Some(Label { revision, short_id, peer })
    }
}

impl fmt::Display for ShortChannelId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let id = self.0.get();
        write!(f, "{}x{}x{}", id >> 40, id >> 16 & 0xff_ffff, id & 0xffff)
    }
}

impl FromStr for ShortChannelId {
    type Err = ();

    fn from_str(text: &str) -> Result<Self, ()> {
        let number = |part: &str| part.parse::<u64>().map_err(drop);
        match text.split(['x', 'X']).map(number).collect::<Result<Vec<_>, _>>()?[..] {
            [block @ ..0x100_0000, index @ ..0x100_0000, output @ ..0x1_0000] => {
                NonZeroU64::new(block << 40 | index << 16 | output).map(Self).ok_or(())
            }
            _ => Err(()),
        }
    }
}

#[cfg(test)]
mod tests {
    use channel::ChannelName;

    use super::*;

    #[test]
    fn a_short_id_reads_as_it_is_shown() {
        let id: ShortChannelId = "539268x845x1".parse().unwrap();
        assert_eq!((id.0.get(), id.to_string().as_str()), (0x083a_8400_034d_0001, "539268x845x1"));
        for bad in ["", "1x2", "1x2x3x4", "1x2x65536", "16777216x0x0", "0x0x0", "1xx2"] {
            assert_eq!(bad.parse::<ShortChannelId>(), Err(()), "{bad}");
        }
    }

    #[test]
    fn a_record_keeps_only_the_latest_label_in_whatever_order_they_come() {
        let label = |revision, id: &str| Label { revision, short_id: id.parse().ok(), peer: Point([2; 33]) };
        let (first, reorged) = (label(1, "9x9x0"), label(2, "9x1x0"));
        for labels in [[first, reorged], [reorged, first]] {
            let mut record = Channel::empty(ChannelName::MIN);
            labels.into_iter().for_each(|label| record.add_facts(&[label.into()]));
            assert_eq!((record.label(), record.facts.len()), (Some(reorged), 1));
        }
    }
}
