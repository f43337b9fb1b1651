//! Any bytes, read as a cluster file, a pool's layout, a stored roster, a certificate and a name.

#![no_main]

use quorumwatch_fuzz::file_with;
use wire::{ClusterFile, HostPort, Identity, NodeName, ROSTER_FILE};

libfuzzer_sys::fuzz_target!(|data: &[u8]| {
    _ = Identity::of(data);
    let path = file_with(ROSTER_FILE, data);
    wire::stored_roster(path.parent().unwrap());
    if let Ok(file) = ClusterFile::load(&path) {
        file.to_toml().unwrap();
    }
    if let Ok(layout) = pool::Layout::load(&path) {
        _ = (layout.cluster_file(), layout.silent_after());
        for (host, cell) in
            layout.hosts.iter().flat_map(|host| layout.cells.iter().map(move |cell| (host, cell)))
        {
            assert_ne!(host.address_of(cell, 4), host.metrics_of(cell, 4));
        }
    }
    if let Ok(text) = str::from_utf8(data) {
        _ = (text.parse::<pool::Name>(), text.parse::<HostPort>(), text.parse::<quorum::Birth>());
        assert!(text.parse::<NodeName>().ok().is_none_or(|name| name.as_str() == text));
    }
});
