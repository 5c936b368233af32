//! The three calls of etcd's gRPC API that the comparison needs.

use anyhow::Result;
use tonic::client::Grpc;
use tonic::codegen::http::uri::PathAndQuery;
use tonic::transport::{Channel, Endpoint};
use zonemeta_testbed::NodeDescription;

/// The prefix of both `PutRequest` and `RangeRequest`. An empty `value` is a range of one key.
#[derive(Clone, prost::Message)]
struct KeyRequest {
    #[prost(bytes, tag = "1")]
    key: Vec<u8>,
    #[prost(bytes, tag = "2")]
    value: Vec<u8>,
}

#[derive(prost::Message)]
struct ResponseHeader {
    #[prost(uint64, tag = "2")]
    member_id: u64,
}

#[derive(prost::Message)]
struct StatusResponse {
    #[prost(message, required, tag = "1")]
    header: ResponseHeader,
    #[prost(uint64, tag = "4")]
    leader: u64,
}

/// One connection to one member.
#[derive(Clone)]
pub struct Member(Grpc<Channel>);

impl Member {
    pub fn connect(node: &NodeDescription) -> Result<Member> {
        Ok(Member(Grpc::new(Endpoint::from_shared(format!("http://{}", node.address))?.connect_lazy())))
    }

    async fn call_method<Request, Response>(
        mut self,
        path: &'static str,
        request: Request,
    ) -> Result<Response>
    where
        Request: prost::Message + 'static,
        Response: prost::Message + Default + 'static,
    {
        self.0.ready().await?;
        let (path, codec) = (PathAndQuery::from_static(path), tonic_prost::ProstCodec::default());
        Ok(self.0.unary(tonic::Request::new(request), path, codec).await?.into_inner())
    }

    pub async fn put_value(self, key: Vec<u8>, value: Vec<u8>) -> Result<()> {
        self.call_method("/etcdserverpb.KV/Put", KeyRequest { key, value }).await
    }

    /// A linearizable read, whose result is discarded.
    pub async fn get_value(self, key: Vec<u8>) -> Result<()> {
        self.call_method("/etcdserverpb.KV/Range", KeyRequest { key, value: Vec::new() }).await
    }

    pub async fn check_leadership(self) -> bool {
        let status: Result<StatusResponse> = self.call_method("/etcdserverpb.Maintenance/Status", ()).await;
        status.is_ok_and(|status| status.header.member_id == status.leader)
    }
}
