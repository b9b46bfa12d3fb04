//! `fsck --repair`: corrects what lost records have left of the namespace, and deletes no inode.
//!
//! A correction can reveal a further problem, such as the counts of a recreated directory, so the scans
//! repeat until nothing that can be corrected remains.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt::Display;
use std::io;
use std::time::Duration;

use flushline_protocol::{
    Child, Correction, DirectoryEntry, FileKind, FileTime, InodeId, Name, NamespaceRecord, ShardId,
};
use flushline_transport::{Connector, Topology};

use super::cluster::{Leaders, run_on_leaders, run_on_verified_cluster};
use super::stripes::get_shared_attributes;
use super::{ClusterError, Defect, MAX_PROBLEMS, Problem, RecordSource, Report, find_problems};

const MAX_PROBLEMS_PER_PASS: usize = 4096;
/// Only root may enter a recreated directory, because its permissions are unknown.
const RECREATED_PERMISSIONS: (u16, u32, u32) = (0o700, 0, 0);

pub trait RepairEnvironment {
    fn get_time(&self) -> FileTime;

    /// Creates the empty, unstriped directory in which the orphans get names.
    fn create_orphan_directory(&mut self) -> io::Result<InodeId>;

    fn report_correction(&mut self, problem: &dyn Display);
}

/// Like [`super::check_cluster`], but the report lists only the problems that it cannot correct.
pub fn repair_cluster(
    topology: &Topology,
    connector: &Connector,
    timeout: Duration,
    environment: &mut dyn RepairEnvironment,
) -> Result<Report, ClusterError> {
    let mut repair = Repair { environment, orphan_directory: None, corrected: Vec::new() };
    run_on_verified_cluster(topology, connector, timeout, |topology| {
        loop {
            let result =
                run_on_leaders(topology, connector, timeout, |leaders| repair.run_pass(leaders))?;
            if let Some(mut report) = result {
                report.truncate_problems(MAX_PROBLEMS);
                return Ok(report);
            }
        }
    })
}

struct Repair<'a> {
    environment: &'a mut dyn RepairEnvironment,
    orphan_directory: Option<InodeId>,
    /// The corrections of the last pass.
    corrected: Vec<Correction>,
}

impl Repair<'_> {
    /// Returns the report once a pass changes nothing.
    fn run_pass(&mut self, leaders: &Leaders) -> Result<Option<Report>, ClusterError> {
        let report = find_problems(leaders, MAX_PROBLEMS_PER_PASS)?;
        let mut planned = Vec::new();
        for problem in &report.problems {
            let Some(correction) = self.plan_correction(leaders, problem)? else { continue };
            if let Correction::PutStripe(stripe, shared) = &correction
                && matches!(problem.defect, Defect::MissingStripe { .. })
            {
                // This resets the change count of stripe 0.
                let directory = stripe.to_directory();
                planned.push((Correction::PutDirectory(directory, shared.permissions), None));
            }
            planned.push((correction, Some(problem)));
        }
        let lacks_orphan_directory = self.orphan_directory.is_none()
            && report.problems.iter().any(|problem| matches!(problem.defect, Defect::Orphan(_)));
        if planned.is_empty() && !lacks_orphan_directory {
            let removals = plan_entry_removals(leaders, &report.problems)?;
            planned.extend(removals.into_iter().map(|(removal, problem)| (removal, Some(problem))));
        }
        // The expected counts are those from before the changes of entries.
        planned.sort_by_key(|(correction, _)| matches!(correction, Correction::SetEntry { .. }));
        let (corrections, problems): (Vec<_>, Vec<_>) = planned.into_iter().unzip();
        if !corrections.is_empty() && corrections != self.corrected {
            leaders.apply_corrections(&corrections, self.environment.get_time(), |index| {
                if let Some(problem) = problems[index] {
                    self.environment.report_correction(problem)
                }
            })?;
            self.corrected = corrections;
        } else if lacks_orphan_directory {
            self.orphan_directory = Some(self.environment.create_orphan_directory()?);
        } else {
            self.correct_inode_counts(leaders, &report.inode_counts)?;
            return Ok(Some(report));
        }
        Ok(None)
    }

    /// The counter of a shard includes the inodes that `discard-damage` gave up.
    fn correct_inode_counts(
        &mut self,
        leaders: &Leaders,
        scanned_counts: &[u64],
    ) -> Result<(), ClusterError> {
        let (mut corrections, mut descriptions) = (Vec::new(), Vec::new());
        for (shard, &count) in (0..).map(ShardId).zip(scanned_counts) {
            if leaders.read_inode_count(shard)? != Some(count) {
                corrections.push(Correction::SetInodeCount(shard, count));
                descriptions
                    .push(format!("shard {shard} has {count} inodes, but counts another number"));
            }
        }
        if corrections.is_empty() {
            return Ok(());
        }
        leaders.check_unchanged()?;
        leaders.apply_corrections(&corrections, self.environment.get_time(), |index| {
            self.environment.report_correction(&descriptions[index])
        })
    }

    fn plan_correction(
        &self,
        leaders: &Leaders,
        Problem { inode: id, defect }: &Problem,
    ) -> Result<Option<Correction>, ClusterError> {
        let (id, directory) = (*id, id.to_directory());
        Ok(match *defect {
            _ if id.number() == 0 => None,
            Defect::DanglingEntry { kind: FileKind::Directory, .. }
            | Defect::MissingRoot
            | Defect::StrayEntries(_)
            | Defect::StrayStripe { .. } => {
                let is_missing = leaders.read_inode(directory)?.is_none();
                is_missing.then_some(Correction::PutDirectory(directory, RECREATED_PERMISSIONS))
            }
            Defect::MissingStripe { .. } | Defect::DifferingStripe { .. } => {
                let shared =
                    leaders.read_inode(directory)?.as_ref().and_then(get_shared_attributes);
                shared.map(|shared| Correction::PutStripe(id, shared))
            }
            Defect::DanglingEntry { parent, ref name, .. } => {
                let (parent, name) = (parent.find_stripe(name), name.clone());
                let has_parent = leaders.read_inode(parent)?.is_some();
                has_parent.then_some(Correction::SetEntry { parent, name, child: None })
            }
            Defect::Orphan(kind) => self.orphan_directory.map(|directory| {
                let name = Name::new(id.to_string()).expect("a number is a valid name");
                let parent = directory.find_stripe(&name);
                Correction::SetEntry { parent, name, child: Some(Child { id, kind }) }
            }),
            Defect::LinkCount { expected, .. } => {
                expected.try_into().ok().map(|count| Correction::SetLinkCount(id, count))
            }
            Defect::Size { expected, .. } => Some(Correction::SetSize(id, expected)),
            Defect::ParentPointer { expected, .. } => Some(Correction::SetParent(id, expected)),
            Defect::Kind { .. }
            | Defect::DirectoryHardLink(_)
            | Defect::Cycle
            | Defect::WrongShard(_)
            | Defect::ReferencedStripe
            | Defect::WrongStripe(_) => None,
        })
    }
}

/// Removes the entries that contradict their inodes. A directory that loses its only name is an orphan
/// in the next pass. Requires that no other correction remains, so that the parent pointers are right.
fn plan_entry_removals<'a>(
    leaders: &Leaders,
    problems: &'a [Problem],
) -> Result<Vec<(Correction, &'a Problem)>, ClusterError> {
    let select_problems = |is_selected: fn(&Defect) -> bool| {
        let selected = problems.iter().filter(|problem| is_selected(&problem.defect));
        BTreeMap::from_iter(selected.map(|problem| (problem.inode, problem)))
    };
    let mut selected = select_problems(|defect| {
        matches!(
            defect,
            Defect::Kind { .. } | Defect::DirectoryHardLink(_) | Defect::ReferencedStripe
        )
    });
    // The parent pointer of a directory with several names may form a cycle that no entries form.
    if selected.is_empty() {
        selected = select_problems(|defect| *defect == Defect::Cycle);
    }
    if selected.is_empty() {
        return Ok(Vec::new());
    }
    let (mut entries, mut pointers) = (Vec::new(), BTreeMap::new());
    for shard in (0..leaders.shard_count()).map(ShardId) {
        leaders.scan_shard(shard, &mut |record| match record {
            NamespaceRecord::Entry { parent, entry } if selected.contains_key(&entry.child.id) => {
                entries.push((*parent, entry.clone()))
            }
            NamespaceRecord::Parent { directory, parent } if selected.contains_key(directory) => {
                pointers.insert(*directory, *parent);
            }
            _ => {}
        })?;
    }
    leaders.check_unchanged()?;
    // A directory keeps its first name, which is preferably in the parent that it points to.
    entries.sort_by_key(|(parent, it)| pointers.get(&it.child.id) != Some(&parent.to_directory()));
    let (mut named_directories, mut removals) = (BTreeSet::from([InodeId::ROOT]), Vec::new());
    for (parent, DirectoryEntry { name, child }) in entries {
        let problem = selected[&child.id];
        let is_kept = match problem.defect {
            Defect::Kind { stored, .. } => child.kind == stored,
            Defect::DirectoryHardLink(_) => {
                child.kind != FileKind::Directory || named_directories.insert(child.id)
            }
            _ => false,
        };
        if !is_kept {
            removals.push((Correction::SetEntry { parent, name, child: None }, problem));
        }
    }
    Ok(removals)
}
