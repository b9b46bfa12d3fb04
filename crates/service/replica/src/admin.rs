//! Requests from an operator or the harness.

use flushline_protocol::{
    AdminReply, AdminRequest, ConnectionId, LabelPage, MAX_PAGE_NODES, NodeRequest, Received,
    ServerEvent, ServerFault,
};

use crate::Replica;

const MAX_PAGE_LABELS: usize = 4096;

impl Replica {
    #[allow(clippy::too_many_lines, reason = "it has one arm for each request")]
    pub(crate) fn handle_admin_request(&mut self, connection: ConnectionId, request: AdminRequest) {
        let is_serving = self.is_serving();
        let refuse = |reason: &str| AdminReply::Refused(reason.into());
        let context = &mut self.context;
        let reply = match request {
            AdminRequest::GetStatus { with_details } => {
                AdminReply::Status(Box::new(self.get_status(with_details)))
            }
            AdminRequest::InjectFault(_) if !context.config.is_test => {
                refuse("this server was not started for testing")
            }
            AdminRequest::InjectFault(fault) => self.inject_fault(fault),
            AdminRequest::GetCounters
            | AdminRequest::GetClusterMap
            | AdminRequest::SampleLoad
            | AdminRequest::SetJobLimits(_)
            | AdminRequest::MergeClusterMap(_) => {
                refuse("only a `ServerCore` answers this request")
            }
            _ if context.gate.outbox.is_frozen() => refuse("this replica is frozen"),
            AdminRequest::Scan { after, limit } => {
                return self.scans.start_page(context, connection, after, limit);
            }
            AdminRequest::DigestInternalRecords => {
                return self.scans.start_internal_digest(context, connection);
            }
            AdminRequest::Checkpoint if context.node.has_data() => {
                context.node.store_mut().request_checkpoint();
                AdminReply::Done
            }
            AdminRequest::Checkpoint => refuse("this replica has no data"),
            AdminRequest::Backup(request) => {
                let Some(reply) = self.handle_backup_request(connection, request) else { return };
                reply
            }
            AdminRequest::Verify => self.scans.poll_verification(context, connection),
            AdminRequest::ReadLabels { after } => AdminReply::Labels(Box::new(LabelPage {
                process_id: context.config.node.seed,
                labels: context.node.iter_applied_labels(after).take(MAX_PAGE_LABELS).collect(),
                status: self.get_status(false),
            })),
            AdminRequest::TransferLeadership { to } => {
                let result = context.node.transfer_leadership(context.now, to);
                result.map_or_else(|error| refuse(&error.to_string()), |()| AdminReply::Done)
            }
            AdminRequest::ChangeMembership(change) => {
                let Err(error) = context.node.change_membership(change) else {
                    return self.membership_requester = Some(connection);
                };
                refuse(&error.to_string())
            }
            AdminRequest::StartEra { after } => {
                if context.node.is_serving() && context.node.term().era() <= after {
                    context.node.start_era(context.now);
                }
                AdminReply::Done
            }
            AdminRequest::ReportWitness { witness, frontier } => {
                match context.node.report_witnessed_frontier(witness, frontier) {
                    true => AdminReply::Done,
                    false => refuse(&format!("the frontier {frontier} is invalid")),
                }
            }
            AdminRequest::ForceStart(start) => {
                if context.node.force_start(context.now, &start) {
                    context.config.node.override_restart_rule = true;
                    context.resumption_lsn = None;
                    context.record_event(ServerEvent::Received(Received::ForcedStart));
                    AdminReply::Done
                } else {
                    refuse(&format!("{start:?} is invalid, or this replica cannot join its shard"))
                }
            }
            AdminRequest::Salvage(request) => {
                return self.scans.start_salvage(context, connection, request);
            }
            AdminRequest::Correct(batch) => match &mut self.leader {
                Some(leader) if is_serving && !leader.has_rollback() => {
                    return leader.handle_corrections(context, connection, batch);
                }
                _ => refuse("this replica is not the serving leader"),
            },
            AdminRequest::AcceptRollback => match &mut self.leader {
                Some(leader)
                    if context.node.is_serving() && leader.has_unfenced_rollback(context) =>
                {
                    context.node.start_era(context.now);
                    refuse("the shard first elects a leader in a new era; repeat the request")
                }
                Some(leader) if is_serving => {
                    return leader.accept_rollback(context, Some(connection));
                }
                _ => refuse("this replica is not the leader"),
            },
            AdminRequest::ListEvictions { start } => match &mut self.leader {
                Some(leader) if is_serving && !leader.has_rollback() => {
                    return leader.list_evictions(context, connection, start);
                }
                _ => refuse("this replica is not the serving leader"),
            },
            AdminRequest::AddConsumers(names) => match &mut self.leader {
                Some(leader) if is_serving && !leader.has_rollback() => {
                    return leader.add_consumers(context, connection, names);
                }
                _ => refuse("this replica is not the serving leader"),
            },
            AdminRequest::Nodes(NodeRequest::Add(names)) if names.len() > MAX_PAGE_NODES => {
                refuse(&format!("a request adds at most {MAX_PAGE_NODES} nodes"))
            }
            AdminRequest::Nodes(request) => match &mut self.leader {
                Some(leader) if is_serving && !leader.has_rollback() => {
                    return leader.handle_node_request(context, connection, request);
                }
                _ => refuse("this replica is not the serving leader"),
            },
            AdminRequest::AddQuotas(quotas) => match &mut self.leader {
                Some(leader) if is_serving && !leader.has_rollback() => {
                    return leader.add_quotas(context, connection, quotas);
                }
                _ => refuse("this replica is not the serving leader"),
            },
            AdminRequest::EvictClient(client) => match &mut self.leader {
                Some(leader) if is_serving && !leader.has_rollback() => {
                    return leader.handle_eviction_request(context, connection, client);
                }
                _ => refuse("this replica is not the serving leader"),
            },
        };
        self.context.gate.send_admin_reply(connection, reply);
    }

    fn inject_fault(&mut self, fault: ServerFault) -> AdminReply {
        let outbox = &mut self.context.gate.outbox;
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
