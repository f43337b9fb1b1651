//! The order in which the crate's parts may import each other.

use std::fs;
use std::path::Path;

fn assert_never_names(path: &Path, modules: &[&str]) {
    if path.is_dir() {
        return path
            .read_dir()
            .unwrap()
            .for_each(|entry| assert_never_names(&entry.unwrap().path(), modules));
    }
    let text = fs::read_to_string(path).unwrap();
    for module in modules {
        assert!(!text.contains(&format!("crate::{module}::")), "{} imports {module}", path.display());
    }
}

#[test]
fn no_part_imports_a_later_one_and_the_plan_is_pure() {
    let source = Path::new(env!("CARGO_MANIFEST_DIR")).join("src");
    let parts = ["plan", "resolver", "tracker", "broadcaster"];
    for (place, part) in parts.iter().enumerate() {
        assert_never_names(&source.join(part), &parts[place + 1..]);
    }
    assert_never_names(&source.join("plan"), &["engine", "node", "task"]);
}
