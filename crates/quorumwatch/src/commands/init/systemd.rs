//! The systemd units that go into the bundles of real hosts.

use std::path::{Path, PathBuf};

use anyhow::ensure;
use wire::{Member, ReplicaEntry};

/// Where the units expect each bundle, in a folder named after its member.
pub const BUNDLES: &str = "/etc/quorumwatch";
const STATE: &str = "/var/lib";
const RUNTIME: &str = "/run";

const SERVICE: &str = "\
User=quorumwatch
Environment=QUORUMWATCH_LOG_FORMAT=json
Restart=always
RestartSec=200ms
UMask=0077
LimitNOFILE=65536
# A core dump would hold keys.
LimitCORE=0
CapabilityBoundingSet=
NoNewPrivileges=yes
LockPersonality=yes
MemoryDenyWriteExecute=yes
PrivateDevices=yes
PrivateTmp=yes
ProtectClock=yes
ProtectControlGroups=yes
ProtectHome=yes
ProtectKernelLogs=yes
ProtectKernelModules=yes
ProtectKernelTunables=yes
ProtectProc=invisible
ProtectSystem=strict
RestrictAddressFamilies=AF_INET AF_INET6 AF_UNIX
RestrictNamespaces=yes
RestrictSUIDSGID=yes
SystemCallArchitectures=native
SystemCallFilter=@system-service
";

/// Puts a replica's data and witness where systemd manages them, unless the layout chose other places.
pub fn place_folders(entry: &mut ReplicaEntry, member: Member) {
    entry.data.get_or_insert_with(|| format!("{STATE}/quorumwatch/{member}").into());
    entry.witness.get_or_insert_with(|| format!("{RUNTIME}/quorumwatch/{member}").into());
}

pub fn replica_unit(entry: &ReplicaEntry, member: Member) -> anyhow::Result<String> {
    let mut folders = String::new();
    for folder in entry.data.iter().chain(&entry.witness) {
        folders += &writable(&bundle(member).join(folder))?;
    }
    folders += "\
StateDirectoryMode=0700
RuntimeDirectoryMode=0700
# The witness proves that the disk is current. Without it, every restart would be a full rejoin.
RuntimeDirectoryPreserve=yes
";
    let mut mounts = String::new();
    if let Some(data) = &entry.data {
        mounts += "# A replica that started before its disk was mounted would find an empty store.\n";
        mounts += &format!("RequiresMountsFor={}\n", plain(&bundle(member).join(data))?);
    }
    Ok(unit(&member.to_string(), "quorumwatch-server", member, &mounts, &folders))
}

pub fn gateway_unit() -> String {
    let folders = format!(
        "# It writes the cluster's birth there.\nReadWritePaths={}\n",
        bundle(Member::Node).display()
    );
    unit("gateway", "quorumwatch gateway", Member::Node, "", &folders)
}

fn bundle(member: Member) -> PathBuf {
    Path::new(BUNDLES).join(member.to_string())
}

fn unit(name: &str, command: &str, member: Member, mounts: &str, folders: &str) -> String {
    format!(
        "\
[Unit]
Description=quorumwatch {name}
Wants=network-online.target
After=network-online.target
{mounts}# Funds go unguarded while it is down, so never give up restarting.
StartLimitIntervalSec=0

[Service]
ExecStart=/usr/local/bin/{command} --dir {bundle}
{folders}{SERVICE}
[Install]
WantedBy=multi-user.target
",
        bundle = bundle(member).display()
    )
}

/// The setting that lets the service write to `folder`, and has systemd create it where it can.
fn writable(folder: &Path) -> anyhow::Result<String> {
    let (setting, path) = match (folder.strip_prefix(STATE), folder.strip_prefix(RUNTIME)) {
        (Ok(rest), _) => ("StateDirectory", rest),
        (_, Ok(rest)) => ("RuntimeDirectory", rest),
        _ => ("ReadWritePaths", folder),
    };
    ensure!(
        path != Path::new(""),
        "a systemd unit cannot name the folder {folder:?}; use a folder of its own"
    );
    plain(folder)?;
    Ok(format!("{setting}={}\n", path.display()))
}

fn plain(folder: &Path) -> anyhow::Result<String> {
    let path = folder.to_string_lossy();
    // Spaces, quotes, colons, percent signs and line breaks all mean something in a unit file.
    let plain = |c: char| c.is_alphanumeric() || "/._-".contains(c);
    ensure!(
        path.chars().all(plain),
        "a systemd unit cannot name the folder {folder:?}; use a folder of its own, \
         spelled with letters, digits and / . _ -"
    );
    Ok(path.into_owned())
}
