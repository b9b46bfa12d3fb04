//! Checks small hand-built histories.

mod added_shards;
mod builder;
mod excuses;
mod incomplete;
mod measurements;
mod namespace;
mod nodes;
mod porcupine;
mod refusals;
mod rules;
mod spill;
mod spill_failures;
mod streams;
