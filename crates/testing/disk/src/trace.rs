//! Block traces: the writes and flushes of one disk up to a crash, without payloads.

use std::collections::{HashMap, HashSet};
use std::io::BufRead;
use std::ops::Range;

use bytes::Bytes;
use serde_json::{Map, Value};

use crate::tracker::{Tracker, Write};
use crate::{CommandId, PendingWrite, State, Window};

/// The most sectors that the writes of a trace may have in total.
pub const MAX_TRACE_SECTORS: u64 = 1 << 26;

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum TraceEvent {
    Write { id: u64, sectors: Range<u64>, fua: bool },
    Flush { id: u64 },
    Complete { id: u64, is_success: bool },
}

#[derive(Debug, thiserror::Error)]
#[error("line {line_number}: {message}")]
pub struct TraceError {
    /// From 1. For [`Trace::from_events`], the number of the event.
    pub line_number: usize,
    pub message: String,
}

/// A valid trace, and its crash states.
pub struct Trace {
    events: Vec<TraceEvent>,
    /// Here and in `window`, commands have the trace's ids.
    written_sectors: Vec<(Range<u64>, CommandId)>,
    window: Window,
}

impl Trace {
    /// Reads JSON Lines. `docs/spec/disk-model.md` defines the events.
    pub fn parse_lines(input: impl BufRead) -> Result<Self, TraceError> {
        let lines = read_lines(input);
        Self::build(lines.map(|(number, line)| (number, line.and_then(|line| parse_event(&line)))))
    }

    pub fn from_events(events: impl IntoIterator<Item = TraceEvent>) -> Result<Self, TraceError> {
        Self::build((1..).zip(events.into_iter().map(Ok)))
    }

    /// Returns a trace with the states of `window`, whose initial content is the durable image.
    /// Where a durable write replaced part of a pending one, a FUA write with a new id stands for it.
    pub fn from_window(window: &Window) -> Result<Self, TraceError> {
        let mut events = Vec::new();
        let mut push_write = |id, sectors, fua| {
            events.push(TraceEvent::Write { id, sectors, fua });
            events.push(TraceEvent::Complete { id, is_success: true });
        };
        let mut last_id = window.writes().iter().map(|write| write.id.0).max().unwrap_or(0);
        for write in window.writes() {
            push_write(write.id.0, write.sectors.clone(), false);
            let candidates: rangemap::RangeSet<u64> =
                write.candidate_ranges.iter().cloned().collect();
            for replaced in candidates.gaps(&write.sectors) {
                last_id = last_id.wrapping_add(1);
                push_write(last_id, replaced, true);
            }
        }
        Self::from_events(events)
    }

    pub fn events(&self) -> &[TraceEvent] {
        &self.events
    }

    pub fn window(&self) -> &Window {
        &self.window
    }

    /// Yields every written sector, ascending, with the id of the write that it holds in `state`,
    /// or 0 for the initial content.
    pub fn list_versions(&self, state: &State) -> impl Iterator<Item = (u64, u64)> {
        let versions = self.window.list_versions(state, self.written_sectors.iter().cloned());
        versions.map(|(sector, id)| (sector, id.0))
    }

    fn build(
        events: impl Iterator<Item = (usize, Result<TraceEvent, String>)>,
    ) -> Result<Self, TraceError> {
        let mut builder = Builder { trace_ids: vec![0], ..Builder::default() };
        let events = events.map(|(line_number, event)| {
            let result = event.and_then(|event| builder.apply_event(&event).map(|()| event));
            result.map_err(|message| TraceError { line_number, message })
        });
        let events = events.collect::<Result<_, _>>()?;
        let to_trace_id = |id: CommandId| CommandId(builder.trace_ids[id.0 as usize]);
        let written_sectors = builder.tracker.map_written_sectors().into_iter();
        let writes = builder.tracker.list_pending_writes();
        let writes = writes.map(|write| PendingWrite { id: to_trace_id(write.id), ..write });
        Ok(Self {
            events,
            written_sectors: written_sectors.map(|(range, id)| (range, to_trace_id(id))).collect(),
            window: Window::new(writes.collect()),
        })
    }
}

#[derive(Default)]
struct Builder {
    tracker: Tracker,
    trace_ids: Vec<u64>,
    used_ids: HashSet<u64>,
    in_flight: HashMap<u64, CommandId>,
    sector_count: u64,
}

impl Builder {
    fn apply_event(&mut self, event: &TraceEvent) -> Result<(), String> {
        match *event {
            TraceEvent::Write { id, ref sectors, fua } => {
                self.reserve_id(id)?;
                if sectors.is_empty() {
                    return Err("key \"count\" is 0; expected a positive integer".into());
                }
                self.sector_count = self.sector_count.saturating_add(sectors.end - sectors.start);
                if self.sector_count > MAX_TRACE_SECTORS {
                    return Err(format!("the writes exceed {MAX_TRACE_SECTORS} sectors in total"));
                }
                let write = Write { sectors: sectors.clone(), fua, data: Bytes::new() };
                let command_id = self.tracker.submit_write(write).map_err(|other| {
                    let other_id = self.trace_ids[other.0 as usize];
                    format!("write {id} overlaps write {other_id}, which is still in flight")
                })?;
                self.in_flight.insert(id, command_id);
            }
            TraceEvent::Flush { id } => {
                self.reserve_id(id)?;
                self.in_flight.insert(id, self.tracker.submit_flush());
            }
            TraceEvent::Complete { id, is_success } => match self.in_flight.remove(&id) {
                Some(command_id) if is_success => self.tracker.complete(command_id, |_, _, _| {}),
                Some(command_id) => self.tracker.fail(command_id),
                None => return Err(format!("no command with id {id} is in flight")),
            },
        }
        Ok(())
    }

    fn reserve_id(&mut self, id: u64) -> Result<(), String> {
        if id == 0 || !self.used_ids.insert(id) {
            return Err(format!("key \"id\" is {id}; expected a positive integer not used before"));
        }
        self.trace_ids.push(id);
        Ok(())
    }
}

/// Yields each line that is not blank with its number, without a byte-order mark or line ending.
pub fn read_lines(input: impl BufRead) -> impl Iterator<Item = (usize, Result<String, String>)> {
    (1..).zip(input.lines()).filter_map(|(number, line)| match line {
        Ok(line) => {
            let line = line.trim_start_matches('\u{feff}').trim();
            (!line.is_empty()).then(|| (number, Ok(line.to_owned())))
        }
        Err(error) => Some((number, Err(error.to_string()))),
    })
}

/// Describes a failure to parse one line, without the line number 1 that the parser adds.
pub fn describe_json_error(error: serde_json::Error) -> String {
    error.to_string().replace("at line 1 column", "at column")
}

fn parse_event(line: &str) -> Result<TraceEvent, String> {
    let fields: Map<String, Value> = serde_json::from_str(line).map_err(describe_json_error)?;
    let reject_key = |key: &str, expected: &str| match fields.get(key) {
        Some(value) => format!("key {key:?} is {value}; expected {expected}"),
        None => format!("key {key:?} is missing; expected {expected}"),
    };
    let get_integer = |key: &str| {
        let value = fields.get(key).and_then(Value::as_u64);
        value.ok_or_else(|| reject_key(key, "a non-negative integer"))
    };
    let mut accepted_keys: &[&str] = &["event", "id"];
    let event = match fields.get("event").and_then(Value::as_str) {
        Some("write") => {
            accepted_keys = &["event", "id", "sector", "count", "fua", "payload", "data"];
            let start = get_integer("sector")?;
            let end = start.checked_add(get_integer("count")?);
            let end = end.ok_or_else(|| reject_key("count", "sector + count below 2^64"))?;
            let fua = fields.get("fua").map_or(Some(false), Value::as_bool);
            let fua = fua.ok_or_else(|| reject_key("fua", "true or false"))?;
            TraceEvent::Write { id: get_integer("id")?, sectors: start..end, fua }
        }
        Some("flush") => TraceEvent::Flush { id: get_integer("id")? },
        Some(name @ ("complete" | "fail")) => {
            TraceEvent::Complete { id: get_integer("id")?, is_success: name == "complete" }
        }
        _ => return Err(reject_key("event", "\"write\", \"flush\", \"complete\" or \"fail\"")),
    };
    match fields.keys().find(|key| !accepted_keys.contains(&key.as_str())) {
        Some(key) => Err(format!("key {key:?} is unknown; expected one of {accepted_keys:?}")),
        None => Ok(event),
    }
}
