//! Requests from an operator or the harness.

use flushline_protocol::{
    AdminReply, AdminRequest, ConnectionId, LabelPage, Received, ServerEvent, ServerFault,
};

use crate::Replica;

const MAX_PAGE_LABELS: usize = 4096;

impl Replica {
    pub(crate) fn handle_admin_request(&mut self, connection: ConnectionId, request: AdminRequest) {
        let is_serving = self.is_serving();
        let refuse = |reason: &str| AdminReply::Refused(reason.into());
        let host = &mut self.host;
        let reply = match request {
            AdminRequest::GetStatus { with_details } => {
                AdminReply::Status(Box::new(self.get_status(with_details)))
            }
            AdminRequest::InjectFault(_) if !host.config.is_test => {
                refuse("this server was not started for testing")
            }
            AdminRequest::InjectFault(fault) => self.inject_fault(fault),
            AdminRequest::GetCounters
            | AdminRequest::GetClusterMap
            | AdminRequest::MergeClusterMap(_) => {
                refuse("only a `ServerCore` answers this request")
            }
            _ if host.gate.outbox.is_frozen() => refuse("this replica is frozen"),
            AdminRequest::Scan { after, limit } => {
                return self.scans.start_page(host, connection, after, limit);
            }
            AdminRequest::DigestInternalRecords => {
                return self.scans.start_internal_digest(host, connection);
            }
            AdminRequest::Checkpoint if host.node.has_data() => {
                host.node.store_mut().request_checkpoint();
                AdminReply::Done
            }
            AdminRequest::Checkpoint => refuse("this replica has no data"),
            AdminRequest::Backup(request) => {
                let Some(reply) = self.handle_backup_request(connection, request) else { return };
                reply
            }
            AdminRequest::Verify => self.scans.poll_verification(host, connection),
            AdminRequest::ReadLabels { after } => AdminReply::Labels(Box::new(LabelPage {
                process_id: host.config.node.seed,
                labels: host.node.iter_applied_labels(after).take(MAX_PAGE_LABELS).collect(),
                status: self.get_status(false),
            })),
            AdminRequest::TransferLeadership { to } => {
                match host.node.transfer_leadership(host.now, to) {
                    Ok(()) => AdminReply::Done,
                    Err(error) => refuse(&error.to_string()),
                }
            }
            AdminRequest::ChangeMembership(change) => match host.node.change_membership(change) {
                Ok(()) => {
                    self.membership_requester = Some(connection);
                    return;
                }
                Err(error) => refuse(&error.to_string()),
            },
            AdminRequest::StartEra { after } => {
                if host.node.is_serving() && host.node.term().era() <= after {
                    host.node.start_era(host.now);
                }
                AdminReply::Done
            }
            AdminRequest::ForceStart(start) => {
                if host.node.force_start(host.now, &start) {
                    host.config.node.override_restart_rule = true;
                    host.resumption_lsn = None;
                    host.record_event(ServerEvent::Received(Received::ForcedStart));
                    AdminReply::Done
                } else {
                    refuse(&format!("{start:?} is invalid, or this replica cannot join its shard"))
                }
            }
            AdminRequest::Salvage(request) => {
                return self.scans.start_salvage(host, connection, request);
            }
            AdminRequest::Correct(batch) => match &mut self.leader {
                Some(leader) if is_serving && !leader.has_rollback() => {
                    return leader.handle_corrections(host, connection, batch);
                }
                _ => refuse("this replica is not the serving leader"),
            },
            AdminRequest::AcceptRollback => match &mut self.leader {
                Some(leader) if host.node.is_serving() && leader.has_unfenced_rollback(host) => {
                    host.node.start_era(host.now);
                    refuse("the shard first elects a leader in a new era; repeat the request")
                }
                Some(leader) if is_serving => {
                    return leader.accept_rollback(host, Some(connection));
                }
                _ => refuse("this replica is not the leader"),
            },
            AdminRequest::ListEvictions { start } => match &mut self.leader {
                Some(leader) if is_serving && !leader.has_rollback() => {
                    return leader.list_evictions(host, connection, start);
                }
                _ => refuse("this replica is not the serving leader"),
            },
            AdminRequest::EvictClient(client) => match &mut self.leader {
                Some(leader) if is_serving && !leader.has_rollback() => {
                    return leader.handle_eviction_request(host, connection, client);
                }
                _ => refuse("this replica is not the serving leader"),
            },
        };
        self.host.gate.send_admin_reply(connection, reply);
    }

    fn inject_fault(&mut self, fault: ServerFault) -> AdminReply {
        let outbox = &mut self.host.gate.outbox;
        match fault {
            ServerFault::Freeze => outbox.freeze(None),
            ServerFault::Thaw => outbox.thaw(),
            ServerFault::ArmCrashPoints(crash_points) => {
                outbox.arm_crash_points(crash_points, None)
            }
            ServerFault::ArmTransactionCrashPoints { crash_points, participant } => {
                outbox.arm_crash_points(crash_points, Some(participant))
            }
            _ => return AdminReply::Refused("this driver does not implement the fault".into()),
        }
        AdminReply::Done
    }
}
