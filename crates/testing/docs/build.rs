//! Wraps each Rust snippet of the docs in a function, for `tests/snippets.rs` to compile.

#[allow(dead_code)]
#[path = "src/blocks.rs"]
mod blocks;

fn main() -> std::io::Result<()> {
    for path in blocks::OTHER_PAGES.into_iter().chain(["docs"]) {
        println!("cargo::rerun-if-changed=../../../{path}");
    }
    let mut source = String::new();
    for block in blocks::blocks() {
        if block.language != "rust" || block.is_marked_untested() || block.quoted_file().is_some() {
            continue;
        }
        let name = block.to_string().to_lowercase().replace(|c: char| !c.is_alphanumeric(), "_");
        let (setup, code) = (&block.setup, &block.code);
        source += &if block.page == "crates/testing/sim/README.md" {
            format!("fn {name}() -> kore_sim::Judgement {{\nuse kore_sim::*;\n{setup}{code}}}\n")
        } else {
            format!(
                "async fn {name}(client: Client) -> SnippetResult {{\n{setup}{code};Ok(())\n}}\n"
            )
        };
    }
    std::fs::write(std::env::var("OUT_DIR").expect("Cargo sets it") + "/snippets.rs", source)
}
