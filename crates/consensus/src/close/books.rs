//! Answers an operator who asks what is owed, or what a span of blocks has brought. No decision rests on it.

use std::collections::BTreeMap;

use channel::{ChannelId, ChannelName, NodeId};
use quorum::{Answer, Channel, ClaimsPage, StoriesPage, Story, StoryCursor, StoryQuery};

use crate::{Action, Notice, Replica, core::Core, job::ReplyTo};

/// Who awaits an answer from the chain watcher.
#[derive(Clone, Debug)]
pub struct Asker(Box<ReplyTo>);

/// What only the chain watcher knows, from a channel on.
#[derive(Clone, Copy, Debug)]
pub enum Question {
    Claims(ChannelName),
    Stories { first: u32, last: u32, from: ChannelName },
}

/// The tombstones by the weeks that their stories name, so that a period costs little more than it holds.
///
/// Most stories fit in one week, which goes by its first block. A sorted list of ids takes a fifth of a set's memory.
#[derive(Default)]
pub(crate) struct Graveyard(BTreeMap<(u32, NodeId), Vec<ChannelId>>);

fn week_of(height: u32) -> u32 {
    height - height % 1_008
}

impl Graveyard {
    /// A fuller story may later name other blocks. An entry too many only costs an answer some bytes.
    pub fn add(&mut self, tombstone: &Channel) {
        let Some(story) = tombstone.story.unpack() else { return };
        for height in story.heights() {
            let ids = self.0.entry((week_of(height), tombstone.id.node)).or_default();
            if let Err(place) = ids.binary_search(&tombstone.id.id) {
                if ids.len() == ids.capacity() {
                    ids.reserve_exact(ids.len() / 8 + 1);
                }
                ids.insert(place, tombstone.id.id);
            }
        }
    }

    fn entries_from(&self, from: (u32, ChannelName)) -> impl Iterator<Item = (u32, ChannelName)> {
        self.0.range((from.0, from.1.node)..).flat_map(move |(&(week, node), ids)| {
            let first = ids.partition_point(|id| (week, node.channel(*id)) < from);
            ids[first..].iter().map(move |id| (week, node.channel(*id)))
        })
    }
}

pub(crate) fn ask_watcher(core: &mut Core, reply: ReplyTo, question: Question) {
    core.effects.now.push(Action::Notify(Notice::Asked(Asker(reply.into()), question)));
}

pub(crate) fn stories(core: &mut Core, reply: ReplyTo, StoryQuery { first, last, from }: StoryQuery) {
    let from = match from {
        StoryCursor::Unburied(from) => {
            return ask_watcher(core, reply, Question::Stories { first, last, from });
        }
        StoryCursor::Buried(height, channel) => (week_of(height), channel),
    };
    let mut entries = core.census.graveyard.entries_from(from).take_while(|(height, _)| *height <= last);
    let (mut stories, mut bytes) = (Vec::new(), 0);
    let next = entries.find(|(_, id)| {
        let is_full = bytes >= StoriesPage::BYTES;
        if !is_full {
            let story = core.record(*id).story.clone();
            bytes += size_of::<ChannelName>() + story.len();
            let is_named = |story: Story| story.heights().any(|height| (first..=last).contains(&height));
            stories.extend(story.unpack().is_some_and(is_named).then_some((*id, story)));
        }
        is_full
    });
    let next = next.map(|(height, channel)| StoryCursor::Buried(height, channel));
    drop(entries);
    answer_with_stories(core, reply, StoriesPage { stories, next, read_to: u32::MAX });
}

fn answer_with_stories(core: &mut Core, reply: ReplyTo, page: StoriesPage) {
    let read_to = if core.trusted.every_channel() { page.read_to } else { 0 };
    core.answer_now(reply, Answer::Stories(StoriesPage { read_to, ..page }.into()));
}

impl Replica {
    pub fn tell_claims(&mut self, Asker(reply): Asker, mut page: ClaimsPage) {
        page.is_whole &= self.core.trusted.every_channel();
        self.core.answer_now(*reply, Answer::Claims(page.into()));
    }

    pub fn tell_stories(&mut self, Asker(reply): Asker, page: StoriesPage) {
        answer_with_stories(&mut self.core, *reply, page);
    }
}
