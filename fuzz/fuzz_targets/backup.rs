//! Any file, read as a channel backup: as it is, and with a right checksum after each line.

#![no_main]

use client::Backup;
use quorumwatch_fuzz::file_with;

libfuzzer_sys::fuzz_target!(|data: &[u8]| {
    _ = Backup::load(&file_with("backup", data));

    let with_sum = |line: &str| format!("{line} {:016x}\n", xxhash_rust::xxh3::xxh3_64(line.as_bytes()));
    let text: String = String::from_utf8_lossy(data).lines().map(with_sum).collect();
    if let Ok(whole) = Backup::load(&file_with("backup", text.as_bytes())) {
        let damaged = Backup::load(&file_with("backup", format!("damage\n{text}").as_bytes())).unwrap();
        assert_eq!(damaged.damaged_lines[0], 1);
        assert_eq!(Backup { damaged_lines: whole.damaged_lines.clone(), ..damaged }, whole);
    }
});
