//! Files and folders that are not the store's.

use std::{
    collections::BTreeMap,
    fs,
    path::{Path, PathBuf},
};

use quorum::Condition;
use quorumwatch_store::{Chore, Error, open};

use crate::files::{Folders, files_in, work};

fn contents(folder: &Path) -> BTreeMap<PathBuf, Vec<u8>> {
    files_in(folder).into_iter().map(|file| (file.clone(), fs::read(file).unwrap())).collect()
}

#[test]
fn stray_files_and_folders_are_left_as_they_are_and_cost_nothing() {
    let (folders, store, mut model) = Folders::filled(30);
    drop(store);
    let names =
        ["SHA256SUMS", "@eaDir/index", "1.bak", "007", "20270106", "202701", "version", "v1.old", "blobs/1"];
    let mut strays = Vec::new();
    for folder in ["", "log", "records", "records/tables", "history", "history/tables"] {
        for stray in names.map(|name| folders.config.data.join(folder).join(name)) {
            fs::create_dir_all(stray.parent().unwrap()).unwrap();
            fs::write(&stray, "mine").unwrap();
            strays.push(stray);
        }
    }
    for _ in 0..2 {
        let mut opened = open(&folders.config).unwrap();
        assert_eq!((opened.condition, &opened.image), (Condition::Witnessed, &model.image));
        work(&mut opened.store, &mut model, 60);
        opened.store.upkeep().scrub(&mut |_| Ok(())).unwrap();
        assert_eq!(opened.store.upkeep().status().0.damage_found, 0);
        model.assert_history(&opened.store.history());
        strays.iter().for_each(|stray| assert_eq!(fs::read(stray).unwrap(), b"mine"));
    }
}

#[test]
fn a_store_whose_folder_is_swapped_flushes_nothing_more_and_touches_no_file_of_the_other() {
    let ((folders, mut store, mut model), (other, ..)) = (Folders::filled(5), Folders::filled(20));
    // Enough for a checkpoint and new segments to be due.
    store.append((0..100).flat_map(|id| model.update(id)).collect::<Vec<_>>()).unwrap();
    store.flush().unwrap();
    assert!(store.upkeep().is_due(Chore::Checkpoint));
    fs::rename(&folders.config.data, folders.config.data.with_extension("away")).unwrap();
    fs::rename(&other.config.data, &folders.config.data).unwrap();
    let before = contents(&folders.config.data);

    Chore::ALL.into_iter().for_each(|chore| _ = store.upkeep().run(chore));
    store.append(model.update(1)).unwrap();
    assert!(matches!(store.flush(), Err(Error::Replaced(_))));
    drop(store);
    assert!(contents(&folders.config.data) == before);
}
