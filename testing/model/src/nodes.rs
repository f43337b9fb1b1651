//! An added node's epochs: its old writer is shut out by a takeover or a removal, while another node takes over too,
//! and replicas lose their disks or are excluded. That writer's last update is a tail, which either node may try to veto.
//!
//! The answers that shut the writer out arrive one at a time. Every other round is one step.

use std::fmt::Arguments;

use crate::{
    Outcome, Property,
    search::{Model, visit_all},
};

const MAJORITY: usize = 3;
const MOST_RESTARTS: u8 = 2;
/// In a vector, beside a bit for each restart.
const RETIREMENT: u8 = 1 << MOST_RESTARTS;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum NodeRule {
    /// A promise to one node fences no other's writer.
    OwnEpochs,
    /// The answer to a look has the epoch of the channel's node, and not of the asker or the first node.
    LookReportsOwner,
    PagesCarryPromises,
    /// A veto outranks tails by its epoch, and two nodes' epochs do not order each other.
    OnlyOwnerVetoes,
    PagesCarryVetoes,
    /// A takeover or a removal counts only trusted replicas, and only those with one vector.
    OnlyTrustedConfirm,
    OneVectorConfirms,
    /// A removed node may leave the epoch out of its order to close.
    OrderChecksRemoval,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ShutOut {
    Takeover,
    Removal,
}

/// Visits every state with up to two restarts.
pub fn explore_nodes(by: ShutOut, restarts: u8, without: Option<NodeRule>) -> Outcome {
    visit_all(&Nodes {
        by,
        restarts: restarts.min(MOST_RESTARTS),
        without,
        pairs: sets(MAJORITY - 1),
        majorities: sets(MAJORITY),
    })
}

struct Nodes {
    by: ShutOut,
    restarts: u8,
    without: Option<NodeRule>,
    pairs: Vec<Vec<usize>>,
    majorities: Vec<Vec<usize>>,
}

#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Replica {
    /// It holds the epoch that shuts the old writer out.
    has_epoch: bool,
    /// It holds the other node's new epoch.
    has_others_epoch: bool,
    is_doubted: bool,
    has_tail: bool,
    has_veto: bool,
    is_excluded: bool,
    /// It holds all that the excluded replica helped to save.
    excludes: bool,
    vector: u8,
    has_confirmed: bool,
}

#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
struct State {
    replicas: [Replica; 5],
    /// That of the confirmations so far.
    vector: u8,
    restarts: u8,
    has_begun: bool,
    /// The new writer or the operator has been told so.
    is_shut_out: bool,
    update: Update,
    broken: Option<Property>,
}

/// The old writer's last.
#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
enum Update {
    #[default]
    Unsent,
    OnOneReplica,
    Saved,
    /// The new writer has told its node so.
    NotSaved,
}

/// Every set of so many replicas.
fn sets(size: usize) -> Vec<Vec<usize>> {
    let masks = (0..32u8).filter(move |mask| mask.count_ones() as usize == size);
    masks.map(|mask| (0..5).filter(|at| mask & 1 << at != 0).collect()).collect()
}

impl Nodes {
    fn keeps(&self, rule: NodeRule) -> bool {
        self.without != Some(rule)
    }

    fn fences(&self, replica: Replica) -> bool {
        replica.has_epoch || (replica.has_others_epoch && !self.keeps(NodeRule::OwnEpochs))
    }

    fn confirm(&self, mut state: State, at: usize) -> Option<State> {
        let Replica { is_doubted, vector, .. } = state.replicas[at];
        if state.is_shut_out || (is_doubted && self.keeps(NodeRule::OnlyTrustedConfirm)) {
            return None;
        }
        if vector != state.vector && self.keeps(NodeRule::OneVectorConfirms) {
            state.replicas.iter_mut().for_each(|replica| replica.has_confirmed = false);
            state.vector = vector;
        }
        (state.replicas[at].has_epoch, state.replicas[at].has_confirmed, state.has_begun) =
            (true, true, true);
        state.is_shut_out = state.replicas.iter().filter(|replica| replica.has_confirmed).count() >= MAJORITY;
        if state.is_shut_out {
            state.replicas.iter_mut().for_each(|replica| replica.has_confirmed = false);
            state.vector = 0;
        }
        Some(state)
    }

    fn take_over_other(&self, mut state: State) -> Option<State> {
        // Whenever it comes, its epoch is the same to the old writer. So it comes first, or never.
        let is_first = state == State::default();
        state.replicas.iter_mut().for_each(|replica| replica.has_others_epoch = true);
        is_first.then_some(state)
    }

    /// A pong, or the answer to an earlier look.
    fn tell(&self, mut state: State, at: usize, peer: usize) -> Option<State> {
        state.replicas[at].has_epoch |= state.replicas[peer].has_epoch;
        Some(state)
    }

    /// The disk is empty, or as good as that.
    fn restart(&self, mut state: State, at: usize) -> Option<State> {
        let doubted = state.replicas.iter().filter(|replica| replica.is_doubted).count();
        let Replica { has_confirmed, is_excluded, .. } = state.replicas[at];
        let vector = 1 << state.restarts;
        state.replicas[at] =
            Replica { is_doubted: true, is_excluded, vector, has_confirmed, ..Replica::default() };
        state.restarts += 1;
        (state.restarts <= self.restarts && doubted < 2).then_some(state)
    }

    /// Each of these takes what any of them holds. A page follows the flush of its vector.
    fn exchange_pages(&self, state: &mut State, askers: &[usize], peers: &[usize]) {
        let all = || askers.iter().chain(peers);
        let vector = all().fold(0, |vector, at| vector | state.replicas[*at].vector);
        let has_epoch =
            all().any(|at| state.replicas[*at].has_epoch) && self.keeps(NodeRule::PagesCarryPromises);
        let has_veto = all().any(|at| state.replicas[*at].has_veto) && self.keeps(NodeRule::PagesCarryVetoes);
        let has_tail = all().any(|at| state.replicas[*at].has_tail);
        all().for_each(|at| state.replicas[*at].vector = vector);
        for at in askers {
            let asker = &mut state.replicas[*at];
            asker.has_epoch |= has_epoch;
            asker.has_veto |= has_veto;
            asker.has_tail = has_tail && !asker.has_veto;
        }
    }

    fn rejoin(&self, mut state: State, at: usize, peers: &[usize]) -> Option<State> {
        let asker = state.replicas[at];
        let gives_page = |peer: &usize| {
            let peer = state.replicas[*peer];
            !peer.is_doubted && !peer.is_excluded && (peers.len() == MAJORITY || peer.excludes)
        };
        if !asker.is_doubted || asker.is_excluded || !peers.iter().all(gives_page) {
            return None;
        }
        self.exchange_pages(&mut state, &[at], peers);
        state.replicas[at].is_doubted = false;
        Some(state)
    }

    /// The absent replica stays trusted until it hears of this. It is never readmitted here.
    fn exclude(&self, mut state: State, absent: usize, three: &[usize]) -> Option<State> {
        let can = |at: &usize| *at != absent && !state.replicas[*at].is_doubted;
        if state.replicas.iter().any(|replica| replica.is_excluded) || !three.iter().all(can) {
            return None;
        }
        state.replicas[three[0]].vector |= RETIREMENT;
        self.exchange_pages(&mut state, three, &[]);
        three.iter().for_each(|at| state.replicas[*at].excludes = true);
        state.replicas[absent].is_excluded = true;
        Some(state)
    }

    fn hear_vector(&self, mut state: State, at: usize, peer: usize) -> Option<State> {
        state.replicas[at].vector |= state.replicas[peer].vector;
        let replica = &mut state.replicas[at];
        replica.is_doubted |= replica.is_excluded && replica.vector & RETIREMENT != 0;
        Some(state)
    }

    fn agree<'a>(state: &State, mut some: impl Iterator<Item = &'a usize>, with: usize) -> bool {
        some.all(|at| {
            !state.replicas[*at].is_doubted && state.replicas[*at].vector == state.replicas[with].vector
        })
    }

    fn leave_tail(&self, mut state: State, at: usize) -> Option<State> {
        let replica = &mut state.replicas[at];
        let is_taken = state.update == Update::Unsent && !replica.is_doubted && !self.fences(*replica);
        (replica.has_tail, state.update) = (true, Update::OnOneReplica);
        is_taken.then_some(state)
    }

    /// The new writer has read these three, and found no tail.
    fn veto(&self, mut state: State, three: &[usize]) -> Option<State> {
        let may = self.by == ShutOut::Takeover && state.is_shut_out && state.update != Update::NotSaved;
        if !may
            || !Self::agree(&state, three.iter(), three[0])
            || three.iter().any(|at| state.replicas[*at].has_tail)
        {
            return None;
        }
        three
            .iter()
            .for_each(|at| (state.replicas[*at].has_epoch, state.replicas[*at].has_veto) = (true, true));
        state.broken = (state.update == Update::Saved).then_some(Property::SavedNeverLost);
        state.update = Update::NotSaved;
        Some(state)
    }

    fn veto_by_other(&self, mut state: State, at: usize) -> Option<State> {
        let replica = &mut state.replicas[at];
        (replica.has_veto, replica.has_tail) = (true, false);
        (replica.has_others_epoch && !self.keeps(NodeRule::OnlyOwnerVetoes)).then_some(state)
    }

    fn freeze(&self, mut state: State, three: &[usize]) -> Option<State> {
        let any = |holds: fn(Replica) -> bool| three.iter().any(|at| holds(state.replicas[*at]));
        state.broken = match (state.update, any(|one| one.has_tail) && !any(|one| one.has_veto)) {
            (Update::Saved, false) => Some(Property::SavedNeverLost),
            (Update::NotSaved, true) => Some(Property::ReadStaysTrue),
            _ => return None,
        };
        Self::agree(&state, three.iter(), three[0]).then_some(state)
    }

    /// The old writer asks for an update of these three, or for a close of the one that looks at them.
    fn ask(&self, mut state: State, three: &[usize], closer: Option<usize>) -> Option<State> {
        let replica = |at: &usize| state.replicas[*at];
        let asked = || three.iter().chain(&closer).map(replica);
        if !Self::agree(&state, three.iter().chain(&closer), three[0]) {
            return None;
        }
        let is_refused = match closer {
            None => asked().any(|one| self.fences(one)),
            Some(closer) => {
                let has_heard = self.keeps(NodeRule::LookReportsOwner) && asked().any(|one| self.fences(one));
                let heeds = self.by == ShutOut::Takeover || self.keeps(NodeRule::OrderChecksRemoval);
                self.fences(replica(&closer)) || (has_heard && heeds)
            }
        };
        if !is_refused && closer.is_none() && state.update == Update::Unsent {
            three.iter().for_each(|at| state.replicas[*at].has_tail = true);
            state.update = Update::Saved;
        }
        state.broken = match is_refused {
            false if state.is_shut_out => Some(Property::OneWriter),
            true if !state.has_begun => Some(Property::NodesApart),
            _ => None,
        };
        Some(state)
    }
}

impl Model for Nodes {
    type State = State;

    fn first(&self) -> State {
        State::default()
    }

    fn successors(&self, state: &State, visit: &mut dyn FnMut(State, Arguments)) {
        let mut step = |next: Option<State>, what: Arguments| {
            if let Some(mut next) = next {
                // The replicas' numbers make no difference.
                next.replicas.sort_unstable();
                visit(next, what);
            }
        };
        for at in 0..state.replicas.len() {
            step(self.confirm(*state, at), format_args!("replica {at} confirms the {:?}", self.by));
            step(self.restart(*state, at), format_args!("replica {at} loses its disk"));
            step(
                self.leave_tail(*state, at),
                format_args!("the old writer's update reaches only replica {at}"),
            );
            step(self.veto_by_other(*state, at), format_args!("the other node's veto reaches replica {at}"));
            for peer in 0..state.replicas.len() {
                step(self.tell(*state, at, peer), format_args!("replica {at} hears {peer}'s promises"));
                step(self.hear_vector(*state, at, peer), format_args!("replica {at} hears {peer}'s vector"));
            }
            for peers in self.pairs.iter().chain(&self.majorities) {
                step(self.rejoin(*state, at, peers), format_args!("replica {at} rejoins from {peers:?}"));
            }
            for three in &self.majorities {
                step(self.exclude(*state, at, three), format_args!("{three:?} exclude replica {at}"));
                step(
                    self.ask(*state, three, Some(at)),
                    format_args!("replica {at} looks at {three:?} for a close"),
                );
            }
        }
        step(self.take_over_other(*state), format_args!("the other node takes over"));
        for three in &self.majorities {
            step(self.veto(*state, three), format_args!("the new writer has {three:?} veto"));
            step(self.freeze(*state, three), format_args!("a freeze reads {three:?}"));
            step(self.ask(*state, three, None), format_args!("the old writer's update reaches {three:?}"));
        }
    }

    fn broken_property(&self, state: &State) -> Option<Property> {
        state.broken
    }

    fn is_complete(&self, state: &State) -> bool {
        state.is_shut_out
            && state.restarts == self.restarts
            && state.replicas.iter().all(|replica| !replica.is_doubted)
    }
}
