//! A bucket that answers at once, unless a test says no.

use std::collections::BTreeMap;

use crate::bench::prelude::*;

#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub enum Health {
    #[default]
    Sound,
    Down,
    /// Its puts fail, and are kept for a test to land late.
    DelaysPuts,
    /// It never answers.
    Hangs,
}

#[derive(Clone, Default)]
pub struct Bucket {
    pub objects: BTreeMap<String, Vec<u8>>,
    pub health: Health,
    pub delayed: Vec<MarkRequest>,
    pub puts: usize,
}

impl Bucket {
    pub fn serve(&mut self, request: MarkRequest) -> Option<MarkReply> {
        match (self.health, &request.call) {
            (Health::Hangs, _) => return None,
            (Health::Down, _) => {}
            (Health::DelaysPuts, MarkCall::Put { .. }) => self.delayed.push(request),
            _ => return Some(self.carry_out(request)),
        }
        Some(MarkReply::Failed("no answer".to_owned()))
    }

    pub fn carry_out(&mut self, MarkRequest { name, call, .. }: MarkRequest) -> MarkReply {
        let version = |bytes: &Vec<u8>| ObjectVersion(blake3::hash(bytes).to_string());
        match (call, self.objects.get(&name)) {
            (MarkCall::Get, None) => MarkReply::Absent,
            (MarkCall::Get, Some(bytes)) => MarkReply::Found(bytes.clone(), version(bytes)),
            (MarkCall::Put { bytes, replaces }, found) if replaces == found.map(version) => {
                let stored = MarkReply::Stored(version(&bytes));
                self.objects.insert(name, bytes);
                self.puts += 1;
                stored
            }
            (MarkCall::Put { .. }, _) => MarkReply::Failed("stale".to_owned()),
        }
    }
}
