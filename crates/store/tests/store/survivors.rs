//! Reading the stores of a lost cluster, which may be the last copies.

use std::{collections::BTreeMap, fs, path::PathBuf};

use channel::NodeId;
use quorumwatch_store::{Export, Survivor};

use crate::{
    files::{Folders, files_in},
    scrub::largest_in,
};

#[test]
fn no_reader_changes_records_whose_index_it_cannot_read() {
    let readers: [fn(&Folders); 3] = [
        |it| {
            assert!(
                Survivor::read(&it.config.data, it.config.owner.cluster).is_ok_and(|it| it.damage.is_some())
            )
        },
        |it| {
            assert!(
                Survivor::read_without_history(&it.config.data, it.config.owner.cluster)
                    .is_ok_and(|it| it.damage.is_some())
            )
        },
        |it| {
            let target = it.config.data.with_file_name("exported");
            let mut export = Export::begin(&target, it.config.owner.cluster, NodeId::FIRST).unwrap();
            assert!(export.add(&it.config.data).unwrap().is_some());
        },
    ];
    for read in readers {
        let (folders, store, model) = Folders::filled(30);
        drop(store);
        let records = folders.config.data.join("records");
        let contents = || -> BTreeMap<PathBuf, _> {
            files_in(&records).into_iter().map(|file| (file.clone(), fs::read(file).unwrap())).collect()
        };
        let file = largest_in(&records.join("tables"));
        let sound = fs::read(&file).unwrap();
        fs::write(&file, [&sound[..sound.len() - 64], &[0; 64]].concat()).unwrap();

        let before = contents();
        read(&folders);
        assert!(contents() == before, "it has changed the records");
        fs::write(&file, sound).unwrap();
        let survivor = Survivor::read(&folders.config.data, folders.config.owner.cluster).unwrap();
        assert_eq!((survivor.damage, survivor.image.channels), (None, model.image.channels));
    }
}
