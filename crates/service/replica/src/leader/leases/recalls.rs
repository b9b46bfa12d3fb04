//! Finds the leases that a change must end, and pins the files that their holders may have open.

use flushline_consensus::ProposalPriority;
use flushline_faults::Mutant;
use flushline_lease::Writer;
use flushline_namespace::key::Key;
use flushline_namespace::value::decode_attributes;
use flushline_protocol::{
    Attributes, Call, ClientId, Credentials, Effect, EntryLabel, FileKind, FileTime, InodeId,
    LeaseObject, Lock, LockMode, Object, Operation, OperationKind, PIN_CLIENT, ReplyMode, Request,
    RequestId, Sequence,
};
use smallvec::SmallVec;

use super::LeaseManager;
use crate::leader::executed_records::read_value;
use crate::leader::state::evaluation::evaluate_call;
use crate::leader::wait::{Stop, TaskId, TaskResult, Wait};

type ObjectList = SmallVec<[LeaseObject; 6]>;

fn add_inode_objects(objects: &mut ObjectList, attributes: &Attributes, loses_last_link: bool) {
    objects.push(LeaseObject::Inode(attributes.id));
    if attributes.kind == FileKind::Directory {
        objects.push(LeaseObject::Contents(attributes.id));
    }
    if loses_last_link {
        objects.push(LeaseObject::Existence(attributes.id));
    }
}

fn may_remove_link(operation: &Operation) -> bool {
    use OperationKind::{Rename, ReplaceExpected, Rmdir, RmdirExpected, Unlink, UnlinkExpected};
    matches!(
        operation.kind(),
        Unlink | UnlinkExpected | Rmdir | RmdirExpected | Rename | ReplaceExpected
    )
}

impl LeaseManager<'_> {
    /// Succeeds if the task may now append `effects`, which are those of `request` or of a correction.
    #[inline]
    pub fn recall_for_effects(
        &mut self,
        task_id: TaskId,
        request: Option<&Request>,
        effects: &[Effect],
    ) -> TaskResult {
        match self.state.leases.is_active() {
            true => self.recall_written_objects(task_id, request, effects),
            false => Ok(()),
        }
    }

    fn recall_written_objects(
        &mut self,
        task_id: TaskId,
        request: Option<&Request>,
        effects: &[Effect],
    ) -> TaskResult {
        // They change only the open count, which no lease covers.
        if request.is_some_and(|request| {
            matches!(request.call.operation, Operation::Open { .. } | Operation::Close { .. })
        }) {
            return Ok(());
        }
        let writer = request.and_then(|request| Writer::from_mode(&request.mode));
        let (shard, mut objects) = (self.context.config.shard, ObjectList::new());
        for effect in effects.iter().filter(|effect| effect.shard() == shard) {
            match (effect, effect.to_object()) {
                (Effect::CreateInode(inode), _) => {
                    let Attributes { id, kind, .. } = inode.attributes;
                    if let Some(writer) = writer.filter(|_| kind == FileKind::Directory) {
                        self.state.leases.record_creator(id, writer.holder);
                    }
                }
                (Effect::UpdateInode(inode), _) => add_inode_objects(
                    &mut objects,
                    &inode.attributes,
                    inode.attributes.link_count == 0,
                ),
                (_, Object::Inode(id)) => objects.extend([
                    LeaseObject::Inode(id),
                    LeaseObject::Contents(id),
                    LeaseObject::Existence(id),
                ]),
                (_, object) => objects.extend(to_lease_object(object)),
            }
        }
        if self.recall_and_pin(&objects, writer)? {
            // `effects` lack the pin, so the call runs again.
            self.scheduler.wake_task(task_id);
            return Err(Stop::Wait(Wait::Message));
        }
        Ok(())
    }

    /// Succeeds if `request` may now prepare with `locks`, which are all on this shard.
    pub fn recall_for_locks(&mut self, request: &Request, locks: &[Lock]) -> TaskResult {
        if !self.state.leases.is_active() || Mutant::PrepareIgnoresLeases.is_active() {
            return Ok(());
        }
        let (writer, mut objects) = (Writer::from_mode(&request.mode), ObjectList::new());
        for lock in locks.iter().filter(|lock| lock.mode != LockMode::Shared) {
            let Object::Inode(id) = lock.object else {
                objects.extend(to_lease_object(lock.object.clone()));
                continue;
            };
            let value = read_value(self.context.node.store_mut(), &Key::for_inode(id))?;
            match (value.map(|value| decode_attributes(id, value)).transpose()?, writer) {
                (Some(attributes), _) => {
                    let is_last_link =
                        attributes.kind == FileKind::Directory || attributes.link_count <= 1;
                    let loses_last_link = is_last_link && may_remove_link(&request.call.operation);
                    add_inode_objects(&mut objects, &attributes, loses_last_link);
                }
                (None, Some(writer)) => self.state.leases.record_creator(id, writer.holder),
                (None, None) => {}
            }
        }
        self.recall_and_pin(&objects, writer).map(drop)
    }

    /// Starts the recalls for the `objects` that a transaction of `client` fetches in order to change them.
    pub fn recall_for_fetch(&mut self, client: ClientId, objects: &[Object]) {
        if !self.state.leases.is_active() {
            return;
        }
        let recalled = match *objects {
            [Object::Inode(_), Object::Entry(directory, ref name)] => {
                [LeaseObject::Contents(directory), LeaseObject::Entry(directory, name.clone())]
            }
            [Object::Inode(id)] => [LeaseObject::Inode(id), LeaseObject::Contents(id)],
            _ => return,
        };
        recalled.iter().for_each(|object| self.state.leases.recall_in_advance(object, client));
    }

    /// Like [`Self::recall_for_fetch`], for the `locks` on the origin of a transaction that begins elsewhere.
    pub fn recall_for_begin(&mut self, client: ClientId, locks: &[Lock]) {
        if self.state.leases.is_active() {
            let written = locks.iter().filter(|lock| lock.mode != LockMode::Shared);
            for object in written.filter_map(|lock| to_lease_object(lock.object.clone())) {
                self.state.leases.recall_in_advance(&object, client);
            }
        }
    }

    /// Returns whether it has appended a pin.
    fn recall_and_pin(
        &mut self,
        objects: &[LeaseObject],
        writer: Option<Writer>,
    ) -> TaskResult<bool> {
        self.state
            .leases
            .recall_objects(objects, writer)
            .map_err(|key| Stop::Wait(Wait::Lease(key)))?;
        let mut has_pinned = false;
        for object in objects {
            if let LeaseObject::Existence(inode) = *object
                && self.state.leases.needs_pin(inode)
                && !Mutant::UnlinkDoesNotPin.is_active()
            {
                has_pinned |= self.pin_inode(inode)?;
            }
        }
        Ok(has_pinned)
    }

    /// Requires that no transaction has locked `inode`. Returns false if it is pinned or cannot be opened.
    fn pin_inode(&mut self, inode: InodeId) -> TaskResult<bool> {
        let (client, sequence) = (PIN_CLIENT, Sequence(0));
        let key = Key::for_object(&Object::Handle { inode, client, handle: sequence });
        if read_value(self.context.node.store_mut(), &key.expect("a handle has a key"))?.is_some() {
            return Ok(false);
        }
        let operation = Operation::Open { inode, access: 0 };
        let call = Call { caller: Credentials::default(), time: FileTime::default(), operation };
        let execution =
            evaluate_call(self.context, RequestId { client, sequence }, &call, &[])?.execution;
        let Some(execution) = execution.ok().filter(|execution| execution.result.is_ok()) else {
            return Ok(false);
        };
        let draft = self.state.draft_entry_with(
            self.context,
            &execution.effects,
            ProposalPriority::High,
        )?;
        self.state.append_entry(self.context, &EntryLabel::InodePinned(inode), draft);
        Ok(true)
    }

    /// Whether `request` logs the handle of an open under a lease, which must succeed on a full shard.
    pub fn is_leased_open(&self, request: &Request) -> bool {
        matches!((&request.mode, &request.call.operation),
            (ReplyMode::Leased(lease), &Operation::Open { inode, .. })
                if self.state.leases.may_have_open(lease.holder, inode))
    }
}

fn to_lease_object(object: Object) -> Option<LeaseObject> {
    match object {
        Object::Entry(directory, name) => Some(LeaseObject::Entry(directory, name)),
        Object::Inode(id) => Some(LeaseObject::Inode(id)),
        Object::Contents(id) => Some(LeaseObject::Contents(id)),
        Object::Parent(id) => Some(LeaseObject::Parent(id)),
        _ => None,
    }
}
