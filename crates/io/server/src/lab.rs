#![allow(unsafe_code, dead_code, unused_macros)]
macro_rules! knob { ($n:literal, $d:expr) => {{ static K: std::sync::LazyLock<u64> = std::sync::LazyLock::new(|| std::env::var($n).map_or($d, |v| v.parse().unwrap())); *K }}; }
macro_rules! us { ($n:literal, $d:expr) => { std::time::Duration::from_micros(knob!($n, $d.as_micros() as u64)) }; }
pub fn slice(us: u64) {
    let ns = us * 1000;
    if ns > 0 { let a: [u64; 7] = [56, 0, 0, ns, 0, 0, 0]; assert_eq!(unsafe { libc::syscall(libc::SYS_sched_setattr, 0, a.as_ptr(), 0) }, 0); }
}
pub fn reno(s: &impl std::os::fd::AsFd) { if knob!("RENO", 0) == 1 { socket2::SockRef::from(s).set_tcp_congestion(b"reno").unwrap(); } }
thread_local! { static F: std::cell::RefCell<Option<std::io::BufWriter<std::fs::File>>> = const { std::cell::RefCell::new(None) }; }
pub fn trace(t: &[std::time::Instant], tick: bool, inputs: usize) {
    use std::io::Write;
    if knob!("TRACE", 0) == 0 { return }
    F.with_borrow_mut(|f| {
        let f = f.get_or_insert_with(|| std::io::BufWriter::new(std::fs::File::create(format!("/dev/shm/loop/t-{}-{}", std::process::id(), rustix::thread::gettid().as_raw_nonzero())).unwrap()));
        let n = rustix::time::clock_gettime(rustix::time::ClockId::Monotonic);
        let mut put = |v: u64| _ = f.write_all(&v.to_le_bytes());
        put(n.tv_sec as u64 * 1_000_000_000 + n.tv_nsec as u64); put(tick as u64); put(inputs as u64);
        t.windows(2).for_each(|w| put((w[1] - w[0]).as_nanos() as u64));
    })
}
