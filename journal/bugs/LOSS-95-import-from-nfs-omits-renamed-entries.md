# LOSS-95: an import from NFS can omit renamed entries

Open, and without a test. No fix has been attempted.

**Found** by a review of the journal.

**Evidence.** It remains of [LOSS-24](LOSS-24-incomplete-import.md). By the code, the import misses the rename if the source's client caches the listing, as with
`nocto`, or if the rename replaces a name whose ctime is cached.
