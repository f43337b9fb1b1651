//! The history that no replica has been able to give, and its alarms.
//!
//! The gaps are what is stored. Each run of the process asks for them again, and so raises the same alarms.

use std::{collections::BTreeMap, time::Duration};

use channel::ChannelName;
use quorum::{Event, Gap, Gaps, Time};

/// A disk that cannot be read, or a replica that is away, may never come back.
const ALARM_AFTER: Duration = Duration::from_secs(600);
/// A status must fit in a message, and on a screen.
const CHANNELS_NAMED: usize = 20;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Lack {
    /// A replica is away, is behind or cannot read.
    ForNow,
    /// All five have looked, and have a gap there.
    Everywhere,
}

#[derive(Default)]
pub(super) struct Losses(BTreeMap<ChannelName, Unfilled>);

struct Unfilled {
    since: Time,
    /// The stretches that were last found to be whole nowhere.
    lost: Gaps,
    is_alarmed: bool,
}

pub(super) fn lost_history_alarm(channel: ChannelName) -> String {
    format!(
        "Part of the history of channel {channel} is whole on no replica that can be read, so a penalty may miss \
         old HTLC outputs. Unless a replica or a disk that is away can be brought back, close the channel."
    )
}

impl Losses {
    /// `stretch` lies in one channel.
    pub fn note(&mut self, stretch: Gap, lack: Lack, now: Time) {
        let new = || Unfilled { since: now, lost: Gaps::default(), is_alarmed: false };
        let unfilled = self.0.entry(stretch.first.0).or_insert_with(new);
        if lack == Lack::Everywhere {
            unfilled.lost.open([stretch]);
        }
    }

    /// Forgets the channels that are whole again or pruned, and returns the alarms that are new.
    pub fn review(&mut self, gaps: &Gaps, now: Time) -> Vec<Event> {
        self.0.retain(|id, _| gaps.first_within(Gap::rest_of(*id, Gap::FIRST_PLACE)).is_some());
        let mut alarms = Vec::new();
        for (&id, unfilled) in self.0.iter_mut().filter(|(_, unfilled)| !unfilled.is_alarmed) {
            if !unfilled.lost.list().is_empty() || now >= unfilled.since + ALARM_AFTER {
                unfilled.is_alarmed = true;
                alarms.push(Event::Alarm { channel: Some(id), text: lost_history_alarm(id) });
            }
        }
        alarms
    }

    /// Whether there are gaps, and all of them are whole nowhere.
    pub fn explain(&self, gaps: &Gaps) -> bool {
        let is_lost = |gap: &Gap| {
            self.0.get(&gap.first.0).is_some_and(|unfilled| unfilled.lost.first_within(*gap) == Some(*gap))
        };
        !gaps.is_provisional && !gaps.list().is_empty() && gaps.list().iter().all(is_lost)
    }

    pub fn alarmed(&self) -> impl Iterator<Item = ChannelName> {
        self.0.iter().filter(|(_, unfilled)| unfilled.is_alarmed).map(|(id, _)| *id)
    }

    pub fn alarms(&self) -> impl Iterator<Item = String> {
        let unnamed = self.alarmed().skip(CHANNELS_NAMED).count();
        let rest = (unnamed > 0)
            .then(|| format!("Further channels with lost history: {unnamed}. The replicas' logs name them."));
        self.alarmed().take(CHANNELS_NAMED).map(lost_history_alarm).chain(rest)
    }
}
