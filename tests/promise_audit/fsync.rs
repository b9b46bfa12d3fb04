//! The check of fsync after timeouts and losses.
//!
//! In a [`Workload::Timeouts`] history, every create and fsync belongs to one session with a short
//! timeout. A mkdir is a competitor for a name, and a lookup follows a successful fsync.

use std::collections::BTreeMap;
use std::time::Instant;

use anyhow::{Result, bail, ensure};
use flushline_client::{Errno, Error, Failure, Operation};

use crate::checks::{is_affected, select_histories};
use crate::record::{Call, EntryKey, History, Record, Request, Workload, parse_name};

/// What the session was finally told about a create, and when.
#[derive(Debug)]
struct Outcome<'a> {
    create: &'a Call,
    is_saved: bool,
    time: Instant,
}

/// Returns the creates that the fsync `call` named.
pub fn list_unsaved_creates(call: &Call) -> BTreeMap<EntryKey, Failure> {
    let Err(Error::Unsaved(operations)) = &call.result else { return BTreeMap::new() };
    let entries = operations.iter().map(|unsaved| match &unsaved.operation {
        Operation::Create { parent, name, .. } => ((*parent, parse_name(name)), unsaved.failure),
        operation => panic!("fsync named {operation:?}, expected a create"),
    });
    entries.collect()
}

fn derive_outcomes(history: &History) -> Result<BTreeMap<EntryKey, Outcome<'_>>> {
    let (mut outcomes, mut unresolved) = (BTreeMap::new(), Vec::new());
    for call in &history.calls {
        let mut resolve = |key, create, is_saved| {
            outcomes.insert(key, Outcome { create, is_saved, time: call.end });
        };
        match (call.request, &call.result) {
            (Request::Create(key), Ok(_)) if !call.is_provisional => resolve(key, call, true),
            (Request::Create(key), Ok(_) | Err(Error::Failed(Failure::TimedOut))) => {
                unresolved.push((key, call));
            }
            (Request::Create(key), Err(Error::Failed(Failure::Unavailable | Failure::Lost))) => {
                resolve(key, call, false);
            }
            (Request::Fsync, Ok(_) | Err(Error::Unsaved(_))) => {
                let mut failures = list_unsaved_creates(call);
                for (key, create) in std::mem::take(&mut unresolved) {
                    match failures.remove(&key) {
                        None => resolve(key, create, true),
                        Some(Failure::Lost) => resolve(key, create, false),
                        // A call that timed out can have failed on the shard.
                        Some(Failure::Errno(Errno::EEXIST)) if !create.is_provisional => {
                            resolve(key, create, false)
                        }
                        Some(Failure::TimedOut) => unresolved.push((key, create)),
                        Some(failure) => bail!("unexpected {failure:?} in {call:?}"),
                    }
                }
                ensure!(failures.is_empty(), "{call:?} names the resolved creates {failures:?}");
            }
            (
                Request::Mkdir(..) | Request::Lookup(_) | Request::List(_),
                Ok(_) | Err(Error::Errno(_)),
            ) => {}
            _ => bail!("unexpected result of {call:?}"),
        }
    }
    ensure!(unresolved.is_empty(), "no fsync resolved {unresolved:?}");
    Ok(outcomes)
}

/// A create has an effect exactly if the session was told that it is saved.
pub fn check_fsync_outcomes(record: &Record) -> Result<()> {
    for history in select_histories(record, &[Workload::Timeouts]) {
        let outcomes = derive_outcomes(history)?;
        let competitors: BTreeMap<_, _> = history
            .calls
            .iter()
            .filter_map(|call| match call.request {
                Request::Mkdir(key, _) if call.result.is_ok() => Some((key, call)),
                _ => None,
            })
            .collect();
        for call in &history.calls {
            let (Request::Mkdir(key, _) | Request::Lookup(key)) = call.request else { continue };
            let (outcome, competitor) = (&outcomes[&key], competitors.get(&key));
            let is_valid = match (call.request, call.get_saved_inode()) {
                (Request::Mkdir(..), _) => call.has_result(&Err(Errno::EEXIST)) == outcome.is_saved,
                (_, Some(inode)) => history.final_entries.get(&key) == Some(&inode),
                (_, None) => {
                    !outcome.is_saved && competitor.is_none_or(|mkdir| mkdir.end >= call.start)
                }
            };
            ensure!(is_valid, "{call:?} contradicts {outcome:?} or the competitor {competitor:?}");
        }
        for (key, outcome) in &outcomes {
            let actual = history.final_entries.get(key).copied();
            let is_valid = if outcome.is_saved {
                actual.is_some()
            } else {
                actual == competitors.get(key).and_then(|mkdir| mkdir.get_saved_inode())
            };
            ensure!(is_valid, "{key:?} is {actual:?} after {outcome:?}");
            for outage in record.outages.iter().filter(|outage| outcome.time < outage.end) {
                let is_premature = outcome.is_saved && is_affected(outcome.create, outage);
                ensure!(!is_premature, "{outcome:?} was reported during {outage:?}");
            }
        }
    }
    Ok(())
}
