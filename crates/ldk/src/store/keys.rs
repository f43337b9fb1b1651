//! LDK's two namespaces and key, as one key of the log.

use lightning::{
    io,
    util::persist::{
        CHANNEL_MANAGER_PERSISTENCE_KEY, CHANNEL_MANAGER_PERSISTENCE_PRIMARY_NAMESPACE,
        CHANNEL_MANAGER_PERSISTENCE_SECONDARY_NAMESPACE, KVSTORE_NAMESPACE_KEY_ALPHABET,
        KVSTORE_NAMESPACE_KEY_MAX_LEN, OUTPUT_SWEEPER_PERSISTENCE_KEY,
    },
};

use super::log::Key;

/// Present once a node has run on this store, which from then on cannot be an old backup. No `KVStore` call can name it.
pub(crate) const HAS_RUN: &str = "has run";

/// Present from the start of a move until the old store is retired.
pub(crate) const MOVING: &str = "moving";

/// The replicas' lives at the move, if the node had no channel in the cluster then.
pub(crate) const MOVED_UNDER: &str = "moved under";
/// The cluster's last cold start at that time.
pub(crate) const MOVED_AFTER: &str = "moved after";

/// The channels that have [tokens](super::tokens). It is in no copy of the store, as those are not.
pub(crate) const TOKENS: &str = "tokens";

/// The log's [eras](super::eras).
pub(crate) const ERAS: &str = "eras";

pub(crate) fn join(primary: &str, secondary: &str, key: &str) -> Key {
    format!("{primary}/{secondary}/{key}").into()
}

pub(crate) fn manager() -> Key {
    let (primary, secondary) =
        (CHANNEL_MANAGER_PERSISTENCE_PRIMARY_NAMESPACE, CHANNEL_MANAGER_PERSISTENCE_SECONDARY_NAMESPACE);
    join(primary, secondary, CHANNEL_MANAGER_PERSISTENCE_KEY)
}

pub(crate) fn sweeper() -> Key {
    join("", "", OUTPUT_SWEEPER_PERSISTENCE_KEY)
}

/// What every key of those namespaces starts with, if they follow LDK's rules.
pub(crate) fn prefix(primary: &str, secondary: &str) -> io::Result<Key> {
    if primary.is_empty() && !secondary.is_empty() {
        return Err(invalid("a secondary namespace needs a primary one".to_owned()));
    }
    check(primary).and(check(secondary)).map(|()| join(primary, secondary, ""))
}

pub(crate) fn checked(primary: &str, secondary: &str, key: &str) -> io::Result<Key> {
    if key.is_empty() {
        return Err(invalid("the key is empty".to_owned()));
    }
    prefix(primary, secondary).and(check(key)).map(|()| join(primary, secondary, key))
}

fn check(name: &str) -> io::Result<()> {
    if name.len() > KVSTORE_NAMESPACE_KEY_MAX_LEN {
        return Err(invalid(format!(
            "a name has {} bytes, and the most is {KVSTORE_NAMESPACE_KEY_MAX_LEN}",
            name.len()
        )));
    }
    if !name.chars().all(|letter| KVSTORE_NAMESPACE_KEY_ALPHABET.contains(letter)) {
        return Err(invalid(format!("{name:?} may hold only letters, digits, - and _")));
    }
    Ok(())
}

pub(crate) fn invalid(cause: String) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidInput, cause)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_names_that_ldk_allows_make_a_key() {
        assert_eq!(&*checked("a", "", "b-1").unwrap(), "a//b-1");
        let long = "k".repeat(121);
        for (primary, secondary, key) in [("a", "", ""), ("", "b", "c"), ("a/b", "", "c"), ("", "", &*long)] {
            assert!(checked(primary, secondary, key).is_err());
        }
    }
}
