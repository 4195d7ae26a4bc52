//! The files with which a successor continues.

use std::path::Path;

use anyhow::Context;

/// Replaces the file at `path`, so that a kill leaves either its former text or `text`.
pub fn save_file(path: &Path, text: &str) -> anyhow::Result<()> {
    let temporary_path = path.with_added_extension("new");
    (std::fs::write(&temporary_path, text).and_then(|()| std::fs::rename(&temporary_path, path)))
        .with_context(|| format!("cannot write {}", path.display()))
}
