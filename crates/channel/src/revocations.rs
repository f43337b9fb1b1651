//! The counterparty's revocation secrets, in BOLT 3's compact form.

use std::{io, iter};

use borsh::{BorshDeserialize, BorshSerialize};
use lightning::ln::chan_utils::build_commitment_secret;

use crate::{Invalid, Secret};

/// The secret with which the counterparty revoked its commitment `number`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Revocation {
    pub number: u64,
    pub secret: Secret,
}

/// Every secret revealed so far. At most 49 are kept, and the rest derive from them.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Revocations {
    count: u64,
    /// One for each bit that is set in `count`, oldest first. Each derives every secret after the one before it.
    secrets: Box<[Secret]>,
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
        self.count
    }

    /// Brings the newest secret into the processor's cache.
    pub fn read_ahead(&self) {
        std::hint::black_box(self.secrets.last().map(|secret| secret.0[0]));
    }

    pub fn get(&self, number: u64) -> Option<Secret> {
        self.kept().find(|kept| kept.number >= number).map(|kept| kept.derive(number))
    }

    /// Checks a revocation against every known secret that derives from it, or that it derives from.
    pub(crate) fn check_fit(&self, revocation: &Revocation) -> Result<(), Invalid> {
        let fits = match self.get(revocation.number) {
            Some(known) => known == revocation.secret,
            None => self
                .kept()
                .filter(|kept| kept.number >= revocation.reaches_back_to())
                .all(|kept| revocation.derive(kept.number) == kept.secret),
        };
        if fits { Ok(()) } else { Err(Invalid::SecretOffChain) }
    }

    /// Adds the next secret. One that is already known changes nothing.
    pub fn insert(&mut self, revocation: Revocation) -> Result<(), Invalid> {
        if revocation.number <= self.count {
            self.check_fit(&revocation)?;
        }
        self.add(revocation)
    }

    /// The same for a secret that is known to fit.
    pub(crate) fn add(&mut self, revocation: Revocation) -> Result<(), Invalid> {
        let next = self.count();
        if revocation.number > next {
            return Err(Invalid::NotRevoked { number: next });
        }
        if revocation.number == next {
            self.count = next.checked_add(1).ok_or(Invalid::UnknownCommitment)?;
            let still_needed = &self.secrets[..self.count.count_ones() as usize - 1];
            self.secrets = [still_needed, &[revocation.secret]].concat().into();
        }
        Ok(())
    }

    /// Oldest first.
    fn kept(&self) -> impl Iterator<Item = Revocation> {
        let mut covered = 0;
        self.secrets.iter().map(move |&secret| {
            covered += 1 << (self.count - covered).ilog2();
            Revocation { number: covered - 1, secret }
        })
    }
}

impl BorshSerialize for Revocations {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        self.count.serialize(writer)?;
        self.secrets.iter().try_for_each(|secret| secret.serialize(writer))
    }
}

impl BorshDeserialize for Revocations {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let count = u64::deserialize_reader(reader)?;
        let mut secrets: Box<[_]> = iter::repeat_n(Secret([0; 32]), count.count_ones() as usize).collect();
        secrets.iter_mut().try_for_each(|secret| reader.read_exact(&mut secret.0))?;
        Ok(Self { count, secrets })
    }
}
