# Integers in JSON

## Problem

jq and JavaScript round numbers above 2^53: all 47 crash seeds of one report changed. `"mode":644` in `fs batch` gave
mode 1204. The options were compared on paper.

## Strings

A string only above 2^53 would break fewer scripts at first, but an id's type would depend on its shard. Ids, seeds and
digests are always strings. File times also exceed 2^53, but scripts do arithmetic on them and lose less than 256 ns, so
they stay numbers.

## Numeric modes

The release documented a number as the mode's value, so programs send 420 for 0o644. Refusing all numbers breaks them
all. Refusing only those above 511 still misreads 400 and 444. A number is now refused if its digits are another octal
mode, unless only its value gives the owner at least the group's rights and the group at least everyone's. Of the
common values, this refuses 511 (0o777).
