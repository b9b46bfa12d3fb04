//! Which holder has a lease on which object, and the markers that cover those objects.
//!
//! A *listing* is a page of a directory with the inodes of its entries. Its holders share one set of
//! objects, so a further holder costs one element and not one for each file.

use flushline_protocol::{HolderId, InodeId, LeaseObject, LeaseRecords, Lsn, Name, Timestamp};
use rustc_hash::{FxHashMap, FxHashSet};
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

struct Listing {
    key: ListingKey,
    /// Counts the calls of `fill_listing`. A holder has the objects that were added up to its version.
    version: u64,
    /// With the version and the time of the holder's latest grant.
    holders: FxHashMap<HolderId, (u64, Timestamp)>,
    objects: FxHashSet<LeaseObject>,
}

#[derive(Default)]
struct ObjectLeases {
    /// In ascending order.
    holders: SmallVec<[HolderId; 2]>,
    /// With the version that added the object.
    listings: SmallVec<[(ListingId, u64); 1]>,
}

#[derive(Default)]
struct HolderLeases {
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

#[derive(Default)]
pub struct LeaseIndex {
    /// Each element references its marker.
    objects: FxHashMap<LeaseObject, ObjectLeases>,
    holders: FxHashMap<HolderId, HolderLeases>,
    listings: FxHashMap<ListingId, Listing>,
    listing_ids: FxHashMap<ListingKey, ListingId>,
    last_listing_id: ListingId,
    /// With the time at which each was built.
    cached_listings: FxHashMap<ListingId, (CachedListing, Timestamp)>,
    pub markers: Markers,
    /// The pairs of a holder and an object, of a holder and a listing, and of a listing and an object.
    pub pair_count: usize,
}

impl LeaseIndex {
    pub fn object_count(&self) -> usize {
        self.objects.len()
    }

    /// An upper bound of the objects that `holder` has.
    pub fn count_leases(&self, holder: HolderId) -> usize {
        self.holders.get(&holder).map_or(0, |leases| leases.objects.len() + leases.listed_count)
    }

    pub fn is_leased(&self, object: &LeaseObject) -> bool {
        self.objects.contains_key(object)
    }

    pub fn has_lease(&self, holder: HolderId, object: &LeaseObject) -> bool {
        self.objects.get(object).is_some_and(|leases| {
            leases.holders.binary_search(&holder).is_ok()
                || leases.listings.iter().any(|(id, added)| {
                    self.listings[id].holders.get(&holder).is_some_and(|joined| joined.0 >= *added)
                })
        })
    }

    /// Returns the holder that alone has `object`, and not through a listing.
    pub fn find_sole_holder(&self, object: &LeaseObject) -> Option<HolderId> {
        let ObjectLeases { holders, listings } = self.objects.get(object)?;
        (holders.len() == 1 && listings.is_empty()).then(|| holders[0])
    }

    fn get_or_add_object(&mut self, object: LeaseObject) -> &mut ObjectLeases {
        self.objects.entry(object).or_insert_with_key(|object| {
            self.markers.add_reference(object);
            ObjectLeases::default()
        })
    }

    /// Removes `object` if `edit` leaves it without a lease.
    fn edit_object(&mut self, object: &LeaseObject, edit: impl FnOnce(&mut ObjectLeases)) {
        let leases = self.objects.get_mut(object).expect("the index is symmetric");
        edit(leases);
        self.pair_count -= 1;
        if leases.holders.is_empty() && leases.listings.is_empty() {
            self.objects.remove(object);
            self.markers.remove_reference(object);
        }
    }

    pub fn add_lease(&mut self, holder: HolderId, object: LeaseObject) {
        if self.holders.entry(holder).or_default().objects.insert(object.clone()) {
            let holders = &mut self.get_or_add_object(object).holders;
            holders.insert(holders.partition_point(|other| *other < holder), holder);
            self.pair_count += 1;
        }
    }

    /// Does nothing for a lease through a listing.
    pub fn remove_lease(&mut self, holder: HolderId, object: &LeaseObject) {
        if self.holders.get_mut(&holder).is_some_and(|leases| leases.objects.remove(object)) {
            self.remove_object_holder(object, holder);
        }
    }

    fn remove_object_holder(&mut self, object: &LeaseObject, holder: HolderId) {
        self.edit_object(object, |ObjectLeases { holders, .. }| {
            holders.remove(holders.binary_search(&holder).expect("the index is symmetric"));
        });
    }

    /// Adds `objects` to a listing. The caller must then call [`Self::join_listing`].
    pub fn fill_listing(&mut self, key: &ListingKey, objects: Vec<LeaseObject>) {
        let id = *self.listing_ids.entry(key.clone()).or_insert_with(|| {
            self.last_listing_id += 1;
            self.last_listing_id
        });
        let mut listing = self.listings.remove(&id).unwrap_or_else(|| {
            let (holders, objects) = Default::default();
            Listing { key: key.clone(), version: 0, holders, objects }
        });
        listing.version += 1;
        for object in objects {
            if listing.objects.insert(object.clone()) {
                self.get_or_add_object(object).listings.push((id, listing.version));
                self.pair_count += 1;
            }
        }
        self.listings.insert(id, listing);
    }

    /// Requires that the listing exists.
    pub fn join_listing(&mut self, holder: HolderId, key: &ListingKey, now: Timestamp) {
        let id = self.listing_ids[key];
        let listing = self.listings.get_mut(&id).expect("a listing id is valid");
        if listing.holders.insert(holder, (listing.version, now)).is_none() {
            let leases = self.holders.entry(holder).or_default();
            leases.listings.push(id);
            leases.listed_count += listing.objects.len();
            self.pair_count += 1;
        }
    }

    pub fn find_join_time(&self, holder: HolderId, key: &ListingKey) -> Option<Timestamp> {
        Some(self.listings[self.listing_ids.get(key)?].holders.get(&holder)?.1)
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
        let Some(ObjectLeases { holders, listings }) = self.objects.remove(object) else {
            return Vec::new();
        };
        self.markers.remove_reference(object);
        self.pair_count -= holders.len() + listings.len();
        let mut holders = holders.into_vec();
        for holder in &holders {
            self.holders.get_mut(holder).expect("the index is symmetric").objects.remove(object);
        }
        for (id, added) in listings {
            let listing = self.listings.get_mut(&id).expect("a listing id is valid");
            listing.objects.remove(object);
            let members = listing.holders.iter().filter(|(_, joined)| joined.0 >= added);
            holders.extend(members.map(|(holder, _)| *holder));
            self.cached_listings.remove(&id);
        }
        holders.sort_unstable();
        holders.dedup();
        holders
    }

    /// Ends all leases of `holder`.
    pub fn remove_holder(&mut self, holder: HolderId) {
        let HolderLeases { objects, listings, .. } =
            self.holders.remove(&holder).unwrap_or_default();
        objects.iter().for_each(|object| self.remove_object_holder(object, holder));
        self.pair_count -= listings.len();
        for id in listings {
            let listing = self.listings.get_mut(&id).expect("a listing id is valid");
            listing.holders.remove(&holder);
            if listing.holders.is_empty()
                && let Some(Listing { key, objects, .. }) = self.listings.remove(&id)
            {
                self.listing_ids.remove(&key);
                self.cached_listings.remove(&id);
                for object in &objects {
                    self.edit_object(object, |leases| leases.listings.retain(|item| item.0 != id));
                }
            }
        }
    }
}
