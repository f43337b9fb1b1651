//! Sorting messages into the kinds that a fault can single out, and describing them.

use channel::Digest;
use quorum::{Address, Answer, Body, Channel, Message, Refusal, Request};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Kind {
    Ping,
    Epoch,
    Read,
    Update,
    Share,
    Duty,
    Settle,
    Facts,
    Close,
    Look,
    Record,
    Seal,
    Choose,
    Vote,
    Certify,
    Changes,
    Copies,
    ValueCopies,
    Page,
    Other,
}

impl Kind {
    pub const fn bit(self) -> u32 {
        1 << self as u32
    }

    pub fn mask<'a>(kinds: impl Iterator<Item = &'a Self>) -> u32 {
        kinds.map(|kind| kind.bit()).sum()
    }

    pub fn of(message: &Message) -> Self {
        use quorum::{Answer as A, Body::*, Request as R};
        match &message.body {
            Request(R::Ping | R::Nudge | R::Gossip(_) | R::Lineage)
            | Answer(A::Pong { .. } | A::Lineage(_)) => Self::Ping,
            Request(R::Promise(_) | R::Announce(_)) | Answer(A::Epochs { .. }) => Self::Epoch,
            Request(R::Read { .. } | R::ListValues { .. }) | Answer(A::Tip { .. } | A::ValuePage { .. }) => {
                Self::Read
            }
            Request(R::Update(..) | R::PutValues { .. }) => Self::Update,
            Answer(A::Accepted(_) | A::ValuesSaved) => Self::Share,
            Answer(A::Checked(_) | A::Signed(_)) => Self::Duty,
            Request(R::Settle(_) | R::Withdraw(_) | R::Unsettled) | Answer(A::Unsettled(_)) => Self::Settle,
            Request(R::Facts(_)) | Answer(A::FactsSaved(..) | A::SharedWith(_)) => Self::Facts,
            Request(R::Close { .. }) | Answer(A::Frozen { .. }) => Self::Close,
            Request(R::Look { .. }) => Self::Look,
            Answer(A::Record { .. }) => Self::Record,
            Request(R::Seal { .. }) => Self::Seal,
            Request(R::Choose { .. }) => Self::Choose,
            Answer(A::Vote(_)) => Self::Vote,
            Request(R::Certify { .. }) => Self::Certify,
            Request(R::Changes(_)) | Answer(A::Changes(_)) => Self::Changes,
            Request(R::Fetch(_) | R::Ship { .. }) | Answer(A::Copies { .. } | A::Shipment(_)) => Self::Copies,
            Request(R::FetchValues(_) | R::InspectValues(_)) | Answer(A::Inspected(_)) => Self::ValueCopies,
            Request(R::Page { .. }) | Answer(A::Page(_)) => Self::Page,
            _ => Self::Other,
        }
    }
}

/// The name of a message that only an unusual turn of events calls for.
pub fn rarity(message: &Message) -> Option<&'static str> {
    Some(match &message.body {
        Body::Answer(Answer::Doubted) => "doubted",
        Body::Answer(Answer::Behind) => "behind",
        Body::Answer(Answer::Sealed) => "sealed",
        Body::Answer(Answer::Shipment(_)) => "shipment",
        Body::Answer(Answer::Superseded { .. }) => "superseded",
        Body::Answer(Answer::Outbid(_)) => "outbid",
        Body::Answer(Answer::Refused(Refusal::Invalid(_))) => "invalid",
        Body::Answer(Answer::Refused(Refusal::NoMajority)) => "no majority",
        Body::Answer(Answer::Refused(Refusal::Overloaded)) => "overloaded",
        Body::Answer(Answer::Tip { tail: Some(_), .. }) => "tip with a tail",
        Body::Answer(Answer::Page(page)) if page.end.is_some_and(|end| !end.is_value()) => "page of several",
        Body::Answer(Answer::ValuePage { end: Some(_), .. }) => "values in several pages",
        Body::Answer(Answer::Page(page)) if !page.excluded.is_empty() => "page with an exclusion",
        Body::Answer(Answer::Page(page)) if page.doubted && !page.summaries.is_empty() => {
            "page from a doubted peer"
        }
        Body::Answer(Answer::Copies { copies, .. }) if copies.iter().any(|c| c.more_from.is_some()) => {
            "history in parts"
        }
        Body::Answer(Answer::Copies { copies, .. }) if copies.iter().any(|c| !c.history.is_empty()) => {
            "copy with history"
        }
        Body::Request(Request::Page { scope: quorum::Scope::Only(_), .. }) => "page of busy channels",
        Body::Request(Request::Page { readmit: true, .. }) => "readmission",
        Body::Request(Request::Withdraw(_)) => "withdraw",
        _ => return None,
    })
}

pub fn name(address: Address) -> String {
    match address {
        Address::Replica(index) => format!("r{index}"),
        Address::Client(number) => format!("c{number}"),
    }
}

pub fn describe(message: &Message) -> String {
    let body = match &message.body {
        Body::Request(Request::Update(proposal, duties)) => {
            let (update, stamp) = (&proposal.update, proposal.stamp);
            let stamp = (stamp.epoch.counter, stamp.attempt);
            format!(
                "Update {} seq {} {:04x} {stamp:?} {duties:?}",
                update.channel,
                update.seq,
                short(update.digest())
            )
        }
        Body::Request(Request::Choose { channel, state, ballot, .. }) => {
            format!("Choose {channel} seq {:?} {ballot:?}", state.as_ref().map(|state| state.seq))
        }
        Body::Answer(Answer::Record { copy: Some(copy), .. }) => {
            format!("Record {}", describe_record(&copy.record))
        }
        Body::Answer(Answer::Copies { copies, values, .. }) if values.is_empty() => {
            format!("Copies {:?}", Vec::from_iter(copies.iter().take(4).map(|c| describe_record(&c.record))))
        }
        Body::Request(request) => format!("{request:?}"),
        Body::Answer(answer) => format!("{answer:?}"),
    };
    let vector = message.head.vector.0.map(|incarnation| incarnation.counter);
    format!("#{:04x} {vector:?} {body:.200}", message.id as u16)
}

pub fn describe_record(record: &Channel) -> String {
    let mut text = format!("{} saved {:?}", record.id, record.saved.as_ref().map(|state| state.seq));
    if let Some(tail) = &record.tail {
        let (digest, stamp) = (short(tail.state.digest), (tail.stamp.epoch.counter, tail.stamp.attempt));
        text += &format!(" tail {digest:04x} {stamp:?} checked {}", tail.checked);
    }
    if let Some(seal) = &record.seal {
        let choice = record
            .choice()
            .map(|choice| (choice.state.whole().map(|state| state.seq), choice.certificate.is_some()));
        text += &format!(" seal {} {:?} choice {choice:?}", seal.ballot.counter, seal.intent);
    }
    text + &format!(" facts {}{}", record.facts.len(), if record.pruned { " pruned" } else { "" })
}

fn short(digest: Digest) -> u16 {
    u16::from_be_bytes([digest.0[0], digest.0[1]])
}
