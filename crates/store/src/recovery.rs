//! Opening: load the checkpoint, replay the log, and see what the witnesses prove.
//!
//! Every check that could show the store to be damaged or old is made here, before it vouches for anything.

use std::sync::Arc;

use quorum::{Change, Condition, Damage, Extent, Image, Meta, RecordId, Setback};

use crate::{
    Error, HistoryReader, Owner, Result, Sizes, Store, Upkeep,
    backlog::Backlog,
    checkpoint::{self, Checkpoint, Loaded, Tables},
    durable_witness::{Anchor, DurableWitness, Found, UnreachedWitness, Verdict},
    error::damaged,
    frame::{HEADER_LEN, Link},
    frame_copy::FrameCopy,
    identity::{self, Salt},
    log::{Log, Position, write_frame},
    medium::{Disk, Patience, Table, TableKind, WitnessFolder, WitnessMemory},
    parallel,
    replay::replay,
    stored_history::StoredHistory,
    trail::{Frame, Trail},
    values::Values,
    witness::{Testimony, Witness, name_of},
    witnesses::{AfterReboot, Naming, Standing, Witnesses},
};

pub struct Opened {
    pub store: Store,
    pub image: Image,
    /// A store that is [`Condition::Blank`] and holds something logs that it is lost in its first flush.
    pub condition: Condition,
    /// A witness has shown that the store is an old copy.
    pub is_exposed: bool,
    /// The log lacked its last frame, and has it from the durable witness.
    pub took_copy: bool,
    pub unreached_witness: Option<UnreachedWitness>,
    /// What was wrong with the data, if some of it is lost.
    pub damage: Option<String>,
}

struct Recovered {
    salt: Salt,
    image: Image,
    checkpoint: Position,
    anchor: Anchor,
    trail: Trail,
    backlog: Backlog,
    records: Arc<dyn Table>,
    history: Arc<StoredHistory>,
    damage: Option<String>,
    /// The records that the damage may have reached, if it has spared the log and the checkpoint's head.
    damaged_ranges: Option<Vec<(RecordId, RecordId)>>,
}

/// The store has its first flush still to make.
pub(crate) fn open(
    disk: Arc<dyn Disk>,
    (memory, folder, after_reboot): (Box<dyn WitnessMemory>, Box<dyn WitnessFolder>, AfterReboot),
    owner: Owner,
    sizes: Sizes,
    random: [u8; 32],
) -> Result<Opened> {
    disk.hurry(true);
    let (mut memory, folder) = (Witness::new(memory), Arc::<dyn WitnessFolder>::from(folder));
    let testimony = memory.read()?;
    let existing = disk.read_identity()?.map(|bytes| {
        let salt = identity::check(&bytes, owner)?;
        if identity::may_hold_a_setback(&bytes) {
            refuse_an_open_setback(&*disk, &salt)?;
        }
        // Before anything else is written or moved, which an earlier release would take for damage.
        let current = identity::encode(owner, salt);
        if bytes != current {
            disk.write_identity(&current)?;
        }
        let durable = DurableWitness::new(folder.clone(), salt);
        let found = durable.look();
        let copy = durable.copy_in(&found);
        let mut recovered = recover(&disk, salt, testimony, copy.map(|copy| (copy, sizes)))?;
        if let Some(what) = recovered.damage.take() {
            let confined = confine(&recovered, (durable, &found), testimony, owner);
            recovered =
                Recovered { damage: Some(what), ..rescue(&disk, recovered, confined, sizes, random)? };
        }
        Ok((recovered, Some(found)))
    });
    let (recovered, found) = match existing {
        Some(Ok(existing)) => existing,
        Some(Err(Error::Damaged(what))) => {
            (Recovered { damage: Some(what), ..create(&disk, owner, sizes, random)? }, None)
        }
        Some(Err(refusal)) => return Err(refusal),
        None => (create(&disk, owner, sizes, random)?, None),
    };
    let Recovered { salt, mut image, checkpoint, anchor, trail, backlog, records, history, damage, .. } =
        recovered;

    let (name, meta) = (name_of(&salt), image.meta);
    let (mut durable, incarnation) = (DurableWitness::new(folder, salt), meta.vector.of(owner.replica));
    let (found, took_copy) = (found.unwrap_or_else(|| durable.look()), trail.extension.is_some());
    let verdict = durable.judge(&found, &trail.chain, anchor, meta.admitted);
    let unreached_witness = (verdict == Verdict::Unreachable).then(|| durable.unreached());
    let is_exposed = verdict == Verdict::Exposed
        || testimony.is_some_and(|t| t.shows_old(&salt, incarnation, trail.end.link));
    let passes_witness =
        testimony.is_some_and(|t| t.vouches_for(&trail.chain) && t.incarnation == incarnation);
    let may_outlast_reboot = after_reboot == AfterReboot::Trust && meta.trusted && testimony.is_none();
    let is_empty = image == Image::default();
    let condition = match verdict {
        _ if is_exposed => Condition::Blank,
        _ if passes_witness
            && meta.trusted
            && (verdict == Verdict::Whole || durable.may_begin_anew(anchor)) =>
        {
            Condition::Witnessed
        }
        // A rejoin would cost it its proof, and need that device just the same.
        Verdict::Unreachable if passes_witness && meta.trusted => {
            durable.judge_later(&trail.chain, anchor, meta.admitted);
            Condition::Witnessed
        }
        _ if (damage.is_some() && image.damage.is_none()) || is_empty => Condition::Blank,
        Verdict::Whole if may_outlast_reboot && durable.is_exact() => Condition::Exact,
        Verdict::Whole => Condition::Unproven,
        _ if meta.blank => Condition::Blank,
        _ => Condition::Unwitnessed,
    };
    image.tokens = durable.tokens;
    let standing = match condition {
        Condition::Witnessed => Standing::Admitted,
        Condition::Blank if meta.birth.is_none() && verdict == Verdict::Unwitnessed => Standing::New,
        _ => Standing::Waiting,
    };
    // A store that is not lost takes a new incarnation at once.
    if condition == Condition::Unproven && !meta.blank {
        memory.spend()?;
    }
    let log = Log::resume(disk.clone(), salt, sizes.segment_bytes, trail);
    let upkeep = Upkeep::new(disk, (&log, checkpoint), records, history, backlog.history.clone(), sizes);
    if damage.is_some() {
        upkeep.health.found_damage();
    }
    let trusted_in = (standing == Standing::Admitted).then_some(incarnation);
    let naming = if condition == Condition::Unwitnessed { Naming::OnceTrusted } else { Naming::AtOnce };
    let witnesses = Witnesses {
        memory,
        durable,
        name,
        anchor,
        standing,
        trusted_in,
        naming,
        after_reboot,
        declared: None,
    };
    let mut store = Store::new(log, witnesses, backlog, upkeep, owner.replica, sizes);
    // Or frames that say nothing could carry the log past the witness that exposed it.
    let first_meta = (condition == Condition::Blank && !is_empty).then(|| meta.lost());
    store.start(random, first_meta)?;
    Ok(Opened { store, image, condition, is_exposed, took_copy, unreached_witness, damage })
}

/// Only the release that opened it can end it, so this writes nothing.
fn refuse_an_open_setback(disk: &dyn Disk, salt: &Salt) -> Result<()> {
    let (position, meta, ..) =
        match disk.open_table(TableKind::Records).and_then(|table| checkpoint::head(&*table)) {
            // Such a store is lost, whatever it holds.
            Err(Error::Damaged(_)) => return Ok(()),
            head => head?,
        };
    let frames = Trail::follow(disk, salt, position, |_| true)?.frames;
    let changes = frames.iter().flat_map(Frame::changes);
    let last = changes.fold(meta, |last, change| if let Change::Meta(meta) = change { *meta } else { last });
    if last.setback == Setback::Open { Err(Error::OpenSetback) } else { Ok(()) }
}

/// The identity comes last, so a folder that has one has everything else.
fn create(disk: &Arc<dyn Disk>, owner: Owner, sizes: Sizes, random: [u8; 32]) -> Result<Recovered> {
    let salt = blake3::derive_key("quorumwatch store salt", &random);
    // Or each try on a full disk would set aside what the last one had begun.
    disk.check_room(2 * sizes.segment_bytes)?;
    disk.set_aside()?;
    disk.create_segment(0, sizes.segment_bytes)?;
    checkpoint::create(&**disk)?;
    disk.write_identity(&identity::encode(owner, salt))?;
    recover_whole(disk, salt)
}

/// All that a damaged store has lost, with the witness that shows it to be whole otherwise.
fn confine(
    recovered: &Recovered,
    (mut witness, found): (DurableWitness, &Found),
    testimony: Option<Testimony>,
    owner: Owner,
) -> Option<(Damage, Anchor)> {
    let Recovered { salt, image: Image { meta, damage, .. }, anchor, trail, .. } = recovered;
    let earlier = if meta.blank { damage.clone()? } else { Damage::default() };
    let damage = earlier.with(recovered.damaged_ranges.clone()?)?;
    if testimony.is_some_and(|memory| memory.shows_old(salt, meta.vector.of(owner.replica), trail.end.link)) {
        return None;
    }
    let is_whole = witness.judge(found, &trail.chain, *anchor, meta.admitted) == Verdict::Whole;
    Some((damage, witness.anchor().filter(|_| is_whole)?))
}

/// Keeps all that a damaged store could read, as the checkpoint of a store that is lost. If the damage is confined to
/// some records, it keeps its log and its durable witness too.
fn rescue(
    disk: &Arc<dyn Disk>,
    found: Recovered,
    confined: Option<(Damage, Anchor)>,
    sizes: Sizes,
    random: [u8; 32],
) -> Result<Recovered> {
    let Recovered { salt, image, mut trail, backlog, records, history, .. } = found;
    let new_log = Position { link: Link::far_beyond(trail.end.link, random), segment: 0, offset: 0 };
    let (position, extent, anchor, damage) = match confined {
        Some((damage, anchor)) => {
            let write = |_, (frame, end): (Vec<u8>, _)| write_frame(&**disk, &frame, end).map(|()| end);
            (trail.take_unflushed().try_fold(trail.end, write)?, Extent::DamagedRecords, anchor, Some(damage))
        }
        None => (new_log, Extent::EveryRecord, Anchor::default(), None),
    };
    let checkpoint = Checkpoint {
        position,
        meta: Meta { extent, ..image.meta.lost() },
        added_nodes: image.added_nodes.clone(),
        resumptions: image.resumptions.clone(),
        anchor,
        damage,
        dirty: image.records().map(|record| (record.id(), record)).chain(backlog.dirty.clone()).collect(),
        history: backlog.history.freeze(),
        has_every_record: true,
        log_damage_found: 0,
    };
    Tables { records: &*records, history: &history, values: &backlog.history.values }.commit(&checkpoint)?;
    drop((checkpoint, image, backlog, records, history));

    if extent == Extent::DamagedRecords {
        return recover_whole(disk, salt);
    }
    // Only now, since the state of these files may be all that shows the damage.
    for segment in 0..disk.segment_count()?.max(1) {
        // A bad sector where the new log ends would pass for more damage.
        let needed = if segment == new_log.segment { sizes.segment_bytes as usize } else { HEADER_LEN };
        let start = disk.read_segment(segment, 0..needed, Patience::Brief)?;
        if start.bytes.is_empty() || !start.unreadable.is_empty() {
            disk.create_segment(segment, sizes.segment_bytes)?;
        }
    }
    recover_whole(disk, salt)
}

fn recover_whole(disk: &Arc<dyn Disk>, salt: Salt) -> Result<Recovered> {
    let mut recovered = recover(disk, salt, None, None)?;
    recovered.damage.take().map_or(Ok(recovered), damaged)
}

/// Adds nothing to the log. Also says what was damaged.
pub(crate) fn read(disk: &Arc<dyn Disk>, salt: Salt) -> Result<(Image, HistoryReader, Option<String>)> {
    let Recovered { image, backlog, damage, .. } = recover(disk, salt, None, None)?;
    Ok((image, backlog.history, damage))
}

/// The same with no history, which opening may rearrange.
pub(crate) fn read_records(disk: &Arc<dyn Disk>, salt: Salt) -> Result<(Image, Values, Option<String>)> {
    let follow = |start| Trail::follow(&**disk, &salt, start, |_: &Trail| false);
    let ((Loaded { mut image, in_doubt, values, .. }, trail), damage) =
        read_checkpoint_and_log(&**disk, &*disk.open_table(TableKind::Records)?, follow)?;
    let values = Values::open(disk.clone(), values)?;
    replay(&mut image, &in_doubt, trail.frames, &mut |write| {
        write.value.into_iter().for_each(|it| values.add(it))
    })?;
    Ok((image, values, damage.or(trail.damage)))
}

/// Also says what was damaged in the checkpoint.
fn read_checkpoint_and_log(
    disk: &dyn Disk,
    records: &dyn Table,
    follow: impl Fn(Position) -> Result<Trail> + Sync,
) -> Result<((Loaded, Trail), Option<String>)> {
    let whole = checkpoint::head(records).and_then(|head| {
        parallel::join(
            disk.threads(),
            || checkpoint::load(records, head.clone(), disk.threads()),
            || follow(head.0),
        )
    });
    let Err(Error::Damaged(what)) = whole else { return Ok((whole?, None)) };
    let loaded = checkpoint::salvage(records)?;
    let trail = if loaded.head_is_newest { follow(loaded.position)? } else { Trail::at(loaded.position) };
    Ok(((loaded, trail), Some(what)))
}

/// Fails as damaged only if nothing can be kept.
fn recover(
    disk: &Arc<dyn Disk>,
    salt: Salt,
    testimony: Option<Testimony>,
    copy: Option<(FrameCopy, Sizes)>,
) -> Result<Recovered> {
    // A log that reaches the witness holds all that was answered for, whatever may lie beyond it.
    let is_witnessed = |trail: &Trail| testimony.is_some_and(|testimony| testimony.vouches_for(&trail.chain));
    let follow = |start| Trail::follow(&**disk, &salt, start, is_witnessed);
    let records = disk.open_table(TableKind::Records)?;
    let (table, ((loaded, mut trail), in_records)) = parallel::join(
        disk.threads(),
        || disk.open_table(TableKind::History),
        || read_checkpoint_and_log(&**disk, &*records, follow),
    )?;
    // The witness in memory knows whether that frame was answered for, and then shows the store to be old.
    let is_old = testimony.is_some_and(|memory| memory.is_past(&salt, trail.end.link));
    let has_sure_end = loaded.head_is_newest && trail.damage.is_none() && !trail.may_go_on;
    if let Some((copy, sizes)) = copy.filter(|_| has_sure_end && !is_old) {
        copy.complete(&mut trail, loaded.anchor, &salt, sizes.segment_bytes)?;
    }
    table.expect_generation(trail.named.history_generation);
    let (history, history_is_ahead) = StoredHistory::open(table, &trail.chain)?;
    let other_signs = [
        (trail.may_go_on && !is_witnessed(&trail), "a sector at the end of the log is unreadable"),
        (history_is_ahead, "the log has lost frames that the history table reflects"),
    ];
    let in_log = trail
        .damage
        .take()
        .or(other_signs.iter().find(|(holds, _)| *holds).map(|(_, what)| (*what).to_owned()));

    let Loaded { mut image, position, anchor, mut in_doubt, values, .. } = loaded;
    let damaged_ranges = in_doubt.ranges.take().filter(|_| in_log.is_none() && !trail.may_go_on);
    let damage = in_records.or(in_log);
    let anchor = trail.named.anchor_after(anchor);
    let pruned = image.channels.values().filter(|record| record.pruned);
    history.table.prune(&Vec::from_iter(pruned.map(|record| record.id)));
    let history = Arc::new(history);
    let reader = HistoryReader::new(history.clone(), Values::open(disk.clone(), values)?);
    let mut backlog = Backlog::new(&image, trail.bytes, reader);
    replay(&mut image, &in_doubt, std::mem::take(&mut trail.frames), &mut |write| backlog.add(write))?;
    Ok(Recovered {
        salt,
        image,
        checkpoint: position,
        anchor,
        trail,
        backlog,
        records,
        history,
        damage,
        damaged_ranges,
    })
}
