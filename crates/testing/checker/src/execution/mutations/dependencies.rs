//! `dependency`: a provisional reply depends on no unsaved mutation of another client.

use std::collections::VecDeque;

use flushline_protocol::{ClientId, LogPosition, Lsn, RequestId};
use rustc_hash::FxHashMap;

use crate::audit::ProvisionalSend;
use crate::execution::results::Mismatch;
use crate::execution::shard_model::ShardModel;
use crate::execution::verdicts::Verdicts;
use crate::model::Object;
use crate::request::Request;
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

    /// The entry at `position` executes or decides `request`, which has `reads` and `writes`.
    pub(crate) fn add_mutation(
        &mut self,
        model: &ShardModel,
        (position, request): (LogPosition, &Request),
        [reads, writes]: [&[Object]; 2],
        verdicts: &mut Verdicts,
    ) {
        let (client, lsn) = (request.id.client, position.lsn);
        let dependency = self.check_dependency(model, position, request, [reads, writes], verdicts);
        for &object in writes {
            let sources = self.sources.entry(object).or_default();
            let foreign = dependency.max(sources.find_foreign_write(client));
            *sources = Sources { last: Write { lsn, request: request.id }, foreign };
        }
        if self.sources.len() > 2 * self.retained_count + MIN_PRUNE_SIZE {
            let frontier = self.sends.front().map_or(lsn, |send| send.1.frontier.min(lsn));
            self.sources.retain(|_, sources| sources.last.lsn >= frontier);
            self.retained_count = self.sources.len();
            self.sources.shrink_to(4 * (self.retained_count + MIN_PRUNE_SIZE));
        }
    }

    /// Judges the provisional reply of the entry at `position`, if one was sent. Returns the last write of
    /// another client on which the entry depends, directly or through operations of its own client.
    fn check_dependency(
        &mut self,
        model: &ShardModel,
        position: LogPosition,
        request: &Request,
        [reads, writes]: [&[Object]; 2],
        verdicts: &mut Verdicts,
    ) -> Write {
        let send = std::iter::from_fn(|| self.sends.pop_front_if(|send| send.0 <= position))
            .last()
            .filter(|send| send.0 == position);
        // Updates of one directory's contents commute.
        let overwrites = writes.iter().filter(|it| !matches!(it, Object::Contents(_)));
        let sources = reads.iter().chain(overwrites).filter_map(|object| {
            Some((self.sources.get(object)?.find_foreign_write(request.id.client), object))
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
