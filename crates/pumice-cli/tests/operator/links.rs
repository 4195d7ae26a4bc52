//! Every relative link in the repository's Markdown files leads to a file, and to a heading if it names one.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::path::{Path, PathBuf};

use pulldown_cmark::{Event, Options, Parser, Tag, TagEnd};

#[derive(Debug, Default)]
struct Page {
    anchors: BTreeSet<String>,
    links: Vec<String>,
}

fn parse_page(text: &str) -> Page {
    let (mut page, mut heading) = (Page::default(), String::new());
    for event in Parser::new_ext(text, Options::ENABLE_TABLES) {
        match event {
            Event::Start(Tag::Link { dest_url, .. } | Tag::Image { dest_url, .. }) => {
                page.links.push(dest_url.into_string())
            }
            Event::Start(Tag::Heading { .. }) => heading.clear(),
            Event::Text(text) | Event::Code(text) => heading += &text,
            Event::End(TagEnd::Heading(_)) => {
                // GitHub's rule: punctuation is dropped, and a repeated heading gets a number.
                let is_dropped =
                    |character: char| !character.is_alphanumeric() && !"-_".contains(character);
                let base = heading
                    .to_lowercase()
                    .replace(' ', "-")
                    .replace(is_dropped, "");
                let (mut anchor, mut number) = (base.clone(), 0);
                while !page.anchors.insert(anchor) {
                    number += 1;
                    anchor = format!("{base}-{number}");
                }
            }
            _ => {}
        }
    }
    page
}

/// Skips hidden directories and build output.
fn collect_pages(directory: &Path, pages: &mut BTreeMap<PathBuf, Page>) {
    for entry in fs::read_dir(directory).unwrap().map(Result::unwrap) {
        let (path, name) = (
            entry.path(),
            entry.file_name().to_string_lossy().into_owned(),
        );
        if entry.file_type().unwrap().is_dir() {
            if !name.starts_with('.') && name != "target" && !path.join("CACHEDIR.TAG").exists() {
                collect_pages(&path, pages);
            }
        } else if name.ends_with(".md") {
            let page = parse_page(&fs::read_to_string(&path).unwrap());
            pages.insert(path, page);
        }
    }
}

fn list_broken_links(root: &Path) -> Vec<String> {
    let (root, mut pages) = (root.canonicalize().unwrap(), BTreeMap::new());
    collect_pages(&root, &mut pages);
    let mut broken_links = Vec::new();
    for (path, page) in &pages {
        for link in page.links.iter().filter(|link| !link.contains(':')) {
            let (file, anchor) = link.split_once('#').unwrap_or((link, ""));
            let target = if file.is_empty() {
                path.clone()
            } else {
                path.with_file_name(file)
            };
            let is_valid = target.canonicalize().is_ok_and(|target| {
                let has_anchor = |page: &Page| anchor.is_empty() || page.anchors.contains(anchor);
                target.starts_with(&root) && pages.get(&target).is_none_or(has_anchor)
            });
            if !is_valid {
                broken_links.push(format!(
                    "{}: {link}",
                    path.strip_prefix(&root).unwrap().display()
                ));
            }
        }
    }
    broken_links
}

#[test]
fn every_relative_link_resolves() {
    let broken_links = list_broken_links(&Path::new(env!("CARGO_MANIFEST_DIR")).join("../.."));
    assert!(
        broken_links.is_empty(),
        "broken links:\n{}",
        broken_links.join("\n")
    );
}

#[test]
fn missing_file_and_missing_heading_are_reported() {
    let directory = tempfile::tempdir().unwrap();
    let text = "# The `[a_b]` key\n# X\n# X\n[1](#the-a_b-key) [2](a.md#x-1) [3](#x-2) [4](b.md) `[5](c.md)`";
    fs::write(directory.path().join("a.md"), text).unwrap();
    assert_eq!(
        list_broken_links(directory.path()),
        ["a.md: #x-2", "a.md: b.md"]
    );
}
