# OTHER-27: `import --format` refused `%B@`

**Found.** An independent tester of the import's fixes.

**Cause.** GNU find 4.9 prints an unknown birth time as `-1.-000000010`. The pattern that WRONG-12 introduced expected ten digits
after the second sign.

**Fix.** The pattern accepts nine.

**Test.** `no_field_takes_a_part_of_the_path` in crates/client/transfer/src/listing/printf.rs, and
tests/reproducers/clients/import-refuses-birth-time-of-gnu-find.py.
