//! Consumers of the changelog.

use std::ffi::c_int;
use std::sync::{Mutex, MutexGuard};

use flushline_client::{ChangelogReader, Errno};

use crate::arguments::{Buffer, Output, Text};
use crate::calls::{CallResult, Handle, block_on, require_pointer, run_call};
use crate::changes::{Change, ChangeBuffer};
use crate::session::{ClientArgument, lock_client};

const INITIAL_BUFFER_BYTES: usize = 1024;

struct OpenChangelog {
    reader: ChangelogReader,
    /// The number of the next change, which counts those that the cursor has passed.
    next_number: u64,
    /// Whether `flushline_peek_change` has returned that change.
    is_next_peeked: bool,
    /// What the last change of `flushline_read_change` points to.
    buffer: Vec<u8>,
}

type Changelog = Handle<Mutex<OpenChangelog>>;

fn lock_changelog(changelog: Option<&Changelog>) -> CallResult<MutexGuard<'_, OpenChangelog>> {
    Ok(Handle::get_value(changelog)?.lock().expect("a panic aborts the process"))
}

impl OpenChangelog {
    /// Moves the cursor past a record that the reader has peeked.
    fn pass_record(&mut self) {
        block_on(self.reader.read_record()).expect("a peeked record needs no request");
        (self.next_number, self.is_next_peeked) = (self.next_number + 1, false);
    }
}

#[unsafe(no_mangle)]
extern "C" fn flushline_register_consumer(client: ClientArgument, consumer: Text) -> c_int {
    run_call(async {
        Ok(lock_client(client)?.register_consumer(&consumer.to_name()?).await.map(|()| 0)?)
    })
}

#[unsafe(no_mangle)]
extern "C" fn flushline_unregister_consumer(client: ClientArgument, consumer: Text) -> c_int {
    run_call(async {
        Ok(lock_client(client)?.unregister_consumer(&consumer.to_name()?).await.map(|()| 0)?)
    })
}

#[unsafe(no_mangle)]
extern "C" fn flushline_open_changelog(
    client: ClientArgument,
    consumer: Text,
    result: Output<Box<Changelog>>,
) -> c_int {
    run_call(async {
        let reader = lock_client(client)?.open_changelog(consumer.to_name()?).await?;
        let buffer = vec![0; INITIAL_BUFFER_BYTES];
        let changelog = OpenChangelog { reader, next_number: 0, is_next_peeked: false, buffer };
        require_pointer(result)?.write(Handle::new(changelog.into()));
        Ok(0)
    })
}

#[unsafe(no_mangle)]
extern "C" fn flushline_read_change(
    changelog: Option<&Changelog>,
    change: Output<Change>,
) -> c_int {
    run_call(async {
        let (changelog, change) = (&mut *lock_changelog(changelog)?, require_pointer(change)?);
        let Some(record) = block_on(changelog.reader.peek_record())? else { return Ok(0) };
        let buffer = &mut changelog.buffer;
        change.write(loop {
            match ChangeBuffer::from_slice(buffer).store_record(record) {
                Some(change) => break change,
                None => buffer.resize(2 * buffer.len(), 0),
            }
        });
        changelog.pass_record();
        Ok(1)
    })
}

#[unsafe(no_mangle)]
unsafe extern "C" fn flushline_peek_change(
    changelog: Option<&Changelog>,
    change: Output<Change>,
    buffer: Buffer,
    capacity: usize,
    number: Output<u64>,
) -> c_int {
    run_call(async {
        let (changelog, change) = (&mut *lock_changelog(changelog)?, require_pointer(change)?);
        // SAFETY: The header demands `capacity` bytes.
        let (buffer, number) =
            (unsafe { ChangeBuffer::new(buffer, capacity) }?, require_pointer(number)?);
        let Some(record) = block_on(changelog.reader.peek_record())? else { return Ok(0) };
        change.write(buffer.store_record(record).ok_or(Errno::ERANGE)?);
        number.write(changelog.next_number);
        changelog.is_next_peeked = true;
        Ok(1)
    })
}

#[unsafe(no_mangle)]
extern "C" fn flushline_take_change(changelog: Option<&Changelog>, number: u64) -> bool {
    lock_changelog(changelog).is_ok_and(|mut changelog| {
        let is_next = changelog.is_next_peeked && number == changelog.next_number;
        if is_next {
            changelog.pass_record();
        }
        is_next
    })
}

#[unsafe(no_mangle)]
extern "C" fn flushline_acknowledge_changes(changelog: Option<&Changelog>) -> c_int {
    run_call(async { Ok(block_on(lock_changelog(changelog)?.reader.acknowledge()).map(|()| 0)?) })
}

#[unsafe(no_mangle)]
extern "C" fn flushline_close_changelog(changelog: Option<Box<Changelog>>) {
    _ = Handle::take_value(changelog);
}
