#![allow(missing_docs, dead_code)]
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
pub fn k(i: usize, d: u64) -> u64 {
    static K: std::sync::LazyLock<Vec<Option<u64>>> = std::sync::LazyLock::new(|| (0..20).map(|i| std::env::var(format!("K{i}")).ok().map(|s| s.parse().unwrap())).collect());
    K[i].unwrap_or(d)
}
static C: [AtomicU64; 32] = [const { AtomicU64::new(0) }; 32];
static NEXT: AtomicU64 = AtomicU64::new(0);
#[inline] pub fn c(i: usize) { C[i].store(C[i].load(Relaxed) + 1, Relaxed) }
pub fn dump(now: u64, q: [usize; 4]) {
    if k(0, 0) == 0 || now < NEXT.load(Relaxed) { return }
    NEXT.store((now / 500_000 + 1) * 500_000, Relaxed);
    let v: Vec<_> = C.iter().map(|c| c.swap(0, Relaxed)).collect();
    eprintln!("T {} q {q:?} pkt {} open {} accept {} probe {} list {} other {} turns {} unread {:?}", now / 1000 % 100000, v[0], v[1], v[2], v[3], v[4], v[5], v[16], &v[20..23]);
}
