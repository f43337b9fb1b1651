//! The fields in use of etcd's v3 gRPC API. They are written out because the `etcd-client` crate
//! cannot be built without `protoc`.

use prost::Message;
use tonic::transport::Channel;
use tonic::{Request, Status};

pub trait Call: Message + 'static {
    type Reply: Message + Default + 'static;
    const PATH: &'static str;
}

pub async fn call<C: Call>(channel: &Channel, request: C) -> Result<C::Reply, Status> {
    let mut grpc = tonic::client::Grpc::new(channel.clone()).max_decoding_message_size(usize::MAX);
    grpc.ready().await.map_err(|cause| Status::unavailable(cause.to_string()))?;
    let path = C::PATH.parse().expect("the paths are constants");
    Ok(grpc.unary(Request::new(request), path, tonic_prost::ProstCodec::default()).await?.into_inner())
}

macro_rules! calls {
    ($($request:ty => $reply:ty, $path:literal;)*) => {$(
        impl Call for $request {
            type Reply = $reply;
            const PATH: &'static str = $path;
        }
    )*};
}

calls! {
    Put => (), "/etcdserverpb.KV/Put";
    Txn => TxnReply, "/etcdserverpb.KV/Txn";
    Range => RangeReply, "/etcdserverpb.KV/Range";
    DeleteRange => HeaderReply, "/etcdserverpb.KV/DeleteRange";
    Compact => (), "/etcdserverpb.KV/Compact";
    AskStatus => StatusReply, "/etcdserverpb.Maintenance/Status";
}

#[derive(Clone, Message)]
pub struct Header {
    #[prost(uint64, tag = "2")]
    pub member_id: u64,
    #[prost(int64, tag = "3")]
    pub revision: i64,
}

#[derive(Clone, Message)]
pub struct HeaderReply {
    #[prost(message, required, tag = "1")]
    pub header: Header,
}

#[derive(Clone, Message)]
pub struct Put {
    #[prost(bytes, tag = "1")]
    pub key: Vec<u8>,
    #[prost(bytes, tag = "2")]
    pub value: Vec<u8>,
}

/// Holds when the key has been put `version` times. Equality of versions is the default comparison.
#[derive(Clone, Message)]
pub struct VersionIs {
    #[prost(bytes, tag = "3")]
    pub key: Vec<u8>,
    #[prost(int64, optional, tag = "4")]
    pub version: Option<i64>,
}

#[derive(Clone, Message)]
pub struct Operation {
    #[prost(message, required, tag = "2")]
    pub put: Put,
}

#[derive(Clone, Message)]
pub struct Txn {
    #[prost(message, optional, tag = "1")]
    pub condition: Option<VersionIs>,
    #[prost(message, repeated, tag = "2")]
    pub then: Vec<Operation>,
}

#[derive(Clone, Message)]
pub struct TxnReply {
    #[prost(bool, tag = "2")]
    pub succeeded: bool,
}

/// With no `end`, just `key`.
#[derive(Clone, Message)]
pub struct Range {
    #[prost(bytes, tag = "1")]
    pub key: Vec<u8>,
    #[prost(bytes, tag = "2")]
    pub end: Vec<u8>,
    #[prost(bool, tag = "8")]
    pub keys_only: bool,
}

#[derive(Clone, Message)]
pub struct RangeReply {
    #[prost(message, repeated, tag = "2")]
    pub entries: Vec<Entry>,
}

#[derive(Clone, Message)]
pub struct Entry {
    #[prost(int64, tag = "4")]
    pub version: i64,
    #[prost(bytes, tag = "5")]
    pub value: Vec<u8>,
}

#[derive(Clone, Message)]
pub struct DeleteRange {
    #[prost(bytes, tag = "1")]
    pub key: Vec<u8>,
    #[prost(bytes, tag = "2")]
    pub end: Vec<u8>,
}

#[derive(Clone, Message)]
pub struct Compact {
    #[prost(int64, tag = "1")]
    pub revision: i64,
    /// Answer only once the old revisions are gone.
    #[prost(bool, tag = "2")]
    pub physical: bool,
}

#[derive(Clone, Message)]
pub struct AskStatus {}

#[derive(Clone, Message)]
pub struct StatusReply {
    #[prost(message, required, tag = "1")]
    pub header: Header,
    #[prost(string, tag = "2")]
    pub version: String,
    #[prost(uint64, tag = "4")]
    pub leader: u64,
    #[prost(uint64, tag = "6")]
    pub term: u64,
}
