//! Admits each packet number once, with the ring of bits from RFC 6479.

/// The sockets of a session are read in any order, so the window is wider than the network needs.
const WORD_COUNT: u64 = 128;

pub(super) struct ReplayWindow {
    words: [u64; WORD_COUNT as usize],
    /// The highest packet number so far, divided by 64.
    newest_word: u64,
}

impl Default for ReplayWindow {
    fn default() -> Self {
        Self { words: [0; _], newest_word: 0 }
    }
}

impl ReplayWindow {
    /// Returns false if `number` was admitted before, or is too old to tell.
    pub fn admit_number(&mut self, number: u64) -> bool {
        let (word_number, mask) = (number / 64, 1 << (number % 64));
        if word_number + WORD_COUNT <= self.newest_word {
            return false;
        }
        for expired in (self.newest_word + 1..=word_number).take(WORD_COUNT as usize) {
            self.words[(expired % WORD_COUNT) as usize] = 0;
        }
        self.newest_word = self.newest_word.max(word_number);
        let word = &mut self.words[(word_number % WORD_COUNT) as usize];
        std::mem::replace(word, *word | mask) & mask == 0
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use flushline_random::Random;

    use super::*;

    #[test]
    fn no_number_is_admitted_twice_and_every_recent_one_once() {
        let (mut window, mut admitted) = (ReplayWindow::default(), BTreeSet::new());
        let (mut random, mut base) = (Random::new(1), 0);
        for step in 0..100_000 {
            base += if step % 20_000 == 0 { 1 << 40 } else { 1 };
            let number = base + random.sample_below(10_000);
            let is_recent = admitted.last().is_none_or(|&newest| number + 8128 >= newest);
            if window.admit_number(number) {
                assert!(admitted.insert(number), "number {number} was admitted twice");
            } else {
                assert!(!is_recent || admitted.contains(&number), "number {number} was refused");
            }
        }
    }
}
