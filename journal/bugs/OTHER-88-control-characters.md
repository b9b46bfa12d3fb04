# OTHER-88: a name could put control characters into the summary

**Found by** an independent tester of the manual.

**Symptom.** A campaign's `name` with a newline and an escape sequence added a false verdict line, and concealed the rest.

**Cause.** The summary printed that name, and the names in a scenario's unexpected result, as they were.

**Fix.** The name is escaped. All other rows of the summary, and a scenario's messages, pass through the function that `report.html` uses.

**Test.** `manual/summary-prints-control-characters.py`.
