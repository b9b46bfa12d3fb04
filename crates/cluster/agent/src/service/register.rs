//! The agent's side of [`Deployment::commit_change`](crate::Deployment::commit_change).

use flushline_control::register::{Acceptor, RegisterReply, RegisterRequest};
use flushline_transport::ClusterDirectory;

use super::{Machine, MachineContext};
use crate::message::DeploymentId;
use crate::register_file::{StoredRegister, generate_blank_id};
use crate::{ClusterState, state_files};

/// Like [`state_files::load_state`], with the decisions that only the register could store.
pub(super) fn load_decided_state(
    directory: &ClusterDirectory,
    id: DeploymentId,
) -> anyhow::Result<Option<ClusterState>> {
    let Some(mut state) = state_files::load_state(directory)? else { return Ok(None) };
    if let Some(chosen) =
        load_register(directory, id).as_ref().and_then(|stored| stored.acceptor.chosen())
    {
        state.merge(chosen);
    }
    Ok(Some(state))
}

/// A file that cannot be read must not prevent a start. The machine then has a blank acceptor.
fn load_register(directory: &ClusterDirectory, id: DeploymentId) -> Option<StoredRegister> {
    StoredRegister::load(directory, id).inspect_err(|error| tracing::error!("{error:#}")).ok()?
}

pub(super) fn open_register(context: &MachineContext) -> StoredRegister {
    let MachineContext { directory, deployment, machine_index, .. } = context;
    let stored = load_register(directory, *deployment);
    stored.filter(|stored| stored.machine_index == *machine_index).unwrap_or_else(|| {
        let is_upgraded = !directory.path().join(crate::register_file::REGISTER_FILE).exists()
            && state_files::is_older_than_register(directory);
        let blank_id = (!is_upgraded).then(generate_blank_id);
        let acceptor = Acceptor::new(blank_id);
        StoredRegister { deployment: *deployment, machine_index: *machine_index, acceptor }
    })
}

impl Machine {
    /// Reserves the register's space. It must precede the first `placement.toml`, which without a register
    /// is that of an earlier release. If it fails, each later request tries again.
    pub(super) fn prepare_register(&self, is_new_cluster: bool) {
        let (mut register, state) = (self.register.lock(), self.context.get_state());
        if is_new_cluster && register.acceptor.chosen().is_none() {
            register.acceptor = Acceptor::new(None);
        }
        if state.machines[self.context.machine_index].is_server()
            && let Err(error) = register.store(&self.context.directory, &state)
        {
            tracing::error!("{error:#}");
        }
    }

    pub(super) fn call_register(
        &self,
        request: RegisterRequest<ClusterState>,
    ) -> anyhow::Result<RegisterReply<ClusterState>> {
        let (mut register, state) = (self.register.lock(), self.context.get_state());
        let mut updated = register.clone();
        // A promise thus also returns the members that this machine's rebuilds have placed.
        updated.acceptor.learn_value(&state);
        let reply = updated.acceptor.handle_request(request);
        updated.store(&self.context.directory, &state)?;
        register.clone_from(&updated);
        drop(register);
        updated.acceptor.chosen().into_iter().for_each(|chosen| self.merge_state(chosen));
        Ok(reply)
    }
}
