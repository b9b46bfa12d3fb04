//! `flushline examples` embeds these directories, and Cargo would not notice a new file in them.

fn main() {
    println!("cargo::rerun-if-changed=campaigns");
    println!("cargo::rerun-if-changed=scenarios");
    println!("cargo::rerun-if-changed=crash-tests");
    println!("cargo::rerun-if-changed=failover-tests");
}
