# VERDICT-19: the report passed promises that the run could not break

**Found.** A review of the documentation. With a load that only reads on one shard, junit.xml showed `durability` and `atomicity`
as passed.

**Cause.** Only `reachability` and `barrier` had a condition for being exercised.

**Fix.** Every promise has one. With external faults `dependency` is "not verified", because no send is recorded, and `durability`
needs an outage.

**Test.** tests/reproducers/harness/report-passes-unexercised-promise.py.

**Cost.** report.json has the new field `has_external_faults`.
