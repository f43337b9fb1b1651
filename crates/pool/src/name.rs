//! Names of hosts, zones and cells.

use std::{fmt, path::Path, str::FromStr};

use serde::{Deserialize, Serialize};

const MAX_LENGTH: usize = 40;

/// Safe in a path, a key, a label and a terminal, wherever it came from.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(try_from = "String")]
pub struct Name(String);

impl FromStr for Name {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> anyhow::Result<Self> {
        let name = text.trim().to_lowercase();
        anyhow::ensure!(
            name.len() <= MAX_LENGTH
                && name.starts_with(|c: char| c.is_ascii_alphanumeric())
                && name.chars().all(|c| c.is_ascii_alphanumeric() || c == '-'),
            "{text:?} is not a name: use up to {MAX_LENGTH} letters, digits and hyphens"
        );
        Ok(Self(name))
    }
}

impl TryFrom<String> for Name {
    type Error = anyhow::Error;

    fn try_from(text: String) -> anyhow::Result<Self> {
        text.parse()
    }
}

impl fmt::Display for Name {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(f)
    }
}

impl AsRef<Path> for Name {
    fn as_ref(&self) -> &Path {
        self.0.as_ref()
    }
}
