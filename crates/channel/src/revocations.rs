//! The counterparty's revocation secrets, in BOLT 3's compact form.

use borsh::{BorshDeserialize, BorshSerialize};
use lightning::ln::chan_utils::build_commitment_secret;

use crate::{Invalid, Secret};

/// The secret with which the counterparty revoked its commitment `number`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize)]
pub struct Revocation {
    pub number: u64,
    pub secret: Secret,
}

/// Every secret revealed so far. At most 49 are kept, and the rest derive from them.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct Revocations {
    /// Oldest first. Each one derives every secret after the one before it.
    kept: Box<[Revocation]>,
}

impl Revocation {
    /// The oldest commitment whose secret derives from this one.
    fn reaches_back_to(&self) -> u64 {
        // BOLT 3's index counts down, so its trailing zeros are this number's trailing ones.
        self.number & self.number.wrapping_add(1)
    }

    /// `number` must lie between [`Self::reaches_back_to`] and this revocation's own.
    fn derive(&self, number: u64) -> Secret {
        Secret(build_commitment_secret(&self.secret.0, self.number - number))
    }
}

impl Revocations {
    /// The commitments numbered below this are revoked.
    pub fn count(&self) -> u64 {
        self.kept.last().map_or(0, |newest| newest.number.saturating_add(1))
    }

    pub fn get(&self, number: u64) -> Option<Secret> {
        self.kept.iter().find(|kept| kept.number >= number).map(|kept| kept.derive(number))
    }

    /// Checks a revocation against every known secret that derives from it, or that it derives from.
    pub(crate) fn check_fit(&self, revocation: &Revocation) -> Result<(), Invalid> {
        let fits = match self.get(revocation.number) {
            Some(known) => known == revocation.secret,
            None => (self.kept.iter())
                .filter(|kept| kept.number >= revocation.reaches_back_to())
                .all(|kept| revocation.derive(kept.number) == kept.secret),
        };
        if fits { Ok(()) } else { Err(Invalid::SecretOffChain) }
    }

    /// Adds the next secret. One that is already known changes nothing.
    pub fn insert(&mut self, revocation: Revocation) -> Result<(), Invalid> {
        let next = self.count();
        if revocation.number > next {
            return Err(Invalid::NotRevoked { number: next });
        }
        self.check_fit(&revocation)?;
        if revocation.number == next {
            let still_needed = self.kept.partition_point(|kept| kept.number < revocation.reaches_back_to());
            self.kept = [&self.kept[..still_needed], &[revocation]].concat().into();
        }
        Ok(())
    }
}
