//! Turns a panic into a value, so that it is reported with its seed and other seeds continue.

use std::backtrace::{Backtrace, BacktraceStatus};
use std::cell::Cell;
use std::panic::{self, AssertUnwindSafe};
use std::sync::Once;

thread_local! {
    static IS_CATCHING: Cell<bool> = const { Cell::new(false) };
    static LAST_MESSAGE: Cell<String> = const { Cell::new(String::new()) };
}

/// The error starts with `panic` and names the location; `RUST_BACKTRACE=1` adds a backtrace.
pub fn catch_panic<T>(function: impl FnOnce() -> T) -> Result<T, String> {
    static HOOK: Once = Once::new();
    HOOK.call_once(install_hook);
    let was_catching = IS_CATCHING.replace(true);
    let result = panic::catch_unwind(AssertUnwindSafe(function));
    IS_CATCHING.set(was_catching);
    result.map_err(|_| LAST_MESSAGE.take())
}

fn install_hook() {
    let previous_hook = panic::take_hook();
    panic::set_hook(Box::new(move |information| {
        if !IS_CATCHING.get() {
            return previous_hook(information);
        }
        let mut message = information.to_string().replace('\n', " ");
        let backtrace = Backtrace::capture();
        if backtrace.status() == BacktraceStatus::Captured {
            message += &format!("\n{backtrace}");
        }
        LAST_MESSAGE.set(message);
    }));
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn nested_panic_becomes_a_message_with_its_location() {
        let result = catch_panic(|| catch_panic::<()>(|| panic!("lsn {} is not saved", 7)));
        let message = result.unwrap().unwrap_err();
        assert!(message.starts_with("panic") && message.contains(file!()), "{message}");
        assert!(message.contains("lsn 7 is not saved"), "{message}");
    }
}
