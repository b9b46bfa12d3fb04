//! Runs a call on the caller's thread, and reports its failure.

use std::cell::RefCell;
use std::ffi::{CString, c_int};
use std::fmt::Write;
use std::mem::ManuallyDrop;
use std::pin::pin;
use std::sync::Arc;
use std::task::{Context, Poll, Wake, Waker};
use std::thread::Thread;

use flushline_client::{Errno, Error};

use crate::arguments::Text;

thread_local! {
    static ERROR_MESSAGE: RefCell<CString> = RefCell::default();
}

#[derive(Clone)]
pub struct CallError {
    pub errno: c_int,
    pub message: String,
}

pub type CallResult<T> = Result<T, CallError>;

impl From<Error> for CallError {
    fn from(error: Error) -> Self {
        let errno = error.to_posix().1;
        let mut message = match error {
            Error::Errno(_) => std::io::Error::from_raw_os_error(errno).to_string(),
            _ => error.to_string(),
        };
        if let Error::Unsaved(operations) = error {
            for unsaved in operations {
                _ = write!(message, "\n{:?}: {}", unsaved.operation, unsaved.failure);
            }
        }
        Self { errno, message }
    }
}

impl From<Errno> for CallError {
    fn from(errno: Errno) -> Self {
        Error::from(errno).into()
    }
}

pub fn require_pointer<T>(pointer: Option<T>) -> CallResult<T> {
    pointer.ok_or_else(|| CallError {
        errno: libc::EINVAL,
        message: "a required pointer is NULL".into(),
    })
}

/// An object that C owns. It needs the client's I/O thread, which a child of `fork` lacks.
pub struct Handle<T> {
    value: ManuallyDrop<T>,
    process_id: u32,
}

impl<T> Handle<T> {
    pub fn new(value: T) -> Box<Self> {
        Box::new(Self { value: ManuallyDrop::new(value), process_id: std::process::id() })
    }

    fn check_process(&self) -> CallResult<()> {
        if self.process_id == std::process::id() {
            return Ok(());
        }
        let message = "the object belongs to the parent process; connect again after a fork".into();
        Err(CallError { errno: libc::ECHILD, message })
    }

    pub fn get_value(handle: Option<&Self>) -> CallResult<&T> {
        let handle = require_pointer(handle)?;
        handle.check_process().map(|()| &*handle.value)
    }

    pub fn get_value_mut(handle: Option<&mut Self>) -> CallResult<&mut T> {
        let handle = require_pointer(handle)?;
        handle.check_process().map(|()| &mut *handle.value)
    }

    /// In a child of `fork`, it leaks the value.
    pub fn take_value(handle: Option<Box<Self>>) -> CallResult<T> {
        let handle = require_pointer(handle)?;
        handle.check_process().map(|()| ManuallyDrop::into_inner(handle.value))
    }
}

struct ThreadWaker(Thread);

impl Wake for ThreadWaker {
    fn wake(self: Arc<Self>) {
        self.0.unpark();
    }
}

pub fn block_on<T>(future: impl Future<Output = T>) -> T {
    let (mut future, waker) =
        (pin!(future), Waker::from(Arc::new(ThreadWaker(std::thread::current()))));
    loop {
        match future.as_mut().poll(&mut Context::from_waker(&waker)) {
            Poll::Pending => std::thread::park(),
            Poll::Ready(value) => return value,
        }
    }
}

/// Blocks until `call` has ended, and returns its value or its negative errno.
pub fn run_call(call: impl Future<Output = CallResult<c_int>>) -> c_int {
    block_on(call).unwrap_or_else(|CallError { errno, message }| {
        // A handler of `atexit` runs after the destructors of its thread.
        _ = ERROR_MESSAGE.try_with(|text| text.replace(CString::new(message).unwrap_or_default()));
        -errno
    })
}

#[unsafe(no_mangle)]
extern "C" fn flushline_get_error_message() -> Text {
    ERROR_MESSAGE.try_with(|text| Text::new(Some(&text.borrow()))).unwrap_or(Text::new(Some(c"")))
}
