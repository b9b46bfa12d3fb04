//! The computation of a checkpoint or a compaction, in a form that another thread can run.
//!
//! A step owns its inputs and is a pure function of them, so the store's outputs do not depend on
//! which thread runs it. It holds no `Arc<Extent>`, whose reference count the allocator reads.

use std::ops::ControlFlow;
use std::sync::{Arc, Mutex};

use flushline_faults::Mutant;

use crate::StoreError;
use crate::block::BlockCursor;
use crate::cursors::{Cursor, merge_cursors};
use crate::memtable::{Memtable, Visibility};
use crate::merge::CachedBlocks;
use crate::older_tables::OlderTables;
use crate::residency::LoadStep;
use crate::table::{EncodedTable, TableBuilder};

/// What passes from each step of a job to the next.
pub struct MergeProgress {
    pub builder: TableBuilder,
    /// The keys below this one are merged.
    pub next_key: Vec<u8>,
}

pub struct StepInput {
    pub progress: Box<MergeProgress>,
    /// Newest first, and newer than `runs`.
    pub memtables: Vec<Arc<Memtable>>,
    pub runs: Vec<(BlockCursor, CachedBlocks)>,
    /// Without them, the step keeps every tombstone that its builder accepts.
    pub older_tables: Option<OlderTables>,
}

pub struct StepOutput {
    pub progress: Box<MergeProgress>,
    pub table: Option<EncodedTable>,
    /// Whether the job's inputs have no more records.
    pub is_exhausted: bool,
}

/// Merges records until a table is full or a run needs a block that the step does not have. Or it indexes a
/// table that is to be resident.
#[derive(Clone)]
pub struct MergeStep(Work);

#[derive(Clone)]
enum Work {
    Merge(Arc<Mutex<StepState>>),
    Load(Arc<LoadStep>),
}

struct StepState {
    input: Option<StepInput>,
    output: Option<Result<StepOutput, StoreError>>,
}

impl MergeStep {
    pub(crate) fn new(input: StepInput) -> Self {
        Self(Work::Merge(Arc::new(Mutex::new(StepState { input: Some(input), output: None }))))
    }

    pub(crate) fn from_load(step: Arc<LoadStep>) -> Self {
        Self(Work::Load(step))
    }

    /// Computes the result, unless an earlier call did. It takes some milliseconds.
    pub fn run(&self) {
        let mut state = match &self.0 {
            Work::Merge(state) => state.lock().expect("a merge step has panicked"),
            Work::Load(step) => {
                step.run();
                return;
            }
        };
        if let Some(input) = state.input.take() {
            state.output = Some(input.merge_records());
        }
    }

    pub(crate) fn into_output(self) -> Result<StepOutput, StoreError> {
        self.run();
        let Work::Merge(state) = self.0 else { unreachable!("a job has only merge steps") };
        let mut state = state.lock().expect("a merge step has panicked");
        state.output.take().expect("only the step's job takes its output")
    }
}

impl std::fmt::Debug for MergeStep {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.write_str("MergeStep")
    }
}

#[derive(Clone, Copy)]
enum Interrupt {
    MissingBlock,
    MalformedBlock { table_offset: u64 },
}

impl StepInput {
    fn merge_records(self) -> Result<StepOutput, StoreError> {
        let Self { mut progress, memtables, runs, mut older_tables } = self;
        let MergeProgress { builder, next_key } = &mut *progress;
        let memtables = memtables
            .iter()
            .filter_map(|memtable| memtable.seek(next_key, None, Visibility::Saved));
        let runs = runs.into_iter().map(|(block, later_blocks)| Cursor::Run(block, later_blocks));
        let cursors = memtables.map(Cursor::Memtable).chain(runs).collect();
        let result =
            merge_cursors(cursors, next_key, advance_run, |(key, value), shared_length| {
                if value.is_none()
                    && older_tables.as_mut().is_some_and(|it| !it.may_have_value(key))
                {
                    builder.omit_record();
                    ControlFlow::Continue(())
                } else if builder.try_add_record(key, shared_length, value) {
                    ControlFlow::Continue(())
                } else {
                    ControlFlow::Break(())
                }
            });
        let is_exhausted = match result {
            Ok(flow) => flow.is_continue(),
            Err(Interrupt::MissingBlock) => {
                return Ok(StepOutput { progress, table: None, is_exhausted: false });
            }
            Err(Interrupt::MalformedBlock { table_offset }) => {
                return Err(StoreError::Corrupt { structure: "table", offset: table_offset });
            }
        };
        if !is_exhausted {
            // The successor of the rejected key is that key followed by a zero byte.
            next_key.pop();
        }
        let table = builder.encode_table();
        Ok(StepOutput { progress, table, is_exhausted })
    }
}

fn advance_run(block: &mut BlockCursor, run: &mut CachedBlocks) -> Result<bool, Interrupt> {
    let malformed = Interrupt::MalformedBlock { table_offset: run.table_offset };
    block.advance().or(Err(malformed))?;
    let Some(next) = run.blocks.pop_front() else {
        let is_end = run.reaches_end || Mutant::MergeDropsUnreadBlocks.is_active();
        return if is_end { Ok(false) } else { Err(Interrupt::MissingBlock) };
    };
    *block = BlockCursor::seek(next, &[]).ok().flatten().ok_or(malformed)?;
    Ok(true)
}
