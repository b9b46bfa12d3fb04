use flushline_random::Random;

/// A sample is one of the newest `RECENT_COUNT` elements with this probability. Those are likely to
/// be unsaved, which creates dependencies between clients.
const RECENT_PROBABILITY: f64 = 0.25;
const RECENT_COUNT: usize = 8;

/// A bounded, unordered collection. When it is full, an insertion evicts a random element.
pub(crate) struct Pool<T> {
    elements: Vec<T>,
    capacity: usize,
}

impl<T> Pool<T> {
    pub fn new(capacity: usize) -> Self {
        Self { elements: Vec::new(), capacity }
    }

    pub fn len(&self) -> usize {
        self.elements.len()
    }

    pub fn insert(&mut self, element: T, random: &mut Random) {
        if self.elements.len() == self.capacity {
            self.elements.swap_remove(random.sample_index(self.capacity));
        }
        self.elements.push(element);
    }

    pub fn retain(&mut self, predicate: impl FnMut(&T) -> bool) {
        self.elements.retain(predicate);
    }

    pub fn sample_element(&self, random: &mut Random) -> Option<&T> {
        Some(&self.elements[self.sample_index(random)?])
    }

    pub fn take_element(&mut self, random: &mut Random) -> Option<T> {
        Some(self.elements.swap_remove(self.sample_index(random)?))
    }

    fn sample_index(&self, random: &mut Random) -> Option<usize> {
        let last_index = self.elements.len().checked_sub(1)?;
        let limit = if random.sample_bool(RECENT_PROBABILITY) { RECENT_COUNT } else { usize::MAX };
        Some(last_index - random.sample_index(self.elements.len().min(limit)))
    }
}
