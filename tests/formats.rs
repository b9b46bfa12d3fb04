//! Golden bytes for the public types of stored and wire formats. The store and the replica pin their
//! private types in their own tests.
//!
//! The lines of a stored type never change. Those of a wire type change only with `WIRE_VERSION`.

use flushline_namespace::quotas;
use flushline_protocol::golden::assert_golden_encodings;
use flushline_protocol::*;

macro_rules! pin_encodings {
    ($($name:ident: $type:ty,)*) => {$(
        #[test]
        fn $name() {
            assert_golden_encodings::<$type>(include_str!(concat!("data/formats/", stringify!($name), ".txt")));
        }
    )*};
}

// Stored types.
pin_encodings! {
    history_event: flushline_history::Event,
    history_source: flushline_history::Source,
    entry_label: EntryLabel,
    changelog_entry: ChangelogEntry,
    changelog_consumer: Consumer,
    quota_records: (quotas::Accounting, quotas::Account, quotas::Definition, quotas::Share),
    client_node: ClientNode,
    proposal: PrepareRecord,
    decision: Decision,
    configuration: Configuration,
    invalidation: Invalidation,
    selective_acknowledgement: SelectiveAcknowledgement,
}

/// Prints only the fields of a proposal that its stored form has.
#[derive(serde::Serialize, serde::Deserialize)]
struct PrepareRecord(flushline_protocol::StoredProposal);

impl std::fmt::Debug for PrepareRecord {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let route = format!(", route: {:?}", self.0.0.route);
        formatter.write_str(
            &format!("{:?}", self.0.0)
                .replace("job: \"\", ", "")
                .replace("sent_after: None, ", "")
                .replace("selective_acknowledgement: None, ", "")
                .replace(&route, ""),
        )
    }
}

// Wire types.
pin_encodings! {
    client_message: ClientMessage,
    server_message: ServerMessage,
    peer_message: PeerMessage,
    admin_request: AdminRequest,
    admin_reply: AdminReply,
}
