use std::fmt;
use std::io::Write;
use std::path::Path;

use flushline_checker::crash::Verifier;
use flushline_disk::{Trace, TraceEvent, describe_json_error, read_lines};
use serde::de::{Deserializer, MapAccess, Visitor};

use super::{open_input, reject_line};
use crate::exit::{Exit, reject_input};

#[derive(serde::Deserialize)]
#[serde(deny_unknown_fields)]
struct StateLine {
    #[serde(deserialize_with = "deserialize_pairs")]
    sectors: Vec<(u64, u64)>,
}

/// Prints each unreachable state of the file at `states_path`, and a summary.
pub fn verify_states(
    trace: &Trace,
    states_path: &Path,
    output: &mut impl Write,
) -> anyhow::Result<Exit> {
    let verifier = build_verifier(trace)?;
    let (mut state_count, mut unreachable_count) = (0u64, 0u64);
    for (line_number, line) in read_lines(open_input(states_path)?) {
        let state: StateLine = line
            .and_then(|line| serde_json::from_str(&line).map_err(describe_json_error))
            .map_err(|message| reject_line(states_path, line_number, &message))?;
        state_count += 1;
        if let Err(reason) = verifier.verify_state(state.sectors) {
            unreachable_count += 1;
            writeln!(
                output,
                "{}: line {line_number}: unreachable: {reason}",
                states_path.display()
            )?;
        }
    }
    if state_count == 0 {
        return Err(reject_input(format!("{} holds no state", states_path.display())));
    }
    writeln!(output, "{} of {state_count} states are reachable", state_count - unreachable_count)?;
    Ok(if unreachable_count == 0 { Exit::Success } else { Exit::Failure })
}

/// Gives the checker the events alone, so that its verdict does not depend on the sampler's rules.
fn build_verifier(trace: &Trace) -> anyhow::Result<Verifier> {
    let mut commands = flushline_checker::crash::Trace::default();
    for event in trace.events() {
        match *event {
            TraceEvent::Write { id, ref sectors, fua } => {
                commands.submit_write(id, sectors.start, sectors.end - sectors.start, fua)?
            }
            TraceEvent::Flush { id } => commands.submit_flush(id)?,
            TraceEvent::Complete { id, is_success } => commands.complete_command(id, is_success)?,
        }
    }
    Ok(commands.build_verifier())
}

/// Keeps a repeated key, which a map would hide from the verifier.
fn deserialize_pairs<'de, D: Deserializer<'de>>(
    deserializer: D,
) -> Result<Vec<(u64, u64)>, D::Error> {
    struct PairVisitor;

    impl<'de> Visitor<'de> for PairVisitor {
        type Value = Vec<(u64, u64)>;

        fn expecting(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
            formatter.write_str("an object that maps sector numbers to write ids")
        }

        fn visit_map<A: MapAccess<'de>>(self, mut map: A) -> Result<Self::Value, A::Error> {
            std::iter::from_fn(|| map.next_entry().transpose()).collect()
        }
    }

    deserializer.deserialize_map(PairVisitor)
}
