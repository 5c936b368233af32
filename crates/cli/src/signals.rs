//! Stops a command that runs as a container's PID 1, for which the kernel discards each signal that has no handler.

use std::ffi::c_int;

/// Makes SIGINT and SIGTERM end PID 1 with the status that a shell reports for them, until a command installs a handler.
pub fn emulate_default_stop_signals() {
    if std::process::id() == 1 {
        for signal_number in [libc::SIGINT, libc::SIGTERM] {
            // SAFETY: The handler calls only async-signal-safe functions.
            unsafe { libc::signal(signal_number, get_handler_address()) };
        }
    }
}

fn get_handler_address() -> libc::sighandler_t {
    exit_unless_replaced as extern "C" fn(c_int) as libc::sighandler_t
}

/// The handler of tokio calls the one that it has replaced.
extern "C" fn exit_unless_replaced(signal_number: c_int) {
    // SAFETY: Zeros are a valid `sigaction`, and both functions are async-signal-safe.
    unsafe {
        let mut action: libc::sigaction = std::mem::zeroed();
        libc::sigaction(signal_number, std::ptr::null(), &mut action);
        if action.sa_sigaction == get_handler_address() {
            libc::_exit(128 + signal_number);
        }
    }
}
