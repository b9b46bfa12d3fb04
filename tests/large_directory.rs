//! Lists a directory through the public client while other clients change it.
//!
//! `FLUSHLINE_DIRECTORY_ENTRIES` sets the number of entries that no client changes.

mod common;

use std::cell::{Cell, RefCell};
use std::collections::BTreeSet;
use std::time::Instant;

use common::TestCluster;
use flushline_client::{Client, InodeId, Name};
use flushline_random::Random;
use futures_util::future::{join, join_all};

const DEFAULT_ENTRY_COUNT: u64 = 30_000;
const CREATOR_COUNT: u64 = 1024;
const MUTATOR_COUNT: u64 = 64;

/// Names sort by `index`.
fn build_name(index: u64, suffix: impl std::fmt::Display) -> Name {
    Name::new(format!("step-{index:012}{suffix}")).unwrap()
}

fn build_stable_name(index: u64) -> Name {
    build_name(index, ".nc")
}

struct ChangingDirectory {
    client: Client,
    id: InodeId,
    stable_count: u64,
    /// The index of the next stable name that the listing must return.
    cursor: Cell<u64>,
    mutation_count: Cell<u64>,
    /// Each is added before the request that creates it.
    transient_names: RefCell<BTreeSet<Name>>,
    /// Each is added after the reply that removed it.
    removed_names: RefCell<Vec<Name>>,
}

impl ChangingDirectory {
    async fn create_stable_entries(&self, first_index: u64) {
        for index in (first_index..self.stable_count).step_by(CREATOR_COUNT as usize) {
            self.client.create(self.id, build_stable_name(index), 0o644).await.unwrap();
        }
    }

    /// Creates, renames and removes entries, half of them within a few pages of the cursor.
    async fn mutate_until_listed(&self, seed: u64) {
        let (client, mut random) = (self.client.open_session(), Random::new(seed));
        let mut add_name = || {
            let index = match random.sample_below(2) {
                0 => random.sample_below(self.stable_count),
                _ => (self.cursor.get() + random.sample_below(8192)).saturating_sub(1024),
            };
            let name = build_name(index, format_args!(".{:x}", random.next_u64()));
            self.transient_names.borrow_mut().insert(name.clone());
            name
        };
        let count_mutation = |removed_name: Option<Name>| {
            self.removed_names.borrow_mut().extend(removed_name);
            self.mutation_count.update(|count| count + 1);
        };
        while self.cursor.get() < self.stable_count {
            let source = add_name();
            client.create(self.id, source.clone(), 0o644).await.unwrap();
            count_mutation(None);
            let target = add_name();
            client.rename(self.id, source.clone(), self.id, target.clone(), true).await.unwrap();
            count_mutation(Some(source));
            client.unlink(self.id, target.clone()).await.unwrap();
            count_mutation(Some(target));
        }
    }

    /// Returns the number of transient names that were listed.
    async fn verify_listing(&self) -> u64 {
        let mut listing = self.client.list_directory(self.id);
        let (mut previous_name, mut transient_count) = (None::<Name>, 0);
        while let Some(entries) = listing.read_page().await.unwrap() {
            for name in entries.into_iter().map(|entry| entry.name) {
                let previous_bytes = previous_name.as_ref().map(Name::as_bytes);
                assert!(previous_bytes < Some(name.as_bytes()), "{name:?} is out of order");
                if self.transient_names.borrow().contains(&name) {
                    transient_count += 1;
                } else {
                    assert_eq!(name, build_stable_name(self.cursor.get()));
                    self.cursor.update(|index| index + 1);
                }
                previous_name = Some(name);
            }
            // The directory must change between any two pages.
            let mutation_count = self.mutation_count.get();
            while self.cursor.get() < self.stable_count
                && self.mutation_count.get() == mutation_count
            {
                tokio::task::yield_now().await;
            }
            // A name that was removed before a page is requested must not be in that page.
            for name in self.removed_names.take() {
                self.transient_names.borrow_mut().remove(&name);
            }
        }
        assert_eq!(self.cursor.get(), self.stable_count);
        transient_count
    }
}

#[tokio::test]
async fn listing_returns_each_stable_name_once_while_the_directory_changes() {
    let stable_count = std::env::var("FLUSHLINE_DIRECTORY_ENTRIES")
        .map_or(DEFAULT_ENTRY_COUNT, |text| text.parse().expect("the count must be an integer"));
    let cluster = TestCluster::start("--shards 1");
    let client = Client::connect(cluster.path()).unwrap();
    let directory = ChangingDirectory {
        id: client.create_directory("/large", 0o755, None).await.unwrap().value.id,
        client,
        stable_count,
        cursor: Cell::new(0),
        mutation_count: Cell::new(0),
        transient_names: RefCell::default(),
        removed_names: RefCell::default(),
    };
    let start_time = Instant::now();
    join_all((0..CREATOR_COUNT).map(|index| directory.create_stable_entries(index))).await;
    println!("created {stable_count} entries in {:.1?}", start_time.elapsed());

    let start_time = Instant::now();
    let mutators = join_all((0..MUTATOR_COUNT).map(|seed| directory.mutate_until_listed(seed)));
    let (_, transient_count) = join(mutators, directory.verify_listing()).await;
    println!(
        "listed them and {transient_count} transient entries in {:.1?}, during {} mutations",
        start_time.elapsed(),
        directory.mutation_count.get()
    );
    assert!(transient_count > 0, "the listing observed no change");
    assert_eq!(directory.client.getattr(directory.id).await.unwrap().size, stable_count);
}
