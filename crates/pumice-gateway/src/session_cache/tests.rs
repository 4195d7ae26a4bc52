//! Tests of the session cache.
