//! Decides whether this machine's clock can limit a lease.
//!
//! A host that pauses a virtual machine can stop all its clocks. The guest then cannot tell that its leases have
//! expired, and no comparison of its own clocks would show that.

use std::sync::LazyLock;

/// With the value `1`, this environment variable states that the machine is never paused.
pub const TRUST_CLOCK_VARIABLE: &str = "FLUSHLINE_TRUST_CLOCK";

/// Whether clients on this machine may cache under leases.
pub fn is_clock_trusted() -> bool {
    static IS_PHYSICAL: LazyLock<bool> = LazyLock::new(is_physical_machine);
    std::env::var_os(TRUST_CLOCK_VARIABLE).is_some_and(|value| value == "1") || *IS_PHYSICAL
}

#[cfg(target_arch = "x86_64")]
fn is_physical_machine() -> bool {
    const HYPERVISOR_BIT: u32 = 1 << 31;
    // A paravirtualized Xen guest can lack that bit.
    std::arch::x86_64::__cpuid(1).ecx & HYPERVISOR_BIT == 0
        && !std::path::Path::new("/sys/hypervisor/type").exists()
}

/// Other architectures have no flag that every hypervisor sets.
#[cfg(not(target_arch = "x86_64"))]
fn is_physical_machine() -> bool {
    false
}
