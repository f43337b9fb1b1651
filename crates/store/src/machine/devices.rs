//! The disks beneath a file system, as sysfs shows them.

use std::{collections::BTreeSet, fs, path::Path};

use rustix::fs::{major, minor};

/// Of virtio, of NVMe and MMC, and of SCSI and SATA.
const SERIAL_FILES: [&str; 3] = ["serial", "device/serial", "device/vpd_pg80"];

/// Empty for a file system that names no block device, and for disks that show no serial number.
pub(super) fn serial_numbers(device: u64) -> BTreeSet<Vec<u8>> {
    beneath(Path::new(&format!("/sys/dev/block/{}:{}", major(device), minor(device))))
}

pub(super) fn overlap(one: u64, other: u64) -> bool {
    one == other || !serial_numbers(one).is_disjoint(&serial_numbers(other))
}

fn beneath(device: &Path) -> BTreeSet<Vec<u8>> {
    let disk = device.join(if device.join("partition").exists() { ".." } else { "." });
    let read = |name| fs::read(disk.join(name)).ok().filter(|serial| !serial.trim_ascii().is_empty());
    let members = fs::read_dir(disk.join("slaves")).into_iter().flatten().flatten();
    members
        .flat_map(|member| beneath(&member.path()))
        .chain(SERIAL_FILES.into_iter().find_map(read))
        .collect()
}

#[cfg(test)]
mod tests {
    use std::os::unix::fs::symlink;

    use super::*;

    #[test]
    fn a_volume_has_the_serial_numbers_of_the_disks_that_its_partitions_lie_on() {
        let root = tempfile::tempdir().unwrap();
        let at = |path: &str| root.path().join(path);
        for folder in ["vda/vda2", "nvme0n1/device", "loop0", "dm-0/slaves"] {
            fs::create_dir_all(at(folder)).unwrap();
        }
        for (file, text) in [("vda/serial", "A"), ("vda/vda2/partition", "2"), ("nvme0n1/device/serial", "B")]
        {
            fs::write(at(file), text).unwrap();
        }
        symlink(at("vda/vda2"), at("dm-0/slaves/vda2")).unwrap();
        symlink(at("nvme0n1"), at("dm-0/slaves/nvme0n1")).unwrap();
        assert_eq!(beneath(&at("dm-0")), BTreeSet::from([b"A".to_vec(), b"B".to_vec()]));
        assert!(beneath(&at("loop0")).is_empty());
    }
}
