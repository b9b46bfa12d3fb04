# WRONG-78: the latency histograms lacked the bucket `+Inf`

**Found by** an independent tester of the documented interfaces.

**Symptom.** `histogram_quantile` gave `NaN` for both latency histograms.

**Cause.** The last bound was `f64::MAX`, and the library prints `+Inf` only for `f64::INFINITY`. The tests searched the text for
single samples.

**Fix.** The last bound is infinite.

**Test.** `openmetrics_parser_accepts_every_metric` in `tests/cluster/monitoring.rs` passes all metrics through the strict parser of the
Prometheus client for Python.
