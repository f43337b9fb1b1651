//! The whole system at one moment.
//!
//! Nothing outside a [`Replica`] names one, so sorting the replicas merges all symmetric states.

use crate::acceptor::Acceptor;
use crate::record::{MAX_ATTEMPTS, MAX_EPOCHS, MAX_SEQ, Record, Stamp, Tail, Update};
use crate::{Bounds, Property, Rule, Rules};

pub const REPLICAS: usize = 5;
pub const MAX_BALLOTS: u8 = 3;
pub const MAX_RESTARTS: u8 = 5;
const POLLS: usize = (MAX_EPOCHS + MAX_BALLOTS + MAX_RESTARTS) as usize + 1;

/// An incarnation vector, as a bit for each restart that it has heard of or has a higher incarnation than.
pub type Vector = u8;

#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Replica {
    pub acceptor: Acceptor,
    /// It took its tail from that tail's writer, and has not restarted since. Kept only in a search with looks.
    pub has_accepted: bool,
    pub vector: Vector,
    /// The restarts that were this replica's, whether its disk remembers them or not.
    pub lives: Vector,
    /// While it is doubted, the restart whose rejoin it is making.
    pub rejoining: Option<u8>,
    /// It has lost something, and has not finished a rejoin since.
    pub is_bad: bool,
    /// A bit for each poll that counts its answer. The answer outlives the disk that gave it.
    counted_in: u16,
    /// The rejoins that have yet to fetch the record that it listed.
    pub owes: Vector,
}

/// Who is gathering answers.
#[derive(Clone, Copy)]
pub enum Asker {
    Writer { epoch: u8 },
    Freezer { ballot: u8 },
    Rejoin { restart: u8 },
    Look,
}

impl Asker {
    pub fn index(self) -> usize {
        usize::from(match self {
            Asker::Writer { epoch } => epoch - 1,
            Asker::Freezer { ballot } => MAX_EPOCHS + ballot - 1,
            Asker::Rejoin { restart } => MAX_EPOCHS + MAX_BALLOTS + restart,
            Asker::Look => MAX_EPOCHS + MAX_BALLOTS + MAX_RESTARTS,
        })
    }
}

/// The answers gathered so far, all under one vector.
#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
pub struct Poll {
    pub vector: Vector,
    /// What they showed, merged.
    pub view: Acceptor,
    /// One of them came from a checker that passed the update or from a doubted replica, or a read's answers differ.
    pub is_marked: bool,
}

#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
pub enum Stage {
    #[default]
    Reading,
    /// It knows this to be the newest saved update.
    Ready(Update),
    /// Its latest proposal is in flight.
    Saving,
    /// Its veto is.
    Vetoing,
}

#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
pub struct Writer {
    pub stage: Stage,
    pub attempts: u8,
    pub proposals: [Update; MAX_ATTEMPTS as usize],
    /// The saved update after which it has sent a veto.
    pub vetoed_after: Option<Update>,
    /// The saved update that its last read showed on only some replicas. Kept only in a search with a node's read.
    pub glimpsed: Option<Update>,
}

#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
pub struct Freezer {
    /// `None` while it is sealing.
    pub choice: Option<Update>,
    /// Its votes store only the name of the choice, which is the worst that full disks can do.
    pub is_by_name: bool,
    pub is_certified: bool,
}

/// How much of each bound has been used.
#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
pub struct Used {
    pub invalid: u8,
    pub copies: u8,
    pub restarts: u8,
    pub reboots: u8,
    pub retries: u8,
    pub late_fetches: u8,
    pub looks: u8,
}

#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
pub struct State {
    pub replicas: [Replica; REPLICAS],
    pub polls: [Poll; POLLS],
    writers: [Writer; MAX_EPOCHS as usize],
    freezers: [Freezer; MAX_BALLOTS as usize],
    /// For each restart, the same replica's restarts with lower incarnations.
    pub outranks: [Vector; MAX_RESTARTS as usize],
    pub used: Used,
    /// The update at each `seq` whose secret and signatures can be had, up to `newest_saved`.
    pub saved: [Update; MAX_SEQ as usize + 1],
    pub newest_saved: u8,
    /// What a certificate names, and so a signer would sign.
    pub frozen: Option<Update>,
    /// The writer that has told its node of the newest update, and which that was.
    pub shown: Option<(u8, Update)>,
    pub broken: Option<Property>,
}

impl State {
    pub fn first(bounds: &Bounds) -> Self {
        let mut state = Self::default();
        // With no rival, a writer's first read can show nothing but the opening update.
        if bounds.epochs == 1 {
            state.writer(1).stage = Stage::Ready(Update::default());
        }
        state
    }

    pub fn writer(&mut self, epoch: u8) -> &mut Writer {
        &mut self.writers[usize::from(epoch - 1)]
    }

    pub fn freezer(&mut self, ballot: u8) -> &mut Freezer {
        &mut self.freezers[usize::from(ballot - 1)]
    }

    pub fn writers(&self) -> impl Iterator<Item = (u8, &Writer)> {
        (1..).zip(&self.writers)
    }

    pub fn freezers(&self) -> impl Iterator<Item = (u8, &Freezer)> {
        (1..).zip(&self.freezers)
    }

    /// Every update ever sent, with its stamp.
    pub fn proposals(&self) -> impl Iterator<Item = Tail> {
        self.writers().flat_map(|(epoch, writer)| {
            (0..writer.attempts)
                .zip(writer.proposals)
                .map(move |(attempt, update)| Tail::new(Stamp::new(epoch, attempt), update))
        })
    }

    /// Every veto ever sent, as the record of a replica that holds it.
    pub fn vetoes(&self) -> impl Iterator<Item = Record> {
        self.writers().filter_map(|(veto, writer)| {
            Some(Record { saved: writer.vetoed_after?, veto, ..Record::default() })
        })
    }

    /// The saved update that `update` follows.
    pub fn before(&self, update: Update) -> Update {
        self.saved[usize::from(update.seq() - 1)]
    }

    /// The record of a replica whose tail this is.
    pub fn holding(&self, tail: Tail) -> Record {
        Record { saved: self.before(tail.update), tail: Some(tail), ..Record::default() }
    }

    /// The replicas worth trying a step on: one of each kind.
    pub fn distinct_replicas(&self) -> impl Iterator<Item = usize> {
        (0..REPLICAS).filter(|at| *at == 0 || self.replicas[at - 1] != self.replicas[*at])
    }

    /// A message may teach a replica of others' restarts. Hearing of a higher incarnation of its own would
    /// stop it, which is the same as a restart with a good disk.
    pub fn could_hold(&self, replica: usize, vector: Vector) -> bool {
        let Replica { vector: own, lives, .. } = self.replicas[replica];
        own & !vector == 0 && vector & lives == own & lives
    }

    /// Every vector under which a replica could answer.
    pub fn vectors_for(&self, replica: usize) -> impl Iterator<Item = Vector> {
        let restarts = usize::from(self.used.restarts);
        (0..1 << restarts).filter(move |vector| {
            let is_whole =
                |restart: usize| vector >> restart & 1 == 0 || self.outranks[restart] & !vector == 0;
            self.could_hold(replica, *vector) && (0..restarts).all(is_whole)
        })
    }

    pub fn poll(&mut self, asker: Asker) -> &mut Poll {
        &mut self.polls[asker.index()]
    }

    pub fn is_counted(&self, asker: Asker, replica: usize) -> bool {
        self.replicas[replica].counted_in >> asker.index() & 1 == 1
    }

    pub fn answers(&self, asker: Asker) -> usize {
        (0..REPLICAS).filter(|replica| self.is_counted(asker, *replica)).count()
    }

    /// Whether an answer under `vector` would go with those that the asker has.
    pub fn agrees(&self, asker: Asker, vector: Vector, rules: Rules) -> bool {
        self.polls[asker.index()].vector == vector || !rules.hold(Rule::IdenticalVectors)
    }

    /// Whether a read, a seal or a page is worth delivering. One that is not counted in the end only raises
    /// a promise or a vector, which allows nothing new, so these polls never start again.
    pub fn is_wanted(&self, asker: Asker, replica: usize, vector: Vector, rules: Rules) -> bool {
        self.answers(asker) == 0 || (self.agrees(asker, vector, rules) && !self.is_counted(asker, replica))
    }

    /// Whether a share or a vote could join the asker's others, or start them again under a later vector.
    pub fn would_count(&self, asker: Asker, replica: usize, vector: Vector, rules: Rules) -> bool {
        match self.agrees(asker, vector, rules) {
            true => !self.is_counted(asker, replica),
            false => self.polls[asker.index()].vector & !vector == 0,
        }
    }

    /// Counts an answer, and returns the poll to merge it into.
    pub fn count(&mut self, asker: Asker, replica: usize, vector: Vector, rules: Rules) -> &mut Poll {
        if !self.agrees(asker, vector, rules) {
            self.end_poll(asker);
            self.poll(asker).vector = vector;
        }
        self.replicas[replica].counted_in |= 1 << asker.index();
        self.poll(asker)
    }

    pub fn uncount(&mut self, asker: Asker, replica: usize) {
        self.replicas[replica].counted_in &= !(1 << asker.index());
        if let Asker::Rejoin { restart } = asker {
            self.replicas[replica].owes &= !(1 << restart);
        }
    }

    pub fn end_poll(&mut self, asker: Asker) -> Poll {
        (0..REPLICAS).for_each(|replica| self.uncount(asker, replica));
        std::mem::take(self.poll(asker))
    }
}
