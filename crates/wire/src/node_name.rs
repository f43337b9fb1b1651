//! The name of a node or an operator that was added to a cluster.

use std::{fmt, str::FromStr};

use channel::NodeId;

use crate::Member;

/// With its prefix it must fit one label of a DNS name, which has 63 bytes at most.
const MAX_BYTES: usize = 40;

/// It names the node's bundle, and stands in its certificate.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct NodeName([u8; MAX_BYTES]);

#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum BadNodeName {
    #[error(
        "a name has 1 to {MAX_BYTES} lowercase letters, digits, `-` or `_`, with a letter or digit at each end"
    )]
    Malformed,
    #[error("that name belongs to a folder that `init` makes, or reads as a node's id")]
    Reserved,
}

impl NodeName {
    pub fn as_str(&self) -> &str {
        str::from_utf8(&self.0).expect("a name is ASCII").trim_end_matches('\0')
    }

    pub fn id(&self) -> NodeId {
        NodeId::named(self.as_str())
    }
}

impl FromStr for NodeName {
    type Err = BadNodeName;

    fn from_str(name: &str) -> Result<Self, BadNodeName> {
        let is_plain = |letter: char| letter.is_ascii_lowercase() || letter.is_ascii_digit();
        let is_allowed = name.chars().all(|letter| is_plain(letter) || "-_".contains(letter));
        if name.len() > MAX_BYTES || !is_allowed || !name.starts_with(is_plain) || !name.ends_with(is_plain) {
            return Err(BadNodeName::Malformed);
        }
        // A node whose name is not known is shown by its id.
        let is_like_an_id = name.len() == 16 && name.bytes().all(|byte| byte.is_ascii_hexdigit());
        if is_like_an_id || name == "authority" || Member::all().any(|member| member.to_string() == name) {
            return Err(BadNodeName::Reserved);
        }
        let mut bytes = [0; MAX_BYTES];
        bytes[..name.len()].copy_from_slice(name.as_bytes());
        Ok(Self(bytes))
    }
}

impl fmt::Display for NodeName {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(self.as_str())
    }
}

impl fmt::Debug for NodeName {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.as_str().fmt(f)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_name_is_safe_as_a_folder_and_in_a_certificate() {
        for good in ["paris", "7", "node1", "eu_west-2", &"a".repeat(MAX_BYTES)] {
            assert_eq!(good.parse::<NodeName>().unwrap().as_str(), good);
        }
        for bad in ["", "Paris", "a.b", "../a", "-a", "a-", "é", "a\0b", &"a".repeat(MAX_BYTES + 1)] {
            assert_eq!(bad.parse::<NodeName>(), Err(BadNodeName::Malformed), "{bad}");
        }
        for taken in ["node", "operator", "authority", "replica4"] {
            assert_eq!(taken.parse::<NodeName>(), Err(BadNodeName::Reserved));
        }
    }
}
