//! `dependency`: a provisional reply depends on no unsaved mutation of another client.

use std::collections::VecDeque;

use flushline_protocol::{ClientId, LogPosition, Lsn, RequestId};
use rustc_hash::FxHashMap;

use crate::audit::ProvisionalSend;
use crate::execution::executions::{Execution, Executions};
use crate::execution::results::Mismatch;
use crate::execution::verdicts::Verdicts;
use crate::model::Object;
use crate::{Actor, Rule, Step};

const MIN_PRUNE_SIZE: usize = 512;

/// A write that could be lost. Applying a saved decision is not one. The default stands for none.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
struct Write {
    lsn: Lsn,
    request: RequestId,
}

#[derive(Default)]
struct Sources {
    last: Write,
    /// The last write of a client other than that of `last` on which the value depends.
    foreign: Write,
}

impl Sources {
    fn find_foreign_write(&self, client: ClientId) -> Write {
        if self.last.request.client == client { self.foreign } else { self.last }
    }
}

#[derive(Default)]
pub(crate) struct DependencyAudit {
    /// The provisional replies whose entries the model has not reached, in the order of their positions.
    sends: VecDeque<(LogPosition, ProvisionalSend)>,
    /// At least the objects with a write beyond the frontier of the first of `sends`.
    sources: FxHashMap<Object, Sources>,
    retained_count: usize,
}

impl DependencyAudit {
    pub fn add_provisional_send(&mut self, position: LogPosition, send: ProvisionalSend) {
        if self.sends.back().is_none_or(|last| last.0 < position) {
            self.sends.push_back((position, send));
        } else if let Err(index) = self.sends.binary_search_by_key(&position, |other| other.0) {
            self.sends.insert(index, (position, send));
        }
    }

    /// Judges the mutations of the current window. A resolution only applies a saved decision.
    pub(crate) fn check_window(&mut self, executions: &Executions, verdicts: &mut Verdicts) {
        for execution in executions.iterate_new_executions().filter(|it| it.prepare.is_none()) {
            let dependency = self.check_dependency(executions, execution, verdicts);
            self.add_writes(execution, dependency);
        }
    }

    fn add_writes(&mut self, Execution { entry, id, writes, .. }: &Execution, dependency: Write) {
        let (client, lsn) = (id.client, entry.position.lsn);
        for &object in writes {
            let sources = self.sources.entry(object).or_default();
            let foreign = dependency.max(sources.find_foreign_write(client));
            *sources = Sources { last: Write { lsn, request: *id }, foreign };
        }
        if self.sources.len() > 2 * self.retained_count + MIN_PRUNE_SIZE {
            let frontier = self.sends.front().map_or(lsn, |send| send.1.frontier.min(lsn));
            self.sources.retain(|_, sources| sources.last.lsn >= frontier);
            self.retained_count = self.sources.len();
            self.sources.shrink_to(4 * (self.retained_count + MIN_PRUNE_SIZE));
        }
    }

    /// Judges the provisional reply of an execution, if one was sent. Returns the last write of
    /// another client on which it depends, directly or through operations of its own client.
    fn check_dependency(
        &mut self,
        executions: &Executions,
        Execution { entry, id, request, reads, writes, .. }: &Execution,
        verdicts: &mut Verdicts,
    ) -> Write {
        let position = entry.position;
        let send = std::iter::from_fn(|| self.sends.pop_front_if(|send| send.0 <= position))
            .last()
            .filter(|send| send.0 == position);
        // Updates of one directory's contents commute.
        let overwrites = writes.iter().filter(|it| !matches!(it, Object::Contents(_)));
        let sources = reads.iter().chain(overwrites).filter_map(|object| {
            Some((self.sources.get(object)?.find_foreign_write(id.client), object))
        });
        let Some((source, object)) = sources.max_by_key(|(write, _)| write.lsn) else {
            return Write::default();
        };
        if let Some((_, ProvisionalSend { time, replica, frontier })) = send
            && source.lsn > frontier
        {
            let Write { lsn, request: other } = source;
            let own = Some(self.sources[object].last.request).filter(|&writer| writer != other);
            let path = own.map_or(object.to_string(), |own| format!("{object} and {own}"));
            let message = format!(
                "{replica} replied provisionally to {}, which depends through {path} on {other} at \
                 LSN {lsn}, while it knew of a quorum of flushes only to LSN {frontier}",
                request.describe_call()
            );
            let text = format!("the provisional reply to {}; saved to LSN {frontier}", request.id);
            let reply = Step::new(time, Actor::Server(replica), text);
            let mut evidence = executions.explain_execution(other);
            evidence.extend(own.into_iter().flat_map(|own| executions.explain_execution(own)));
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
