//! Drives a headless Chromium through the DevTools protocol, on a pair of pipes.

use std::io::{BufRead, BufReader, Write};
use std::path::Path;
use std::process::{Child, ChildStdout, Command, Stdio};

use serde_json::{Value, json};
use tempfile::TempDir;

use crate::common::{TIMEOUT, report_skipped_test, wait_until};

const FLAGS: &str = "--headless --disable-gpu --disable-quic --no-first-run --remote-debugging-pipe \
    --disable-background-networking --disable-component-update --disable-sync";
/// Chromium reads commands from descriptor 3, and writes its messages to descriptor 4.
const LAUNCH_SCRIPT: &str = r#"exec timeout "$0" chromium "$@" 3<&0 4>&1 </dev/null >&2"#;
const CONTROL_MODIFIER: u8 = 2;

pub struct Chromium {
    process: Child,
    output: BufReader<ChildStdout>,
    last_call_id: u64,
    /// That of the only tab.
    session_id: Option<Value>,
    _profile: TempDir,
}

impl Chromium {
    /// Returns `None`, and reports the test as skipped, if Chromium is not installed.
    pub fn start() -> Option<Self> {
        if Command::new("chromium").arg("--version").output().is_err() {
            report_skipped_test("chromium is not on PATH");
            return None;
        }
        let profile = TempDir::new().unwrap();
        let mut command = Command::new("bash");
        command.args(["-c", LAUNCH_SCRIPT, &(3 * TIMEOUT).as_secs().to_string()]);
        command.args(FLAGS.split_whitespace());
        command.args(rustix::process::geteuid().is_root().then_some("--no-sandbox"));
        command.arg(format!("--user-data-dir={}", profile.path().display()));
        let mut process = command.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().unwrap();
        let output = BufReader::new(process.stdout.take().unwrap());
        let mut browser =
            Self { process, output, last_call_id: 0, session_id: None, _profile: profile };
        let target = browser.call("Target.createTarget", json!({"url": "about:blank"}));
        let parameters = json!({"targetId": target["targetId"], "flatten": true});
        browser.session_id =
            Some(browser.call("Target.attachToTarget", parameters)["sessionId"].take());
        browser.call("Emulation.setFocusEmulationEnabled", json!({"enabled": true}));
        Some(browser)
    }

    #[track_caller]
    fn call(&mut self, method: &str, parameters: Value) -> Value {
        self.last_call_id += 1;
        let mut request = json!({"id": self.last_call_id, "method": method, "params": parameters});
        if let Some(session_id) = &self.session_id {
            request["sessionId"] = session_id.clone();
        }
        write!(self.process.stdin.as_mut().unwrap(), "{request}\0").unwrap();
        for bytes in (&mut self.output).split(0) {
            let mut message: Value = serde_json::from_slice(&bytes.unwrap()).unwrap();
            if message["id"] == self.last_call_id {
                assert!(message["error"].is_null(), "{request} failed: {message}");
                return message["result"].take();
            }
        }
        panic!("chromium exited before it answered {request}");
    }

    /// Loads the file at `path` in a window that is `width` pixels wide.
    pub fn open_page(&mut self, path: &Path, width: u32) {
        let metrics =
            json!({"width": width, "height": 700, "deviceScaleFactor": 1, "mobile": false});
        self.call("Emulation.setDeviceMetricsOverride", metrics);
        // It returns once the new document has replaced the previous one.
        self.call("Page.navigate", json!({"url": format!("file://{}", path.display())}));
        self.wait_until_true("location.protocol == 'file:' && document.readyState == 'complete'");
    }

    /// Returns the value of the last statement of `script`.
    #[track_caller]
    pub fn evaluate_script(&mut self, script: &str) -> Value {
        let parameters = json!({"expression": format!("{{ {script} }}"), "returnByValue": true});
        let mut result = self.call("Runtime.evaluate", parameters);
        assert!(result["exceptionDetails"].is_null(), "{script} failed: {result}");
        result["result"]["value"].take()
    }

    #[track_caller]
    pub fn wait_until_true(&mut self, script: &str) {
        wait_until(script, || self.evaluate_script(script) == true);
    }

    pub fn press_tab(&mut self) {
        self.press_key("Tab", b'\t', 0);
    }

    pub fn press_enter(&mut self) {
        self.press_key("Enter", b'\r', 0);
    }

    pub fn press_with_control(&mut self, letter: char) {
        self.press_key(&letter.to_string(), letter.to_ascii_uppercase() as u8, CONTROL_MODIFIER);
    }

    fn press_key(&mut self, key: &str, code: u8, modifiers: u8) {
        for kind in ["rawKeyDown", "keyUp"] {
            let event = json!({"type": kind, "key": key, "windowsVirtualKeyCode": code, "modifiers": modifiers});
            self.call("Input.dispatchKeyEvent", event);
        }
    }
}

impl Drop for Chromium {
    /// Chromium exits when its input ends.
    fn drop(&mut self) {
        drop(self.process.stdin.take());
        _ = self.process.wait();
    }
}
