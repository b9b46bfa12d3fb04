//! Checks that a history of registers is linearizable.
//!
//! The order of the lines is the order in time, so no clock is involved: a client prints `invoke` before
//! it sends a request, and the outcome after it has the reply.

use std::collections::{BTreeMap, HashMap};
use std::time::Instant;

use serde::Deserialize;
use serde_json::value::RawValue;

use crate::json_identity::normalize_json;
use crate::linearizability::{Access, Operation, SearchResult, ValueId, search_linearization};

#[derive(Deserialize)]
struct Event {
    process: Box<RawValue>,
    #[serde(rename = "type")]
    kind: EventKind,
    #[serde(rename = "f")]
    function: Option<Function>,
    #[serde(default)]
    key: Box<RawValue>,
    #[serde(default)]
    value: Box<RawValue>,
}

#[derive(Clone, Copy, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "lowercase")]
enum EventKind {
    Invoke,
    Ok,
    /// The operation certainly had no effect.
    Fail,
    /// It may take effect at any later time, or never.
    Info,
}

#[derive(Clone, Copy, Deserialize)]
#[serde(rename_all = "lowercase")]
enum Function {
    Read,
    Write,
    Cas,
}

struct Call {
    access: Access,
    invoke_line: usize,
    outcome: Option<(EventKind, usize)>,
}

#[derive(Debug, PartialEq, Eq)]
pub enum RegisterResult {
    Linearizable,
    /// The history of `key` has no linearization once it includes the line with this number.
    Violated {
        key: String,
        line_number: usize,
    },
    TimedOut {
        key: String,
    },
}

#[derive(Default)]
pub struct RegisterHistory {
    /// All lines, as they were printed.
    pub text: Vec<u8>,
    line_count: usize,
    pub completed_count: u64,
    value_ids: HashMap<String, ValueId>,
    calls_by_key: BTreeMap<String, Vec<Call>>,
    /// The key and the index of the call that each process has open.
    open_calls: HashMap<String, (String, usize)>,
}

/// What one line says about an operation. A compare-and-set both reads and writes.
#[derive(Clone, Copy, Default)]
pub struct LineEffect {
    pub reads: bool,
    pub writes: bool,
    /// Otherwise the line is an invocation, or has neither of the above.
    pub is_success: bool,
}

fn identify_text(value: &RawValue) -> Result<String, String> {
    normalize_json(value).map_err(|error| error.to_string())
}

impl RegisterHistory {
    pub fn add_line(&mut self, line: &[u8]) -> Result<LineEffect, String> {
        self.text.extend(line);
        self.line_count += 1;
        if line.trim_ascii().is_empty() {
            return Ok(LineEffect::default());
        }
        let event = serde_json::from_slice(line).map_err(|error| error.to_string());
        event.and_then(|event| self.add_event(event)).map_err(|message| {
            format!("line {}, {:?}: {message}", self.line_count, String::from_utf8_lossy(line))
        })
    }

    /// The id of `null`, the initial value, is 0.
    fn identify_value(&mut self, value: &RawValue) -> Result<ValueId, String> {
        let (text, next_id) = (identify_text(value)?, self.value_ids.len() + 1);
        Ok(if text == "null" { 0 } else { *self.value_ids.entry(text).or_insert(next_id) })
    }

    fn add_event(&mut self, event: Event) -> Result<LineEffect, String> {
        let (process, line) = (identify_text(&event.process)?, self.line_count);
        let open_call = self.open_calls.remove(&process);
        if event.kind != EventKind::Invoke {
            let (key, index) = open_call.ok_or("the process has no operation in progress")?;
            let value = self.identify_value(&event.value)?;
            let call = &mut self.calls_by_key.get_mut(&key).expect("the key has a call")[index];
            call.outcome = Some((event.kind, line));
            if call.access.written.is_none() {
                call.access.observed = Some(value);
            }
            let is_success = event.kind == EventKind::Ok;
            self.completed_count += u64::from(is_success);
            return Ok(if is_success { call.to_effect() } else { LineEffect::default() });
        }
        if open_call.is_some() {
            return Err("the process already has an operation in progress".into());
        }
        let (observed, written) = match event.function.ok_or("expected the field `f`")? {
            Function::Read => (None, None),
            Function::Write => (None, Some(self.identify_value(&event.value)?)),
            Function::Cas => {
                let [old, new]: [&RawValue; 2] = serde_json::from_str(event.value.get())
                    .map_err(|_| "expected [old, new] as the value of cas")?;
                (Some(self.identify_value(old)?), Some(self.identify_value(new)?))
            }
        };
        let call = Call { access: Access { observed, written }, invoke_line: line, outcome: None };
        let (effect, key) = (call.to_effect(), identify_text(&event.key)?);
        let calls = self.calls_by_key.entry(key.clone()).or_default();
        self.open_calls.insert(process, (key, calls.len()));
        calls.push(call);
        Ok(effect)
    }

    /// Returns the functions of which no call has succeeded. The history is then linearizable whatever
    /// the service loses.
    pub fn find_missing_functions(&self) -> Option<&'static str> {
        let effects = self.calls_by_key.values().flatten().map(Call::to_effect);
        let successes = effects.filter(|effect| effect.is_success);
        if !successes.clone().any(|effect| effect.reads) {
            return Some("read or cas");
        }
        (!successes.clone().any(|effect| effect.writes)).then_some("write or cas")
    }

    /// Yields what each operation in progress does.
    pub fn iter_open_calls(&self) -> impl Iterator<Item = LineEffect> {
        self.open_calls.values().map(|(key, index)| self.calls_by_key[key][*index].to_effect())
    }

    /// `number` counts from 1.
    pub fn get_line(&self, number: usize) -> String {
        let line = self.text.split(|byte| *byte == b'\n').nth(number - 1).unwrap_or_default();
        String::from_utf8_lossy(line.trim_ascii()).into()
    }

    pub fn check_registers(&self, deadline: Instant) -> RegisterResult {
        let mut result = RegisterResult::Linearizable;
        for (key, calls) in &self.calls_by_key {
            let operations = Vec::from_iter(calls.iter().filter_map(Call::to_operation));
            match search_linearization(&operations, deadline) {
                SearchResult::Linearizable => {}
                SearchResult::TimedOut => result = RegisterResult::TimedOut { key: key.clone() },
                SearchResult::Violated { line_number } => {
                    return RegisterResult::Violated { key: key.clone(), line_number };
                }
            }
        }
        result
    }
}

impl Call {
    fn to_effect(&self) -> LineEffect {
        let Access { observed, written } = self.access;
        LineEffect {
            reads: observed.is_some() || written.is_none(),
            writes: written.is_some(),
            is_success: matches!(self.outcome, Some((EventKind::Ok, _))),
        }
    }

    /// Returns `None` if the call neither had an effect nor observed a value.
    fn to_operation(&self) -> Option<Operation> {
        let return_line = match self.outcome {
            Some((EventKind::Ok, line)) => Some(line),
            Some((EventKind::Fail, _)) => return None,
            _ => self.access.written.map(|_| None)?,
        };
        Some(Operation { access: self.access, invoke_line: self.invoke_line, return_line })
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    /// Each event is `PROCESS TYPE FUNCTION VALUE`, on the key of its position in `registers`.
    fn check_history(registers: &[&str]) -> Result<RegisterResult, String> {
        let mut history = RegisterHistory::default();
        for (key, events) in registers.iter().enumerate() {
            for event in events.split("; ") {
                let [process, kind, function, value] = Vec::from_iter(event.split(' '))[..] else {
                    panic!("{event}")
                };
                let line = format!(
                    r#"{{"process":{process},"type":"{kind}","f":"{function}","key":{key},"value":{value}}}"#
                );
                history.add_line(line.as_bytes())?;
            }
        }
        Ok(history.check_registers(Instant::now() + Duration::from_secs(60)))
    }

    fn build_violation(key: &str, line_number: usize) -> Result<RegisterResult, String> {
        Ok(RegisterResult::Violated { key: key.into(), line_number })
    }

    #[test]
    fn stale_read_is_located_by_key_and_line() {
        let concurrent = "0 invoke write 1; 1 invoke read null; 0 ok write 1; 1 ok read null";
        assert_eq!(check_history(&[concurrent]), Ok(RegisterResult::Linearizable));
        let stale = "0 invoke write 1; 0 ok write 1; 1 invoke read null; 1 ok read null; 1 invoke read null; 1 ok read 1";
        assert_eq!(check_history(&[concurrent, stale]), build_violation("1", 8));
    }

    #[test]
    fn uncertain_write_may_take_effect_late_but_only_once_and_a_failed_one_never() {
        let late = "0 invoke write 1; 0 info write 1; 0 invoke write 2; 0 ok write 2; 1 invoke read null; 1 ok read 1";
        assert_eq!(check_history(&[late]), Ok(RegisterResult::Linearizable));
        assert_eq!(check_history(&[&late.replace("info", "fail")]), build_violation("0", 6));
        let twice =
            format!("{late}; 0 invoke write 3; 0 ok write 3; 1 invoke read null; 1 ok read 1");
        assert_eq!(check_history(&[&twice]), build_violation("0", 10));
    }

    #[test]
    fn compare_and_set_needs_its_old_value() {
        let chain = "0 invoke write 1; 0 info write 1; 0 invoke cas [1,2]; 0 info cas null; 1 invoke cas [2,3]; 1 ok cas null";
        assert_eq!(check_history(&[chain]), Ok(RegisterResult::Linearizable));
        let both = format!("{chain}; 0 invoke cas [2,4]; 0 ok cas null");
        assert_eq!(check_history(&[&both]), build_violation("0", 8));
    }

    #[test]
    fn unobserved_uncertain_writes_do_not_prolong_the_search() {
        let writes = (1..200).map(|value| format!("0 invoke write {value}; 0 info write null; "));
        let events = String::from_iter(writes) + "0 invoke read null; 0 ok read 0";
        assert_eq!(check_history(&[&events]), build_violation("0", 400));
    }

    #[test]
    fn malformed_events_name_their_line() {
        let cases = [
            ("0 ok read 1", "no operation in progress"),
            ("0 invoke read 1; 0 invoke read 1", "line 2"),
            ("0 invoke cas 1", "[old, new]"),
            ("0 invoke add 1", "`read`, `write`, `cas`"),
        ];
        for (events, expected) in cases {
            let message = check_history(&[events]).unwrap_err();
            assert!(message.contains(expected), "{message}");
        }
    }
}
