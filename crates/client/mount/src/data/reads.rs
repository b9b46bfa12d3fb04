//! `read`, `SEEK_DATA` and `SEEK_HOLE`.

use std::cell::RefCell;
use std::sync::Arc;

use fuser::{INodeNo, ReplyData, ReplyLseek, Request, Whence};
use rustix::fs::SeekFrom;

use super::object::Object;
use super::{DataError, DataFile};
use crate::state::MountState;

thread_local! {
    static READ_BUFFER: RefCell<Vec<u8>> = const { RefCell::new(Vec::new()) };
}

enum Contents {
    Object(Arc<Object>),
    Hole { size: u64 },
}

impl MountState {
    async fn find_contents(&self, file: &Arc<DataFile>) -> Result<Contents, DataError> {
        let find_object = || {
            let file = Arc::clone(file);
            self.run_short_call(move || file.find_object())
        };
        if let Some(object) = find_object().await? {
            return Ok(Contents::Object(object));
        }
        let attributes = self.fetch_attributes(file.get_node()).await?;
        if attributes.block_count() > 0 {
            let file = Arc::clone(file);
            return Ok(Contents::Object(self.run_blocking(move || file.require_object()).await?));
        }
        // Another mount creates the object before it changes the size.
        Ok(find_object().await?.map_or(Contents::Hole { size: attributes.size }, Contents::Object))
    }

    pub fn serve_read(
        &self,
        request: &Request,
        node: INodeNo,
        offset: u64,
        length: usize,
        reply: ReplyData,
    ) {
        let permit = self.begin_object_read(node);
        let file = self.get_data_file(node).expect("the mount has a data directory");
        file.lock_state().kernel_cache.record_fill(offset + length as u64);
        let send_data = move |file: &DataFile, reply: ReplyData, data: &[u8]| {
            if data.len() < length {
                file.lock_state().kernel_cache.record_short_read(offset + data.len() as u64);
            }
            reply.data(data);
        };
        if let Some(object) = file.get_open_object().filter(|_| permit.is_confirmed())
            && let Some(_guard) = self.get_receivers().try_begin_blocking()
        {
            return READ_BUFFER.with_borrow_mut(|buffer| {
                buffer.resize(buffer.len().max(length), 0);
                match object.read_at(&permit, offset, &mut buffer[..length]) {
                    Ok(count) => send_data(&file, reply, &buffer[..count]),
                    Err(error) => reply.error(self.handle_data_error(&error.into())),
                }
            });
        }
        let state = self.clone();
        let task = async move {
            permit.wait_until_confirmed().await?;
            let data = match state.find_contents(&file).await? {
                Contents::Hole { size } => {
                    vec![0; size.saturating_sub(offset).min(length as u64) as usize]
                }
                Contents::Object(object) => {
                    let read = move || {
                        let mut data = vec![0; length];
                        let count = object.read_at(&permit, offset, &mut data)?;
                        data.truncate(count);
                        Ok(data)
                    };
                    state.run_blocking(read).await?
                }
            };
            Ok((file, data))
        };
        self.spawn_data_request(request, reply, task, move |reply, (file, data)| {
            send_data(&file, reply, &data);
        });
    }

    pub fn serve_lseek(
        &self,
        request: &Request,
        node: INodeNo,
        offset: u64,
        whence: Whence,
        reply: ReplyLseek,
    ) {
        let (state, permit) = (self.clone(), self.begin_object_read(node));
        let file = self.get_data_file(node).expect("the mount has a data directory");
        let task = async move {
            state.write_back_mappings(&file).await?;
            permit.wait_until_confirmed().await?;
            let object = match state.find_contents(&file).await? {
                Contents::Object(object) => object,
                Contents::Hole { size } if whence == Whence::Hole && offset < size => {
                    return Ok(offset);
                }
                Contents::Hole { .. } => {
                    return Err(std::io::Error::from(rustix::io::Errno::NXIO).into());
                }
            };
            let position = if whence == Whence::Hole {
                SeekFrom::Hole(offset)
            } else {
                SeekFrom::Data(offset)
            };
            Ok(state.run_short_call(move || object.seek(&permit, position)).await?)
        };
        self.spawn_data_request(request, reply, task, ReplyLseek::offset);
    }
}
