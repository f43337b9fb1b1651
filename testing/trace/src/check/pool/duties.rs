//! What a pool still has to do, and is able to. The player waits for the same list that the checker judges.

use super::Story;
use super::state::{Member, Standing, State};
use crate::record::{FaultLine, PlacementLine, Process};
use crate::{Header, Life, Party, REPLICAS, zone_of};

#[derive(Clone, Debug)]
pub struct Duty {
    /// From when the pool may do it, if no further fault comes.
    pub due: f64,
    pub what: String,
}

/// The duties of a pool at `t`, or why the record makes no sense.
pub fn duties(
    header: Header,
    faults: &[FaultLine],
    placement: &[PlacementLine],
    t: f64,
) -> Result<Vec<Duty>, String> {
    Ok(Story::new(header, faults, placement)?.duties(t))
}

impl Story<'_> {
    pub(super) fn duties(&self, t: f64) -> Vec<Duty> {
        let mut state = self.start.clone();
        self.steps.iter().take_while(|step| step.t() <= t).for_each(|step| state.apply(*step));
        let cells: Vec<_> =
            (0..state.header.cell_count()).map(|cell| *self.timeline(cell, None).at(t)).collect();

        let mut duties = Vec::new();
        let mut owe = |due: f64, what| duties.push(Duty { due: due.max(state.last_fault), what });
        for member in state.members.values() {
            let Process { process, cell, replica, host } = member.who;
            if let Some((due, what)) =
                state.duty_for(member).filter(|_| cells[usize::from(cell)].can_rebuild(replica))
            {
                owe(
                    due,
                    format!("{what} replica {replica} of cell {cell} (process {process} on host {host})"),
                );
            }
        }
        if state.may_move() && state.sides.is_empty() && state.holders().all(|holder| state.is_well(holder)) {
            state.to_even.iter().for_each(|zone| owe(0.0, format!("an even spread in zone {zone}")));
        }
        duties
    }
}

impl State {
    fn duty_for(&self, member: &Member) -> Option<(f64, &'static str)> {
        let who = member.who;
        let takes_part = self.harm_of(member).life == Life::Running && self.reaches_three(who.host, who);
        match member.standing {
            Standing::Candidate => None,
            Standing::Superseded { at } => {
                (takes_part && member.is_alive).then_some((at, "retiring the old"))
            }
            Standing::Copying if takes_part && self.is_well(member) => Some((0.0, "copying to the new")),
            _ if !self.may_move() || !self.has_room(who) => None,
            _ if !takes_part => Some((self.given_up_at(who.host)?, "the repair of")),
            // A cell that is short of a replica keeps those that it has.
            _ if !self.peers(who).all(|peer| {
                self.is_well(peer) && self.are_linked(who.host, Party::Replica(peer.who.host))
            }) =>
            {
                None
            }
            _ => Some((self.host(who.host).drained_at?, "the drain of")),
        }
    }

    fn peers(&self, of: Process) -> impl Iterator<Item = &Member> {
        self.holders().filter(move |peer| peer.who.cell == of.cell && peer.who.replica != of.replica)
    }

    fn is_well(&self, member: &Member) -> bool {
        self.harm_of(member) == Default::default()
    }

    /// Whether a process on `host` could be heard by a majority of the others in its cell.
    fn reaches_three(&self, host: u8, who: Process) -> bool {
        let running = self.peers(who).filter(|peer| self.harm_of(peer).life == Life::Running);
        running.filter(|peer| self.are_linked(host, Party::Replica(peer.who.host))).count() > REPLICAS / 2
    }

    fn has_room(&self, who: Process) -> bool {
        let is_free = |host: &u8| *host != who.host && self.peers(who).all(|peer| peer.who.host != *host);
        self.usable_hosts(zone_of(who.replica)).filter(is_free).any(|host| self.reaches_three(host, who))
    }

    /// Nothing moves while the placement service is off, or a whole zone is silent.
    fn may_move(&self) -> bool {
        let is_heard = |zone| {
            self.hosts.iter().any(|(number, host)| zone_of(*number) == zone && host.silent_since.is_none())
        };
        self.control_since.is_some() && (0..REPLICAS as u8).map(zone_of).all(is_heard)
    }
}
