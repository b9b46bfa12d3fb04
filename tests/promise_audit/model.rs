//! A sequential model of one workload's directories, written from `docs/spec/semantics.md`.

use std::collections::BTreeMap;

use flushline_client::{Errno, InodeId};

use crate::record::{Directories, EntryKey, Reply, Request};

#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Inode {
    pub id: InodeId,
    /// A subdirectory is always empty.
    pub is_directory: bool,
    pub size: u64,
}

#[derive(Clone, Debug, PartialEq)]
pub struct Model {
    directories: Directories,
    entries: BTreeMap<EntryKey, Inode>,
}

fn reject_if(condition: bool, errno: Errno) -> Result<(), Errno> {
    if condition { Err(errno) } else { Ok(()) }
}

impl Model {
    pub fn new(directories: Directories) -> Self {
        Self { directories, entries: BTreeMap::new() }
    }

    pub fn execute_read(&self, request: Request) -> Result<Reply, Errno> {
        let list_entries = |parent| self.entries.range((parent, 0)..=(parent, u64::MAX));
        Ok(match request {
            Request::Lookup(key) => Reply::Inode(self.get_entry(key)?.id),
            Request::List(id) => {
                Reply::Entries(list_entries(id).map(|(key, inode)| (key.1, inode.id)).collect())
            }
            Request::Getattr(id) if self.directories.contains(&id) => Reply::Counts {
                link_count: 2 + list_entries(id).filter(|entry| entry.1.is_directory).count()
                    as u32,
                size: list_entries(id).count() as u64,
            },
            Request::Getattr(id) => {
                let Inode { is_directory, size, .. } = self.get_inode(id)?;
                let name_count = self.entries.values().filter(|inode| inode.id == id).count();
                Reply::Counts { link_count: name_count as u32 + u32::from(is_directory), size }
            }
            _ => panic!("{request:?} is not a modelled read"),
        })
    }

    /// A create or mkdir assigns `new_id`. An error changes nothing.
    pub fn execute_mutation(&mut self, request: Request, new_id: InodeId) -> Result<Reply, Errno> {
        let id = match request {
            Request::Create(key) | Request::Mkdir(key, _) => {
                reject_if(self.entries.contains_key(&key), Errno::EEXIST)?;
                let is_directory = matches!(request, Request::Mkdir(..));
                self.entries.insert(key, Inode { id: new_id, is_directory, size: 0 });
                new_id
            }
            Request::Link(key, id) => {
                reject_if(self.entries.contains_key(&key), Errno::EEXIST)?;
                let inode = self.get_inode(id)?;
                reject_if(inode.is_directory, Errno::EPERM)?;
                self.entries.insert(key, inode);
                id
            }
            Request::Unlink(key) => {
                reject_if(self.get_entry(key)?.is_directory, Errno::EISDIR)?;
                self.entries.remove(&key).unwrap().id
            }
            Request::Rmdir(key) => {
                reject_if(!self.get_entry(key)?.is_directory, Errno::ENOTDIR)?;
                self.entries.remove(&key).unwrap().id
            }
            Request::Rename { source, target, no_replace } => {
                let moved = self.get_entry(source)?;
                if let Ok(replaced) = self.get_entry(target) {
                    reject_if(no_replace, Errno::EEXIST)?;
                    if replaced.id == moved.id {
                        return Ok(Reply::Inode(moved.id));
                    }
                    reject_if(moved.is_directory && !replaced.is_directory, Errno::ENOTDIR)?;
                    reject_if(!moved.is_directory && replaced.is_directory, Errno::EISDIR)?;
                }
                self.entries.remove(&source);
                self.entries.insert(target, moved);
                moved.id
            }
            Request::SetSize(id, size) => {
                reject_if(self.get_inode(id)?.is_directory, Errno::EISDIR)?;
                let links = self.entries.values_mut().filter(|inode| inode.id == id);
                links.for_each(|inode| inode.size = size);
                id
            }
            _ => panic!("{request:?} is not a mutation"),
        };
        Ok(Reply::Inode(id))
    }

    /// Returns the inode that has a name here, and none in `next`.
    pub fn find_removed_inode(&self, next: &Self) -> Option<Inode> {
        self.entries.values().find(|inode| next.get_inode(inode.id).is_err()).copied()
    }

    fn get_entry(&self, key: EntryKey) -> Result<Inode, Errno> {
        self.entries.get(&key).copied().ok_or(Errno::ENOENT)
    }

    fn get_inode(&self, id: InodeId) -> Result<Inode, Errno> {
        self.entries.values().find(|inode| inode.id == id).copied().ok_or(Errno::ENOENT)
    }
}
