//! A timer that any thread can set without waking the thread that waits for it.

use std::io;
use std::task::{Context, Poll};
use std::time::Duration;

/// Tokio's timers tick in milliseconds, which is as long as a hop.
#[cfg(target_os = "linux")]
pub(super) struct Timer(tokio::io::unix::AsyncFd<std::os::fd::OwnedFd>);

#[cfg(target_os = "linux")]
impl Timer {
    /// Requires the context of the runtime that polls the timer.
    #[allow(unsafe_code)]
    pub fn new() -> io::Result<Self> {
        use rustix::time::{TimerfdClockId, TimerfdFlags, timerfd_create};
        let descriptor = timerfd_create(TimerfdClockId::Monotonic, TimerfdFlags::CLOEXEC)?;
        // SAFETY: an `OwnedFd` stays open and unchanged until it is dropped.
        Ok(Self(unsafe { tokio::io::unix::AsyncFd::register(descriptor) }?))
    }

    /// Replaces the previous expiry.
    pub fn set_delay(&self, delay: Duration) {
        use rustix::time::{Itimerspec, TimerfdTimerFlags, Timespec, timerfd_settime};
        // A zero delay would stop the timer.
        let delay = delay.clamp(Duration::from_nanos(1), Duration::from_secs(u32::MAX.into()));
        let it_value = delay.try_into().expect("the delay is bounded");
        let time = Itimerspec { it_interval: Timespec::default(), it_value };
        timerfd_settime(&self.0, TimerfdTimerFlags::empty(), &time).expect("the time is valid");
    }

    /// Returns `Ready` once for each expiry. Readiness is edge-triggered, so nothing is read.
    pub fn poll_expiry(&self, context: &mut Context<'_>) -> Poll<()> {
        self.0.poll_read_ready(context).map(|guard| guard.expect("the runtime runs").clear_ready())
    }
}

#[cfg(not(target_os = "linux"))]
pub(super) struct Timer(parking_lot::Mutex<std::pin::Pin<Box<tokio::time::Sleep>>>);

#[cfg(not(target_os = "linux"))]
impl Timer {
    const MAX_DELAY: Duration = Duration::from_secs(86_400);

    pub fn new() -> io::Result<Self> {
        Ok(Self(Box::pin(tokio::time::sleep(Self::MAX_DELAY)).into()))
    }

    pub fn set_delay(&self, delay: Duration) {
        self.0.lock().as_mut().reset(tokio::time::Instant::now() + delay.min(Self::MAX_DELAY));
    }

    pub fn poll_expiry(&self, context: &mut Context<'_>) -> Poll<()> {
        let mut sleep = self.0.lock();
        let poll = sleep.as_mut().poll(context);
        poll.map(|()| sleep.as_mut().reset(tokio::time::Instant::now() + Self::MAX_DELAY))
    }
}
