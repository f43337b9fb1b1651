//! What a replica asks of the bucket that keeps its mark. The shell sees only names, bytes and versions.

/// Whatever the bucket tells one content of an object from the next by, such as an ETag.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ObjectVersion(pub String);

/// To be answered once, by [`Replica::marked`](crate::Replica::marked). The replica repeats what fails.
#[derive(Clone, Debug)]
pub struct MarkRequest {
    pub id: u64,
    pub name: String,
    pub call: MarkCall,
}

#[derive(Clone, Debug)]
pub enum MarkCall {
    Get,
    /// Must be refused unless the object has that version, or with `None` unless there is no object.
    Put {
        bytes: Vec<u8>,
        replaces: Option<ObjectVersion>,
    },
}

#[derive(Clone, Debug)]
pub enum MarkReply {
    Found(Vec<u8>, ObjectVersion),
    Absent,
    Stored(ObjectVersion),
    /// With the cause. A put may have landed all the same, or may yet.
    Failed(String),
}
