//! The field program: one controller, run from its provisioned folder.

use larkspur_core::Healer;
use larkspur_node::Launch;
use larkspur_node::memory::ExitWhenFull;
use std::alloc::System;
use std::io::{Write, stdout};
use std::process::ExitCode;

#[global_allocator]
static ALLOCATOR: ExitWhenFull<System> = ExitWhenFull(System);

// The code begins and ends on a huge page's edge, so that thousands of controllers in the lab can share it in such pages.
// The padding is never read, so it takes no memory on a pole. See journal/the-field-programs-build.md.
#[cfg(all(target_arch = "x86_64", target_os = "linux", not(debug_assertions)))]
std::arch::global_asm!(
    r#".pushsection .text.first, "axR"; .balign 0x200000; int3; .popsection"#,
    r#".pushsection .padding, "axR"; .balign 0x200000; int3; .popsection"#,
);

fn main() -> ExitCode {
    match std::env::args_os().nth(1).as_deref().and_then(|first| first.to_str()) {
        Some("-h" | "--help") => drop(writeln!(stdout(), "{}", Launch::USAGE)),
        Some("-V" | "--version") => drop(writeln!(stdout(), "larkspur-node {}", env!("CARGO_PKG_VERSION"))),
        _ => {
            if let Err(cause) = larkspur_node::restart_with_environment() {
                larkspur_files::notice!(
                    "larkspur-node: can't start again with GLIBC_TUNABLES, so memory may creep up: {cause}"
                );
            }
            let launch = Launch::parse(std::env::args_os().skip(1));
            let Err(error) = launch.and_then(|launch| larkspur_node::run::<Healer>(&launch));
            larkspur_files::notice!("larkspur-node: {error}");
            larkspur_files::notice::flush();
            return ExitCode::from(2);
        }
    }
    ExitCode::SUCCESS
}
