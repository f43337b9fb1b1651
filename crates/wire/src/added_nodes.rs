//! The nodes and operators that were added after `init`. The authority's folder lists them, since a bundle may have
//! moved to its host.

use std::{
    fs,
    io::ErrorKind,
    path::{Path, PathBuf},
};

use crate::{
    BIRTH_FILE, CLUSTER_FILE, Member, NO_BIRTH_YET, NodeName, ROSTER_FILE, authority,
    files::{ConfigError, InFile, create_private_folder, read_text, write_private},
};

/// With the first.
pub const MAX_NODES: usize = 1000;

/// With the readers.
const MAX_ADDED_OPERATORS: usize = 200;
/// The TLS name that only this node's gateway has, for a gRPC client to ask for.
const GATEWAY_NAME_FILE: &str = "gateway-name";
const CURRENT: &str = "authority/nodes";
const OPERATORS: &str = "authority/operators";
const READERS: &str = "authority/readers";
const REMOVED: &str = "authority/removed-nodes";

/// Writes the bundle of a new node under `dir`, and returns its folder. The replicas need not be told.
///
/// It gets the birth that the operator's bundle names. Without one, the node learns it when it first connects.
pub fn add_node(dir: &Path, name: NodeName) -> Result<PathBuf, ConfigError> {
    let (bundle, nodes) = (dir.join(name.as_str()), added_nodes(dir)?);
    if removed_nodes(dir)?.contains(&name) {
        return Err(ConfigError::new(
            &bundle,
            "a node of that name was removed, and a name is never used again",
        ));
    }
    if nodes.len() + 1 >= MAX_NODES {
        return Err(ConfigError::new(dir, format!("a cluster guards at most {MAX_NODES} nodes")));
    }
    add(dir, CURRENT, name, Member::AddedNode(name))
}

/// The same for a person or a program that looks after the cluster.
pub fn add_operator(dir: &Path, name: NodeName, is_read_only: bool) -> Result<PathBuf, ConfigError> {
    if quorum::OperatorName::new(name.as_str()).is_none() {
        let cause = format!("an operator's name has at most {} characters", quorum::OperatorName::MAX_BYTES);
        return Err(ConfigError::new(&dir.join(name.as_str()), cause));
    }
    if names_in(&dir.join(OPERATORS))?.len() + names_in(&dir.join(READERS))?.len() >= MAX_ADDED_OPERATORS {
        return Err(ConfigError::new(dir, format!("at most {MAX_ADDED_OPERATORS} operators can be added")));
    }
    match is_read_only {
        true => add(dir, READERS, name, Member::Reader(name)),
        false => add(dir, OPERATORS, name, Member::AddedOperator(name)),
    }
}

fn add(dir: &Path, list: &str, name: NodeName, member: Member) -> Result<PathBuf, ConfigError> {
    authority::require(dir)?;
    let (operator, bundle) = (dir.join(Member::Operator.to_string()), dir.join(name.as_str()));
    let (layout, birth) = (read_text(&operator.join(CLUSTER_FILE))?, operator.join(BIRTH_FILE));
    let birth = birth.exists().then(|| read_text(&birth)).transpose()?;
    let is_listed = members(dir)?.iter().any(|member| member.to_string() == name.as_str());
    if is_listed || removed_nodes(dir)?.contains(&name) || bundle.exists() {
        return Err(ConfigError::new(&bundle, "that name is taken"));
    }
    create_private_folder(&bundle)?;
    if let Some(birth) = birth.filter(|birth| birth.trim() != NO_BIRTH_YET) {
        write_private(&bundle.join(BIRTH_FILE), &birth)?;
    }
    write_private(&bundle.join(CLUSTER_FILE), &layout)?;
    // No move edits the cluster file.
    if operator.join(ROSTER_FILE).exists() {
        write_private(&bundle.join(ROSTER_FILE), &read_text(&operator.join(ROSTER_FILE))?)?;
    }
    if member.node().is_some() {
        write_private(&bundle.join(GATEWAY_NAME_FILE), &format!("{}.quorumwatch\n", member.label()))?;
    }
    // No certificate exists for a name that is not noted. After a crash here, `certificates renew` issues it.
    note(&dir.join(list), name)?;
    authority::issue(dir, member)?;
    Ok(bundle)
}

/// Everyone who gets certificates.
pub fn members(dir: &Path) -> Result<Vec<Member>, ConfigError> {
    let nodes = added_nodes(dir)?.into_iter().map(Member::AddedNode);
    let operators = names_in(&dir.join(OPERATORS))?.into_iter().map(Member::AddedOperator);
    let readers = names_in(&dir.join(READERS))?.into_iter().map(Member::Reader);
    Ok(Member::all().chain(nodes).chain(operators).chain(readers).collect())
}

/// The node gets no further certificate. Only the replicas can shut out the one that it has.
pub fn note_removal(dir: &Path, name: NodeName) -> Result<(), ConfigError> {
    note(&dir.join(REMOVED), name)
}

/// In order, and without those that were removed.
pub fn added_nodes(dir: &Path) -> Result<Vec<NodeName>, ConfigError> {
    let removed = removed_nodes(dir)?;
    Ok(names_in(&dir.join(CURRENT))?.into_iter().filter(|name| !removed.contains(name)).collect())
}

pub fn removed_nodes(dir: &Path) -> Result<Vec<NodeName>, ConfigError> {
    names_in(&dir.join(REMOVED))
}

fn note(folder: &Path, name: NodeName) -> Result<(), ConfigError> {
    create_private_folder(folder)?;
    write_private(&folder.join(name.as_str()), "")
}

fn names_in(folder: &Path) -> Result<Vec<NodeName>, ConfigError> {
    let entries = match fs::read_dir(folder) {
        Err(cause) if cause.kind() == ErrorKind::NotFound => return Ok(Vec::new()),
        entries => entries.and_then(Iterator::collect::<Result<Vec<_>, _>>).in_file(folder)?,
    };
    let mut names: Vec<_> =
        entries.iter().filter_map(|entry| entry.file_name().to_str()?.parse().ok()).collect();
    names.sort_unstable();
    Ok(names)
}
