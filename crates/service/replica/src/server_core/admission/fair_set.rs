//! Start-time fair queuing: the member that has had the least service goes next.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::collections::binary_heap::PeekMut;
use std::hash::Hash;

use rustc_hash::FxHashMap;

/// Virtual time has this many units for each unit of cost, so that a cost can be divided among the members.
const TIME_PER_COST: u64 = 1 << 12;
/// Fewer idle members are not worth removing.
const MIN_PURGE_SIZE: usize = 64;

pub trait Queue: Default {
    fn is_empty(&self) -> bool;
}

#[derive(Default)]
struct Member<Q> {
    /// The virtual time at which its next turn starts.
    start_time: u64,
    is_ready: bool,
    queue: Q,
}

pub struct FairSet<K, Q> {
    /// An idle member stays until `virtual_time` has passed its `start_time`.
    members: FxHashMap<K, Member<Q>>,
    /// The ready members by a lower bound of their `start_time`, and then in the order of their activation.
    /// It may also have removed members.
    ready_members: BinaryHeap<Reverse<(u64, u64, K)>>,
    virtual_time: u64,
    max_start_time: u64,
    activation_count: u64,
    /// The size of `members` after the last removal of idle ones.
    purged_size: usize,
}

impl<K, Q> Default for FairSet<K, Q> {
    fn default() -> Self {
        Self {
            members: FxHashMap::default(),
            ready_members: BinaryHeap::new(),
            virtual_time: 0,
            max_start_time: 0,
            activation_count: 0,
            purged_size: 0,
        }
    }
}

impl<K: Clone + Hash + Ord, Q: Queue> FairSet<K, Q> {
    pub fn has_ready_member(&self) -> bool {
        !self.ready_members.is_empty()
    }

    pub fn get_queue(&mut self, key: &K) -> Option<&mut Q> {
        self.members.get_mut(key).map(|member| &mut member.queue)
    }

    pub fn iter_queues(&mut self) -> impl Iterator<Item = &mut Q> {
        self.members.values_mut().map(|member| &mut member.queue)
    }

    /// Returns the queue of `key`, which it creates if necessary. With `is_ready`, that member gets a turn.
    pub fn open_queue(&mut self, key: &K, is_ready: bool) -> &mut Q {
        if self.members.len() > 2 * self.purged_size + MIN_PURGE_SIZE {
            self.members.retain(|_, member| {
                member.is_ready || !member.queue.is_empty() || member.start_time > self.virtual_time
            });
            self.purged_size = self.members.len();
        }
        let member = self.members.entry(key.clone()).or_default();
        if is_ready && !member.is_ready {
            // An idle member saves up no service.
            (member.is_ready, member.start_time) = (true, member.start_time.max(self.virtual_time));
            self.activation_count += 1;
            self.ready_members.push(Reverse((
                member.start_time,
                self.activation_count,
                key.clone(),
            )));
        }
        &mut member.queue
    }

    /// `key` must never be used again.
    pub fn remove_queue(&mut self, key: &K) -> Option<Q> {
        self.members.remove(key).map(|member| member.queue)
    }

    /// Returns the member whose turn it is.
    pub fn find_next_member(&mut self) -> Option<(K, &mut Q)> {
        let key = loop {
            let mut first = self.ready_members.peek_mut()?;
            let Reverse((start_time, _, key)) = &*first;
            match self.members.get(key) {
                None => _ = PeekMut::pop(first),
                Some(member) if member.start_time == *start_time => break key.clone(),
                Some(member) => first.0.0 = member.start_time,
            }
        };
        let member = self.members.get_mut(&key).expect("the loop has found it");
        self.virtual_time = self.virtual_time.max(member.start_time);
        Some((key, &mut member.queue))
    }

    /// Ends the turn of the result of [`Self::find_next_member`]. With `is_ready`, it gets another.
    pub fn finish_turn(&mut self, key: &K, cost: u64, is_ready: bool) {
        let member = self.add_cost(key, cost).expect("the member has the turn");
        member.is_ready = is_ready;
        if is_ready {
            return;
        }
        // Otherwise a stream of new members would keep the virtual time from reaching the others.
        self.virtual_time += cost * TIME_PER_COST / self.ready_members.len() as u64;
        self.ready_members.pop();
        if self.ready_members.is_empty() {
            self.virtual_time = self.virtual_time.max(self.max_start_time);
        }
    }

    /// Delays the next turn of `key`, for work that its earlier turns have caused.
    pub fn charge_member(&mut self, key: &K, cost: u64) -> Option<&mut Q> {
        self.add_cost(key, cost).map(|member| &mut member.queue)
    }

    fn add_cost(&mut self, key: &K, cost: u64) -> Option<&mut Member<Q>> {
        let member = self.members.get_mut(key)?;
        member.start_time += cost * TIME_PER_COST;
        self.max_start_time = self.max_start_time.max(member.start_time);
        Some(member)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    impl Queue for () {
        fn is_empty(&self) -> bool {
            true
        }
    }

    #[test]
    fn stream_of_new_members_starves_no_other_and_is_forgotten() {
        let (mut set, mut turn_count) = (FairSet::<u64, ()>::default(), 0);
        set.open_queue(&0, true);
        for new_key in 1..=10_000 {
            set.open_queue(&new_key, true);
            while let Some((key, ())) = set.find_next_member() {
                set.finish_turn(&key, if key == 0 { 50 } else { 1 }, key == 0);
                turn_count += u64::from(key == 0);
                if key == new_key {
                    break;
                }
            }
        }
        assert!((99..=101).contains(&turn_count), "{turn_count}");
        assert!(set.members.len() < 4 * MIN_PURGE_SIZE, "{}", set.members.len());
    }
}
