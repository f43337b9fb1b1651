//! Applying the log's frames to the checkpoint's image.

use std::sync::Arc;

use quorum::{Change, Channel, Image, Write};

use crate::{
    Result,
    checkpoint::InDoubt,
    entry::{Entry, shares_subject},
    trail::{Frame, undecodable},
};

/// Hands each change to `take`, with what it did.
pub(crate) fn replay(
    image: &mut Image,
    in_doubt: &InDoubt,
    frames: Vec<Frame>,
    take: &mut dyn FnMut(Write),
) -> Result<()> {
    for Frame { number, mut entries, overtaken } in frames {
        if !overtaken.is_empty() {
            // First as they were made, since only that gives the states and the rows that they left out.
            let mut later = Vec::new();
            replay(&mut image.clone(), in_doubt, overtaken, &mut |it| {
                later.extend(after_copy(&entries, it))
            })?;
            entries.extend(later.into_iter().map(Entry::from));
        }
        for entry in entries {
            take(apply(image, in_doubt, number, entry)?);
        }
    }
    Ok(())
}

/// What stays of a change that was made without the `copied` ones.
///
/// A receipt or a verdict names no tail, and the copy may have brought another. Both are learned again. A receipt's
/// rows are not, since the records that were merged after it came without them.
fn after_copy(copied: &[Entry], Write { change, history, .. }: Write) -> Option<Change> {
    if change.needs_flush() || !shares_subject(&change, copied) {
        return Some(change);
    }
    let id = change.channel().filter(|_| !history.is_empty())?;
    Some(Change::Merge { record: Arc::new(Channel::empty(id)), history })
}

fn apply(image: &mut Image, in_doubt: &InDoubt, frame: u64, entry: Entry) -> Result<Write> {
    let id = entry.change.channel();
    // A change means something only on the record that it was made to. It still counts as a vote, or the slot's mark
    // would expose the whole store.
    if id.is_some_and(|id| in_doubt.holds(id)) {
        image.meta.follow(&entry.change);
        return Ok(Write { change: entry.change, channel: None, history: Vec::new(), value: None });
    }
    let held = id.and_then(|id| image.channels.get(&id)).map(Arc::as_ref);
    let change =
        entry.in_full(held).ok_or_else(|| undecodable(frame, &"it names a state that is not held"))?;
    image.replay(change).map_err(|cause| undecodable(frame, &cause))
}
