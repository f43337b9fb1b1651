//! An update with its bytes, so that a replica hashes and logs what came, and encodes nothing.

use std::{fmt, io, ops::Deref, sync::Arc};

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{Digest, Update};

/// Its encoding is the update's own. An update has only one, so a log's replay arrives at the same digest.
#[derive(Clone, PartialEq, Eq)]
pub struct EncodedUpdate {
    update: Arc<Update>,
    bytes: Arc<[u8]>,
}

impl EncodedUpdate {
    pub fn digest(&self) -> Digest {
        Digest::of_bytes(&self.bytes)
    }

    /// On the wire the length goes first, which lets the reader keep the bytes.
    pub fn write_sized(&self, writer: &mut impl io::Write) -> io::Result<()> {
        self.bytes.serialize(writer)
    }

    pub fn read_sized(reader: &mut impl io::Read) -> io::Result<Self> {
        let bytes = Vec::<u8>::deserialize_reader(reader)?;
        Ok(Self { update: Arc::new(borsh::from_slice(&bytes)?), bytes: bytes.into() })
    }
}

impl From<Arc<Update>> for EncodedUpdate {
    fn from(update: Arc<Update>) -> Self {
        Self { bytes: borsh::to_vec(&update).expect("encoding to memory cannot fail").into(), update }
    }
}

impl From<Update> for EncodedUpdate {
    fn from(update: Update) -> Self {
        Arc::new(update).into()
    }
}

impl Deref for EncodedUpdate {
    type Target = Arc<Update>;

    fn deref(&self) -> &Arc<Update> {
        &self.update
    }
}

/// The bytes may hold a secret.
impl fmt::Debug for EncodedUpdate {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.update.fmt(f)
    }
}

impl BorshSerialize for EncodedUpdate {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        writer.write_all(&self.bytes)
    }
}

impl BorshDeserialize for EncodedUpdate {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        Update::deserialize_reader(reader).map(Self::from)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{ChannelId, ChannelParams, CounterpartyCommitment, HolderCommitment, NodeId, OwnFees, Step};

    fn blank<T: BorshDeserialize>() -> T {
        T::deserialize_reader(&mut io::repeat(0)).unwrap()
    }

    /// Each bit of `parts` adds one that an update may lack.
    fn update_with(parts: u8) -> Update {
        let has = |bit: u8| parts >> bit & 1 == 1;
        let (mut ours, mut theirs): (HolderCommitment, CounterpartyCommitment) = blank();
        (ours.commitment.htlcs, theirs.commitment.htlcs) = ([blank()].into(), [blank()].into());
        let step = Step {
            open: has(0).then(|| ChannelParams { limits: has(1).then(blank), ..blank() }.into()),
            holder: has(2).then(|| ours.into()),
            counterparty: has(3).then(|| theirs.into()),
            revocation: has(4).then(blank),
            own_fees: OwnFees { holder: has(5).then_some(0), counterparty: None },
        };
        Update { channel: NodeId(has(6).into()).channel(ChannelId(0)), step, ..blank() }
    }

    /// Any other bytes would give an update one digest when it comes, and another when the log is replayed.
    #[test]
    fn only_an_updates_own_encoding_is_read() {
        let read = |bytes: &[u8]| EncodedUpdate::read_sized(&mut &borsh::to_vec(bytes).unwrap()[..]);
        for original in (0..128).map(update_with) {
            let bytes = borsh::to_vec(&original).unwrap();
            assert_eq!(**read(&bytes).unwrap(), original);
            for (place, byte) in (0..bytes.len()).flat_map(|place| [0, 1, 2, 3].map(|byte| (place, byte))) {
                let mut changed = [&bytes[..], &[0; 1000]].concat();
                changed[place] = byte;
                let mut rest = &changed[..];
                let Ok(update) = Update::deserialize(&mut rest) else { continue };
                let used = &changed[..changed.len() - rest.len()];
                assert_eq!(read(used).unwrap().digest(), update.digest());
                assert!(read(&used[..used.len() - 1]).is_err() && read(&[used, &[0]].concat()).is_err());
            }
        }
    }
}
