//! What a store says of itself: whether a node may start on it, and whether a recovery has anything to do.

use lightning::{io::ErrorKind, util::persist::KVStoreSync};

use crate::{ClusterStore, StartError, convert::LdkChannelId, node_store::Store, store::Ticket};

pub(crate) const NAMESPACE: &str = "quorumwatch_standing";
const KEY: &str = "standing";
/// A key of its own, so that no commit which is under way can overwrite it.
const PROOF_KEY: &str = "proven_old";

#[derive(Clone, Copy, Debug, Default, PartialEq, borsh::BorshSerialize, borsh::BorshDeserialize)]
pub(crate) enum Standing {
    /// It may be a backup.
    #[default]
    Unknown,
    /// A recovery has made it, or the peer of each adopted channel has resumed that since the move.
    Current,
    /// A recovery has begun to take it apart, or it was read from stopped replicas.
    Recovering,
    /// The peer of this adopted channel has shown a secret that the store has not released.
    ProvenOld([u8; 32]),
    /// The same, and the peers of some guarded channels have yet to say whether the whole cluster is old.
    Hearing([u8; 32]),
}

impl Standing {
    pub fn read(store: &Store) -> Result<Self, StartError> {
        Self::read_first(store, &[PROOF_KEY, KEY])
    }

    /// Whether an adopted peer's proof may mean that the machines were rolled back. Against a store that had been
    /// current it can mean nothing else, whatever the other peers say. `was_told` if the cluster has the doubt, which
    /// may have been saved without the proof.
    pub fn doubts_cluster(store: &Store, was_told: bool) -> Result<bool, StartError> {
        Ok(match Self::read(store)? {
            Self::Hearing(_) => true,
            Self::ProvenOld(_) => Self::read_first(store, &[KEY])? == Self::Current,
            Self::Unknown | Self::Current | Self::Recovering => was_told,
        })
    }

    /// A copy of a current store is only a backup.
    pub fn stays_behind(namespace: &str, key: &str, value: &[u8]) -> bool {
        (namespace, key) == (NAMESPACE, KEY) && value == Self::Current.encode()
    }

    fn read_first(store: &Store, keys: &[&str]) -> Result<Self, StartError> {
        for key in keys {
            let standing = match store.0.read(NAMESPACE, "", key) {
                Err(cause) if cause.kind() == ErrorKind::NotFound => continue,
                Err(cause) => Err(cause.to_string()),
                Ok(bytes) => borsh::from_slice(&bytes).map_err(|cause| cause.to_string()),
            };
            return standing.map_err(|cause| StartError::Store(format!("{NAMESPACE}/{key}: {cause}")));
        }
        Ok(Self::Unknown)
    }

    pub fn allow_start(self) -> Result<(), StartError> {
        match self {
            Self::Unknown | Self::Current | Self::Hearing(_) => Ok(()),
            Self::Recovering => Err(StartError::RecoveryUnfinished),
            Self::ProvenOld(channel) => Err(StartError::Behind(vec![LdkChannelId::from_bytes(channel)])),
        }
    }

    pub fn write(self, store: &Store) {
        store.write(NAMESPACE, KEY, self.encode());
    }

    /// Its key in [`NAMESPACE`], and its bytes.
    pub fn record(self) -> (&'static str, Vec<u8>) {
        (KEY, self.encode())
    }

    /// It goes beside the commits, which have stopped.
    pub fn save_proof(self, store: &ClusterStore) -> Ticket {
        store.append(NAMESPACE, PROOF_KEY, self.encode())
    }

    pub fn remove_proof(store: &Store) {
        store.remove(NAMESPACE, PROOF_KEY);
    }

    fn encode(self) -> Vec<u8> {
        borsh::to_vec(&self).expect("encoding to memory cannot fail")
    }
}
