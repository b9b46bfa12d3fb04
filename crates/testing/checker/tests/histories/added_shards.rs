//! The initial namespace excludes the shards that a run adds.

use std::sync::Arc;

use flushline_checker::{Checker, Config, Rule, SpillConfig};
use flushline_dataset::{Dataset, NamespaceConfig};
use flushline_protocol::{InodeId, Operation, Success};

use crate::builder::History;
use crate::namespace::S1;

/// Returns the rules that are broken if the added shard 1 grants ids from `first_number`.
fn check_first_grant(dataset_shard_count: u16, first_number: u64) -> Vec<Rule> {
    let mut history = History::new();
    let granted = Success::Granted { first: InodeId::new(S1, first_number), count: 64 };
    history.run_mutation(Operation::GrantIds { shard: S1, count: 64 }, Ok(granted));
    let config = Config { initial_shard_count: 1, ..history.build_config() };
    let dataset = Dataset::new(&NamespaceConfig::with_files(10), dataset_shard_count, 0);
    let mut checker = Checker::new(config, Arc::new(dataset), SpillConfig::new(None));
    for (source, record) in history.records {
        checker.push_record(source, record);
    }
    checker.finish().violations.iter().map(|violation| violation.rule).collect()
}

#[test]
fn added_shard_grants_ids_from_number_one() {
    assert_eq!(check_first_grant(1, 1), []);
    assert_eq!(check_first_grant(1, 2), [Rule::WrongGrant]);
}

#[test]
#[should_panic(expected = "must equal config.initial_shard_count")]
fn initial_namespace_with_the_final_shard_count_is_rejected() {
    check_first_grant(2, 1);
}
