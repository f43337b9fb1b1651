//! Reading values from the store, on a worker.

use quorum::{Address, Answer, History, Unreadable, VALUE_BYTES_PER_ANSWER, Value, ValueName, ValueSummary};

use crate::job::ReplyTo;

/// An answer stops short of a value that cannot be read, or the asker would take it that there is none. If that is
/// the first, a peer hears which are damaged. Otherwise there is no answer, and the asker turns to another replica.
pub(crate) fn read(store: &dyn History, reply: ReplyTo, ids: &[ValueName]) -> Option<Answer> {
    let (mut values, mut covered, mut bytes) = (Vec::new(), 0, 0);
    let is_for_client = matches!(reply.to, Address::Client(_));
    let stored_as = |id: ValueName| if is_for_client { id.within(reply.node) } else { id };
    for (id, found) in ids.iter().map_while(|id| Some((*id, store.value(stored_as(*id)).ok()?))) {
        covered += 1;
        bytes += found.as_ref().map_or(0, |value| value.bytes.len());
        values.extend(found.map(|value| Value { id, ..value }));
        if bytes >= VALUE_BYTES_PER_ANSWER {
            break;
        }
    }
    if covered > 0 || ids.is_empty() {
        return Some(Answer::Copies { copies: Vec::new(), values, covered });
    }
    let damaged = if is_for_client { Vec::new() } else { damaged_at_start(store, ids) };
    (!damaged.is_empty()).then_some(Answer::Damaged(damaged))
}

/// Reads no more than an answer would.
fn damaged_at_start(store: &dyn History, ids: &[ValueName]) -> Vec<ValueSummary> {
    let (mut damaged, mut bytes) = (Vec::new(), 0);
    while let Some(id) = ids.get(damaged.len()).filter(|_| bytes < VALUE_BYTES_PER_ANSWER)
        && let Err(Unreadable::Damaged(value)) = store.value(*id)
    {
        bytes += value.len as usize;
        damaged.push(value);
    }
    damaged
}
