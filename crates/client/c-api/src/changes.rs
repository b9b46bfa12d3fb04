//! The C form of a record of the changelog.

use std::marker::PhantomData;

use flushline_client::{ChangelogRecord, InodeId, Name};

use crate::arguments::{Array, Buffer, CAttributes, Text, Xattr};
use crate::calls::{CallResult, require_pointer};

#[repr(C)]
pub struct Change {
    operation: Text,
    id: u64,
    parent: u64,
    name: Text,
    new_parent: u64,
    new_name: Text,
    replaced: u64,
    inode: CAttributes,
    xattrs: Array<Xattr>,
    xattr_count: usize,
}

/// The unused part of the memory to which a [`Change`] points.
pub struct ChangeBuffer<'a> {
    start: *mut u8,
    capacity: usize,
    memory: PhantomData<&'a mut [u8]>,
}

impl<'a> ChangeBuffer<'a> {
    /// # Safety
    /// `buffer` must be NULL or have `capacity` bytes.
    pub unsafe fn new(buffer: Buffer, capacity: usize) -> CallResult<Self> {
        let start = require_pointer((!buffer.0.is_null()).then_some(buffer.0))?;
        Ok(Self { start, capacity, memory: PhantomData })
    }

    pub fn from_slice(slice: &'a mut [u8]) -> Self {
        Self { start: slice.as_mut_ptr(), capacity: slice.len(), memory: PhantomData }
    }

    /// Returns `None` if the buffer is too small.
    pub fn store_record(mut self, record: &ChangelogRecord) -> Option<Change> {
        let (parent, name) = self.store_entry(&record.entry)?;
        let (new_parent, new_name) = self.store_entry(&record.new_entry)?;
        let pairs = record.inode.as_ref().and_then(|inode| inode.xattrs.as_ref());
        let mut xattrs = Vec::new();
        for (name, value) in pairs.into_iter().flatten() {
            let (name, value_size) = (self.store_text(name)?, value.len());
            xattrs.push(Xattr { name, value: self.store_array(value)?, value_size });
        }
        Some(Change {
            operation: self.store_text(format!("{:?}", record.kind).to_lowercase().as_bytes())?,
            id: record.id.0,
            parent,
            name,
            new_parent,
            new_name,
            replaced: record.replaced.map_or(0, |id| id.0),
            inode: record.compute_attributes().map(Into::into).unwrap_or_default(),
            xattrs: match pairs {
                Some(_) => self.store_array(&xattrs)?,
                None => Array(std::ptr::null()),
            },
            xattr_count: xattrs.len(),
        })
    }

    fn store_entry(&mut self, entry: &Option<(InodeId, Name)>) -> Option<(u64, Text)> {
        Some(match entry {
            Some((parent, name)) => (parent.0, self.store_text(name.as_bytes())?),
            None => (0, Text::new(None)),
        })
    }

    fn store_text(&mut self, text: &[u8]) -> Option<Text> {
        let start = self.store_array(text)?;
        self.store_array(&[0u8])?;
        Some(Text(start.0.cast()))
    }

    fn store_array<T: Copy>(&mut self, elements: &[T]) -> Option<Array<T>> {
        let padding = self.start.align_offset(align_of::<T>());
        let size = padding.checked_add(size_of_val(elements))?;
        self.capacity = self.capacity.checked_sub(size)?;
        // SAFETY: The buffer has `size` bytes, and `padding` aligns the elements.
        unsafe {
            let array = self.start.add(padding).cast::<T>();
            array.copy_from_nonoverlapping(elements.as_ptr(), elements.len());
            self.start = self.start.add(size);
            Some(Array(array))
        }
    }
}
