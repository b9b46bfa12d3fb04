# OTHER-12: eased test settings

Open, and without a test. An independent reviewer of the tests found settings that were eased although their old values
pass, and fixes that CI does not guard. There is no failure to show: the reviewer's runs with the old values all passed.

| Commit | Setting | Seeds that pass with the old value |
|---|---|---|
| d13ddeee | `waiters = 24` was removed from the profile "full windows". | 600 of 600 |
| 4ad29076 | The deadline of the profile "overload" went from 7 s to 10 s. | 300 of 300 |
| 5be76c08 | `tasks_per_advance` went from 2 to 16. | 100 of 100 |
| 5be76c08 | `applied_per_advance` went from 2 to 16. | 60 of 60 |
| 142bbe64 | Five profiles lost their shrunk limits. | 26 of 26, in two of them |
| f5e02757 | `conflict_percent` of `long-rename-storm.toml` went from 3 to 0.3. | Its first 12 s in `sim` |

The fixes for the datagram limit and for `flush-window.toml` have no test in CI.
