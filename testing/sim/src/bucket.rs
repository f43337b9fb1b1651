//! The bucket that keeps the replicas' marks, and all that can go wrong with it.

use std::{collections::BTreeMap, time::Duration};

use consensus::{MarkCall, MarkReply, MarkRequest, ObjectVersion};
use quorum::Time;

use crate::dice::{Dice, ms, us};

/// After this the shell gives a request up. A slow one may land later.
const TIMEOUT: Duration = ms(300);
const PAST_KEPT: usize = 32;

pub type Objects = BTreeMap<String, Vec<u8>>;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Ailment {
    Down,
    /// Requests outlast their timeout, and puts land out of order.
    Slow,
    RefusesPuts,
    /// Puts land, and their answers are lost.
    Mute,
}

impl Ailment {
    pub const ALL: [Self; 4] = [Self::Down, Self::Slow, Self::RefusesPuts, Self::Mute];
}

#[derive(Default)]
pub struct Bucket {
    pub objects: Objects,
    /// Oldest first.
    past: Vec<Objects>,
    /// The first for each object.
    refused: BTreeMap<String, MarkRequest>,
    pub ailment: Option<(Ailment, Time)>,
}

/// What becomes of one request. Each time counts from when it was sent.
pub struct Fate {
    pub lands_after: Option<Duration>,
    /// With none, its sender gets the bucket's own reply.
    pub fails_after: Option<Duration>,
}

impl Fate {
    pub fn failure() -> MarkReply {
        MarkReply::Failed("the simulated bucket does not answer".to_owned())
    }
}

/// As with an ETag, the same bytes have the same version.
fn version_of(bytes: &[u8]) -> ObjectVersion {
    ObjectVersion(format!("{:?}", channel::Digest::of(&bytes).0))
}

impl Bucket {
    pub fn fate(&mut self, dice: &mut Dice, now: Time, request: &MarkRequest) -> Fate {
        let (soon, is_put) = (dice.span(us(100), ms(10)), matches!(request.call, MarkCall::Put { .. }));
        let (lands_after, fails_after) = match self.ailment.filter(|(_, until)| now < *until) {
            Some((Ailment::Down, _)) => (None, Some(dice.up_to(TIMEOUT))),
            Some((Ailment::RefusesPuts, _)) if is_put => {
                self.refused.entry(request.name.clone()).or_insert_with(|| request.clone());
                (None, Some(soon))
            }
            Some((Ailment::Mute, _)) if is_put => (Some(soon), Some(TIMEOUT)),
            Some((Ailment::Slow, _)) => {
                let delay = dice.up_to(3 * TIMEOUT);
                (Some(delay), (delay > TIMEOUT).then_some(TIMEOUT))
            }
            _ => (Some(soon), None),
        };
        Fate { lands_after, fails_after }
    }

    pub fn serve(&mut self, MarkRequest { name, call, .. }: MarkRequest) -> MarkReply {
        let found = self.objects.get(&name);
        match call {
            MarkCall::Get => {
                found.map_or(MarkReply::Absent, |bytes| MarkReply::Found(bytes.clone(), version_of(bytes)))
            }
            MarkCall::Put { replaces, .. } if replaces != found.map(|bytes| version_of(bytes)) => {
                MarkReply::Failed("the condition does not hold".to_owned())
            }
            MarkCall::Put { bytes, .. } => {
                if self.past.len() == PAST_KEPT {
                    self.past.remove(PAST_KEPT / 4);
                }
                self.past.push(self.objects.clone());
                let version = version_of(&bytes);
                self.objects.insert(name, bytes);
                MarkReply::Stored(version)
            }
        }
    }

    pub fn land_refused_puts(&mut self) {
        std::mem::take(&mut self.refused).into_values().for_each(|put| drop(self.serve(put)));
    }

    pub fn go_back(&mut self, dice: &mut Dice) {
        if !self.past.is_empty() {
            self.objects = dice.pick(&self.past);
        }
    }

    /// Each object gets the next one's bytes, which are as good as another cluster's, or loses its end.
    pub fn mix_up(&mut self, dice: &mut Dice) {
        let mut contents = Vec::from_iter(self.objects.values().cloned());
        contents.rotate_left(self.objects.len().min(1));
        for (object, theirs) in self.objects.values_mut().zip(contents) {
            match dice.percent(70) && theirs != *object {
                true => *object = theirs,
                false => _ = object.pop(),
            }
        }
    }
}
