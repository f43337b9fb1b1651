//! Opening: load the checkpoint, replay the log, and see what the witness proves.

use std::{fmt::Display, sync::Arc};

use borsh::BorshDeserialize;
use quorum::{Change, Condition, Image};

use crate::{
    Error, HistoryReader, Owner, Result, Sizes, Store, Upkeep,
    checkpoint::{self, Dirty},
    frame::HEADER_LEN,
    identity::{self, Salt},
    inspection::{Inspection, Pending},
    log::{Log, Position},
    medium::{Disk, Table, TableKind, WitnessMemory},
    parallel,
    store::{Backlog, CHANGE, OPENED},
    witness::{Testimony, Witness},
};

pub struct Opened {
    pub store: Store,
    pub image: Image,
    pub condition: Condition,
    /// What was wrong with the data, if it had to be set aside.
    pub damage: Option<String>,
}

struct Recovered {
    image: Image,
    checkpoint: Position,
    log: Log,
    backlog: Backlog,
    records: Arc<dyn Table>,
    inspection: Arc<Inspection>,
    passes_witness: bool,
    last_frame: u64,
}

pub(crate) fn open(
    disk: Arc<dyn Disk>,
    memory: Box<dyn WitnessMemory>,
    owner: Owner,
    sizes: Sizes,
    random: [u8; 32],
) -> Result<Opened> {
    disk.hurry(true);
    let mut witness = Witness::new(memory);
    let testimony = witness.read()?;
    let existing = disk.read_identity()?.map(|bytes| {
        let salt = identity::check(&bytes, owner)?;
        let recovered = recover(&disk, salt, sizes, testimony)?;
        // Before any new record, which an earlier release would take for damage.
        let current = identity::encode(owner, salt);
        if bytes != current {
            disk.write_identity(&current)?;
        }
        // With a witness the replica may vote at once, so nothing can be left for later.
        if testimony.is_some() {
            recovered.inspection.finish()?;
        }
        Ok(recovered)
    });
    let (recovered, damage) = match existing {
        Some(Ok(recovered)) => (recovered, None),
        Some(Err(Error::Damaged(what))) => {
            tracing::error!("the store is damaged, and will be rebuilt from the other replicas: {what}");
            (create(&disk, owner, sizes, random)?, Some(what))
        }
        Some(Err(refusal)) => return Err(refusal),
        None => (create(&disk, owner, sizes, random)?, None),
    };
    let Recovered { image, checkpoint, log, backlog, records, inspection, passes_witness, last_frame } =
        recovered;

    let incarnation = image.meta.vector.of(owner.replica);
    let proven =
        passes_witness && image.meta.trusted && testimony.is_some_and(|t| t.incarnation == incarnation);
    // The witness of another incarnation may be that of another store, even of another birth.
    let is_known_old = testimony.is_some_and(|t| t.incarnation == incarnation && t.link.number > last_frame);
    let condition = match proven {
        true => Condition::Witnessed,
        false if is_known_old || image == Image::default() => Condition::Blank,
        false => Condition::Unproven,
    };
    if !proven {
        witness.remove()?;
    }
    let history = backlog.history.clone();
    let upkeep = Upkeep::new(disk, (&log, checkpoint), records, inspection, history, sizes.checkpoint_bytes);
    let trust = (owner.replica, proven.then_some(incarnation));
    let store = Store::start(log, witness, backlog, upkeep, trust, sizes, random)?;
    Ok(Opened { store, image, condition, damage })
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
    let created = recover(disk, salt, sizes, None)?;
    created.inspection.finish()?;
    Ok(created)
}

fn recover(
    disk: &Arc<dyn Disk>,
    salt: Salt,
    sizes: Sizes,
    testimony: Option<Testimony>,
) -> Result<Recovered> {
    let records = disk.open_table(TableKind::Records)?;
    let (position, meta) = checkpoint::head(&*records)?;
    let (mut chain, mut frames, mut log_bytes) = (vec![position.link], Vec::new(), 0);
    let unreadable = |number, cause: &dyn Display| Error::Unreadable(format!("log frame {number}: {cause}"));
    let read_log = || {
        Log::recover(disk.clone(), salt, sizes.segment_bytes, position, |link, payload| {
            chain.push(link);
            log_bytes += (HEADER_LEN + payload.len()) as u64;
            frames.push((link.number, changes_in(payload).map_err(|cause| unreadable(link.number, &cause))?));
            Ok(())
        })
    };
    let load = || checkpoint::load(&*records, meta, disk.threads());
    let (mut image, log) = parallel::join(disk.threads(), load, read_log)?;

    let inspection = Arc::new(Inspection::default());
    let history = HistoryReader::new(inspection.clone());
    let mut backlog =
        Backlog { meta: image.meta, dirty: Dirty::default(), has_every_record: false, log_bytes, history };
    for (number, changes) in frames {
        for change in changes {
            backlog.add(image.replay(change).map_err(|cause| unreadable(number, &cause))?);
        }
    }
    let passes_witness = testimony.is_some_and(|testimony| chain.contains(&testimony.link));
    let last_frame = chain[chain.len() - 1].number;
    inspection.begin(Pending::new(disk.clone(), salt, &log, chain)?);
    Ok(Recovered {
        image,
        checkpoint: position,
        log,
        backlog,
        records,
        inspection,
        passes_witness,
        last_frame,
    })
}

fn changes_in(mut payload: &[u8]) -> std::io::Result<Vec<Change>> {
    let mut changes = Vec::new();
    while let Some(&kind) = payload.split_off_first() {
        match kind {
            OPENED => _ = <[u8; 32]>::deserialize(&mut payload)?,
            CHANGE => changes.push(Change::deserialize(&mut payload)?),
            other => return Err(std::io::Error::other(format!("unknown kind of record {other}"))),
        }
    }
    Ok(changes)
}
