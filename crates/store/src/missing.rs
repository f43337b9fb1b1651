//! The rows that a store cannot show: those that are gone, and those in parts that it keeps and cannot read.

use std::{collections::BTreeMap, io};

use borsh::{BorshDeserialize, BorshSerialize};
use quorum::{Gap, Gaps};

use crate::{
    medium::{Part, Salvage, Unread},
    rows,
    sealed::encode,
};

/// In the head, it stands between the gaps and the unread parts.
const BORDER: Gap = Gap { first: Gap::EVERYTHING.first, end: Gap::EVERYTHING.first };

#[derive(Clone, Default)]
pub(crate) struct Missing {
    /// The two others together.
    all: Gaps,
    gone: Gaps,
    /// Each with the rows that are still wanted of it.
    unread: BTreeMap<Part, (Unread, Gaps)>,
}

fn gaps_of(list: impl IntoIterator<Item = Gap>) -> Gaps {
    let mut gaps = Gaps::default();
    gaps.open(list);
    gaps
}

impl Missing {
    pub fn gaps(&self) -> &Gaps {
        &self.all
    }

    pub fn open(&mut self, gap: Gap) {
        self.gone.open_one(gap);
        self.all.open_one(gap);
    }

    pub fn close(&mut self, closed: Gap) {
        let of_parts = self.unread.values_mut().map(|(_, gaps)| gaps);
        let touched = [&mut self.all, &mut self.gone].into_iter().chain(of_parts);
        touched.filter(|gaps| gaps.first_within(closed).is_some()).for_each(|gaps| gaps.close(closed));
    }

    /// `reread` are the parts that these salvages speak for anew.
    pub fn note(&mut self, reread: &[Part], salvages: &[Salvage]) {
        for part in reread {
            self.unread.entry(part.clone()).and_modify(|(_, gaps)| *gaps = Gaps::default());
        }
        self.gone.open(salvages.iter().flat_map(|salvage| &salvage.lost).filter_map(rows::gap));
        for (unread, keys) in salvages.iter().flat_map(|salvage| &salvage.unread) {
            self.unread
                .insert(unread.part.clone(), (unread.clone(), gaps_of(keys.iter().filter_map(rows::gap))));
        }
        self.join();
    }

    fn join(&mut self) {
        let of_parts = self.unread.values().flat_map(|(_, gaps)| gaps.list());
        self.all.close(Gap::EVERYTHING);
        self.all.open(self.gone.list().iter().chain(of_parts).copied());
    }

    pub fn has_parts(&self) -> bool {
        !self.unread.is_empty()
    }

    /// The parts that may hold some of these rows.
    pub fn unread_within(&self, range: Gap) -> impl Iterator<Item = &Unread> {
        self.unread
            .values()
            .filter(move |(_, gaps)| gaps.first_within(range).is_some())
            .map(|(unread, _)| unread)
    }

    /// The parts of which nothing is wanted any more.
    pub fn spent(&self) -> impl Iterator<Item = &Part> {
        self.unread.iter().filter(|(_, (_, gaps))| gaps.list().is_empty()).map(|(part, _)| part)
    }

    pub fn forget(&mut self, part: &Part) {
        self.unread.remove(part);
    }

    /// Each gap in borsh. Any unread parts follow an empty gap, each with gaps of its own.
    pub fn to_bytes(&self) -> Vec<u8> {
        let mut bytes = Vec::from_iter(self.gone.list().iter().flat_map(encode));
        let wanted = self.unread.values().filter(|(_, gaps)| !gaps.list().is_empty());
        let parts = Vec::from_iter(wanted.map(|(unread, gaps)| (unread, gaps.list())));
        if !parts.is_empty() {
            (BORDER, parts).serialize(&mut bytes).expect("encoding to memory cannot fail");
        }
        bytes
    }

    pub fn from_bytes(mut bytes: &[u8]) -> io::Result<Self> {
        let (mut gone, mut parts) = (Vec::new(), Vec::<(Unread, Vec<Gap>)>::new());
        while !bytes.is_empty() {
            match Gap::deserialize(&mut bytes)? {
                BORDER => (parts, bytes) = (Vec::deserialize(&mut bytes)?, &[]),
                gap => gone.push(gap),
            }
        }
        let unread = parts.into_iter().map(|(unread, gaps)| (unread.part.clone(), (unread, gaps_of(gaps))));
        let mut missing = Self { all: Gaps::default(), gone: gaps_of(gone), unread: unread.collect() };
        missing.join();
        Ok(missing)
    }
}
