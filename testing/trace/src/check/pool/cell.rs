//! Retells a pool's faults and moves as faults of one cell's five replicas, which the other checks understand.
//!
//! To a cell, a move is a replica that stops and comes back with an empty disk.

use super::state::{Member, Standing, State};
use super::{Step, Story};
use crate::check::faults::Timeline;
use crate::record::Process;
use crate::{Event, Harm, HostOp, Life, Op, Party, REPLICAS};

impl Story<'_> {
    /// `own` keeps its slot all along, and reaches nobody while the slot is really another's.
    pub fn timeline(&self, cell: u8, own: Option<Process>) -> Timeline {
        let (mut state, mut events) = (self.start.clone(), Vec::new());
        let mut before = View::of(&state, cell, own);
        events.push(Event { t: f64::MIN, op: before.partition.clone() });
        for &step in &self.steps {
            state.apply(step);
            let now = View::of(&state, cell, own);
            let ops = before.changes_to(&now).into_iter().chain(now.passed_on(step));
            events.extend(ops.map(|op| Event { t: step.t(), op }));
            before = now;
        }
        Timeline::new(&events, state.header.exclude_after_s).expect("these are faults of five replicas")
    }
}

struct View {
    slots: [(Process, Harm); REPLICAS],
    partition: Op,
}

impl View {
    fn of(state: &State, cell: u8, own: Option<Process>) -> Self {
        let members: [&Member; REPLICAS] = std::array::from_fn(|slot| match own {
            Some(own) if usize::from(own.replica) == slot => &state.members[&own.process],
            _ => state.holder(cell, slot as u8),
        });
        let those = |test: &dyn Fn(&Member) -> bool| -> Vec<Party> {
            members
                .iter()
                .filter(|member| test(member))
                .map(|member| Party::Replica(member.who.replica))
                .collect()
        };
        let is_out = |member: &Member| {
            Some(member.who) == own
                && matches!(member.standing, Standing::Candidate | Standing::Superseded { .. })
        };
        let partition = if members.into_iter().any(is_out) {
            let rest = [those(&|member| !is_out(member)), vec![Party::Client]].concat();
            Op::Partition { sides: vec![those(&is_out), rest], one_way: false }
        } else {
            let side = |hosts: &Vec<Party>| {
                let client = hosts.iter().copied().filter(|party| *party == Party::Client);
                client.chain(those(&|member| hosts.contains(&Party::Replica(member.who.host)))).collect()
            };
            Op::Partition { sides: state.sides.iter().map(side).collect(), one_way: state.one_way }
        };
        Self { slots: members.map(|member| (member.who, state.harm_of(member))), partition }
    }

    fn changes_to(&self, next: &Self) -> Vec<Op> {
        let mut ops = Vec::from_iter(Some(next.partition.clone()).filter(|op| *op != self.partition));
        for ((was, mut old), (who, new)) in self.slots.into_iter().zip(next.slots) {
            let replica = who.replica;
            if was != who {
                ops.extend([Op::Kill { replica }, Op::Wipe { replica }]);
                old.life = Life::Stopped;
            }
            match new.life {
                same if same == old.life => {}
                Life::Running => ops.extend([Op::Start { replica }, Op::Resume { replica }]),
                Life::Paused => ops.extend([Op::Start { replica }, Op::Pause { replica }]),
                Life::Stopped => ops.push(Op::Kill { replica }),
            }
            if old.is_off_chain != new.is_off_chain {
                ops.push(if new.is_off_chain { Op::ChainOff { replica } } else { Op::ChainOn { replica } });
            }
        }
        ops
    }

    /// What a view does not show: losses of memory and of disks, and restarts of nodes.
    fn passed_on(&self, step: Step) -> Vec<Op> {
        let Step::Fault(line) = step else { return Vec::new() };
        let holders = self.slots.iter().map(|(who, _)| who);
        let on = |host| holders.clone().filter(move |who| who.host == host).map(|who| who.replica);
        match line.event.op.in_cell().1 {
            &Op::OnHost { host, op: HostOp::PowerOff } => {
                on(host).map(|replica| Op::PowerOff { replica }).collect()
            }
            &Op::OnHost { host, op: HostOp::Wipe | HostOp::Destroy } => {
                on(host).map(|replica| Op::Wipe { replica }).collect()
            }
            op @ (Op::PowerOff { .. } | Op::Wipe { .. } | Op::Restore { .. }) => {
                holders.clone().filter(|who| Some(who.process) == line.process).map(|_| op.clone()).collect()
            }
            op @ Op::RestartClient { .. } => vec![op.clone()],
            _ => Vec::new(),
        }
    }
}
