//! Compiles the library that is preloaded into the processes under test.

fn main() {
    println!("cargo::rerun-if-changed=src/preload.c");
    let library = format!("{}/preload.so", std::env::var("OUT_DIR").expect("cargo sets it"));
    let mut compiler = cc::Build::new().pic(true).get_compiler().to_command();
    let status = compiler.args(["-shared", "src/preload.c", "-o", &library]).status();
    assert!(status.expect("a C compiler is installed").success(), "preload.c does not compile");
}
