//! The disks beneath a file system, as sysfs shows them.

use std::{
    collections::BTreeSet,
    fs,
    os::unix::fs::MetadataExt,
    path::{Path, PathBuf},
};

use borsh::{BorshDeserialize, BorshSerialize};
use rustix::fs::{AtFlags, CWD, StatxFlags, major, minor, statfs, statx};

use super::tmpfs::is_in_memory;

/// Of virtio, of NVMe and MMC, and of SCSI and SATA.
const SERIAL_FILES: [&str; 3] = ["serial", "device/serial", "device/vpd_pg80"];

/// Of an NVMe namespace, whose serial number is its controller's, and of SCSI.
const WWID_FILES: [&str; 2] = ["wwid", "device/wwid"];

/// What `statfs` calls NFS, CIFS, SMB2 and Ceph.
const SHARES: [u32; 4] = [0x6969, 0xFF53_4D42, 0xFE53_4D42, 0x00C3_6400];

/// What a disk says of itself. A copy of it says something else.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub(super) struct Label {
    serial: Option<Vec<u8>>,
    wwid: Option<Vec<u8>>,
}

/// A whole disk, or a volume that is made of others.
struct Device {
    in_sysfs: PathBuf,
    label: Label,
}

impl Label {
    pub fn numbers(&self) -> Option<Vec<u8>> {
        self.serial.iter().chain(&self.wwid).cloned().reduce(|a, b| [a, b].concat())
    }

    /// Once Linux distrusts the identifiers of a model of NVMe disk, it builds the `wwid` from the serial number.
    pub fn may_have_been(&self, earlier: &Self) -> bool {
        let is_built = |label: &Self| label.wwid.as_ref().is_some_and(|wwid| wwid.starts_with(b"nvme."));
        self == earlier
            || self.serial.is_some() && self.serial == earlier.serial && is_built(self) && !is_built(earlier)
    }
}

/// Empty for a file system that names no block device, and for disks that show no number.
pub(super) fn labels_under(path: &Path) -> BTreeSet<Label> {
    let labels = devices_under(path).into_iter().map(|device| device.label);
    labels.filter(|label| label.numbers().is_some()).collect()
}

/// What release 0.5.0 knew a disk by. On btrfs, release 0.6.0 knew no more.
pub(super) fn serials_of(device: u64) -> BTreeSet<Vec<u8>> {
    beneath(&listed(device)).into_iter().filter_map(|device| device.label.serial).collect()
}

/// Whether they are one file system, or show one disk's numbers.
pub(super) fn overlap(one: u64, other: u64) -> bool {
    let numbers = |device| {
        BTreeSet::from_iter(beneath(&listed(device)).iter().filter_map(|device| device.label.numbers()))
    };
    one == other || !numbers(one).is_disjoint(&numbers(other))
}

/// `None` where sysfs does not say, as for ZFS or a container's overlay.
pub(super) fn share_a_disk(one: &Path, other: &Path) -> Option<bool> {
    let is_share = |path| statfs(path).is_ok_and(|found| SHARES.contains(&(found.f_type as u32)));
    if is_share(one) != is_share(other)
        || [one, other].into_iter().any(|path| matches!(is_in_memory(path), Ok(true)))
    {
        return Some(false);
    }
    let [one, other] = [one, other].map(devices_under);
    let is_same = |a: &Device, b: &Device| {
        a.in_sysfs == b.in_sysfs || a.label == b.label && a.label.numbers().is_some()
    };
    (!one.is_empty() && !other.is_empty()).then(|| one.iter().any(|a| other.iter().any(|b| is_same(a, b))))
}

fn listed(device: u64) -> PathBuf {
    format!("/sys/dev/block/{}:{}", major(device), minor(device)).into()
}

fn devices_under(path: &Path) -> Vec<Device> {
    let tops = match fs::metadata(path).map(|found| listed(found.dev())) {
        Ok(device) if device.exists() => vec![device],
        // Each subvolume of a btrfs has a device number that sysfs does not list.
        _ => source_of(path).map_or(Vec::new(), |source| btrfs_members(Path::new("/sys/fs/btrfs"), &source)),
    };
    tops.iter().flat_map(|top| beneath(top)).collect()
}

/// The last step of what was mounted, such as `vda2`. The unit hides /dev, so the name is all that there is to go by.
fn source_of(path: &Path) -> Option<String> {
    let mount = statx(CWD, path, AtFlags::empty(), StatxFlags::MNT_ID).ok()?.stx_mnt_id;
    let mounts = String::from_utf8_lossy(&fs::read("/proc/self/mountinfo").ok()?).into_owned();
    let line = mounts.lines().find(|line| line.starts_with(&format!("{mount} ")))?;
    let source = line.split_once(" - btrfs ")?.1.split(' ').next()?;
    source.rsplit('/').next().map(str::to_owned)
}

fn btrfs_members(all: &Path, source: &str) -> Vec<PathBuf> {
    let is_source = |member: &PathBuf| {
        member.ends_with(source)
            || fs::read_to_string(member.join("dm/name")).is_ok_and(|name| name.trim() == source)
    };
    let mut members = entries(all).map(|file_system| Vec::from_iter(entries(&file_system.join("devices"))));
    members.find(|members| members.iter().any(is_source)).unwrap_or_default()
}

fn entries(folder: &Path) -> impl Iterator<Item = PathBuf> + use<> {
    fs::read_dir(folder).into_iter().flatten().flatten().map(|entry| entry.path())
}

/// The device itself, or the disk of which it is a partition, and all that it is made of.
fn beneath(device: &Path) -> Vec<Device> {
    let disk = device.join(if device.join("partition").exists() { ".." } else { "." });
    let Ok(in_sysfs) = disk.canonicalize() else { return Vec::new() };
    let read = |name| fs::read(disk.join(name)).ok().filter(|number| !number.trim_ascii().is_empty());
    let label = Label {
        serial: SERIAL_FILES.into_iter().find_map(read),
        wwid: WWID_FILES.into_iter().find_map(read),
    };
    entries(&disk.join("slaves"))
        .flat_map(|member| beneath(&member))
        .chain([Device { in_sysfs, label }])
        .collect()
}

#[cfg(test)]
mod tests {
    use std::os::unix::fs::symlink;

    use super::*;

    fn numbers(device: &Path) -> BTreeSet<Vec<u8>> {
        beneath(device).iter().filter_map(|device| device.label.numbers()).collect()
    }

    fn sysfs(files: &[(&str, &str)], links: &[(&str, &str)]) -> tempfile::TempDir {
        let root = tempfile::tempdir().unwrap();
        let at = |path: &str| {
            fs::create_dir_all(root.path().join(path).parent().unwrap()).unwrap();
            root.path().join(path)
        };
        files.iter().for_each(|(file, text)| fs::write(at(file), text).unwrap());
        links.iter().for_each(|(link, target)| symlink(at(target), at(link)).unwrap());
        root
    }

    #[test]
    fn a_volume_has_the_serial_numbers_of_the_disks_that_its_partitions_lie_on() {
        let root = sysfs(
            &[
                ("vda/serial", "A"),
                ("vda/vda2/partition", "2"),
                ("nvme0n1/device/serial", "B"),
                ("loop0/size", "1"),
            ],
            &[("dm-0/slaves/vda2", "vda/vda2"), ("dm-0/slaves/nvme0n1", "nvme0n1")],
        );
        assert_eq!(numbers(&root.path().join("dm-0")), BTreeSet::from([b"A".to_vec(), b"B".to_vec()]));
        assert!(numbers(&root.path().join("loop0")).is_empty());
    }

    #[test]
    fn two_disks_of_one_controller_differ() {
        let serial = "nvme_card-pd";
        let root = sysfs(
            &[
                ("a/device/serial", serial),
                ("a/wwid", "eui.1"),
                ("b/device/serial", serial),
                ("b/wwid", "eui.2"),
            ],
            &[],
        );
        let [one, other] = ["a", "b"].map(|disk| root.path().join(disk));
        assert!(numbers(&one).is_disjoint(&numbers(&other)));
        assert!(!beneath(&one)[0].label.may_have_been(&beneath(&other)[0].label));
    }

    #[test]
    fn an_encrypted_btrfs_and_a_partition_meet_on_a_disk_that_shows_no_number() {
        let root = sysfs(
            &[
                ("vda/vda1/partition", "1"),
                ("vda/vda2/partition", "2"),
                ("vdb/size", "1"),
                ("dm-0/dm/name", "luks\n"),
            ],
            &[
                ("dm-0/slaves/vda2", "vda/vda2"),
                ("btrfs/id/devices/dm-0", "dm-0"),
                ("btrfs/id/devices/vdb", "vdb"),
            ],
        );
        let at = |path: &str| root.path().canonicalize().unwrap().join(path);
        let members = btrfs_members(&at("btrfs"), "luks");
        let disks =
            BTreeSet::from_iter(members.iter().flat_map(|member| beneath(member)).map(|disk| disk.in_sysfs));
        assert_eq!(disks, ["dm-0", "vda", "vdb"].map(at).into());
        assert_eq!(beneath(&at("vda/vda1"))[0].in_sysfs, at("vda"));
        assert!(btrfs_members(&at("btrfs"), "vda1").is_empty());
    }

    #[test]
    fn a_file_system_with_no_disk_in_sysfs_cannot_be_told_apart() {
        assert_eq!(share_a_disk(Path::new("/proc"), Path::new("/sys")), None);
    }
}
