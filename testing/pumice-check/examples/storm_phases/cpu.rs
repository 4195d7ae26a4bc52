//! Samples what the cores of this host do.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::{Duration, SystemTime};
use std::{fs, io, thread};

use serde::{Deserialize, Serialize};

const SAMPLE_INTERVAL: Duration = Duration::from_millis(20);
/// The unit of `/proc/stat`.
const TICK_SECONDS: f64 = 0.01;

/// Cumulative CPU-seconds, by thread name without digits, and under the names of `/proc/stat` in brackets.
#[derive(Serialize, Deserialize)]
pub struct Sample {
    pub at_seconds: f64,
    pub core_count: usize,
    pub cpu_seconds: BTreeMap<String, f64>,
}

/// Samples during `span`, which counts from the load's start at `start_unix_seconds`.
pub fn collect_samples(start_unix_seconds: f64, span: Range<f64>) -> io::Result<Vec<Sample>> {
    let get_seconds = || {
        (SystemTime::UNIX_EPOCH.elapsed()).map_or(0.0, |time| time.as_secs_f64())
            - start_unix_seconds
    };
    thread::sleep(Duration::from_secs_f64(
        (span.start - get_seconds()).max(0.0),
    ));
    let core_count = thread::available_parallelism()?.get();
    let (mut threads, mut samples) = (list_threads()?, Vec::new());
    while get_seconds() < span.end {
        let (at_seconds, mut cpu_seconds) = (get_seconds(), BTreeMap::new());
        for (path, name, seconds) in &mut threads {
            // A thread that has exited keeps its last value.
            *seconds = read_run_seconds(path).unwrap_or(*seconds);
            *cpu_seconds.entry(name.clone()).or_default() += *seconds;
        }
        let statistics = fs::read_to_string("/proc/stat")?;
        let ticks = Vec::from_iter(statistics.split_whitespace().take(9));
        for (name, index) in [("[idle]", 4), ("[iowait]", 5), ("[steal]", 8)] {
            let tick_count: f64 = ticks[index].parse().map_err(io::Error::other)?;
            cpu_seconds.insert(name.into(), tick_count * TICK_SECONDS);
        }
        samples.push(Sample {
            at_seconds,
            core_count,
            cpu_seconds,
        });
        thread::sleep(SAMPLE_INTERVAL);
    }
    Ok(samples)
}

/// The directory, name and CPU time of each thread that has run for 20 ms. Reading the others would disturb the run.
fn list_threads() -> io::Result<Vec<(String, String, f64)>> {
    let tasks = (fs::read_dir("/proc")?.flatten())
        .filter(|entry| entry.file_name().to_string_lossy().parse::<u32>().is_ok())
        .flat_map(|process| fs::read_dir(process.path().join("task")))
        .flatten();
    Ok(Vec::from_iter(tasks.filter_map(|task| {
        let path = task.ok()?.path().display().to_string();
        let name = fs::read_to_string(format!("{path}/comm")).ok()?;
        let name = name
            .trim()
            .replace(|character: char| character.is_ascii_digit(), "");
        let seconds = read_run_seconds(&path).filter(|&seconds| seconds >= 0.02)?;
        Some((path, name, seconds))
    })))
}

fn read_run_seconds(task_directory: &str) -> Option<f64> {
    let text = fs::read_to_string(format!("{task_directory}/schedstat")).ok()?;
    Some(text.split(' ').next()?.parse::<f64>().ok()? / 1e9)
}

/// The share of the host's cores that each name took between the samples that enclose `span`.
pub fn compute_shares(samples: &[Sample], span: Range<f64>) -> BTreeMap<&str, f64> {
    let first = samples
        .iter()
        .rfind(|sample| sample.at_seconds <= span.start);
    let last = samples.iter().find(|sample| sample.at_seconds >= span.end);
    let Some((first, last)) = first.zip(last) else {
        return BTreeMap::new();
    };
    let capacity = (last.at_seconds - first.at_seconds) * first.core_count as f64;
    (last.cpu_seconds.iter())
        .map(|(name, seconds)| {
            (
                name.as_str(),
                (seconds - first.cpu_seconds[name]) / capacity,
            )
        })
        .collect()
}
