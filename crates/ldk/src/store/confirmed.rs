//! The values as the cluster has confirmed them to this node, and how to put them back after a rollback. It does no I/O.

use std::collections::BTreeMap;

use client::ValueId;

use super::{
    eras::{MARKS, marked},
    pages::{Page, Sheet},
};

pub(crate) struct Confirmed(BTreeMap<ValueId, Sheet>);

impl Confirmed {
    pub fn of(sheets: impl Iterator<Item = Sheet>) -> Self {
        let mut confirmed = Self(BTreeMap::new());
        sheets.for_each(|sheet| confirmed.note(sheet));
        confirmed
    }

    pub fn note(&mut self, sheet: Sheet) {
        match sheet.is_empty() {
            true => self.0.remove(&sheet.id),
            false => self.0.insert(sheet.id, sheet),
        };
    }

    /// The puts that make these values of those that were `found`. Each round must be saved before the next begins.
    ///
    /// Every page goes back under its own id, so real disks that return add nothing and lose nothing. The log that was
    /// found stays whole until this one is, and meanwhile the marks show it to be old.
    pub fn mending(&self, found: &[Page]) -> [Vec<Sheet>; 4] {
        let found = BTreeMap::from_iter(found.iter().cloned());
        let is_lost = |sheet: &&Sheet| {
            let own = sheet.bytes();
            found.get(&sheet.id).is_none_or(|held| *held != own && marked(held) <= marked(&own))
        };
        let mut vacant =
            (0..MARKS.start).map(ValueId).filter(|id| !found.contains_key(id) && !self.0.contains_key(id));
        let [mut marks, mut added, mut replaced, mut erased] = [const { Vec::new() }; 4];
        for sheet in self.0.values().filter(is_lost).cloned() {
            if MARKS.contains(&sheet.id.0) {
                marks.push(sheet);
            } else if found.contains_key(&sheet.id)
                && let Some(spare) = vacant.next()
            {
                added.push(sheet.under(spare));
                replaced.push(sheet);
                erased.push(Sheet::empty(spare));
            } else {
                added.push(sheet);
            }
        }
        erased.extend(found.into_keys().filter(|id| !self.0.contains_key(id)).map(Sheet::empty));
        [marks, added, replaced, erased]
    }
}
