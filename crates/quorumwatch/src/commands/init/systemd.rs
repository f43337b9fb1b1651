//! The systemd units that go into the bundles of real hosts, and into the package.

use std::{
    collections::BTreeSet,
    path::{Component, Path, PathBuf},
};

use anyhow::ensure;
use wire::{ClusterFile, Marks, Member, ReplicaEntry};

/// Where the units expect each bundle, in a folder named after its member.
pub const BUNDLES: &str = "/etc/quorumwatch";
pub const HOST_BUNDLE: &str = "/etc/quorumwatch/host";
pub const CONTROL_BUNDLE: &str = "/etc/quorumwatch/control";
const AGENT_CGROUP: &str = "/sys/fs/cgroup/system.slice/quorumwatch-agent.service";
pub const POOLS_REPLICAS: &str = "quorumwatch-replicas.service";
const STATE: &str = "/var/lib";
const RUNTIME: &str = "/run";
/// The sample layout's.
const DURABLE_WITNESS: &str = "/mnt/witness/quorumwatch";

/// The service sees its own, empty ones in place of these.
const HIDDEN: [&str; 5] = ["/tmp", "/var/tmp", "/home", "/root", "/run/user"];
const USER: &str = "quorumwatch";

const SERVICE: &str = "\
Environment=QUORUMWATCH_LOG_FORMAT=json
# The program limits its own lines, and spares those that name a channel.
LogRateLimitIntervalSec=0
Restart=always
RestartSec=200ms
UMask=0077
LimitNOFILE=65536
# A core dump would hold keys. The program also turns off those that this limit does not bind.
LimitCORE=0
CapabilityBoundingSet=
NoNewPrivileges=yes
LockPersonality=yes
MemoryDenyWriteExecute=yes
PrivateDevices=yes
PrivateTmp=yes
ProtectClock=yes
ProtectControlGroups=yes
ProtectHome=tmpfs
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
    let [data, witness, _] = usual_folders(&member.to_string());
    entry.data.get_or_insert(data);
    entry.witness.get_or_insert(witness);
}

fn usual_folders(instance: &str) -> [PathBuf; 3] {
    let within = |parent| format!("{parent}/quorumwatch/{instance}").into();
    [within(STATE), within(RUNTIME), DURABLE_WITNESS.into()]
}

/// Whether the package's units let every replica write where this layout has it write.
pub fn fits_packaged_units(cluster: &ClusterFile) -> bool {
    let fits = |(entry, member): (&ReplicaEntry, Member)| {
        [&entry.data, &entry.witness, &entry.durable_witness].map(Clone::clone)
            == usual_folders(&member.to_string()).map(Some)
    };
    !matches!(cluster.marks_in(Path::new("")), Some(Marks::Folder(_)))
        && cluster.replicas.iter().zip(Member::all()).all(fits)
}

/// The package's template units, by their names. An instance is named after its bundle.
pub fn packaged_units() -> anyhow::Result<[(&'static str, String); 2]> {
    // No folder may have a percent sign.
    const STAND_IN: &str = "INSTANCE";
    let [data, witness, durable_witness] = usual_folders(STAND_IN);
    let replica = replica_unit_with(folders(Some(&data), Some(&witness), &durable_witness)?, STAND_IN);
    let template = |unit: String| unit.replace(STAND_IN, "%i").replace("ExecStart=", "ExecStart=/usr/bin/");
    Ok([
        ("quorumwatch-replica@.service", template(replica)),
        ("quorumwatch-gateway@.service", template(gateway_unit(STAND_IN))),
    ])
}

pub fn replica_unit(cluster: &ClusterFile, entry: &ReplicaEntry, member: Member) -> anyhow::Result<String> {
    let bundle = bundle(member);
    let lines = folders_of(entry, &bundle)? + &folder_of_marks(cluster, &bundle)?;
    Ok(replica_unit_with(lines, &member.to_string()))
}

fn replica_unit_with(mut lines: String, instance: &str) -> String {
    lines +=
        &format!("# It has moved to another host.\nRestartPreventExitStatus={}\n", wire::EXIT_SUPERSEDED);
    unit(instance, &ours("quorumwatch-server", &bundle(instance)), &lines)
}

pub fn agent_unit(
    host: &pool::Host,
    adopted: &[ReplicaEntry],
    cells: &[ClusterFile],
) -> anyhow::Result<String> {
    let mut lines = folders(Some(&host.data), Some(&host.witness), &host.durable_witness)?;
    for entry in adopted {
        lines += &folders_of(entry, HOST_BUNDLE.as_ref())?;
    }
    let marks = cells.iter().map(|cell| folder_of_marks(cell, HOST_BUNDLE.as_ref()));
    lines.extend(marks.collect::<anyhow::Result<BTreeSet<_>>>()?);
    if let Some(logs) = host.logs.as_deref().map(plain).transpose()? {
        lines += &(create(&logs) + &writable(&logs));
    }
    lines += "# The replicas outlive the agent, each in a control group of its own.\n";
    lines += "KillMode=process\nOOMPolicy=continue\nDelegate=cpu io\nDelegateSubgroup=agent\n";
    lines += "# systemd 258 starts a process in the unit's own group, which takes none while it shares out controllers.\n";
    let share = |sign| {
        format!(
            "-+/bin/sh -c 'for it in cpu io; do echo {sign}$$it >{AGENT_CGROUP}/cgroup.subtree_control; done'"
        )
    };
    lines += &format!("Type=exec\nExecStopPost={}\nExecStartPost={}\n", share('-'), share('+'));
    let command = ours(&format!("quorumwatch pool agent --cgroup {AGENT_CGROUP}"), HOST_BUNDLE.as_ref());
    let ties =
        format!("Wants={POOLS_REPLICAS}\nAfter={POOLS_REPLICAS}\nPartOf={POOLS_REPLICAS}\n\n[Service]");
    Ok(unit("agent", &command, &lines)
        .replace("ProtectControlGroups=yes\n", "")
        .replace("\n[Service]", &ties))
}

/// No unit has the agent's replicas as its processes, so a shutdown would end them only after the network and the disks.
pub fn pools_replicas_unit() -> String {
    let lines = format!(
        "# Its stop follows the agent's, and ends the replicas while they can still write their last marks.\n\
         Type=oneshot\nRemainAfterExit=yes\n\
         ExecStop=/bin/sh -c 'left() {{ find {AGENT_CGROUP} -name cgroup.procs -exec cat {{}} + 2>/dev/null; }}; \
         for it in $$(left); do kill $$it; done; while test -n \"$$(left)\"; do sleep 0.1; done'\n"
    );
    unit("replicas of a pool's host", "/bin/true", &lines).replace("Restart=always\nRestartSec=200ms\n", "")
}

pub fn placer_unit() -> String {
    unit("placer", &ours("quorumwatch pool placer", CONTROL_BUNDLE.as_ref()), "")
}

pub fn etcd_unit(control: &pool::Control) -> anyhow::Result<String> {
    let data = plain(&control.data)?;
    let lines = format!("WorkingDirectory={CONTROL_BUNDLE}\n") + &mount(&data) + &create(&data);
    Ok(unit("etcd", "etcd --config-file etcd.json", &(lines + &writable(&data))))
}

fn folders_of(entry: &ReplicaEntry, bundle: &Path) -> anyhow::Result<String> {
    let [data, witness] = [&entry.data, &entry.witness].map(|at| at.as_ref().map(|at| bundle.join(at)));
    folders(data.as_deref(), witness.as_deref(), &entry.durable_witness_in(bundle))
}

/// The unit names no disk as a dependency, which `StateDirectory=` would too: systemd never tries again to start
/// a service whose dependency has failed, but it does one whose `ExecStartPre=` has.
fn folders(data: Option<&Path>, witness: Option<&Path>, durable_witness: &Path) -> anyhow::Result<String> {
    let mut lines = String::new();
    if let Some(data) = data {
        let data = plain(data)?;
        lines += "# A replica that started before its disk was mounted would find an empty store.\n";
        lines += &mount(&data);
        // Any other must exist, in case it is on a disk that systemd has not been told of.
        if Path::new(&data).starts_with(STATE) {
            lines += &create(&data);
        } else {
            lines += &format!("ExecStartPre=/usr/bin/test -d {data}\n");
        }
        lines += &writable(&data);
    }
    if let Some(witness) = witness {
        let witness = plain(witness)?;
        lines += "# The witness proves that the disk is current. Without it, every restart would be a full rejoin.\n";
        lines += &match Path::new(&witness).strip_prefix(RUNTIME) {
            Ok(within) if !is_hidden(&witness) => format!(
                "RuntimeDirectory={}\nRuntimeDirectoryMode=0700\nRuntimeDirectoryPreserve=yes\n",
                within.display()
            ),
            // It is in memory, and so is gone after a reboot.
            _ => mount(&witness) + &create(&witness) + &writable(&witness),
        };
    }
    let durable_witness = plain(durable_witness)?;
    lines += "# The durable witness exposes a restored store. Never back it up. Without it, the replica still punishes.\n";
    Ok(lines + &optional(&durable_witness))
}

/// A bucket needs no line.
fn folder_of_marks(cluster: &ClusterFile, bundle: &Path) -> anyhow::Result<String> {
    let Some(Marks::Folder(named)) = cluster.marks_in(bundle) else { return Ok(String::new()) };
    let mut folder = PathBuf::new();
    for step in named.components() {
        match step {
            Component::ParentDir => _ = folder.pop(),
            step => folder.push(step),
        }
    }
    Ok("# The marks tell a blackout from a rollback. Never restore them.\n".to_owned()
        + &optional(&plain(&folder)?))
}

/// For a folder that the replica starts without.
fn optional(folder: &str) -> String {
    // The wait for a dead disk is as long as the whole start may take.
    let in_time = "ExecStartPre=-+/usr/bin/timeout -s KILL 20 ";
    (mount(folder) + &create(folder)).replace("ExecStartPre=+", in_time) + &writable(folder)
}

pub fn gateway_unit(instance: &str) -> String {
    let lines = format!(
        "Environment=\"OPTIONS=--metrics 127.0.0.1:9771\"\n\
         # For other options, such as OPTIONS=\"--listen 127.0.0.1:9780\" beside another gateway.\n\
         EnvironmentFile=-/etc/default/quorumwatch-{instance}\n\
         # It writes the cluster's birth there. `backup` may be a link to another disk.\n\
         ReadWritePaths={0}\nReadWritePaths=-{0}/backup\n",
        bundle(instance).display()
    );
    unit("gateway", &(ours("quorumwatch gateway", &bundle(instance)) + " $OPTIONS"), &lines)
}

pub fn bundle(member: impl ToString) -> PathBuf {
    Path::new(BUNDLES).join(member.to_string())
}

/// systemd looks for the program in /usr/local/bin, and then in /usr/bin.
fn ours(command: &str, bundle: &Path) -> String {
    format!("{command} --dir {}", bundle.display())
}

fn unit(name: &str, command: &str, folders: &str) -> String {
    format!(
        "\
[Unit]
Description=quorumwatch {name}
Wants=network-online.target
After=network-online.target local-fs.target remote-fs.target
# Funds go unguarded while it is down, so never give up restarting.
StartLimitIntervalSec=0

[Service]
ExecStart={command}
{folders}User={USER}
{SERVICE}
[Install]
WantedBy=multi-user.target
"
    )
}

/// Mounts whatever systemd knows of on the way to `folder`, and fails if it cannot.
fn mount(folder: &str) -> String {
    // To systemctl, a path under /dev names a device. The kernel's own folders are mounted before any service.
    let may_wait = |at: &&Path| at.parent().is_some() && !at.starts_with("/dev") && *at != Path::new(RUNTIME);
    let mut places = Vec::from_iter(Path::new(folder).ancestors().filter(may_wait).filter_map(Path::to_str));
    places.reverse();
    if places.is_empty() {
        return String::new();
    }
    format!(
        "ExecStartPre=+/bin/sh -c 'for at in {}; do test \"$$(systemctl show -P LoadState $$at)\" = not-found \
         || systemctl start $$at || {{ sleep 2; exit 1; }}; done'\n",
        places.join(" ")
    )
}

/// Unlike `install -d`, systemd-tmpfiles follows no link that a user has planted.
fn create(folder: &str) -> String {
    format!("ExecStartPre=+/bin/sh -c 'echo d {folder} 0700 {USER} {USER} | systemd-tmpfiles --create -'\n")
}

fn is_hidden(folder: &str) -> bool {
    HIDDEN.iter().any(|hidden| Path::new(folder).starts_with(hidden))
}

/// The folder may be missing, or systemd 252 would not run the commands that mount and create it.
fn writable(folder: &str) -> String {
    let bind = if is_hidden(folder) { format!("BindPaths=-{folder}\n") } else { String::new() };
    format!("{bind}ReadWritePaths=-{folder}\n")
}

fn plain(folder: &Path) -> anyhow::Result<String> {
    let path = folder.to_string_lossy();
    // Spaces, quotes, colons, percent signs and line breaks all mean something in a unit file.
    let plain = |c: char| c.is_alphanumeric() || "/._-".contains(c);
    // The unit gives the folder to the service's user.
    let is_shared =
        ["/", "/dev/shm", STATE, RUNTIME].iter().chain(&HIDDEN).any(|shared| folder == Path::new(shared));
    let leads_out = folder.components().any(|step| step == Component::ParentDir);
    ensure!(
        path.chars().all(plain) && !is_shared && !leads_out,
        "a systemd unit cannot name the folder {folder:?}; use a folder of its own, \
         spelled with letters, digits and / . _ -, and with no .. in it"
    );
    Ok(path.into_owned())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_stopped_agent_leaves_its_group_able_to_take_a_process() {
        let host =
            serde_json::json!({ "name": "a0", "zone": "a", "address": "a0", "durable_witness": "/srv/w" });
        let unit = agent_unit(&serde_json::from_value(host).unwrap(), &[], &[]).unwrap();
        let written_by = |setting| {
            let command = unit.lines().find_map(|line| line.strip_prefix(setting)).unwrap();
            let command =
                command.replace(&format!(">{AGENT_CGROUP}/cgroup.subtree_control"), "").replace("$$", "$");
            assert!(!command.contains('>'), "{command}");
            std::process::Command::new("/bin/sh").args(["-c", &command]).output().unwrap().stdout
        };
        assert_eq!(written_by("ExecStopPost=-+"), b"-cpu\n-io\n");
        assert_eq!(written_by("ExecStartPost=-+"), b"+cpu\n+io\n");
    }
}
