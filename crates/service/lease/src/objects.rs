//! Which holder has a lease on which object, and the markers that cover those objects.
//!
//! A *listing* is a page of a directory with the inodes of its entries. Its holders share one set of
//! objects, so a further holder costs one element and not one for each file.
//!
//! No step may take long, because a leader that pauses for 100 ms is replaced. So the objects are in many
//! small maps, and the leases of a removed holder stay behind as garbage, under an obsolete generation.

use std::collections::{VecDeque, hash_set};
use std::hash::BuildHasher;

use flushline_protocol::{HolderId, InodeId, LeaseObject, LeaseRecords, Lsn, Name, Timestamp};
use rustc_hash::{FxBuildHasher, FxHashMap, FxHashSet};
use smallvec::SmallVec;

use crate::stored::Marker;

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct ListingKey {
    pub directory: InodeId,
    pub after: Option<Name>,
    pub limit: u32,
    pub with_existence: bool,
}

/// The records of a listing. The table drops them at the first change of one of their objects.
#[derive(Clone)]
pub struct CachedListing {
    pub records: LeaseRecords,
    /// Those that `records` has, in ascending order.
    pub inodes: std::sync::Arc<[InodeId]>,
    /// The number of entries in the whole directory.
    pub directory_size: u64,
    /// The last entry that wrote one of the values or markers.
    pub lsn: Lsn,
}

type ListingId = u64;
/// Stands for a holder until all its leases are removed.
type Generation = u64;

const OBJECT_MAP_COUNT: usize = 64;

struct Listing {
    key: ListingKey,
    /// Counts the calls of `fill_listing`. A holder has the objects that were added up to its version.
    version: u64,
    /// With the version and the time of the holder's latest grant.
    holders: FxHashMap<Generation, (u64, Timestamp)>,
    objects: FxHashSet<LeaseObject>,
}

#[derive(Default)]
struct ObjectLeases {
    /// In ascending order.
    holders: SmallVec<[Generation; 2]>,
    /// With the version that added the object.
    listings: SmallVec<[(ListingId, u64); 1]>,
}

#[derive(Default)]
struct HolderLeases {
    holder: HolderId,
    objects: FxHashSet<LeaseObject>,
    listings: Vec<ListingId>,
    /// The sizes of `listings` when the holder joined them.
    listed_count: usize,
}

#[derive(Default)]
pub struct MarkerState {
    reference_count: u32,
    /// The entry that wrote it.
    pub lsn: Lsn,
    /// It was stored when the term began.
    pub is_inherited: bool,
}

/// The markers of the executed state.
#[derive(Default)]
pub struct Markers {
    pub states: FxHashMap<Marker, MarkerState>,
    pub unreferenced: FxHashSet<Marker>,
}

impl Markers {
    /// Requires that the marker of `object` is stored.
    pub fn add_reference(&mut self, object: &LeaseObject) {
        let marker = Marker::for_object(object);
        let state = self.states.get_mut(&marker).expect("a leased object has a marker");
        if state.reference_count == 0 {
            self.unreferenced.remove(&marker);
        }
        state.reference_count += 1;
    }

    pub fn remove_reference(&mut self, object: &LeaseObject) {
        let marker = Marker::for_object(object);
        let state = self.states.get_mut(&marker).expect("a referenced marker is stored");
        state.reference_count -= 1;
        if state.reference_count == 0 {
            self.unreferenced.insert(marker);
        }
    }

    pub fn is_inherited(&self, object: &LeaseObject) -> bool {
        self.states.get(&Marker::for_object(object)).is_some_and(|state| state.is_inherited)
    }
}

/// The leases of a removed holder that are still in the index.
struct Garbage {
    generation: Generation,
    objects: hash_set::IntoIter<LeaseObject>,
    listings: Vec<ListingId>,
}

#[derive(Default)]
struct ObjectMap {
    /// Empty until the first insertion.
    maps: Vec<FxHashMap<LeaseObject, ObjectLeases>>,
    object_count: usize,
}

impl ObjectMap {
    fn find_map_index(object: &LeaseObject) -> usize {
        // The inodes of a listing mostly share a map. The maps use the highest and the lowest bits of their hashes.
        (FxBuildHasher.hash_one(object.inode().0 >> 6) >> 32) as usize % OBJECT_MAP_COUNT
    }

    fn get(&self, object: &LeaseObject) -> Option<&ObjectLeases> {
        self.maps.get(Self::find_map_index(object))?.get(object)
    }

    fn get_mut(&mut self, object: &LeaseObject) -> Option<&mut ObjectLeases> {
        self.maps.get_mut(Self::find_map_index(object))?.get_mut(object)
    }

    /// A new element references its marker.
    fn get_or_insert(&mut self, object: LeaseObject, markers: &mut Markers) -> &mut ObjectLeases {
        self.maps.resize_with(OBJECT_MAP_COUNT, FxHashMap::default);
        self.maps[Self::find_map_index(&object)].entry(object).or_insert_with_key(|object| {
            markers.add_reference(object);
            self.object_count += 1;
            ObjectLeases::default()
        })
    }

    fn remove(&mut self, object: &LeaseObject, markers: &mut Markers) -> Option<ObjectLeases> {
        let leases = self.maps.get_mut(Self::find_map_index(object))?.remove(object)?;
        markers.remove_reference(object);
        self.object_count -= 1;
        Some(leases)
    }
}

#[derive(Default)]
pub struct LeaseIndex {
    objects: ObjectMap,
    generations: FxHashMap<HolderId, Generation>,
    holders: FxHashMap<Generation, HolderLeases>,
    listings: FxHashMap<ListingId, Listing>,
    listing_ids: FxHashMap<ListingKey, ListingId>,
    /// The last generation or listing id.
    last_number: u64,
    /// With the time at which each was built.
    cached_listings: FxHashMap<ListingId, (CachedListing, Timestamp)>,
    garbage: VecDeque<Garbage>,
    pub markers: Markers,
    /// The pairs of a holder and an object, of a holder and a listing, and of a listing and an object.
    pub pair_count: usize,
}

impl LeaseIndex {
    pub fn object_count(&self) -> usize {
        self.objects.object_count
    }

    /// An upper bound of the objects that `holder` has.
    pub fn count_leases(&self, holder: HolderId) -> usize {
        let leases = self.generations.get(&holder).map(|generation| &self.holders[generation]);
        leases.map_or(0, |leases| leases.objects.len() + leases.listed_count)
    }

    /// It may be true for garbage.
    pub fn is_leased(&self, object: &LeaseObject) -> bool {
        self.objects.get(object).is_some()
    }

    pub fn has_lease(&self, holder: HolderId, object: &LeaseObject) -> bool {
        self.objects.get(object).zip(self.generations.get(&holder)).is_some_and(
            |(leases, generation)| {
                leases.holders.binary_search(generation).is_ok()
                    || leases.listings.iter().any(|(id, added)| {
                        self.listings[id]
                            .holders
                            .get(generation)
                            .is_some_and(|joined| joined.0 >= *added)
                    })
            },
        )
    }

    /// Returns the holder that alone has `object`, and not through a listing.
    pub fn find_sole_holder(&self, object: &LeaseObject) -> Option<HolderId> {
        let ObjectLeases { holders, listings } = self.objects.get(object)?;
        let [generation] = holders[..] else { return None };
        Some(self.holders.get(&generation).filter(|_| listings.is_empty())?.holder)
    }

    fn get_or_add_holder(&mut self, holder: HolderId) -> (Generation, &mut HolderLeases) {
        let generation = *self.generations.entry(holder).or_insert_with(|| {
            self.last_number += 1;
            self.last_number
        });
        let build_leases = || HolderLeases { holder, ..HolderLeases::default() };
        (generation, self.holders.entry(generation).or_insert_with(build_leases))
    }

    /// `remove_pair` returns whether it has found its pair. An object without any is removed.
    fn edit_object(
        &mut self,
        object: &LeaseObject,
        remove_pair: impl FnOnce(&mut ObjectLeases) -> bool,
    ) {
        let Some(leases) = self.objects.get_mut(object) else { return };
        self.pair_count -= usize::from(remove_pair(leases));
        if leases.holders.is_empty() && leases.listings.is_empty() {
            self.objects.remove(object, &mut self.markers);
        }
    }

    pub fn add_lease(&mut self, holder: HolderId, object: LeaseObject) {
        let (generation, leases) = self.get_or_add_holder(holder);
        if leases.objects.insert(object.clone()) {
            let holders = &mut self.objects.get_or_insert(object, &mut self.markers).holders;
            holders.insert(holders.partition_point(|other| *other < generation), generation);
            self.pair_count += 1;
        }
    }

    /// Does nothing for a lease through a listing.
    pub fn remove_lease(&mut self, holder: HolderId, object: &LeaseObject) {
        if let Some(&generation) = self.generations.get(&holder)
            && self.holders.get_mut(&generation).is_some_and(|leases| leases.objects.remove(object))
        {
            self.remove_object_holder(object, generation);
        }
    }

    fn remove_object_holder(&mut self, object: &LeaseObject, generation: Generation) {
        self.edit_object(object, |ObjectLeases { holders, .. }| {
            holders.binary_search(&generation).map(|index| holders.remove(index)).is_ok()
        });
    }

    /// Adds `objects` to a listing. The caller must then call [`Self::join_listing`].
    pub fn fill_listing(&mut self, key: &ListingKey, objects: Vec<LeaseObject>) {
        let id = *self.listing_ids.entry(key.clone()).or_insert_with(|| {
            self.last_number += 1;
            self.last_number
        });
        let listing = self.listings.entry(id).or_insert_with(|| {
            let (holders, objects) = Default::default();
            Listing { key: key.clone(), version: 0, holders, objects }
        });
        listing.version += 1;
        listing.objects.reserve(objects.len().saturating_sub(listing.objects.len()));
        for object in objects {
            if listing.objects.insert(object.clone()) {
                let leases = self.objects.get_or_insert(object, &mut self.markers);
                leases.listings.push((id, listing.version));
                self.pair_count += 1;
            }
        }
    }

    /// Requires that the listing exists.
    pub fn join_listing(&mut self, holder: HolderId, key: &ListingKey, now: Timestamp) {
        let (id, generation) = (self.listing_ids[key], self.get_or_add_holder(holder).0);
        let listing = self.listings.get_mut(&id).expect("a listing id is valid");
        if listing.holders.insert(generation, (listing.version, now)).is_none() {
            let leases = self.holders.get_mut(&generation).expect("the holder was added");
            leases.listings.push(id);
            leases.listed_count += listing.objects.len();
            self.pair_count += 1;
        }
    }

    pub fn find_join_time(&self, holder: HolderId, key: &ListingKey) -> Option<Timestamp> {
        let listing = &self.listings[self.listing_ids.get(key)?];
        Some(listing.holders.get(self.generations.get(&holder)?)?.1)
    }

    /// Requires that the listing has every object of `listing`.
    pub fn cache_listing(&mut self, key: &ListingKey, listing: CachedListing, now: Timestamp) {
        self.cached_listings.insert(self.listing_ids[key], (listing, now));
    }

    pub fn find_cached_listing(&self, key: &ListingKey) -> Option<&CachedListing> {
        Some(&self.cached_listings.get(self.listing_ids.get(key)?)?.0)
    }

    pub fn retain_cached_listings(&mut self, is_recent: impl Fn(Timestamp) -> bool) {
        self.cached_listings.retain(|_, (_, build_time)| is_recent(*build_time));
    }

    /// Ends all leases on `object`, and returns their holders in ascending order.
    pub fn remove_object(&mut self, object: &LeaseObject) -> Vec<HolderId> {
        let ObjectLeases { holders: generations, listings } =
            self.objects.remove(object, &mut self.markers).unwrap_or_default();
        self.pair_count -= generations.len() + listings.len();
        let mut holders = Vec::from_iter(generations.iter().filter_map(|generation| {
            let leases = self.holders.get_mut(generation)?;
            leases.objects.remove(object);
            Some(leases.holder)
        }));
        for (id, added) in listings {
            let listing = self.listings.get_mut(&id).expect("a listing id is valid");
            listing.objects.remove(object);
            let members = listing.holders.iter().filter(|(_, joined)| joined.0 >= added);
            holders.extend(
                members.filter_map(|(generation, _)| Some(self.holders.get(generation)?.holder)),
            );
            self.cached_listings.remove(&id);
        }
        holders.sort_unstable();
        holders.dedup();
        holders
    }

    /// Ends all leases of `holder`, and leaves them to [`Self::collect_garbage`].
    pub fn remove_holder(&mut self, holder: HolderId) {
        if let Some(generation) = self.generations.remove(&holder)
            && let Some(HolderLeases { objects, listings, .. }) = self.holders.remove(&generation)
        {
            self.garbage.push_back(Garbage { generation, objects: objects.into_iter(), listings });
        }
    }

    pub fn has_garbage(&self) -> bool {
        !self.garbage.is_empty()
    }

    /// Visits about `max_pair_count` pairs.
    pub fn collect_garbage(&mut self, max_pair_count: usize) {
        let mut visited_count = 0;
        while visited_count < max_pair_count
            && let Some(garbage) = self.garbage.front_mut()
        {
            let generation = garbage.generation;
            if let Some(object) = garbage.objects.next() {
                self.remove_object_holder(&object, generation);
            } else if let Some(id) = garbage.listings.pop() {
                visited_count += self.leave_listing(id, generation);
            } else {
                self.garbage.pop_front();
            }
            visited_count += 1;
        }
    }

    /// Removes the listing with its last holder, and then returns its size.
    fn leave_listing(&mut self, id: ListingId, generation: Generation) -> usize {
        let listing = self.listings.get_mut(&id).expect("a listing id is valid");
        listing.holders.remove(&generation);
        self.pair_count -= 1;
        if !listing.holders.is_empty() {
            return 0;
        }
        let Listing { key, objects, .. } = self.listings.remove(&id).expect("it was just found");
        self.listing_ids.remove(&key);
        self.cached_listings.remove(&id);
        for object in &objects {
            self.edit_object(object, |ObjectLeases { listings, .. }| {
                listings
                    .iter()
                    .position(|item| item.0 == id)
                    .map(|index| listings.remove(index))
                    .is_some()
            });
        }
        objects.len()
    }
}

#[test]
fn index_agrees_with_a_set_of_pairs_and_ends_empty() {
    use std::collections::BTreeSet;
    let build_object = |number| LeaseObject::Inode(InodeId(100 * number));
    for seed in 0..200 {
        let (mut index, mut pairs) = (LeaseIndex::default(), BTreeSet::new());
        for object in (0..8).map(build_object) {
            index.markers.states.entry(Marker::for_object(&object)).or_default();
        }
        for step in 0..300u64 {
            let draw = |salt: u8, bound| {
                xxhash_rust::xxh3::xxh3_64(&flushline_protocol::codec::encode(&(seed, step, salt)))
                    % bound
            };
            let (holder, object) = (HolderId(draw(0, 4)), build_object(draw(1, 8)));
            match draw(2, 6) {
                0 => {
                    index.add_lease(holder, object.clone());
                    pairs.insert((holder, object));
                }
                1 => {
                    let key = ListingKey {
                        directory: InodeId(draw(3, 2)),
                        after: None,
                        limit: 1,
                        with_existence: false,
                    };
                    let objects = vec![object, build_object(draw(4, 8))];
                    pairs.extend(objects.iter().map(|object| (holder, object.clone())));
                    index.fill_listing(&key, objects);
                    index.join_listing(holder, &key, Timestamp(0));
                }
                2 => {
                    // A listing may add holders, but must omit none and name no removed one.
                    let holders = index.remove_object(&object);
                    assert!(holders.iter().all(|holder| index.generations.contains_key(holder)));
                    assert!(pairs.iter().all(|pair| pair.1 != object || holders.contains(&pair.0)));
                    pairs.retain(|pair| pair.1 != object);
                }
                3 => {
                    index.remove_holder(holder);
                    assert!(!index.has_lease(holder, &object));
                    pairs.retain(|pair| pair.0 != holder);
                }
                4 => {
                    index.remove_lease(holder, &object);
                    pairs.remove(&(holder, object));
                }
                _ => index.collect_garbage(2),
            }
            assert!(
                pairs.iter().all(|(holder, object)| index.has_lease(*holder, object)),
                "seed {seed}"
            );
        }
        (0..4).map(HolderId).for_each(|holder| index.remove_holder(holder));
        index.collect_garbage(usize::MAX);
        assert_eq!((index.object_count(), index.pair_count, index.listings.len()), (0, 0, 0));
        assert!(index.markers.states.values().all(|state| state.reference_count == 0));
    }
}
