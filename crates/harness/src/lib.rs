//! Controller of campaigns on real processes.
