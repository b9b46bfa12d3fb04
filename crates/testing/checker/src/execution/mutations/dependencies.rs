//! `dependency`: a provisional reply depends on no unsaved mutation of another client.

use std::collections::VecDeque;

use flushline_protocol::{LogPosition, Lsn};

use super::accesses::Access;
use crate::audit::ProvisionalSend;
use crate::execution::results::Mismatch;
use crate::execution::shard_model::ShardModel;
use crate::execution::verdicts::Verdicts;
use crate::model::Footprint;
use crate::request::Request;
use crate::{Actor, Rule, Step};

/// The provisional replies whose entries the model has not reached, in the order of their positions.
#[derive(Default)]
pub(crate) struct DependencyAudit(VecDeque<(LogPosition, ProvisionalSend)>);

impl DependencyAudit {
    pub fn add_provisional_send(&mut self, position: LogPosition, send: ProvisionalSend) {
        if self.0.back().is_none_or(|last| last.0 < position) {
            self.0.push_back((position, send));
        } else if let Err(index) = self.0.binary_search_by_key(&position, |other| other.0) {
            self.0.insert(index, (position, send));
        }
    }

    pub(crate) fn get_lowest_frontier(&self) -> Option<Lsn> {
        Some(self.0.front()?.1.frontier)
    }

    /// Judges the provisional reply of the entry at `position`, if one was sent. Returns the last
    /// write of another client on which the entry depends.
    pub(crate) fn check_dependency(
        &mut self,
        model: &ShardModel,
        position: LogPosition,
        request: &Request,
        footprint: &Footprint,
        verdicts: &mut Verdicts,
    ) -> Access {
        let send = std::iter::from_fn(|| self.0.pop_front_if(|send| send.0 <= position))
            .last()
            .filter(|send| send.0 == position);
        let Some((source, object)) = model.accesses.find_dependency(request.id.client, footprint)
        else {
            return Access::default();
        };
        if let Some((_, ProvisionalSend { time, replica, frontier })) = send
            && source.lsn > frontier
        {
            let Access { lsn, request: other, .. } = source;
            let own = model.accesses.find_last_writer(object).filter(|&writer| writer != other);
            let path = own.map_or(object.to_string(), |own| format!("{object} and {own}"));
            let message = format!(
                "{replica} replied provisionally to {}, which depends through {path} on {other} at \
                 LSN {lsn}, while a quorum had flushed the log only to LSN {frontier}",
                request.describe_call()
            );
            let text = format!("the provisional reply to {}; saved to LSN {frontier}", request.id);
            let reply = Step::new(time, Actor::Server(replica), text);
            let mut evidence = model.explain_execution(other);
            evidence.extend(own.into_iter().flat_map(|own| model.explain_execution(own)));
            evidence.push(request.explain_invocation());
            evidence.push(reply.with_peer(Actor::Client(request.id.client)));
            verdicts.report_mismatch(Mismatch {
                rule: Rule::EarlyProvisionalReply,
                message,
                evidence,
            });
        }
        source
    }
}
