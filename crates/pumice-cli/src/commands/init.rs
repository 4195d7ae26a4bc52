//! `pumice init`.

use std::fs;
use std::io::Write;
use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::Context;
use pumice_config::{ConfigError, ExistingFile};
use pumice_node::config::{CONFIG_TEMPLATE, NodeConfig};
use pumice_node::keys::{generate_keys, save_keys};

#[derive(clap::Args)]
#[command(after_help = "Example:\n  pumice init /etc/pumice")]
pub struct Arguments {
    /// Where to write keys.toml and gateway.toml. Existing files are never replaced
    #[arg(default_value = ".")]
    directory: PathBuf,
}

pub fn run(Arguments { directory }: Arguments) -> anyhow::Result<ExitCode> {
    let key_path = directory.join(NodeConfig::default().key_file);
    let config_path = directory.join("gateway.toml");
    if let Some(path) = [&key_path, &config_path]
        .into_iter()
        .find(|path| path.exists())
    {
        return Err(ConfigError::for_file(path, "the file exists; name another directory").into());
    }
    fs::create_dir_all(&directory)
        .with_context(|| format!("cannot create {}", directory.display()))?;
    save_keys(&key_path, &generate_keys(), ExistingFile::Refuse)?;
    fs::File::create_new(&config_path)
        .and_then(|mut file| file.write_all(CONFIG_TEMPLATE.as_bytes()))
        .with_context(|| format!("cannot write {}", config_path.display()))?;

    let (key_path, config_path) = (key_path.display(), config_path.display());
    writeln!(
        std::io::stdout(),
        "Wrote {key_path} (secret) and {config_path}. Next:\n  \
         pumice gateway --config {config_path}\n  \
         pumice credential issue --keys {key_path} --id 1 --address 10.0.0.1 --service web --output backend-1.toml"
    )?;
    Ok(ExitCode::SUCCESS)
}
