# WRONG-111: `quota show` garbled a project's path

**Found** by an independent tester of the manual.

**Symptom.** The project `/océan` appeared as `/oc\xc3\xa9an`, which `quota set` did not find.

**Cause.** The path was built from the diagnostic form of each name, which escapes all bytes outside ASCII.

**Fix.** The path stays a byte string, and is formatted as by `fs ls`. In JSON it is a string, or an array of bytes if it is not UTF-8.

**Cost.** None.

**Tests.** `manual/quota-show-garbles-project-path.py`.
