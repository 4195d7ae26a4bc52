//! Writes the first inputs of every fuzz target to `DIRECTORY/TARGET/`, and prints the targets.

use std::path::PathBuf;
use std::{env, fs, io};

fn main() -> io::Result<()> {
    let root = env::args_os().nth(1).map(PathBuf::from);
    let root = root.ok_or_else(|| io::Error::other("usage: write_corpus DIRECTORY"))?;
    for target in pumice_fuzz::TARGETS {
        let directory = root.join(target.name);
        fs::create_dir_all(&directory)?;
        for (index, input) in (target.create_corpus)().iter().enumerate() {
            fs::write(directory.join(format!("initial-{index}")), input)?;
        }
        println!("{}", target.name);
    }
    Ok(())
}
