//! Seeded lives of a store on a fake machine, each ended by a fault.

use std::{collections::BTreeMap, sync::Arc};

use quorum::{Change, Channel, Condition, Image, Meta, Record};
use quorumwatch_store::{
    Chore, Opened, Result, Store,
    sim::{Failure, Machine, Snapshot},
};
use rand::{Rng, SeedableRng, seq::IndexedRandom};
use rand_chacha::ChaCha8Rng;

use crate::{
    bad_blocks::is_whole_elsewhere,
    model::{Model, lost, mend},
    traffic,
};

struct World {
    rng: ChaCha8Rng,
    machine: Machine,
    /// What the store held after each flush, including failed ones. All that any disk may come back with.
    past: Vec<Model>,
    /// What the replica has answered for.
    answered: Model,
    /// What a flush that failed was writing.
    in_doubt: Option<Model>,
    /// The last two, of a disk that an empty one has replaced. It is current until that one answers for something.
    replaced: Vec<Model>,
    snapshot: Option<Snapshot>,
    /// The witness is in place and the disk has not been tampered with.
    provable: bool,
    tampered: bool,
    rebooted: bool,
    /// A gap stays listed until a checkpoint, and old copies of the disk may bring it back.
    history_was_hit: bool,
    lives: u32,
}

impl World {
    fn arm_failure(&mut self, within: u32) {
        let failure = *[Failure::Crash, Failure::FlushError].choose(&mut self.rng).unwrap();
        self.machine.fail_after(self.rng.random_range(0..within), failure);
    }

    fn reopen(&mut self) -> Opened {
        self.machine.disarm();
        self.machine.set_full(false);
        // Recovery itself is interrupted too.
        while self.rng.random_bool(0.3) {
            self.arm_failure(8);
            self.machine.fail_reads(self.rng.random_range(0..40), self.rng.random_range(0..2));
            let outcome = self.machine.open();
            self.machine.disarm();
            self.machine.fail_reads(0, 0);
            match outcome {
                Ok(opened) => return opened,
                Err(_) if self.rng.random_bool(0.3) => self.power_loss(),
                Err(_) => {}
            }
        }
        self.machine.open().unwrap()
    }

    fn power_loss(&mut self) {
        self.machine.power_loss();
        (self.provable, self.rebooted) = (false, true);
    }

    /// Returns the model that the store turned out to hold.
    fn judge(&mut self, opened: &mut Opened) -> Model {
        let current = self.in_doubt.iter().chain([&self.answered]).find(|model| model.image == opened.image);
        let witnessed = opened.condition == Condition::Witnessed;
        let has_returned = self.replaced.iter().any(|model| model.image == opened.image);
        assert!(current.is_some() || has_returned || !witnessed, "an old disk passed for a current one");
        assert!(current.is_some() || self.tampered, "flushed writes were lost");
        assert!(opened.damage.is_none() || self.tampered, "a crash passed for damage: {:?}", opened.damage);
        assert!(witnessed || !self.provable, "a mere crash lost the proof");
        assert!(!(witnessed && self.rebooted));
        let is_lost =
            opened.image.meta.blank || matches!(opened.condition, Condition::Blank | Condition::Unwitnessed);
        assert!(is_lost || self.machine.has_witness() == witnessed);
        let has_logged_its_loss = opened.image.meta.blank
            && (!self.answered.image.meta.blank || self.past.iter().all(|model| model.image != opened.image));
        if current.is_none()
            && (opened.damage.is_some() && opened.image != Image::default() || has_logged_its_loss)
        {
            return self.judge_remains(opened);
        }
        let model = current.or_else(|| self.past.iter().find(|model| model.image == opened.image));
        let model = model.expect("the store holds an image that it never had").clone();
        self.history_was_hit |= self.tampered;
        assert!(mend(&mut opened.store, &model) == 0 || self.history_was_hit, "rows were lost to a crash");
        model.assert_history(&opened.store.history());
        self.go_on_from(model.clone(), opened.condition);
        (self.provable, self.tampered, self.rebooted) = (witnessed, false, false);
        model
    }

    fn go_on_from(&mut self, model: Model, condition: Condition) {
        let is_empty = model.image == Image::default() && condition == Condition::Blank;
        let last = [Some(std::mem::replace(&mut self.answered, model)), self.in_doubt.take()];
        if !is_empty {
            self.replaced.clear();
        } else if self.replaced.is_empty() {
            self.replaced.extend(last.into_iter().flatten());
        }
    }

    /// A store that is lost may hold less than it ever did, but no record that it never had. Its peers would fill
    /// it again, for which an empty disk stands in.
    fn judge_remains(&mut self, opened: &mut Opened) -> Model {
        let was_once =
            |record: &Record| self.past.iter().any(|model| model.image.records().any(|had| had == *record));
        assert!(
            opened.image.records().all(|record| was_once(&record)),
            "the store holds a record that it never had"
        );
        let meta = Meta { extent: Default::default(), ..opened.image.meta };
        assert!(self.past.iter().any(|model| lost(&model.image).meta == meta));
        if opened.image.damage.is_some() {
            assert!(self.past.iter().any(|model| is_whole_elsewhere(&opened.image, &model.image)));
        }
        let rows_of = |record: &Arc<Channel>| {
            let model = self.past.iter().rfind(|model| model.image.channels.get(&record.id) == Some(record));
            (record.id, model.and_then(|model| model.rows.get(&record.id).cloned()).unwrap_or_default())
        };
        let remains = Model {
            image: opened.image.clone(),
            rows: opened.image.channels.values().map(rows_of).collect(),
        };
        mend(&mut opened.store, &remains);
        self.machine.wipe();
        *opened = Opened { damage: opened.damage.take(), ..self.machine.open().unwrap() };
        self.go_on_from(Model::default(), opened.condition);
        (self.provable, self.tampered, self.rebooted, self.history_was_hit) = (false, false, false, true);
        Model::default()
    }

    fn flush(&mut self, store: &mut Store, model: &Model, trusted: bool) -> Result<()> {
        self.past.push(model.clone());
        self.in_doubt = Some(model.clone());
        self.provable &= trusted;
        store.flush()?;
        self.replaced.clear();
        (self.answered, self.in_doubt, self.provable) = (model.clone(), None, trusted);
        assert_eq!(self.machine.has_witness(), trusted);
        Ok(())
    }

    /// A lost store stays so until it is trusted.
    fn meta(&self, model: &Model, trusted: bool) -> Change {
        let Change::Meta(meta) = traffic::admitted(self.lives, trusted) else { unreachable!() };
        let was_lost = model.image.meta.blank || self.answered.image.meta.blank;
        Change::Meta(Meta { blank: was_lost && !trusted, ..meta })
    }

    fn work(&mut self, store: &mut Store, model: &mut Model, mut trusted: bool) -> Result<()> {
        if !trusted {
            self.lives += 1;
            store.append([model.apply(self.meta(model, false))])?;
        }
        let diligence = self.rng.random_range(0.0..0.6);
        for _ in 0..self.rng.random_range(0..25) {
            if self.rng.random_bool(if trusted { 0.02 } else { 0.3 }) {
                trusted = !trusted;
                store.append([model.apply(self.meta(model, trusted))])?;
            }
            store.append(model.random_writes(&mut self.rng))?;
            if self.rng.random_bool(0.7) {
                self.flush(store, model, trusted)?;
            }
            for chore in Chore::ALL {
                if self.rng.random_bool(diligence) {
                    store.upkeep().run(chore)?;
                }
            }
            if self.rng.random_bool(0.05) {
                self.snapshot = Some(self.machine.snapshot());
                model.assert_history(&store.history());
            }
        }
        Ok(())
    }

    fn live_once(&mut self) -> (Condition, bool) {
        let mut opened = self.reopen();
        let mut model = self.judge(&mut opened);
        if opened.condition == Condition::Blank && model.image != Image::default() {
            // Its first flush has said that it is lost.
            self.answered.image = lost(&model.image);
            self.past.push(self.answered.clone());
        }
        match self.rng.random_range(0..10) {
            0 => self.machine.set_full(true),
            1..7 => self.arm_failure(30),
            _ => {}
        }
        if let Err(error) = self.work(&mut opened.store, &mut model, opened.condition == Condition::Witnessed)
        {
            self.machine.disarm();
            self.machine.set_full(false);
            match error.is_no_room() {
                true => self.flush(&mut opened.store, &model, model.image.meta.trusted).unwrap(),
                false => assert!(opened.store.flush().is_err(), "a store that failed went on"),
            }
        }
        drop(opened.store);

        let fault = self.rng.random_range(0..20);
        match (fault, &self.snapshot) {
            (0, _) => self.machine.wipe(),
            (1..3, _) => self.machine.corrupt(),
            (3..5, Some(snapshot)) => self.machine.restore_image(snapshot),
            (5..11, _) => self.power_loss(),
            _ => {}
        }
        self.tampered = fault < 5;
        self.provable &= !self.tampered;
        (opened.condition, opened.damage.is_some())
    }
}

/// `STORE_SEEDS` asks for a longer run.
#[test]
fn no_fault_loses_an_answered_write_or_passes_an_old_disk() {
    let seeds = std::env::var("STORE_SEEDS").map_or(1500, |seeds| seeds.parse().unwrap());
    let mut outcomes = BTreeMap::new();
    for seed in 0..seeds {
        let mut world = World {
            rng: ChaCha8Rng::seed_from_u64(!seed),
            machine: Machine::new(seed, (seed % 5) as u8),
            past: vec![Model::default()],
            answered: Model::default(),
            in_doubt: None,
            replaced: Vec::new(),
            snapshot: None,
            provable: false,
            tampered: false,
            rebooted: false,
            history_was_hit: false,
            lives: 0,
        };
        let _named = NameOnPanic(seed);
        for _ in 0..10 {
            *outcomes.entry(format!("{:?}", world.live_once())).or_insert(0) += 1;
        }
    }
    println!("{outcomes:?}");
    assert_eq!(outcomes.len(), 5, "witnessed, unproven, unwitnessed, empty and damaged should all occur");
}

struct NameOnPanic(u64);

impl Drop for NameOnPanic {
    fn drop(&mut self) {
        if std::thread::panicking() {
            eprintln!("seed {}", self.0);
        }
    }
}
