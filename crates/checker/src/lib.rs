//! Independent checker of recorded histories.
