//! Encodings for the parts of messages that later releases will add to, so that two releases can run side by side.

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::Refusal;

/// Named fields. A reader passes over those that it does not know, and a new one must have a default.
pub(crate) mod json {
    use super::{BorshDeserialize, BorshSerialize, io};

    pub fn write(value: &impl serde::Serialize, writer: &mut impl io::Write) -> io::Result<()> {
        serde_json::to_vec(value)?.serialize(writer)
    }

    pub fn read<T: serde::de::DeserializeOwned>(reader: &mut impl io::Read) -> io::Result<T> {
        Ok(serde_json::from_slice(&Vec::deserialize_reader(reader)?)?)
    }
}

/// A list whose items carry their lengths. A reader leaves out those of a kind that it does not know.
pub(crate) mod list {
    use super::{BorshDeserialize, BorshSerialize, io, known};

    pub fn write(items: &[impl BorshSerialize], writer: &mut impl io::Write) -> io::Result<()> {
        items.iter().map(borsh::to_vec).collect::<io::Result<Vec<_>>>()?.serialize(writer)
    }

    pub fn read<T: BorshDeserialize>(reader: &mut impl io::Read) -> io::Result<Vec<T>> {
        Ok(Vec::<Vec<u8>>::deserialize_reader(reader)?.iter().filter_map(|item| known(item)).collect())
    }
}

/// A refusal with its wording, which is all that a reader gets of a reason that it does not know.
pub(crate) mod refusal {
    use super::{BorshDeserialize, BorshSerialize, Refusal, io, known};

    pub fn write(refusal: &Refusal, writer: &mut impl io::Write) -> io::Result<()> {
        (borsh::to_vec(refusal)?, refusal.to_string()).serialize(writer)
    }

    pub fn read(reader: &mut impl io::Read) -> io::Result<Refusal> {
        let (reason, wording) = <(Vec<u8>, String)>::deserialize_reader(reader)?;
        Ok(known(&reason).unwrap_or(Refusal::BadRequest(wording)))
    }
}

/// A flag at the end of a message, which an earlier release leaves out.
pub(crate) fn last_flag(reader: &mut impl io::Read) -> io::Result<bool> {
    last(reader)
}

/// The same for any other field.
pub(crate) fn last<T: BorshDeserialize + Default>(reader: &mut impl io::Read) -> io::Result<T> {
    Ok(T::deserialize_reader(reader).unwrap_or_default())
}

/// Fields added at the end are ignored.
fn known<T: BorshDeserialize>(mut bytes: &[u8]) -> Option<T> {
    T::deserialize(&mut bytes).ok()
}

#[cfg(test)]
mod tests {
    use channel::ChannelName;

    use super::*;
    use crate::{DiskStatus, Event};

    #[test]
    fn what_a_later_release_adds_does_not_hide_the_rest() {
        let event = Event::Resolved { channel: ChannelName::of_first_node(7) };
        let with_a_field = borsh::to_vec(&(&event, 9_u64)).unwrap();
        let events = borsh::to_vec(&vec![vec![200, 1, 2], with_a_field]).unwrap();
        assert_eq!(list::read::<Event>(&mut &events[..]).unwrap(), [event]);

        let reason = borsh::to_vec(&(vec![200_u8], "too new")).unwrap();
        assert_eq!(refusal::read(&mut &reason[..]).unwrap(), Refusal::BadRequest("too new".to_owned()));

        let disk = DiskStatus { scrubs: 3, ..DiskStatus::default() };
        let mut later = serde_json::to_value(&disk).unwrap();
        later["temperature"] = 40.into();
        let mut bytes = Vec::new();
        json::write(&later, &mut bytes).unwrap();
        assert_eq!(json::read::<DiskStatus>(&mut &bytes[..]).unwrap(), disk);
    }
}
