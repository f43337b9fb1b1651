//! The disks beneath a file system, as sysfs shows them.

use std::{collections::BTreeSet, fs, path::Path};

use rustix::fs::{major, minor};

/// Of virtio, of NVMe and MMC, and of SCSI and SATA.
const SERIAL_FILES: [&str; 3] = ["serial", "device/serial", "device/vpd_pg80"];

/// Of an NVMe namespace, whose serial number is its controller's, and of SCSI.
const WWID_FILES: [&str; 2] = ["wwid", "device/wwid"];

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Marks {
    All,
    /// As release 0.5.0 read them.
    SerialOnly,
}

/// Empty for a file system that names no block device, and for disks that show no number.
pub(super) fn marks_of_disks(device: u64, marks: Marks) -> BTreeSet<Vec<u8>> {
    beneath(Path::new(&format!("/sys/dev/block/{}:{}", major(device), minor(device))), marks)
}

pub(super) fn overlap(one: u64, other: u64) -> bool {
    one == other || !marks_of_disks(one, Marks::All).is_disjoint(&marks_of_disks(other, Marks::All))
}

fn beneath(device: &Path, marks: Marks) -> BTreeSet<Vec<u8>> {
    let disk = device.join(if device.join("partition").exists() { ".." } else { "." });
    let read = |name| fs::read(disk.join(name)).ok().filter(|number| !number.trim_ascii().is_empty());
    let wwid = WWID_FILES.into_iter().find_map(read).filter(|_| marks == Marks::All);
    let own = SERIAL_FILES.into_iter().find_map(read).into_iter().chain(wwid).reduce(|a, b| [a, b].concat());
    let members = fs::read_dir(disk.join("slaves")).into_iter().flatten().flatten();
    members.flat_map(|member| beneath(&member.path(), marks)).chain(own).collect()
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
        assert_eq!(beneath(&at("dm-0"), Marks::All), BTreeSet::from([b"A".to_vec(), b"B".to_vec()]));
        assert!(beneath(&at("loop0"), Marks::All).is_empty());
    }

    #[test]
    fn two_disks_of_one_controller_differ() {
        let root = tempfile::tempdir().unwrap();
        let [one, other] = ["eui.1", "eui.2"].map(|wwid| {
            let disk = root.path().join(wwid);
            fs::create_dir_all(disk.join("device")).unwrap();
            fs::write(disk.join("device/serial"), "nvme_card-pd").unwrap();
            fs::write(disk.join("wwid"), wwid).unwrap();
            disk
        });
        assert!(beneath(&one, Marks::All).is_disjoint(&beneath(&other, Marks::All)));
        assert_eq!(beneath(&one, Marks::SerialOnly), BTreeSet::from([b"nvme_card-pd".to_vec()]));
    }
}
