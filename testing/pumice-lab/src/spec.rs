//! The description of a run that a supervisor passes to its endpoint processes.

use std::fs;
use std::path::{Path, PathBuf};

use anyhow::Context;
use pumice_check::{Scenario, Schedule};
use serde::{Deserialize, Serialize};

use crate::{HostList, Placement};

const SPEC_FILE_NAME: &str = "spec.json";

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct RunSpec {
    pub scenario: Scenario,
    pub hosts: HostList,
    pub machine_index: usize,
    pub key_file: PathBuf,
    pub history_directory: PathBuf,
}

impl RunSpec {
    pub fn load(run_directory: &Path) -> anyhow::Result<Self> {
        let path = run_directory.join(SPEC_FILE_NAME);
        let bytes = fs::read(&path).with_context(|| format!("cannot read {}", path.display()))?;
        Ok(serde_json::from_slice(&bytes)?)
    }

    pub fn save(&self, run_directory: &Path) -> anyhow::Result<()> {
        let path = run_directory.join(SPEC_FILE_NAME);
        fs::write(&path, serde_json::to_vec(self)?)
            .with_context(|| format!("cannot write {}", path.display()))
    }

    pub fn compute_placement(&self) -> anyhow::Result<Placement> {
        Placement::new(Schedule::new(self.scenario.clone())?, &self.hosts)
    }
}

/// Returns the name of one process's files: its record stream and its log.
pub(crate) fn get_process_name(group_name: &str, generation: u32) -> String {
    format!("{group_name}.{generation}")
}

/// Returns the name of the record stream of the process `process_name`.
pub(crate) fn get_stream_file_name(process_name: &str) -> String {
    format!("{process_name}.records")
}
