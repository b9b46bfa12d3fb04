//! Campaign files, the fault scheduler and reports.
