//! One power loss of one disk.

use std::io;

use serde::{Deserialize, Serialize};

use crate::model::locate_bytes;
use crate::{AtomicUnit, Image, ImageDigest, State, Strategy, Window};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CrashSummary {
    pub id: u64,
    #[serde(with = "flushline_protocol::decimal")]
    pub seed: u64,
    pub strategy: Strategy,
    pub pending_write_count: u64,
    /// The pending writes with at least one sector that holds an older version.
    pub lost_write_count: u64,
    pub image_digest: ImageDigest,
}

#[derive(Clone, Debug)]
pub struct Crash {
    pub summary: CrashSummary,
    pub atomic_unit: AtomicUnit,
    /// The image without any pending write.
    pub durable_image: Image,
    pub window: Window,
    /// The state that the disk took.
    pub state: State,
    /// The image of `state`.
    pub image: Image,
}

impl Crash {
    pub(crate) fn new(
        id: u64,
        seed: u64,
        strategy: Strategy,
        atomic_unit: AtomicUnit,
        durable_image: Image,
        window: Window,
        state: State,
    ) -> io::Result<Self> {
        let image = apply_state(atomic_unit, &durable_image, &window, &state);
        let lost_sector_counts = window.count_lost_sectors(&state);
        let summary = CrashSummary {
            id,
            seed,
            strategy,
            pending_write_count: window.writes().len() as u64,
            lost_write_count: lost_sector_counts.iter().filter(|count| **count > 0).count() as u64,
            image_digest: image.compute_digest()?,
        };
        Ok(Self { summary, atomic_unit, durable_image, window, state, image })
    }

    /// Returns the image of any `state` of the window. It shares all untouched 64 KiB chunks with
    /// `durable_image`.
    pub fn build_image(&self, state: &State) -> Image {
        apply_state(self.atomic_unit, &self.durable_image, &self.window, state)
    }
}

pub(crate) fn apply_state(
    unit: AtomicUnit,
    durable_image: &Image,
    window: &Window,
    state: &State,
) -> Image {
    let mut image = durable_image.clone();
    for (sector, write) in window.resolve_state(state) {
        if let Some(write) = write {
            let range = locate_bytes(unit, &write.sectors, &(sector..sector + 1));
            image.write_at(sector * unit.bytes(), &write.data[range]);
        }
    }
    image
}
