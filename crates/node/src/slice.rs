//! How long a thread asks to run at a time.
//!
//! A woken thread may wait for the rest of another's slice, which is 3 ms by default, and a lookup
//! wakes about ten in a row. From Linux 6.12, one with a shorter slice goes first. It gets no more
//! of the processor for that, so it needs no privilege. Other systems ignore the request.

#[derive(Clone, Copy)]
pub(crate) enum Slice {
    Usual,
    /// For threads that do little each time that they wake, and that requests wait for.
    Short,
}

impl Slice {
    /// For this thread. Those that it starts inherit it.
    #[cfg(target_os = "linux")]
    pub fn take(self) {
        // Under another policy, which only an operator would choose, the field means something else.
        let is_usual = |it: &libc::sched_attr| it.sched_policy == libc::SCHED_OTHER as u32;
        if let Some(mut own) = attributes().filter(is_usual) {
            own.sched_runtime = match self {
                Self::Usual => 0,
                Self::Short => SHORT_NANOS,
            };
            // SAFETY: the pointer is to a whole `sched_attr`, which states its own size.
            unsafe { libc::syscall(libc::SYS_sched_setattr, 0, &own, 0) };
        }
    }

    #[cfg(not(target_os = "linux"))]
    pub fn take(self) {}
}

#[cfg(target_os = "linux")]
const SHORT_NANOS: u64 = 300_000;

#[cfg(target_os = "linux")]
fn attributes() -> Option<libc::sched_attr> {
    // SAFETY: it is all integers, and the call writes no more than the size that it is given.
    unsafe {
        let mut own: libc::sched_attr = std::mem::zeroed();
        let size = size_of_val(&own);
        (libc::syscall(libc::SYS_sched_getattr, 0, &mut own, size, 0) == 0).then_some(own)
    }
}
