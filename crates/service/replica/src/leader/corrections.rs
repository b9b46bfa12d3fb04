//! Logs the corrections of `fsck --repair`.
//!
//! They take no locks. The scan that found them saw no transaction in doubt, and they are refused as
//! soon as any other entry follows that scan, except the lease records that readers cause.

use flushline_namespace::key::{Key, Table};
use flushline_namespace::value::{decode_child, decode_inode};
use flushline_namespace::{record_change, replace_copied_xattrs};
use flushline_protocol::{
    Attributes, Child, ConnectionId, Correction, CorrectionBatch, Effect, EntryLabel, FileKind,
    FileTime, Inode, InodeId,
};

use crate::context::ReplicaContext;
use crate::gate::Message;
use crate::leader::executed_records::read_value;
use crate::leader::leases::LeaseManager;
use crate::leader::scheduler::Scheduler;
use crate::leader::state::ExecutedState;
use crate::leader::wait::{TaskId, TaskResult};

impl ExecutedState {
    /// Appends one entry for each correction, and removes that from `batch`. The reply also confirms
    /// the leadership, so an empty batch proves that the shard has not changed since the scan.
    pub fn apply_corrections(
        &mut self,
        context: &mut ReplicaContext,
        (scheduler, task_id): (&mut Scheduler, TaskId),
        connection: ConnectionId,
        batch: &mut CorrectionBatch,
    ) -> TaskResult {
        let unchanged_lsns = self.find_last_change(context)..=context.node.executed_position().lsn;
        if !unchanged_lsns.contains(&batch.scanned) {
            context.gate.interrupt_admin_request(connection);
            return Ok(());
        }
        while let Some(correction) = batch.corrections.first() {
            let Some(effects) = self.list_effects(context, correction, batch.time)? else {
                context.gate.interrupt_admin_request(connection);
                return Ok(());
            };
            LeaseManager::new(context, self, scheduler)
                .recall_for_effects(task_id, None, &effects)?;
            let mut draft = self.draft_entry(context, &effects)?;
            if let Correction::SetInodeCount(_, inode_count) = correction {
                draft.put(&Key::new(Table::InodeCount), inode_count);
                self.quotas.restart_counting(context.node.store_mut(), &mut draft)?;
            }
            batch.scanned = self.append_entry(context, &EntryLabel::Internal, draft).lsn;
            tracing::warn!(?correction, "corrected the namespace");
            batch.corrections.remove(0);
        }
        let (round, dependency) =
            (context.node.request_read_round(), context.node.executed_position());
        context.gate.send_when_confirmed_and_saved(
            round,
            dependency.into(),
            Message::AdminDone(connection),
        );
        Ok(())
    }

    /// Returns `None` if the inode that `correction` changes does not exist on this shard.
    fn list_effects(
        &self,
        context: &mut ReplicaContext,
        correction: &Correction,
        time: FileTime,
    ) -> TaskResult<Option<Vec<Effect>>> {
        let (id, store) = (correction.owner(), context.node.store_mut());
        let stored = read_value(store, &Key::for_inode(id))?;
        let stored = stored.map(|value| decode_inode(id, value)).transpose()?;
        let update_inode = |mut inode: Inode, edit: &dyn Fn(&mut Attributes)| {
            edit(&mut inode.attributes);
            record_change(&mut inode.attributes, time);
            vec![Effect::UpdateInode(inode)]
        };
        Ok(Some(match (correction, stored) {
            _ if id.shard() != context.config.shard => return Ok(None),
            (Correction::SetInodeCount(..), _) => Vec::new(),
            (&Correction::SetParent(_, parent), _) => {
                vec![Effect::SetParent { directory: id, parent }]
            }
            (&Correction::PutDirectory(_, permissions), None) => {
                vec![Effect::CreateInode(build_directory(id, permissions, time))]
            }
            (Correction::PutStripe(_, shared), None) => {
                let mut stripe = build_directory(id, shared.permissions, time);
                replace_copied_xattrs(&mut stripe, &shared.xattrs);
                vec![Effect::CreateInode(stripe)]
            }
            (_, None) => return Ok(None),
            (&Correction::PutDirectory(_, permissions), Some(inode)) => {
                update_inode(inode, &|attributes| set_permissions(attributes, permissions))
            }
            (Correction::PutStripe(_, shared), Some(mut stripe)) => {
                replace_copied_xattrs(&mut stripe, &shared.xattrs);
                update_inode(stripe, &|attributes| set_permissions(attributes, shared.permissions))
            }
            (&Correction::SetLinkCount(_, link_count), Some(inode)) => {
                update_inode(inode, &|attributes| attributes.link_count = link_count)
            }
            (&Correction::SetSize(_, size), Some(inode)) => {
                update_inode(inode, &|attributes| attributes.size = size)
            }
            (&Correction::SetEntry { ref name, child, .. }, Some(_)) => {
                let old = read_value(store, &Key::for_entry(id, name))?;
                let old = old.map(|value| decode_child(id, value)).transpose()?;
                let count_links = |child: Option<Child>| {
                    i8::from(child.is_some_and(|child| child.kind == FileKind::Directory))
                };
                let size_change = i8::from(child.is_some()) - i8::from(old.is_some());
                let link_change = count_links(child) - count_links(old);
                vec![
                    Effect::SetEntry { parent: id, name: name.clone(), child },
                    Effect::UpdateContents { directory: id, time, size_change, link_change },
                ]
            }
        }))
    }
}

const MODE_MASK: u16 = 0o7777;

fn set_permissions(attributes: &mut Attributes, (mode, uid, gid): (u16, u32, u32)) {
    attributes.mode = mode & MODE_MASK | attributes.mode & flushline_protocol::ACL_FLAG;
    (attributes.uid, attributes.gid) = (uid, gid);
    // The change count of stripe 0 may cancel that of a stripe that is lost.
    if attributes.id.is_striped() {
        attributes.device = 0;
    }
}

fn build_directory(id: InodeId, (mode, uid, gid): (u16, u32, u32), time: FileTime) -> Inode {
    Inode::from(Attributes {
        id,
        kind: FileKind::Directory,
        mode: mode & MODE_MASK,
        uid,
        gid,
        link_count: 2,
        size: 0,
        device: 0,
        atime: time,
        mtime: time,
        ctime: time,
    })
}
