//! Cargo notices by itself when an embedded file changes, but not when one is added.

fn main() {
    println!("cargo::rerun-if-changed=page/static");
    println!("cargo::rerun-if-changed=page/settlement");
}
