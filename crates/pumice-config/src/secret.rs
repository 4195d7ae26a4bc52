//! Files that only their owner may access.

use std::fs::File;
use std::io::{self, Write};
use std::os::unix::fs::{MetadataExt, PermissionsExt, fchown};
use std::path::{Path, PathBuf};

use serde::de::DeserializeOwned;
use tempfile::TempPath;

use crate::ConfigError;
use crate::load::{open_file, parse_toml, read_text, resolve_path};

/// Kubernetes gives a Secret to a pod that is not root through the file's group.
const GROUP_READ_MODE: u32 = 0o040;

/// What [`write_secret_file`] does if its `path` exists.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ExistingFile {
    /// Return an error and leave the file unchanged.
    Refuse,
    /// Replace the file, or the target of a symbolic link, and keep its owner.
    Replace,
}

/// Like [`crate::load_toml`], but refuses a file that its group may change or other users may access.
pub fn load_secret_toml<T: DeserializeOwned>(path: &Path) -> Result<T, ConfigError> {
    parse_toml(&load_secret_text(path)?, path)
}

/// Reads a UTF-8 file, unless its group may change it or other users may access it.
pub fn load_secret_text(path: &Path) -> Result<String, ConfigError> {
    let file = open_file(path)?;
    let metadata = file
        .metadata()
        .map_err(|error| ConfigError::for_file(path, error))?;
    let mode = metadata.permissions().mode() & 0o777;
    if mode & 0o077 & !GROUP_READ_MODE != 0 {
        let cause = format_args!(
            "mode {mode:04o} gives other users access to this secret; run `chmod 600` on it"
        );
        return Err(ConfigError::for_file(path, cause));
    }
    read_text(file, path)
}

/// Writes `contents` to `path` atomically and durably, with mode 0600. A replaced file keeps its owner, and
/// stays readable for its group if it was.
pub fn write_secret_file(
    path: &Path,
    contents: &str,
    existing_file: ExistingFile,
) -> Result<(), ConfigError> {
    StagedFile::create(path, contents, existing_file)?.commit()
}

/// A secret file that is on its disk under a temporary name. Dropping it deletes it.
#[derive(Debug)]
pub struct StagedFile {
    /// As the caller has named it.
    path: PathBuf,
    target_path: PathBuf,
    temporary_path: TempPath,
    existing_file: ExistingFile,
}

impl StagedFile {
    /// Does all of [`write_secret_file`] but the renaming. It keeps no file descriptor.
    pub fn create(
        path: &Path,
        contents: &str,
        existing_file: ExistingFile,
    ) -> Result<Self, ConfigError> {
        let (target_path, temporary_path) = write_temporary_file(path, contents, existing_file)
            .map_err(|error| describe_write_error(path, &error))?;
        Ok(Self {
            path: path.into(),
            target_path,
            temporary_path,
            existing_file,
        })
    }

    /// Gives the file its name.
    pub fn commit(self) -> Result<(), ConfigError> {
        let result = match self.existing_file {
            ExistingFile::Refuse => self.temporary_path.persist_noclobber(&self.target_path),
            ExistingFile::Replace => self.temporary_path.persist(&self.target_path),
        };
        (result.map_err(io::Error::from))
            .and_then(|()| File::open(get_directory(&self.target_path))?.sync_all())
            .map_err(|error| describe_write_error(&self.path, &error))
    }
}

fn describe_write_error(path: &Path, error: &io::Error) -> ConfigError {
    ConfigError::for_file(path, format_args!("cannot write: {error}"))
}

fn get_directory(path: &Path) -> &Path {
    (path
        .parent()
        .filter(|parent| !parent.as_os_str().is_empty()))
    .unwrap_or(Path::new("."))
}

/// The final target of the symbolic link `path`, even a missing one, or else `path` itself.
fn resolve_links(path: &Path) -> io::Result<PathBuf> {
    match path.canonicalize() {
        _ if !path.is_symlink() => Ok(path.to_owned()),
        // A cycle gives another error, so the recursion ends.
        Err(error) if error.kind() == io::ErrorKind::NotFound => {
            resolve_links(&resolve_path(path, &path.read_link()?))
        }
        result => result,
    }
}

/// Returns the path that it is to replace, and its own.
fn write_temporary_file(
    path: &Path,
    contents: &str,
    existing_file: ExistingFile,
) -> io::Result<(PathBuf, TempPath)> {
    let path = match existing_file {
        ExistingFile::Replace => resolve_links(path)?,
        ExistingFile::Refuse => path.to_owned(),
    };
    if path.metadata().is_ok_and(|old| !old.is_file()) {
        return Err(io::Error::other("expected a regular file"));
    }
    let mut file = tempfile::Builder::new()
        .permissions(PermissionsExt::from_mode(0o600))
        .tempfile_in(get_directory(&path))?;
    // A file that root replaces must stay readable for the service's user. The group of a file that
    // everyone could read was not chosen for a secret.
    if existing_file == ExistingFile::Replace
        && let Ok(old) = path.metadata()
        && let group_mode = if old.mode() & 0o007 == 0 {
            old.mode() & GROUP_READ_MODE
        } else {
            0
        }
        && (old.uid() != file.as_file().metadata()?.uid() || group_mode != 0)
    {
        fchown(file.as_file(), Some(old.uid()), Some(old.gid()))?;
        (file.as_file()).set_permissions(PermissionsExt::from_mode(0o600 | group_mode))?;
    }
    file.write_all(contents.as_bytes())?;
    file.as_file().sync_all()?;
    Ok((path, file.into_temp_path()))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn secret_is_private_and_replaced_only_on_request() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("secret.toml");
        let load_value = || load_secret_toml::<toml::Table>(&path).map(|table| table["a"].clone());

        write_secret_file(&path, "a = 1", ExistingFile::Refuse).unwrap();
        assert!(write_secret_file(&path, "a = 2", ExistingFile::Refuse).is_err());
        assert_eq!(load_value(), Ok(1.into()));
        write_secret_file(&path, "a = 3", ExistingFile::Replace).unwrap();
        assert_eq!(load_value(), Ok(3.into()));
        assert_eq!(directory.path().read_dir().unwrap().count(), 1);

        for (mode, is_valid, replaced_mode) in [
            (0o400, true, 0o600),
            (0o440, true, 0o640),
            (0o660, false, 0o640),
            (0o644, false, 0o600),
            (0o604, false, 0o600),
        ] {
            std::fs::set_permissions(&path, PermissionsExt::from_mode(mode)).unwrap();
            match load_value() {
                Ok(_) => assert!(is_valid, "{mode:o}"),
                Err(error) => assert!(!is_valid && error.cause.contains(&format!("{mode:04o}"))),
            }
            write_secret_file(&path, "a = 3", ExistingFile::Replace).unwrap();
            assert_eq!(path.metadata().unwrap().mode() & 0o777, replaced_mode);
        }
    }
}
