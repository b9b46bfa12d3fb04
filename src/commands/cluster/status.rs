use flushline_agent::ServerState;
use flushline_operator::{ClusterReport, LinkReport, ReplicaReport, ShardReport, WitnessReport};
use flushline_protocol::{ReplicaId, Role};

const HEADINGS: [&str; 11] = [
    "REPLICA", "ROLE", "PID", "TERM", "EXECUTED", "FLUSHED", "FRONTIER", "WAITERS", "LOCKS",
    "IN-DOUBT", "DISK",
];
/// Per replica and kind. `--json` lists all.
const MAX_DETAIL_LINES: usize = 10;

/// Returns a table, followed by a line for everything that waits or has failed.
pub fn format_report(report: &ClusterReport) -> String {
    let rows =
        report.shards.iter().flat_map(|ShardReport { shard, replicas, witnesses, .. }| {
            let to_id = |index| ReplicaId { shard: *shard, index };
            let replicas =
                replicas.iter().map(move |replica| format_row(to_id(replica.index), replica));
            replicas.chain(
                witnesses.iter().rev().map(move |it| format_witness_row(to_id(it.index), it)),
            )
        });
    let mut lines = format_table(HEADINGS, rows);
    lines.push(String::new());
    lines.extend(report.agent_errors.iter().cloned());
    let unavailable = report.shards.iter().filter(|shard| shard.leader.is_none());
    lines.extend(unavailable.map(describe_unavailable_shard));
    if let count @ 1.. = report.shards.iter().filter(|shard| !shard.is_open).count() {
        lines.push(format!("the last {count} shards are not open yet; if `cluster add-shards {count}` was interrupted, repeat it"));
    }
    lines.extend(list_witness_details(report));
    for rebuild in &report.placement.rebuilds {
        let get_id = |index| ReplicaId { shard: rebuild.shard, index };
        let purpose = rebuild
            .replaces
            .map_or(String::new(), |index| format!(" to replace {}", get_id(index)));
        let percent = 100.0 * rebuild.progress;
        lines.push(format!("{}: is being built{purpose} ({percent:.0}%)", get_id(rebuild.replica)));
    }
    for blocked in &report.placement.blocked_rebuilds {
        let id = ReplicaId { shard: blocked.shard, index: blocked.replaces };
        lines.push(format!("{id}: its rebuild waits, because {}", blocked.reason));
    }
    for (id, replica) in report.list_replicas() {
        lines.extend(list_details(id, replica).iter().map(|detail| format!("{id}: {detail}")));
    }
    lines.join("\n")
}

/// A cluster on one machine gets no line, because its replicas return together.
fn list_witness_details(report: &ClusterReport) -> Vec<String> {
    const CONSEQUENCE: &str = "a replica that stays down after a power loss stops";
    let (machines, limit) = (&report.placement.machines, report.placement.witness_limit);
    let has_witnesses =
        |it: &ShardReport| it.possible_witness_count > 0 || !it.witnesses.is_empty();
    if !report.shards.iter().any(has_witnesses) {
        let line = format!(
            "no machine or failure domain is free to be a third party, so the shards have no witnesses, \
             and {CONSEQUENCE} its shard (see `cluster add-machine`)"
        );
        return Vec::from_iter((limit > 0 && machines.len() > 1).then_some(line));
    }
    let mut lines = Vec::new();
    for report @ ShardReport { shard, witnesses, possible_witness_count, .. } in &report.shards {
        match report.count_working_witnesses() {
            0 => lines.push(format!("shard {shard} has no working witness, so {CONSEQUENCE} it")),
            count if count < *possible_witness_count => lines
                .push(format!("shard {shard} has {count} of {possible_witness_count} witnesses")),
            _ => {}
        }
        lines.extend(witnesses.iter().filter_map(|WitnessReport { index, last_exit, .. }| {
            Some(format!(
                "{}: last exit: {}",
                ReplicaId { shard: *shard, index: *index },
                last_exit.as_ref()?
            ))
        }));
    }
    lines
}

fn describe_unavailable_shard(ShardReport { shard, replicas, .. }: &ShardReport) -> String {
    let lacks_data =
        |replica: &&ReplicaReport| matches!(replica.role, Some(Role::Learner | Role::Foreign));
    let mut text = format!("shard {shard} has no serving leader");
    if 2 * replicas.iter().filter(lacks_data).count() > replicas.len() {
        text += ", and most of its disks are blank, old, damaged or foreign (see `cluster resume`)";
    } else if 2 * replicas.iter().filter(|replica| replica.role.is_some()).count() > replicas.len()
        && replicas.iter().all(|replica| {
            replica.rollback.is_none()
                && replica.awaited_shards.is_empty()
                && replica.unchecked_witnesses.is_empty()
        })
    {
        text += ", although most of its members run (if that lasts, see `cluster resume`)";
    }
    text
}

pub fn format_machines(report: &ClusterReport) -> String {
    let rows = report.placement.machines.iter().map(|machine| {
        [
            machine.address.to_string(),
            machine.domain.escape_debug().to_string(),
            machine.status.to_string(),
            if machine.is_up { "up" } else { "down" }.to_owned(),
            machine.id.clone(),
            machine.replicas.join(" "),
            machine.witnesses.join(" "),
        ]
    });
    let headings = ["MACHINE", "DOMAIN", "STATUS", "AGENT", "ID", "REPLICAS", "WITNESSES"];
    format_table(headings, rows).join("\n")
}

pub fn format_table<const N: usize>(
    headings: [&str; N],
    rows: impl Iterator<Item = [String; N]>,
) -> Vec<String> {
    let rows: Vec<_> = [headings.map(String::from)].into_iter().chain(rows).collect();
    let widths: [usize; N] =
        std::array::from_fn(|column| rows.iter().map(|row| row[column].len()).max().unwrap_or(0));
    let align_row = |row: &[String; N]| {
        let cells = row.iter().zip(widths).map(|(cell, width)| format!("{cell:width$}"));
        cells.collect::<Vec<_>>().join("  ").trim_end().to_owned()
    };
    rows.iter().map(align_row).collect()
}

fn format_role(role: Option<Role>, state: Option<ServerState>) -> String {
    match (role, state) {
        (Some(role), _) => role.to_string(),
        (None, None | Some(ServerState::Running)) => "unreachable".to_owned(),
        (None, Some(state)) => state.to_string(),
    }
}

fn format_witness_row(id: ReplicaId, witness: &WitnessReport) -> [String; HEADINGS.len()] {
    let mut row = HEADINGS.map(|_| "-".to_owned());
    row[0] = id.to_string();
    row[1] = format_role(witness.role, witness.state);
    if let Some(pid) = witness.pid {
        row[2] = pid.to_string();
    }
    if witness.role.is_some() {
        (row[3], row[5]) = (witness.term.to_string(), witness.position.lsn.to_string());
    }
    row
}

fn format_row(id: ReplicaId, replica: &ReplicaReport) -> [String; HEADINGS.len()] {
    let mut row = [
        id.to_string(),
        format_role(replica.role, replica.state) + if replica.is_frozen { " (frozen)" } else { "" },
        replica.pid.map_or("-".to_owned(), |pid| pid.to_string()),
        replica.term.to_string(),
        replica.executed_lsn.to_string(),
        replica.flushed_lsn.to_string(),
        replica.frontier.to_string(),
        replica.waiter_count.to_string(),
        replica.lock_count.to_string(),
        replica.in_doubt_count.to_string(),
        format!("{:.1}%", 100.0 * replica.used_bytes as f64 / replica.capacity_bytes.max(1) as f64),
    ];
    if replica.role.is_none() {
        row[3..].fill("-".to_owned());
    }
    row
}

fn list_details(id: ReplicaId, replica: &ReplicaReport) -> Vec<String> {
    let mut details = Vec::new();
    if !replica.awaited_replicas.is_empty() {
        let peers =
            replica.awaited_replicas.iter().map(|&index| ReplicaId { index, ..id }.to_string());
        details.push(format!(
            "waits for {} to confirm that its disk is current (see `cluster resume`)",
            peers.collect::<Vec<_>>().join(" and ")
        ));
    } else if replica.role == Some(Role::Learner) {
        details.push(
            "is new, was absent or has an old disk, and catches up without a vote".to_owned(),
        );
    } else if replica.role == Some(Role::Foreign) {
        details.push(
            "has a disk that is not its own, and leaves it untouched; see its log".to_owned(),
        );
    }
    if replica.is_stale_copy {
        details.push(
            "runs on a copy that lacks operations of a current disk; `cluster resume` erases the \
             copy and keeps them"
                .into(),
        );
    }
    if replica.is_excluded {
        details.push("is excluded, and counts in no quorum until it has caught up".into());
    }
    if let count @ 1.. = replica.integrity.damaged_count {
        details.push(format!("has {count} damaged key ranges or structures that await repair; if that lasts, see `cluster discard-damage`"));
    }
    if replica.integrity.is_low_on_space {
        details.push("is low on space; grow its disk, or free space on its filesystem".into());
    }
    if !replica.awaited_shards.is_empty() {
        let shards = replica.awaited_shards.iter().map(|shard| format!("shard {shard}"));
        details.push(format!(
            "may run on an older copy of the shard's disks, and waits for {} to confirm that \
             nothing is missing (see `cluster accept-rollback`)",
            shards.collect::<Vec<_>>().join(" and ")
        ));
    }
    if !replica.unchecked_witnesses.is_empty() && replica.rollback.is_none() && !replica.is_serving
    {
        let witnesses = replica.unchecked_witnesses.iter().map(|&index| ReplicaId { index, ..id });
        details.push(format!(
            "may run on an older copy of the shard's disks, and waits for {} to confirm that \
             nothing is missing (see `cluster accept-rollback`)",
            Vec::from_iter(witnesses.map(|witness| witness.to_string())).join(" and ")
        ));
    }
    details.extend(replica.rollback.iter().map(ToString::to_string));
    if replica.is_unfit_to_lead {
        details.push("is much slower than its peers or hard to reach, so it avoids leading".into());
    }
    details.extend(replica.last_exit.iter().map(|reason| format!("last exit: {reason}")));
    let in_doubt = replica.in_doubt.iter().map(|transaction| {
        format!(
            "transaction {} of {} has waited {} ms for the decision of shard {}",
            transaction.id, transaction.request, transaction.age_ms, transaction.deciding_shard
        )
    });
    append_truncated(&mut details, in_doubt);
    let lock_waits = replica.lock_waits.iter();
    let lock_waits = lock_waits
        .map(|wait| format!("{} waits for {} on {}", wait.waiter, wait.blocker, wait.object));
    append_truncated(&mut details, lock_waits);
    let flushline_protocol::LeaseCounts { holder_count, waiter_count, .. } = replica.leases;
    if waiter_count > 0 {
        details.push(format!(
            "{waiter_count} changes wait for recalls; {holder_count} clients hold leases"
        ));
    }
    append_truncated(&mut details, replica.bad_links.iter().map(format_bad_link));
    details
}

fn format_bad_link(LinkReport { client, destination, path, detour }: &LinkReport) -> String {
    let format_path = |relays: &Vec<String>| match relays[..] {
        [] => "directly".to_owned(),
        _ => format!("through {}", relays.join(" and ")),
    };
    let source = client.map_or(String::new(), |address| format!("a client at {address} "));
    let detour =
        detour.as_ref().map_or(String::new(), |path| format!(", and sends {}", format_path(path)));
    format!("bad link: {source}cannot reach {destination} {}{detour}", format_path(path))
}

fn append_truncated(details: &mut Vec<String>, lines: impl ExactSizeIterator<Item = String>) {
    let omitted_count = lines.len().saturating_sub(MAX_DETAIL_LINES);
    details.extend(lines.take(MAX_DETAIL_LINES));
    details.extend((omitted_count > 0).then(|| format!("and {omitted_count} more")));
}
