//! The promises of `docs/spec/acls.md`. Root changes the ACLs and the mode of directories, and other processes use them
//! as unprivileged callers.

use anyhow::{Result, ensure};
use flushline_client::{
    Acl, AclEntry, AclKind, AclTag, AttributeChanges, Client, Credentials, Errno, Error,
    FinalSymlink, InodeId,
};
use flushline_random::Random;
use futures_util::future::try_join_all;

use crate::features::{Load, sleep_below};
use crate::record::{SHARD_COUNT, format_name};

const NAMED_ID: u32 = 1000;
const TAGS: [AclTag; 6] = [
    AclTag::Owner,
    AclTag::User(NAMED_ID),
    AclTag::OwningGroup,
    AclTag::Group(NAMED_ID),
    AclTag::Mask,
    AclTag::Other,
];
const WRITE_AND_SEARCH: u16 = 3;
const SEARCH: u16 = 1;

/// The permissions of the entries with [`TAGS`].
#[derive(Clone, Copy, Debug)]
struct Permissions([u16; 6]);

impl Permissions {
    fn sample_permissions(random: &mut Random) -> Self {
        Self(TAGS.map(|_| (random.sample_below(8) | random.sample_below(8)) as u16))
    }

    fn to_acl(self) -> Acl {
        let entries = TAGS.into_iter().zip(self.0);
        Acl::new(entries.map(|(tag, permissions)| AclEntry { tag, permissions }).collect()).unwrap()
    }

    /// Replaces each class entry by `combine` of it and of that class of `mode`.
    fn apply_mode(mut self, mode: u16, combine: fn(u16, u16) -> u16) -> Self {
        for (index, shift) in [(0, 6), (4, 3), (5, 0)] {
            self.0[index] = combine(self.0[index], mode >> shift & 7);
        }
        self
    }

    /// `caller` is neither the owner nor in the owning group.
    fn is_granted(self, caller: &Credentials, bits: u16) -> bool {
        let Self([_, user, _, group, mask, other]) = self;
        let granted = match (caller.uid, caller.gid) {
            _ if mask == 0 => other,
            (NAMED_ID, _) => user & mask,
            (_, NAMED_ID) => group & mask,
            _ => other,
        };
        granted & bits == bits
    }
}

async fn check_acl(client: &Client, inode: InodeId, expected: Permissions) -> Result<()> {
    let actual = client.get_acl(inode, AclKind::Access).await?;
    ensure!(actual == Some(expected.to_acl()), "{inode:?} has {actual:?}, expected {expected:?}");
    Ok(())
}

async fn audit_directory(load: &Load<'_>, index: usize, mut random: Random) -> Result<usize> {
    let (directory, root) = (load.create_directory("acls", index).await?, &load.clients[0]);
    root.mkdir(directory, format_name(0), 0o755, None).await?;
    let [mut access, mut default] = [(); 2].map(|()| Permissions::sample_permissions(&mut random));
    root.set_acl(directory, AclKind::Access, Some(&access.to_acl())).await?;
    root.set_acl(directory, AclKind::Default, Some(&default.to_acl())).await?;
    let mut step_count = 0;
    while load.is_running() {
        step_count += 1;
        let (writer, mode) = (load.sample_client(&mut random), random.sample_below(0o1000) as u16);
        match random.sample_below(6) {
            0 => {
                // The mode stays, so that only the ACL shows the change.
                access.0[1..4]
                    .copy_from_slice(&Permissions::sample_permissions(&mut random).0[1..4]);
                writer.set_acl(directory, AclKind::Access, Some(&access.to_acl())).await?;
            }
            1 => {
                default = Permissions::sample_permissions(&mut random);
                writer.set_acl(directory, AclKind::Default, Some(&default.to_acl())).await?;
            }
            2 => {
                access = access.apply_mode(mode, |_, class| class);
                let changes = AttributeChanges { mode: Some(mode), ..Default::default() };
                writer.setattr(directory, changes).await?;
            }
            _ => {}
        }
        let [uid, gid] = [(); 2].map(|()| NAMED_ID + random.sample_below(2) as u32);
        let caller = Credentials { uid, gid, groups: Vec::new() };
        let client = load.sample_client(&mut random).with_caller(caller.clone()).with_umask(0o077);
        let check_access = |error: Option<Error>, bits| {
            let is_granted = access.is_granted(&caller, bits);
            ensure!(
                matches!(
                    (is_granted, &error),
                    (true, None) | (false, Some(Error::Errno(Errno::EACCES)))
                ),
                "access {bits} of {caller:?} to {directory:?} with {access:?} gives {error:?}"
            );
            Ok(())
        };
        for client in [&client, &load.client_without_leases.with_caller(caller.clone())] {
            let result = client.stat_path(format!("/acls{index}/0"), FinalSymlink::Follow).await;
            check_access(result.err(), SEARCH)?;
        }
        check_acl(&client, directory, access).await?;
        let result = client.create(directory, format_name(step_count as u64), mode).await;
        check_access(result.clone().err(), WRITE_AND_SEARCH)?;
        if let Ok(file) = result {
            let inherited = default.apply_mode(mode, |entry, class| entry & class);
            check_acl(load.sample_client(&mut random), file.value.id, inherited).await?;
        }
        sleep_below(40, &mut random).await;
    }
    Ok(step_count)
}

/// Returns the number of steps in a directory on the last shard and in a striped one.
pub async fn audit_acls(load: &Load<'_>, mut random: Random) -> Result<usize> {
    let audits = [SHARD_COUNT - 1, SHARD_COUNT]
        .map(|index| audit_directory(load, index, Random::new(random.next_u64())));
    Ok(try_join_all(audits).await?.into_iter().sum())
}
