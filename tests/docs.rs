//! Runs the `sh` blocks of the documentation and parses its campaigns. Other examples are fenced as `text`.

mod common;

use std::path::{Path, PathBuf};
use std::process::Command;
use std::{env, fs};

use common::{TIMEOUT, build_command, list_processes, run_command};
use flushline_campaign::Campaign;
use pulldown_cmark::{CodeBlockKind, Event, Parser, Tag, TextMergeStream};

/// Returns each page that has blocks in `language`, with those blocks.
fn list_code_blocks(language: &str) -> Vec<(PathBuf, Vec<String>)> {
    let start = Event::Start(Tag::CodeBlock(CodeBlockKind::Fenced(language.into())));
    let mut pages = Vec::new();
    let directories = ["docs", "docs/manual", "docs/spec"]
        .map(|name| Path::new(env!("CARGO_MANIFEST_DIR")).join(name));
    for entry in directories.iter().flat_map(|directory| directory.read_dir().unwrap()) {
        let path = entry.unwrap().path();
        if path.extension() != Some("md".as_ref()) {
            continue;
        }
        let text = fs::read_to_string(&path).unwrap();
        let events: Vec<_> = TextMergeStream::new(Parser::new(&text)).collect();
        let blocks = events.array_windows().filter_map(|pair| match pair {
            [event, Event::Text(code)] if *event == start => Some(code.to_string()),
            _ => None,
        });
        pages.push((path, blocks.collect::<Vec<_>>()));
    }
    pages.retain(|(_, blocks)| !blocks.is_empty());
    assert!(!pages.is_empty(), "no page has a block in {language}");
    pages
}

/// The blocks of a page are one script. It starts in a directory with the shipped examples, unless
/// it writes them itself.
#[test]
fn shell_blocks_succeed() {
    let binary_directory = Path::new(env!("CARGO_BIN_EXE_flushline")).parent().unwrap();
    let search_path = format!("{}:{}", binary_directory.display(), env::var("PATH").unwrap());
    for (page, blocks) in list_code_blocks("sh") {
        let (directory, script) = (tempfile::tempdir().unwrap(), blocks.concat());
        if !script.contains("flushline examples") {
            run_command(build_command("examples").arg(directory.path()), 0);
        }
        let mut command = Command::new("timeout");
        command.arg((TIMEOUT * blocks.len() as u32).as_secs().to_string());
        command.args(["bash", "-euxo", "pipefail", "-c", &script]).arg(&page);
        command.current_dir(&directory).env("PATH", &search_path).env_remove("FLUSHLINE_CLUSTER");
        run_command(&mut command, 0);
        assert_eq!(list_processes(directory.path()), [0; 0], "{page:?} left processes");
    }
}

#[test]
fn campaign_blocks_parse() {
    for (page, blocks) in list_code_blocks("toml") {
        for block in blocks.iter().filter(|block| !block.contains("[[agents]]")) {
            Campaign::parse_text(page.to_str().unwrap(), block, &[]).unwrap();
        }
    }
}

#[test]
fn examples_equal_the_shipped_files_and_overwrite_nothing() {
    let directory = tempfile::tempdir().unwrap();
    run_command(build_command("examples").arg(directory.path()), 0);
    for name in ["campaigns", "crash-tests", "failover-tests", "scenarios"] {
        let source = Path::new(env!("CARGO_MANIFEST_DIR")).join(name);
        run_command(Command::new("diff").arg("-r").args([source, directory.path().join(name)]), 0);
    }
    let edited_path = directory.path().join("campaigns/nightly.toml");
    fs::write(&edited_path, "seed = 9").unwrap();
    run_command(build_command("examples").arg(directory.path()), 2);
    assert_eq!(fs::read_to_string(edited_path).unwrap(), "seed = 9");
}

/// ARCHITECTURE.md states this order. A crate's own tests may use any group.
#[test]
fn no_crate_depends_on_a_later_group() {
    const GROUPS: [&str; 5] = ["base", "service", "client", "cluster", "testing"];
    let find_group = |path: &serde_json::Value| {
        let path = Path::new(path.as_str()?).strip_prefix(env!("CARGO_MANIFEST_DIR")).unwrap();
        let group = path.strip_prefix("crates").ok()?.iter().next()?;
        Some(GROUPS.iter().position(|&name| group == name).expect("every crate is in a group"))
    };
    let mut command = Command::new(env!("CARGO"));
    command.args(["metadata", "--no-deps", "--offline", "--format-version=1"]);
    let metadata: serde_json::Value = run_command(&mut command, 0).parse().unwrap();
    let mut edge_count = 0;
    for package in metadata["packages"].as_array().unwrap() {
        let Some(group) = find_group(&package["manifest_path"]) else { continue };
        for dependency in package["dependencies"].as_array().unwrap() {
            if let Some(dependency_group) = find_group(&dependency["path"])
                && dependency["kind"] != "dev"
            {
                assert!(
                    dependency_group <= group,
                    "{} uses {}",
                    package["name"],
                    dependency["name"]
                );
                edge_count += 1;
            }
        }
    }
    assert!(edge_count > 0);
}
