//! Values that must not show in a log, nor in the time that a comparison takes.

use std::{
    fmt,
    hash::{Hash, Hasher},
};

use borsh::{BorshDeserialize, BorshSerialize};

macro_rules! secret_bytes {
    ($(#[$doc:meta])* $name:ident) => {
        $(#[$doc])*
        #[derive(Clone, Copy, Eq, BorshSerialize, BorshDeserialize)]
        pub struct $name(pub [u8; 32]);

        impl PartialEq for $name {
            fn eq(&self, other: &Self) -> bool {
                // BLAKE3 compares its hashes in constant time.
                blake3::Hash::from(self.0) == other.0
            }
        }

        impl Hash for $name {
            fn hash<H: Hasher>(&self, state: &mut H) {
                self.0.hash(state);
            }
        }

        impl fmt::Debug for $name {
            fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
                write!(f, "{}(<secret>)", stringify!($name))
            }
        }
    };
}

secret_bytes!(
    /// What every key of a cluster derives from. Whoever has it can take all the funds.
    Seed
);
secret_bytes!(
    /// One replica's 3-of-5 share of the key to a [`LockedRelease`](crate::LockedRelease).
    Share
);
secret_bytes!(
    /// Proof that three replicas flushed an update and that one checked it.
    Receipt
);
secret_bytes!(
    /// Opens one update's [`LockedSignatures`](crate::LockedSignatures).
    SignaturesKey
);
secret_bytes!(
    /// One replica's authenticated acceptance of a [`Motion`](crate::Motion).
    Vote
);
secret_bytes!(
    /// Proof that a signer has found a revocation secret to belong to a point.
    Voucher
);
