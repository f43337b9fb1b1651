//! Excluding absent replicas, so that a later rejoin needs only two trusted peers.
//!
//! The channel is cut down to one vote that three replicas give, one at a time, under one vector. It stands for a
//! share, a promise, a seal or a fact. Any replica may exclude any other at any time, so no timer is relied on.
//! A bounded number of rejoins and exclusions get their pages one at a time, and the rest take one step.

use std::fmt::Arguments;

use crate::disks::sets;
use crate::search::Model;
use crate::state::REPLICAS;
use crate::{Bounds, Property, Rule, Rules};

pub const MAX_RETIREMENTS: u8 = 3;
const MAX_LIVES: usize = 8;

/// A bit for each incarnation, in the order in which they were made. A vector also has the bits of the lower ones.
type Lives = u8;

#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Replica {
    vector: Lives,
    /// Its incarnations, with those that retired it.
    lives: Lives,
    /// The lives of those that it excludes.
    excludes: Lives,
    /// While it is doubted, the life in which it is rejoining.
    rejoining: Lives,
    /// The retirement for which it is copying from a majority.
    excluding: Lives,
    /// The polls that count its page. Each is named by its life or its retirement.
    counted_in: Lives,
    is_bad: bool,
    holds: bool,
    has_voted: bool,
}

#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
struct Poll {
    vector: Lives,
    holds: bool,
    trusted: u8,
    /// The pages whose exclusions count, and whom they all exclude.
    vouchers: u8,
    excludes: Lives,
}

#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
pub struct Cluster {
    replicas: [Replica; REPLICAS],
    polls: [Poll; MAX_LIVES],
    /// For each life, the same replica's lower ones.
    outranks: [Lives; MAX_LIVES],
    retirements: Lives,
    lives_made: u8,
    slow_polls: u8,
    vote_vector: Lives,
}

pub struct Exclusions<'a> {
    pub bounds: &'a Bounds,
    pub rules: Rules,
}

type Visit<'a> = &'a mut dyn FnMut(Cluster, Arguments);

fn each(lives: Lives) -> impl Iterator<Item = Lives> {
    (0..MAX_LIVES).map(|place| 1 << place).filter(move |life| lives & life != 0)
}

fn place(life: Lives) -> usize {
    life.trailing_zeros() as usize
}

impl Cluster {
    fn count(&self, is_one: impl Fn(&Replica) -> bool) -> usize {
        self.replicas.iter().filter(|replica| is_one(replica)).count()
    }

    fn answers(&self, poll: Lives) -> usize {
        self.count(|peer| peer.counted_in & poll != 0)
    }

    fn distinct_replicas(&self) -> impl Iterator<Item = usize> {
        (0..REPLICAS).filter(|at| *at == 0 || self.replicas[at - 1] != self.replicas[*at])
    }

    fn and_lower(&self, life: Lives) -> Lives {
        life | self.outranks[place(life)]
    }

    /// Whether this is the newest life of its replica that the vector has.
    fn is_newest(&self, life: Lives, vector: Lives) -> bool {
        vector & life != 0 && each(vector).all(|other| self.outranks[place(other)] & life == 0)
    }

    /// A replica that hears of a higher incarnation of its own starts again, as if it had rebooted.
    fn could_hold(&self, replica: usize, vector: Lives) -> bool {
        let Replica { vector: own, lives, .. } = self.replicas[replica];
        own & !vector == 0 && vector & lives == own & lives
    }

    fn vectors_for(&self, replica: usize) -> impl Iterator<Item = Lives> {
        (0..1u16 << self.lives_made).map(|vector| vector as Lives).filter(move |vector| {
            self.could_hold(replica, *vector) && each(*vector).all(|life| self.and_lower(life) & !vector == 0)
        })
    }

    /// Each way to give `owner` a new incarnation that ranks above those in `known`.
    fn with_new_life(self, owner: usize, known: Lives) -> impl Iterator<Item = (Self, Lives)> {
        let (lives, new) = (self.replicas[owner].lives, 1 << self.lives_made);
        let places = each(lives).map(move |life| self.and_lower(life)).chain([0]);
        places.filter(move |below| known & lives & !below == 0).map(move |below| {
            let (mut next, above) = (self, lives & !below);
            let vectors = next.replicas.iter_mut().map(|replica| &mut replica.vector);
            let vectors = vectors.chain(next.polls.iter_mut().map(|poll| &mut poll.vector));
            for vector in vectors.chain([&mut next.vote_vector]).filter(|vector| **vector & above != 0) {
                *vector |= new;
            }
            each(above).for_each(|life| next.outranks[place(life)] |= new);
            next.outranks[place(new)] = below;
            next.replicas[owner].lives |= new;
            next.lives_made += 1;
            (next, new)
        })
    }

    fn end_poll(&mut self, life: Lives) -> Poll {
        self.replicas.iter_mut().for_each(|replica| replica.counted_in &= !life);
        std::mem::take(&mut self.polls[place(life)])
    }

    fn restarts(&self) -> u8 {
        self.lives_made - self.retirements.count_ones() as u8
    }
}

impl Model for Exclusions<'_> {
    type State = Cluster;

    fn first(&self) -> Cluster {
        Cluster::default()
    }

    fn successors(&self, cluster: &Cluster, visit: Visit) {
        let visit: Visit = &mut |mut next, what| {
            next.replicas.sort_unstable();
            visit(next, what);
        };
        for replica in cluster.distinct_replicas() {
            self.vote(cluster, replica, visit);
            self.restart(cluster, replica, visit);
            match cluster.replicas[replica] {
                Replica { rejoining: 0, excluding: 0, .. } => self.retire(cluster, replica, visit),
                _ => self.poll(cluster, replica, visit),
            }
        }
    }

    fn broken_property(&self, cluster: &Cluster) -> Option<Property> {
        let is_saved = cluster.count(|replica| replica.has_voted) >= 3;
        let is_hidden = cluster.count(|replica| replica.rejoining == 0 && !replica.holds) >= 3;
        let is_gone = cluster.count(|replica| replica.holds) == 0;
        (is_saved && (is_hidden || is_gone)).then_some(Property::SavedNeverLost)
    }

    fn is_complete(&self, cluster: &Cluster) -> bool {
        cluster.count(|replica| replica.has_voted) == 3
            && cluster.count(|replica| replica.excludes != 0) >= 2
            && cluster.count(|replica| replica.rejoining != 0) == 0
            && cluster.restarts() == self.bounds.restarts
    }
}

impl Exclusions<'_> {
    fn vote(&self, cluster: &Cluster, replica: usize, visit: Visit) {
        let (Replica { rejoining, has_voted, .. }, votes) =
            (cluster.replicas[replica], cluster.count(|replica| replica.has_voted));
        if has_voted || votes == 3 || (rejoining != 0 && self.rules.hold(Rule::OnlyTrustedSaveFacts)) {
            return;
        }
        for vector in
            cluster.vectors_for(replica).filter(|vector| votes == 0 || *vector == cluster.vote_vector)
        {
            let mut next = *cluster;
            let voter = &mut next.replicas[replica];
            (voter.vector, voter.holds, voter.has_voted) = (vector, true, true);
            next.vote_vector = if votes == 2 { 0 } else { vector };
            let trust = if rejoining == 0 { "trusted" } else { "doubted" };
            visit(next, format_args!("a {trust} replica votes under vector {vector:b}"));
        }
    }

    fn restart(&self, cluster: &Cluster, replica: usize, visit: Visit) {
        if cluster.restarts() == self.bounds.restarts {
            return;
        }
        let (mut stopped, before) = (*cluster, cluster.replicas[replica]);
        each(before.rejoining | before.excluding).for_each(|poll| _ = stopped.end_poll(poll));
        let excludes = if self.rules.hold(Rule::DoubtedExcludesNobody) { 0 } else { before.excludes };
        let own = Replica { excludes, excluding: 0, ..stopped.replicas[replica] };
        let old = Replica { holds: false, is_bad: true, ..own };
        let may_lose = before.is_bad || cluster.count(|replica| replica.is_bad) < 2;
        // With the rules in force, an old disk can do no more harm than one that has forgotten everything.
        let disks = [
            Some((own, "its own disk")),
            may_lose.then_some((Replica { vector: 0, excludes: 0, ..old }, "an empty disk")),
            (may_lose && excludes != 0).then_some((old, "an old disk")),
        ];
        for (disk, what) in disks.into_iter().flatten() {
            stopped.replicas[replica] = disk;
            for (mut next, life) in stopped.with_new_life(replica, disk.vector) {
                next.replicas[replica].vector |= next.and_lower(life);
                next.replicas[replica].rejoining = life;
                visit(next, format_args!("a replica starts with {what}, in life {life:b}"));
            }
        }
    }

    /// Retires a peer's incarnation, or takes up another's retirement of it.
    fn retire(&self, cluster: &Cluster, replica: usize, visit: Visit) {
        let Replica { vector, lives, excludes, .. } = cluster.replicas[replica];
        let mut begin = |mut next: Cluster, retirement: Lives| {
            next.replicas[replica].vector |= next.and_lower(retirement);
            next.replicas[replica].excluding = retirement;
            if next.is_newest(retirement, next.replicas[replica].vector) {
                self.poll(&next, replica, visit);
            }
        };
        // Two replicas that copy for one retirement at once would share a poll, so they take turns.
        let is_free = |retirement: &Lives| cluster.answers(*retirement) == 0;
        each(cluster.retirements & !lives & !excludes).filter(is_free).for_each(|life| begin(*cluster, life));
        if cluster.retirements.count_ones() < self.bounds.retirements.into() {
            for absent in (0..REPLICAS).filter(|absent| *absent != replica) {
                for (mut next, life) in cluster.with_new_life(absent, vector) {
                    next.retirements |= life;
                    begin(next, life);
                }
            }
        }
    }

    /// Takes a rejoin or an exclusion one page further, or from its start to its end in one step.
    fn poll(&self, cluster: &Cluster, asker: usize, visit: Visit) {
        let Replica { rejoining, excluding, vector: own, .. } = cluster.replicas[asker];
        let poll = rejoining | excluding;
        let name = if rejoining == 0 { "the exclusion of life" } else { "the rejoin of life" };
        if self.has_quorum(cluster, asker) {
            return self
                .finish(*cluster, asker)
                .into_iter()
                .for_each(|next| visit(next, format_args!("{name} {poll:b} ends")));
        }
        let is_first = cluster.answers(poll) == 0;
        for peers in (1..=4).flat_map(sets).filter(|_| is_first) {
            // A higher vector would only take options away.
            let vector = peers.clone().fold(own, |vector, peer| vector | cluster.replicas[peer].vector);
            let listed = peers.clone().try_fold(*cluster, |next, peer| self.page(next, asker, peer, vector));
            if let Some(next) =
                listed.filter(|next| self.has_quorum(next, asker)).and_then(|next| self.finish(next, asker))
            {
                visit(next, format_args!("{name} {poll:b} copies from {} peers, and ends", peers.count()));
            }
        }
        if is_first && cluster.slow_polls == self.bounds.slow_polls {
            return;
        }
        for peer in cluster.distinct_replicas().chain([(asker + 1) % REPLICAS]) {
            let agrees = |vector: &Lives| is_first || *vector == cluster.polls[place(poll)].vector;
            for vector in cluster.vectors_for(peer).filter(agrees) {
                if let Some(mut next) = self.page(*cluster, asker, peer, vector) {
                    next.slow_polls += u8::from(is_first);
                    visit(next, format_args!("{name} {poll:b} gets a page under vector {vector:b}"));
                }
            }
        }
    }

    /// A peer readmits the asker just before it gives a page that counts. Readmitting sooner allows nothing new.
    fn page(&self, mut next: Cluster, asker: usize, at: usize, vector: Lives) -> Option<Cluster> {
        let (rules, peer) = (self.rules, next.replicas[at]);
        let Replica { lives, rejoining, excluding, .. } = next.replicas[asker];
        let poll = rejoining | excluding;
        let is_wanted = at != asker
            && peer.counted_in & poll == 0
            && (rejoining != 0 || peer.rejoining == 0 || !rules.hold(Rule::ExcludeFromTrusted));
        if !is_wanted || !next.could_hold(asker, vector) || !next.could_hold(at, vector) {
            return None;
        }
        let readmitted = if rejoining != 0 && rules.hold(Rule::ReadmitFirst) { lives } else { 0 };
        let (excludes, counted_in) = (peer.excludes & !readmitted, peer.counted_in | poll);
        next.replicas[at] = Replica { vector, excludes, counted_in, ..peer };
        let poll = &mut next.polls[place(poll)];
        (poll.vector, poll.holds) = (vector, poll.holds | peer.holds);
        // A doubted peer excludes somebody only when the rule against that is dropped.
        if rejoining != 0 && (peer.rejoining == 0 || excludes != 0) {
            poll.excludes = match poll.vouchers {
                0 => excludes,
                _ if rules.hold(Rule::BothExclude) => poll.excludes & excludes,
                _ => poll.excludes | excludes,
            };
            poll.vouchers += 1;
            poll.trusted += u8::from(peer.rejoining == 0);
        }
        Some(next)
    }

    fn has_quorum(&self, cluster: &Cluster, asker: usize) -> bool {
        let Replica { rejoining, excluding, lives, is_bad, .. } = cluster.replicas[asker];
        if rejoining == 0 {
            return 1 + cluster.answers(excluding) >= self.rules.quorum(Rule::ExcludeAfterCopying);
        }
        let Poll { trusted, vouchers, excludes, .. } = cluster.polls[place(rejoining)];
        let lets_itself_in =
            lives & cluster.retirements != 0 && !is_bad && !self.rules.hold(Rule::ReadmitByQuorum);
        let is_short = 1 + usize::from(vouchers) >= self.rules.quorum(Rule::TwoExcluders)
            && (excludes != 0 || lets_itself_in);
        is_short || trusted >= 3 || cluster.answers(rejoining) == 4
    }

    /// An exclusion that comes too late is left out, since it has only spread the vote and a vector.
    fn finish(&self, mut next: Cluster, asker: usize) -> Option<Cluster> {
        let Replica { rejoining, excluding, vector, holds, excludes, .. } = next.replicas[asker];
        let poll = next.end_poll(rejoining | excluding);
        let vector = vector | poll.vector;
        let absent =
            next.replicas.iter().find(|peer| peer.lives & excluding != 0).map_or(0, |peer| peer.lives);
        next.replicas[asker] = Replica {
            vector,
            holds: holds | poll.holds,
            excludes: excludes | absent,
            rejoining: 0,
            excluding: 0,
            is_bad: false,
            ..next.replicas[asker]
        };
        let is_late = excluding != 0 && !next.is_newest(excluding, vector);
        (!is_late || !self.rules.hold(Rule::ExcludeWhileRetired)).then_some(next)
    }
}
