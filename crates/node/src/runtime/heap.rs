//! Keeps the heap as small as what is in use, and not as large as the worst burst ever made it.

use larkspur_mesh::Time;
use std::ffi::CStr;
use std::time::Duration;

/// The field program's environment. glibc's cache of freed blocks would pin pages all over the heap, and its
/// cache of stacks would keep those of the logs' threads. They can only be turned off before a program starts.
pub const ENVIRONMENT: &CStr = c"GLIBC_TUNABLES=glibc.malloc.tcache_count=0:glibc.pthread.stack_cache_size=0";

const TRIM_EVERY: Duration = Duration::from_secs(1);

pub struct Trimmer {
    due: Time,
}

impl Trimmer {
    pub fn new() -> Self {
        Self { due: Time(0) }
    }

    /// Gives the heap's free pages back to the kernel, if it is time to.
    pub fn poll(&mut self, now: Time) {
        if self.due <= now {
            self.due = now + TRIM_EVERY;
            #[cfg(target_env = "gnu")]
            // SAFETY: it touches only memory that has been freed.
            unsafe {
                libc::malloc_trim(0);
            }
        }
    }
}
