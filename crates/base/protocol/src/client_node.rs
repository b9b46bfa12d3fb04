//! The credentials of client nodes, which `docs/spec/credentials.md` specifies.
//!
//! Every client id and holder id of a node starts with the id of that node. The server that has authenticated a
//! connection checks that, so relays, transactions and stored records need no field for the node.

use std::fmt;

use serde::{Deserialize, Serialize};

use crate::{
    ClientId, ClientMessage, Credentials, Name, Operation, OperationKind, RelayPayload, ReplyMode,
    Request, codec,
};

/// The uid and gid that replace 0 on a node with root squash.
pub const SQUASHED_ID: u32 = 65_534;
/// The most nodes of one [`NodeRequest::Add`] or one page.
pub const MAX_PAGE_NODES: usize = 128;

const NUMBER_BITS: u32 = 18;
const NODE_BITS: u32 = NUMBER_BITS + 2;
const SESSION_BITS: u32 = 42;
/// The top two bits of the client ids of all nodes.
const NODE_MARKER: u64 = 0b10;

/// The restrictions of a node.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct NodeAccess {
    pub has_root_squash: bool,
    pub is_read_only: bool,
}

impl fmt::Display for NodeAccess {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(if self.is_read_only { "read-only" } else { "read-write" })?;
        formatter.write_str(if self.has_root_squash { ", root squash" } else { "" })
    }
}

/// One credential: its [`NodeAccess`], and a number that a cluster never issues twice.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(try_from = "u32", into = "u32")]
pub struct ClientNodeId(u32);

impl TryFrom<u32> for ClientNodeId {
    type Error = &'static str;

    fn try_from(value: u32) -> Result<Self, Self::Error> {
        (value >> NODE_BITS == 0).then_some(Self(value)).ok_or("a node id has at most 20 bits")
    }
}

impl From<ClientNodeId> for u32 {
    fn from(node: ClientNodeId) -> Self {
        node.0
    }
}

impl fmt::Display for ClientNodeId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "node {}", self.number())
    }
}

impl ClientNodeId {
    pub const MAX_NUMBER: u32 = (1 << NUMBER_BITS) - 1;

    /// Returns `None` if `number` exceeds [`Self::MAX_NUMBER`].
    pub fn new(number: u32, access: NodeAccess) -> Option<Self> {
        let flags = u32::from(access.has_root_squash) << 1 | u32::from(access.is_read_only);
        (number <= Self::MAX_NUMBER).then_some(Self(flags << NUMBER_BITS | number))
    }

    pub fn number(self) -> u32 {
        self.0 & Self::MAX_NUMBER
    }

    pub fn access(self) -> NodeAccess {
        let flags = self.0 >> NUMBER_BITS;
        NodeAccess { has_root_squash: flags & 2 != 0, is_read_only: flags & 1 != 0 }
    }

    /// Whether `client` has the number of this node, which is what a fence covers.
    pub fn has_client(self, client: ClientId) -> bool {
        client.node().is_some_and(|node| node.number() == self.number())
    }

    /// Checks a `request` from a connection that has presented the token of this node.
    pub fn check_request(self, request: &Request) -> Result<(), AccessViolation> {
        let (access, call) = (self.access(), &request.call);
        let is_own = |client: &ClientId| client.node() == Some(self);
        let has_own_ids = match &request.mode {
            ReplyMode::OnBehalfOf(owners) => owners.iter().all(is_own),
            // A grant has records that the caller may not read.
            ReplyMode::Leased(_) if access.has_root_squash => return Err(AccessViolation::Lease),
            ReplyMode::Leased(lease) => is_own(&ClientId(lease.holder.0)),
            _ => true,
        };
        if !has_own_ids || !is_own(&request.id.client) {
            Err(AccessViolation::ForeignId)
        } else if access.is_read_only && call.operation.needs_write_access() {
            Err(AccessViolation::Write(call.operation.kind()))
        } else if access.has_root_squash
            && call.caller.has_root_id()
            && !call.operation.is_exempt_from_squash()
        {
            Err(AccessViolation::RootId)
        } else {
            Ok(())
        }
    }

    /// Like [`Self::check_request`], for any message and the content of its envelope.
    pub fn check_message(self, message: &ClientMessage) -> Result<(), AccessViolation> {
        match message {
            ClientMessage::Request(request) => self.check_request(request),
            ClientMessage::Relay(envelope) => match &envelope.payload {
                RelayPayload::Message(bytes) => match codec::decode(bytes) {
                    Ok(ClientMessage::Relay(_)) | Err(_) => Err(AccessViolation::Malformed),
                    Ok(content) => self.check_message(&content),
                },
                _ => Ok(()),
            },
            ClientMessage::FindLeader
            | ClientMessage::Identify(_)
            | ClientMessage::ReportLink(_)
            | ClientMessage::FindMembers(_)
            | ClientMessage::OpenDatagrams
            | ClientMessage::GetClusterMap { .. } => Ok(()),
        }
    }
}

/// A message that the client library never sends with the credential of its connection.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum AccessViolation {
    #[error("the request names a client id or holder id that does not belong to this node")]
    ForeignId,
    #[error("this node is read-only, and must not send {0}")]
    Write(OperationKind),
    #[error("this node has root squash, and must not state uid 0 or gid 0")]
    RootId,
    #[error("this node has root squash, and must not request leases")]
    Lease,
    #[error("the request or the content of its envelope is malformed")]
    Malformed,
}

impl ClientId {
    /// Returns `None` for a client of the shared token.
    #[inline]
    pub fn node(self) -> Option<ClientNodeId> {
        let prefix = self.0 >> SESSION_BITS;
        (prefix >> NODE_BITS == NODE_MARKER)
            .then_some(ClientNodeId(prefix as u32 & ((1 << NODE_BITS) - 1)))
    }

    /// Returns an id of `node`, or of no node, that keeps as many of the bits of `self` as possible.
    pub fn with_node(self, node: Option<ClientNodeId>) -> Self {
        Self(match node {
            Some(ClientNodeId(node)) => {
                (NODE_MARKER << NODE_BITS | u64::from(node)) << SESSION_BITS
                    | self.0 & ((1 << SESSION_BITS) - 1)
            }
            None if self.node().is_some() => self.0 & u64::MAX >> 1,
            None => self.0,
        })
    }

    /// Returns the id without the prefix of its node.
    pub fn strip_node(self) -> Self {
        Self(self.node().map_or(self.0, |_| self.0 & ((1 << SESSION_BITS) - 1)))
    }

    /// The default for a client of the shared token.
    #[inline]
    pub fn access(self) -> NodeAccess {
        self.node().map(ClientNodeId::access).unwrap_or_default()
    }
}

impl Credentials {
    fn has_root_id(&self) -> bool {
        self.uid == 0 || self.gid == 0 || self.groups.contains(&0)
    }

    /// Replaces each id 0 by [`SQUASHED_ID`].
    pub fn squash_root(&mut self) {
        let ids = [&mut self.uid, &mut self.gid].into_iter().chain(&mut self.groups);
        ids.filter(|id| **id == 0).for_each(|id| *id = SQUASHED_ID);
    }
}

impl Operation {
    /// Whether a read-only node must not send it. That includes every mutation that is not listed here.
    pub fn needs_write_access(&self) -> bool {
        match self {
            Self::Open { access, .. } => access & 2 != 0,
            Self::LockFile { lock, .. } => {
                lock.is_exclusive && lock.range.family == crate::LockFamily::Record
            }
            Self::Close { .. } | Self::UnlockFile { .. } => false,
            _ => self.is_mutation(),
        }
    }

    /// Whether a node with root squash may send it as root. The client core sends most of these by itself,
    /// and they check no permission. A mount needs the other two, which reveal no name and no extended attribute.
    /// A mkdir needs the default stripe count, also of a directory that its caller may not read.
    pub fn is_exempt_from_squash(&self) -> bool {
        use OperationKind::*;
        if let Self::Getxattr { name, .. } = self {
            return name == DEFAULT_STRIPES_XATTR;
        }
        matches!(
            self.kind(),
            Statfs | Fsync | Unwatch | Close | GrantIds | LookupParent | GetDeleted
        )
    }
}

/// The extended attribute of a directory that holds its default stripe count, in decimal.
pub const DEFAULT_STRIPES_XATTR: &[u8] = b"user.flushline.stripes";

/// What every shard stores about a credential.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ClientNode {
    pub id: ClientNodeId,
    /// `None` if the shard knows the node only from its fence.
    pub name: Option<Name>,
    pub is_fenced: bool,
}

/// An admin request for the serving leader.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum NodeRequest {
    /// Returns up to [`MAX_PAGE_NODES`] nodes in the order of their numbers, from `start_number` on.
    List { start_number: u32 },
    /// Names those of up to [`MAX_PAGE_NODES`] nodes whose numbers have no name yet. Returns what is saved
    /// under each number.
    Add(Vec<(ClientNodeId, Name)>),
    /// `Done` means that the fence is saved, and that no transaction of the node with this origin is in doubt.
    Fence(ClientNodeId),
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{
        Call, ClientEnvelope, HolderId, InodeId, LeaseAction, LeaseRequest, PIN_CLIENT, RequestId,
        Sequence,
    };

    const SQUASHED: NodeAccess = NodeAccess { has_root_squash: true, is_read_only: false };
    const READ_ONLY: NodeAccess = NodeAccess { has_root_squash: false, is_read_only: true };
    const GETATTR: Operation = Operation::Getattr { inode: InodeId::ROOT };

    fn build_request(client: ClientId, caller: Credentials, operation: Operation) -> Request {
        Request {
            id: RequestId { client, sequence: Sequence(1) },
            job: Default::default(),
            acknowledged_below: Sequence(1),
            selective_acknowledgement: None,
            after: None,
            sent_after: None,
            mode: ReplyMode::Sync,
            age_ms: 0,
            call: Call { caller, time: Default::default(), operation },
        }
    }

    fn wrap_message(message: &ClientMessage) -> ClientMessage {
        let payload = RelayPayload::encode_message(message);
        ClientMessage::Relay(ClientEnvelope {
            server: Default::default(),
            second_relay: None,
            payload,
        })
    }

    fn build_lease_mode(holder: ClientId) -> ReplyMode {
        ReplyMode::Leased(Box::new(LeaseRequest {
            holder: HolderId(holder.0),
            acknowledged: Default::default(),
            sent_at: Default::default(),
            action: LeaseAction::Return,
        }))
    }

    #[test]
    fn client_id_has_exactly_the_node_that_it_was_given() {
        let nodes = [(0, SQUASHED), (ClientNodeId::MAX_NUMBER, READ_ONLY)]
            .map(|(number, access)| ClientNodeId::new(number, access));
        for bits in [0, 1 << 62, 1 << 63, (3 << 62) - 1, u64::MAX] {
            for node in nodes.into_iter().chain([None]) {
                assert_eq!(ClientId(bits).with_node(node).node(), node);
            }
        }
        assert_eq!(nodes.map(|node| node.unwrap().access()), [SQUASHED, READ_ONLY]);
        assert_eq!(ClientNodeId::new(ClientNodeId::MAX_NUMBER + 1, SQUASHED), None);
        assert_eq!(PIN_CLIENT.node(), None);
        assert!(codec::decode::<ClientNodeId>(&codec::encode(&(1u32 << NODE_BITS))).is_err());
    }

    #[test]
    fn node_cannot_name_an_id_of_another_node_or_of_the_shared_token() {
        let node = ClientNodeId::new(1, NodeAccess::default());
        let own_id = ClientId(7).with_node(node);
        let others = [ClientNodeId::new(2, NodeAccess::default()), ClientNodeId::new(1, SQUASHED)];
        for other in others.into_iter().chain([None, node]) {
            let named_id = ClientId(8).with_node(other);
            let expected = if other == node { Ok(()) } else { Err(AccessViolation::ForeignId) };
            for (client, mode) in [
                (named_id, ReplyMode::Sync),
                (own_id, ReplyMode::OnBehalfOf([own_id, named_id].into())),
                (own_id, build_lease_mode(named_id)),
            ] {
                let request =
                    Request { mode, ..build_request(client, Default::default(), GETATTR) };
                let message = ClientMessage::Request(request);
                let envelope = wrap_message(&message);
                assert_eq!(node.unwrap().check_message(&message), expected);
                assert_eq!(node.unwrap().check_message(&envelope), expected);
                let result = node.unwrap().check_message(&wrap_message(&envelope));
                assert_eq!(result, Err(AccessViolation::Malformed));
            }
        }
    }

    #[test]
    fn root_squash_rejects_each_id_0_and_leases() {
        let node = ClientNodeId::new(1, SQUASHED).unwrap();
        let client = ClientId(7).with_node(Some(node));
        for (uid, gid, group) in [(0, 5, 5), (5, 0, 5), (5, 5, 0)] {
            let caller = Credentials { uid, gid, groups: vec![6, group] };
            let mut request = build_request(client, caller, GETATTR);
            assert_eq!(node.check_request(&request), Err(AccessViolation::RootId));
            request.call.caller.squash_root();
            assert_eq!(node.check_request(&request), Ok(()));
            request.mode = build_lease_mode(client);
            assert_eq!(node.check_request(&request), Err(AccessViolation::Lease));
        }
    }

    #[test]
    fn read_only_node_opens_files_only_for_reading() {
        let node = ClientNodeId::new(1, READ_ONLY).unwrap();
        let is_permitted = |access| {
            let operation = Operation::Open { inode: InodeId::ROOT, access };
            let client = ClientId(7).with_node(Some(node));
            node.check_request(&build_request(client, Default::default(), operation)).is_ok()
        };
        assert_eq!([0, 4, 5, 2, 6].map(is_permitted), [true, true, true, false, false]);
    }
}
