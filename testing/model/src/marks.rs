//! One slot's mark: two sets of disks, late puts, power cuts at any point, and a bucket that goes back.
//!
//! The slot gives one vote. A store that lacks it may be vouched for only if it is an image from the window.

use std::fmt::Arguments;

use crate::search::{Model, visit_all};
use crate::{Outcome, Property};

const TOKENS: u8 = 4;

#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum MarkRule {
    /// A store that passes is vouched for only once it has swapped in a new token.
    Claim,
    /// With no mark confirmed for long, a store records that it is unproven.
    Lapse,
    /// Only a token that was confirmed in time ends that.
    TimelyMark,
    ConditionalPut,
    /// An earlier token than the store's two does not pass.
    OnlyOwnTokens,
    /// The one before the newest does.
    TwoTokens,
    /// A put that may be on its way is repeated before another token is drawn.
    RepeatPut,
    /// A store that does not pass marks only once its rejoin has ended.
    TakeOverWhenComplete,
    /// A mark that tells of a vote which the store lacks makes it lost, whatever the operator attests.
    Expose,
    /// No other mismatch does.
    OnlyVotesExpose,
    /// A finished rejoin counts as having the votes of the stores before it.
    RejoinCoversVotes,
    /// Assumed: no image is from the window.
    Window,
    /// Assumed: the bucket does not go back to an image's own moment.
    BucketOutOfStep,
    /// Assumed: the operator attests no old store that the mark does not expose.
    TrueAttest,
}

/// A store with its durable witness.
#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
struct Disks {
    has_vote: bool,
    /// What it would say of itself to a mark that tells of the vote.
    counts_vote: bool,
    old: u8,
    new: u8,
    is_proven: bool,
    is_lost: bool,
    /// Only the judge knows this.
    window: Option<Window>,
}

/// The disks were current when they were copied or cut off, their marks had not lapsed, and no later one has landed.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
struct Window {
    drawn: u8,
    is_before_boot: bool,
}

#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
struct Process {
    is_vouched: bool,
    may_vote: bool,
    is_complete: bool,
    has_drawn: bool,
    is_confirmed: bool,
    has_lapsed: bool,
    /// Its newest token was drawn a whole lease ago.
    is_late: bool,
}

#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Mark {
    token: u8,
    tells_of_vote: bool,
}

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
struct Slot {
    here: Disks,
    shelf: Option<Disks>,
    process: Option<Process>,
    outside: Mark,
    /// On their way, each with the token that it replaces.
    puts: [Option<(u8, Mark)>; 2],
    drawn: u8,
    has_voted: bool,
    /// Nothing but power cuts has happened.
    is_plain: bool,
    has_gone_back: bool,
    broken: Option<Property>,
}

struct Marks {
    marks_each_vote: bool,
    without: Option<MarkRule>,
}

type Visit<'a> = &'a mut dyn FnMut(Slot, Arguments);

/// With `marks_each_vote`, a put sets out together with the vote, which is as soon as a mark can go with no answer waiting.
pub fn explore_marks(marks_each_vote: bool, without: Option<MarkRule>) -> Outcome {
    visit_all(&Marks { marks_each_vote, without })
}

impl Slot {
    /// The disks as a copy or a power cut finds them.
    fn taken(&self) -> Disks {
        let window = match self.process {
            Some(process) if process.may_vote && self.here.has_vote == self.has_voted => {
                (!process.has_lapsed).then_some(Window { drawn: self.drawn, is_before_boot: false })
            }
            _ => self.here.window.map(|window| Window { is_before_boot: false, ..window }),
        };
        Disks { window, ..self.here }
    }

    fn with(self, process: Process) -> Self {
        Self { process: Some(process), ..self }
    }

    /// `None` if too many are on their way.
    fn put(mut self) -> Option<Self> {
        let tells_of_vote = self.here.counts_vote || self.outside.tells_of_vote;
        let put = Some((self.here.old, Mark { token: self.here.new, tells_of_vote }));
        *self.puts.iter_mut().find(|place| place.is_none() || **place == put)? = put;
        Some(self)
    }

    /// The witness has the new token before its put sets out.
    fn draw(mut self, process: Process) -> Option<Self> {
        self.drawn = Some(self.drawn + 1).filter(|drawn| *drawn <= TOKENS)?;
        (self.here.old, self.here.new) = (self.outside.token, self.drawn);
        self.with(Process { has_drawn: true, is_confirmed: false, is_late: false, ..process }).put()
    }
}

impl Marks {
    fn has(&self, rule: MarkRule) -> bool {
        self.without != Some(rule)
    }

    fn passes(&self, Slot { here, outside, .. }: &Slot) -> bool {
        let is_own = outside.token == here.new
            || (outside.token == here.old && self.has(MarkRule::TwoTokens))
            || (outside.token < here.new && !self.has(MarkRule::OnlyOwnTokens));
        here.is_proven && !here.is_lost && is_own
    }

    fn is_exposed(&self, slot: &Slot) -> bool {
        (slot.outside.tells_of_vote && !slot.here.counts_vote && self.has(MarkRule::Expose))
            || (!self.passes(slot) && !self.has(MarkRule::OnlyVotesExpose))
    }

    fn vouch(&self, slot: Slot, process: Process, is_excused: bool) -> Slot {
        let is_wrong = slot.here.has_vote != slot.has_voted && !is_excused;
        let broken = is_wrong.then_some(Property::SavedNeverLost);
        Slot { broken, ..slot.with(Process { is_vouched: true, ..process }) }
    }

    fn vouch_by_mark(&self, slot: Slot, process: Process) -> Slot {
        self.vouch(slot, process, slot.here.window.is_some() && self.has(MarkRule::Window))
    }

    fn bucket_steps(&self, slot: Slot, visit: Visit) {
        for (at, (replaces, mark)) in (0..2).filter_map(|at| Some((at, slot.puts[at]?))) {
            let mut next = slot;
            next.puts[at] = None;
            visit(next, format_args!("the put of {} is lost", mark.token));
            if slot.outside.token == replaces || !self.has(MarkRule::ConditionalPut) {
                next.outside = mark;
                let is_in_use = slot.process.is_some_and(|process| process.may_vote);
                for disks in next.shelf.iter_mut().chain((!is_in_use).then_some(&mut next.here)) {
                    disks.window.take_if(|window| mark.token > window.drawn && mark.token != disks.new);
                }
                visit(next, format_args!("the put of {} lands", mark.token));
            }
        }
        for token in (0..slot.outside.token).filter(|_| !slot.has_gone_back) {
            let is_in_step =
                slot.shelf.iter().chain([&slot.here]).any(|it| [it.old, it.new].contains(&token))
                    || slot.puts.iter().flatten().any(|(replaces, _)| *replaces == token);
            if !is_in_step || !self.has(MarkRule::BucketOutOfStep) {
                let outside = Mark { token, tells_of_vote: false };
                let next = Slot { outside, has_gone_back: true, is_plain: false, ..slot };
                visit(next, format_args!("the bucket goes back to {token}"));
            }
        }
    }

    fn steps_while_down(&self, slot: Slot, visit: Visit) {
        let mut booted = slot.with(Process::default());
        booted.shelf.iter_mut().flat_map(|disks| &mut disks.window).for_each(|it| it.is_before_boot = true);
        visit(booted, format_args!("the machine boots"));
        let here = Disks { is_lost: true, ..Disks::default() };
        visit(Slot { here, is_plain: false, ..slot }, format_args!("it gets empty disks"));
        if let Some(here) = slot.shelf {
            let swapped = Slot { here, shelf: Some(slot.here), is_plain: false, ..slot };
            visit(swapped, format_args!("it gets the disks from the shelf"));
        }
    }

    fn marking_steps(&self, slot: Slot, process: Process, visit: Visit) {
        let Disks { old, new, is_proven, .. } = slot.here;
        let may_take_over =
            process.is_complete || (process.may_vote && !self.has(MarkRule::TakeOverWhenComplete));
        let is_pending = slot.outside.token == old && old != new;
        if may_take_over || self.passes(&slot) {
            let awaits_answer = slot.outside.token == new && process.has_drawn && !process.is_confirmed;
            if !awaits_answer && (!is_pending || !self.has(MarkRule::RepeatPut)) {
                slot.draw(process).into_iter().for_each(|next| visit(next, format_args!("it draws a token")));
            }
            if is_pending {
                slot.put().into_iter().for_each(|next| visit(next, format_args!("it repeats its put")));
            }
        }
        if process.has_drawn && !process.is_confirmed && slot.outside.token == new {
            let process = Process { is_confirmed: true, has_lapsed: process.is_late, ..process };
            let mut next = slot.with(process);
            next.here.is_proven |=
                process.is_complete && (!process.is_late || !self.has(MarkRule::TimelyMark));
            if is_proven && !process.is_complete && !slot.here.is_lost {
                next = self.vouch_by_mark(next, process);
            }
            visit(next, format_args!("its put is confirmed"));
        }
    }

    fn doubted_steps(&self, slot: Slot, process: Process, visit: Visit) {
        if self.is_exposed(&slot) {
            let broken = (slot.here.has_vote == slot.has_voted && !slot.here.is_lost)
                .then_some(Property::RealDisksResume);
            let here = Disks { is_lost: true, ..slot.here };
            visit(Slot { here, broken, ..slot }, format_args!("the mark exposes it"));
        } else if !slot.here.is_lost {
            if self.passes(&slot) && !self.has(MarkRule::Claim) {
                visit(self.vouch_by_mark(slot, process), format_args!("it reads its mark"));
            }
            let is_true = slot.here.has_vote == slot.has_voted;
            if is_true || slot.outside.tells_of_vote || !self.has(MarkRule::TrueAttest) {
                let attested = self.vouch(Slot { is_plain: false, ..slot }, process, false);
                let broken = attested.broken;
                // Its vouching is the operator's, and no claim's.
                visit(Slot { broken, ..attested.with(process) }, format_args!("the operator attests it"));
            }
        }
        let mut admitted = slot.with(Process { may_vote: true, ..process });
        // Its vouching has ended a blackout, so an image from before that is outside the window.
        for disks in admitted.shelf.iter_mut().filter(|_| process.is_vouched) {
            disks.window.take_if(|window| window.is_before_boot);
        }
        visit(admitted, format_args!("its rejoin has its first pages"));
    }

    fn voting_steps(&self, slot: Slot, process: Process, visit: Visit) {
        if !process.is_complete {
            let mut next = slot.with(Process { is_complete: true, ..process });
            (next.here.has_vote, next.here.is_lost) = (slot.has_voted, false);
            next.here.counts_vote |= slot.has_voted && self.has(MarkRule::RejoinCoversVotes);
            visit(next, format_args!("its rejoin ends"));
        }
        let mut lapsed = slot.with(Process { has_lapsed: true, is_late: true, ..process });
        (lapsed.here.is_proven, lapsed.is_plain) = (slot.here.is_proven && !self.has(MarkRule::Lapse), false);
        visit(lapsed, format_args!("ten periods pass"));
        if !slot.has_voted {
            let mut voted = Slot { has_voted: true, ..slot };
            (voted.here.has_vote, voted.here.counts_vote) = (true, true);
            let is_idle = process.is_complete && slot.outside.token == slot.here.new;
            let voted =
                if self.marks_each_vote { voted.draw(process).filter(|_| is_idle) } else { Some(voted) };
            voted.into_iter().for_each(|next| visit(next, format_args!("it votes")));
        }
    }
}

impl Model for Marks {
    type State = Slot;

    fn first(&self) -> Slot {
        Slot {
            here: Disks { old: 1, new: 1, is_proven: true, ..Disks::default() },
            shelf: None,
            process: Some(Process {
                is_vouched: true,
                may_vote: true,
                is_complete: true,
                ..Process::default()
            }),
            outside: Mark { token: 1, tells_of_vote: false },
            puts: [None; 2],
            drawn: 1,
            has_voted: false,
            is_plain: true,
            has_gone_back: false,
            broken: None,
        }
    }

    fn successors(&self, &slot: &Slot, visit: Visit) {
        let visit: Visit = &mut |mut next, step| {
            next.puts.sort_unstable_by(|one, other| other.cmp(one));
            visit(next, step)
        };
        self.bucket_steps(slot, visit);
        visit(Slot { shelf: Some(slot.taken()), ..slot }, format_args!("an image goes on the shelf"));
        let Some(process) = slot.process else { return self.steps_while_down(slot, visit) };
        visit(Slot { here: slot.taken(), process: None, ..slot }, format_args!("the power goes"));
        self.marking_steps(slot, process, visit);
        match process.may_vote {
            true => self.voting_steps(slot, process, visit),
            false => self.doubted_steps(slot, process, visit),
        }
    }

    fn broken_property(&self, slot: &Slot) -> Option<Property> {
        slot.broken.or((slot.is_plain && !self.passes(slot)).then_some(Property::RealDisksResume))
    }

    fn is_complete(&self, slot: &Slot) -> bool {
        slot.has_voted && slot.process.is_some_and(|process| process.is_vouched && !process.may_vote)
    }
}
