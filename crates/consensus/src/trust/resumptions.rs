//! Telling a real disk from an old one, once the cluster has resumed on its image.
//!
//! Such a disk may hold saved updates and values that the others lack, and no record shows which. So it *contests*
//! the [resumption](Resumptions): every store stops voting and copying, and both histories stay as they are. One image
//! among sound disks looks the same, and only the operator can say that it was alone.
//!
//! The real disk's mark contests in its stead, if that is read only after the resumption.

use quorum::{Change, LastVote, MAJORITY, Meta, Page, Resumptions, Vouching};

use crate::{Replica, core::Core, trust::marks};

/// More votes than an image's real disk can have cast beyond it.
const LEAP: u64 = 1 << 40;

pub(crate) fn is_contested(core: &Core) -> bool {
    !core.image.resumptions.contested().is_empty()
}

/// To be called before a rejoin rests on a comparison of five.
pub(crate) fn note_comparison<'a>(core: &mut Core, pages: impl Iterator<Item = (u8, &'a Page)>) {
    let own = (core.index, core.is_lost(), marks::vouching(core), marks::newest_held(core));
    let stores = pages.map(|(peer, page)| (peer, page.blank, page.vouching, page.held)).chain([own]);
    let stores = Vec::from_iter(stores);
    // Marks may have let in the other holders' images, and a store without one is then as old as they.
    let is_sure =
        |is_lost: bool, vouching| !is_lost && matches!(vouching, Vouching::Operator | Vouching::Memory);
    let has_word =
        stores.iter().filter(|(_, is_lost, vouching, _)| is_sure(*is_lost, *vouching)).count() >= MAJORITY;
    let vector = core.vector();
    change(core, |all| {
        for (slot, is_lost, vouching, held) in stores {
            let life = vector.of(slot);
            if is_lost {
                all.note_lost(slot, life);
            } else if vouching != Vouching::Memory {
                let is_passed_over = has_word && vouching == Vouching::Nothing;
                all.note_whole(slot, held, LastVote { life, count: 0 }, is_passed_over);
            }
        }
    });
}

/// An exact store keeps its life, so its count leaps instead.
pub(crate) fn note_exact_store(core: &mut Core) {
    let (me, held, meta) = (core.index, marks::newest_held(core), core.image.meta);
    let next = LastVote { life: meta.admitted, count: meta.last_vote.count.saturating_add(LEAP) };
    core.commit(Change::Meta(Meta { last_vote: next, ..meta }));
    change(core, |all| all.note_whole(me, held, next, false));
}

/// All the copies of one flush count as one vote. A full disk keeps its reserve.
pub(crate) fn count_copies(core: &mut Core) {
    if std::mem::take(&mut core.has_uncounted_copy) && !core.disk.is_full {
        count_one(core);
    }
}

/// To be called before each vote.
pub(crate) fn begin_counting(core: &mut Core) {
    if core.image.meta.last_vote == LastVote::default() {
        count_one(core);
    }
}

fn count_one(core: &mut Core) {
    let meta = core.image.meta;
    let last_vote = LastVote { life: meta.admitted, count: meta.last_vote.count + 1 };
    core.commit(Change::Meta(Meta { last_vote, ..meta }));
}

fn change(core: &mut Core, edit: impl FnOnce(&mut Resumptions)) -> bool {
    let mut all = core.image.resumptions.clone();
    edit(&mut all);
    let is_new = all != core.image.resumptions;
    if is_new {
        core.commit(Change::Resumptions(Box::new(all)));
    }
    is_new
}

impl Replica {
    pub(crate) fn hear_of_resumptions(&mut self, theirs: &Resumptions) {
        let (me, vote) = (self.core.index, self.core.image.meta.last_vote);
        let marked = self.core.marks.last_vote();
        self.change_resumptions(|all| {
            all.merge(theirs);
            all.judge(me, vote);
            all.judge(me, marked);
        });
    }

    /// To be called before anything is taken from that peer's store, and before the slot's own mark is replaced.
    pub(crate) fn hear_of_last_vote(&mut self, peer: u8, vote: LastVote) {
        if self.core.image.resumptions.is_news(peer, vote) {
            self.change_resumptions(|all| all.judge(peer, vote));
        }
    }

    /// The word covers the image that has served in this store's place, so that needs no `replace` besides.
    pub(crate) fn dismiss_contest(&mut self) {
        let is_own = self.core.image.resumptions.contested().contains(self.core.index) && self.core.is_lost();
        self.change_resumptions(Resumptions::dismiss);
        self.core.trusted.change_doubt(|doubt| doubt.is_replaced |= is_own);
    }

    fn change_resumptions(&mut self, edit: impl FnOnce(&mut Resumptions)) {
        let was_contested = is_contested(&self.core);
        if change(&mut self.core, edit) && is_contested(&self.core) != was_contested && self.unborn.is_none()
        {
            self.herald.hurry();
            self.doubt(false);
        }
    }
}
