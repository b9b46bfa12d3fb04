//! `fsck --repair`: corrects what lost records have left of the namespace, and deletes no inode.
//!
//! A correction can reveal a further problem, such as the counts of a recreated directory, so the scans
//! repeat until nothing that can be corrected remains.

use std::io;
use std::time::Duration;

use flushline_protocol::{Child, Correction, FileKind, FileTime, InodeId, Name};
use flushline_transport::{Connector, Topology};

use super::cluster::{Leaders, run_on_leaders, run_on_verified_cluster};
use super::stripes::{SharedAttributes, get_shared_attributes};
use super::{ClusterError, Defect, MAX_PROBLEMS, Problem, Report, find_problems};

const MAX_PROBLEMS_PER_PASS: usize = 4096;
/// Only root may enter a recreated directory, because its permissions are unknown.
const RECREATED_PERMISSIONS: SharedAttributes = (0o700, 0, 0);

pub trait RepairEnvironment {
    fn get_time(&self) -> FileTime;

    /// Creates the empty, unstriped directory in which the orphans get names.
    fn create_orphan_directory(&mut self) -> io::Result<InodeId>;

    fn report_correction(&mut self, problem: &Problem);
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
            let result = run_on_leaders(topology, connector, timeout, |it| repair.run_pass(it))?;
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
            planned.extend(self.plan_correction(leaders, problem)?.map(|it| (it, problem)));
        }
        // The expected counts are those from before the changes of entries.
        planned.sort_by_key(|(correction, _)| matches!(correction, Correction::SetEntry { .. }));
        let (corrections, problems): (Vec<_>, Vec<_>) = planned.into_iter().unzip();
        if !corrections.is_empty() && corrections != self.corrected {
            leaders.apply_corrections(&corrections, self.environment.get_time())?;
            problems.into_iter().for_each(|problem| self.environment.report_correction(problem));
            self.corrected = corrections;
        } else if self.orphan_directory.is_none()
            && report.problems.iter().any(|problem| matches!(problem.defect, Defect::Orphan(_)))
        {
            self.orphan_directory = Some(self.environment.create_orphan_directory()?);
        } else {
            return Ok(Some(report));
        }
        Ok(None)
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
                let is_missing = leaders.read_attributes(directory)?.is_none();
                is_missing.then_some(Correction::PutDirectory(directory, RECREATED_PERMISSIONS))
            }
            Defect::MissingStripe { .. } | Defect::DifferingStripe { .. } => {
                let attributes = leaders.read_attributes(directory)?;
                let shared = attributes.as_ref().and_then(get_shared_attributes);
                shared.map(|shared| Correction::PutDirectory(id, shared))
            }
            Defect::DanglingEntry { parent, ref name, .. } => {
                let (parent, name) = (parent.find_stripe(name), name.clone());
                let has_parent = leaders.read_attributes(parent)?.is_some();
                has_parent.then_some(Correction::SetEntry { parent, name, child: None })
            }
            Defect::Orphan(kind) => self.orphan_directory.map(|parent| {
                let name = Name::new(id.to_string()).expect("a number is a valid name");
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
