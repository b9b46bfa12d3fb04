//! Every relative link in the project's Markdown files leads to a file, and to a heading in it.

use std::fs;
use std::path::{Path, PathBuf};

use pulldown_cmark::{Event, Options, Parser, Tag, TagEnd};

fn list_pages() -> Vec<PathBuf> {
    let directories =
        ["", "docs", "docs/manual", "docs/spec", "journal", "journal/bugs", "tests/reproducers"]
            .map(|name| Path::new(env!("CARGO_MANIFEST_DIR")).join(name));
    let entries = directories.iter().flat_map(|directory| directory.read_dir().unwrap());
    let paths = entries.map(|entry| entry.unwrap().path());
    paths.filter(|path| path.extension() == Some("md".as_ref())).collect()
}

/// Returns the fragment that GitHub derives from each heading of `page`.
fn list_anchors(page: &Path) -> Vec<String> {
    let (mut anchors, mut text) = (Vec::new(), String::new());
    for event in Parser::new(&fs::read_to_string(page).unwrap()) {
        match event {
            Event::Start(Tag::Heading { .. }) => text.clear(),
            Event::Text(part) | Event::Code(part) => text += &part,
            Event::End(TagEnd::Heading(_)) => {
                text.retain(|character| character.is_alphanumeric() || " -_".contains(character));
                anchors.push(text.to_lowercase().replace(' ', "-"));
            }
            _ => {}
        }
    }
    anchors
}

#[test]
fn relative_links_have_targets() {
    let (mut link_count, mut broken_links) = (0, Vec::new());
    for page in list_pages() {
        let text = fs::read_to_string(&page).unwrap();
        for event in Parser::new_ext(&text, Options::ENABLE_TABLES) {
            if let Event::Start(Tag::Link { dest_url, .. } | Tag::Image { dest_url, .. }) = event
                && !dest_url.contains("://")
            {
                let (path, anchor) = dest_url.split_once('#').unwrap_or((&dest_url, ""));
                let target = if path.is_empty() { page.clone() } else { page.with_file_name(path) };
                link_count += 1;
                if !target.exists()
                    || !anchor.is_empty() && !list_anchors(&target).contains(&anchor.into())
                {
                    broken_links.push(format!("{}: {dest_url}", page.display()));
                }
            }
        }
    }
    assert!(link_count > 0);
    assert!(broken_links.is_empty(), "{broken_links:#?}");
}
