//! A rebuildable index over numbered source files: a lane's segments, or the object packs.
//!
//! Each source gets one sorted run when it is sealed. Eight adjacent runs of equal span merge into
//! one, so a lookup searches a number of runs that is logarithmic in the history, and an append
//! does no index I/O.

mod merge;
mod run;
mod writer;

use std::cmp::Reverse;
use std::io;
use std::ops::Range;
use std::sync::Arc;

use parking_lot::{Mutex, RwLock};

use self::merge::Merge;
pub(crate) use self::run::{PageCache, Run};
pub(crate) use self::writer::RunWriter;
use crate::disk::Placement;
use crate::error::{ignore_unreadable, is_unreadable, is_unsupported_version};
use crate::files::Files;

const RUN_SUFFIX: &str = ".index";
const MERGE_FAN_IN: usize = 8;
const MERGE_STEP_ROW_COUNT: usize = 1 << 20;

/// Identifies the contents of a source. Its number does not: on another node's volume, or before a
/// refill, the same number has other contents.
pub(crate) type SourceId = u64;

/// A table of `N`-byte rows, identified by its position in each run.
#[derive(Clone, Copy)]
pub(crate) struct Table<const N: usize>(pub usize);

/// Concatenates `fields` into a row. Integers that take part in the order must be big-endian.
pub(crate) fn join_fields<const N: usize>(fields: &[&[u8]]) -> [u8; N] {
    let mut row = [0; N];
    let mut offset = 0;
    for field in fields {
        row[offset..offset + field.len()].copy_from_slice(field);
        offset += field.len();
    }
    row
}

/// The runs in one directory. Two threads must not add the same source at once.
pub(crate) struct Index {
    files: Files,
    cache: Arc<PageCache>,
    directory: String,
    /// Disjoint, in source order. A gap is a source that has to be indexed again.
    runs: RwLock<Arc<[Arc<Run>]>>,
    merge: Mutex<Option<Merge>>,
    /// The next page to scrub, counted over all runs and tables.
    scrub_page: Mutex<u64>,
}

impl Index {
    /// Returns an index without runs.
    pub fn new(files: &Files, cache: &Arc<PageCache>, directory: String) -> Self {
        Self {
            files: files.clone(),
            cache: cache.clone(),
            directory,
            runs: RwLock::default(),
            merge: Mutex::default(),
            scrub_page: Mutex::default(),
        }
    }

    /// Opens the runs of sources `0..source_count` if `is_current` accepts the number and id of each
    /// of their sources, and removes all other files.
    pub fn load_runs(
        &self,
        source_count: u32,
        is_current: impl Fn(u32, SourceId) -> bool,
    ) -> io::Result<()> {
        let is_usable = |run: &Run| {
            let mut sources = run.sources.clone().zip(&run.source_ids);
            run.sources.end <= source_count && sources.all(|(number, id)| is_current(number, *id))
        };
        let Self { files, cache, directory, .. } = self;
        let mut candidates = Vec::new();
        for stem in files.recover_directory(directory, RUN_SUFFIX)? {
            let name = format!("{directory}/{stem}{RUN_SUFFIX}");
            let run = Run::open(files, cache, &name);
            if run
                .as_ref()
                .is_err_and(|error| is_unreadable(error) && !is_unsupported_version(error))
            {
                files.damage_counter.record_damage();
            }
            match ignore_unreadable(run)? {
                Some(run) if is_usable(&run) => candidates.push((run, name)),
                _ => files.disk.remove_file(&name)?,
            }
        }
        candidates.sort_by_key(|(run, _)| (run.sources.start, Reverse(run.sources.end)));
        let mut runs: Vec<Arc<Run>> = Vec::new();
        for (run, name) in candidates {
            match runs.last() {
                Some(last) if run.sources.start < last.sources.end => {
                    files.disk.remove_file(&name)?;
                }
                _ => runs.push(Arc::new(run)),
            }
        }
        *self.runs.write() = runs.into();
        Ok(())
    }

    pub fn get_runs(&self) -> Arc<[Arc<Run>]> {
        self.runs.read().clone()
    }

    /// Returns the runs if they cover at least sources `0..source_count`.
    pub fn get_complete_runs(&self, source_count: u32) -> Option<Arc<[Arc<Run>]>> {
        Some(self.get_runs()).filter(|runs| count_covered_sources(runs) >= source_count)
    }

    pub fn get_stored_bytes(&self) -> u64 {
        self.get_runs().iter().map(|run| run.file_bytes).sum()
    }

    /// Adds or replaces the run of one source, whose tables `write_tables` supplies.
    pub fn add_source(
        &self,
        source: u32,
        source_id: SourceId,
        write_tables: impl FnOnce(&mut RunWriter) -> io::Result<()>,
    ) -> io::Result<()> {
        let mut writer = self.create_writer(source..source + 1, vec![source_id])?;
        write_tables(&mut writer)?;
        self.install_run(writer)
    }

    /// Returns the first source below `source_count` that no intact run covers.
    pub fn find_unindexed_source(&self, source_count: u32) -> Option<u32> {
        Some(count_covered_sources(&self.runs.read())).filter(|&source| source < source_count)
    }

    /// Returns the intact runs, and in rising order the sources below `source_count` that they omit.
    pub fn get_partial_runs(&self, source_count: u32) -> (Vec<Arc<Run>>, Vec<Range<u32>>) {
        let runs = Vec::from_iter(self.get_runs().iter().filter(|run| !run.is_damaged()).cloned());
        let starts = [0].into_iter().chain(runs.iter().map(|run| run.sources.end));
        let ends = runs.iter().map(|run| run.sources.start.min(source_count)).chain([source_count]);
        let gaps = starts.zip(ends).map(|(start, end)| start..end).filter(|gap| !gap.is_empty());
        let gaps = gaps.collect();
        (runs, gaps)
    }

    pub fn needs_merge(&self, source_count: u32) -> bool {
        find_merge_inputs(&self.runs.read(), source_count).is_some()
    }

    /// Starts or continues a merge. Damage to an input ends it, and that input is rebuilt.
    pub fn run_merge_step(&self, source_count: u32) -> io::Result<()> {
        let mut pending_merge = self.merge.lock();
        let runs = self.get_runs();
        let mut merge = match (pending_merge.take(), find_merge_inputs(&runs, source_count)) {
            (Some(merge), _) => merge,
            (None, Some(inputs)) => {
                let sources = inputs[0].sources.start..inputs[MERGE_FAN_IN - 1].sources.end;
                let source_ids = inputs.iter().flat_map(|run| &run.source_ids).copied().collect();
                Merge::new(inputs.to_vec(), self.create_writer(sources, source_ids)?)
            }
            (None, None) => return Ok(()),
        };
        match merge.advance(MERGE_STEP_ROW_COUNT) {
            Ok(true) => self.install_run(merge.writer)?,
            // Every lane may have a pending merge at once.
            Ok(false) => pending_merge.insert(merge).writer.file.close_descriptor(),
            Err(_) if runs.iter().any(|run| run.is_damaged()) => {}
            Err(error) => return Err(error),
        }
        Ok(())
    }

    /// Verifies footers and about `max_bytes` of pages, continuing after the last call. A damaged
    /// run is then reported by [`Self::find_unindexed_source`].
    pub fn scrub(&self, max_bytes: usize) -> io::Result<()> {
        let mut scrub_page = self.scrub_page.lock();
        let (mut skipped_count, mut read_bytes) = (*scrub_page, 0);
        for run in self.get_runs().iter() {
            let page_count: u64 = run.tables.iter().map(|extent| extent.get_page_count()).sum();
            if skipped_count > page_count {
                skipped_count -= page_count;
                continue;
            }
            let name = self.get_run_name(&run.sources);
            let uncached = Run::open(&self.files.bypass_cache(), &self.cache, &name);
            let Some(Run { file, .. }) = ignore_unreadable(uncached)? else {
                run.mark_damaged();
                *scrub_page += page_count - std::mem::take(&mut skipped_count);
                continue;
            };
            for &extent in &run.tables {
                for page_index in skipped_count..extent.get_page_count() {
                    *scrub_page += 1;
                    let page = ignore_unreadable(run.read_page(&*file, extent, page_index))?;
                    read_bytes += page.map_or(max_bytes, |page| page.len());
                    if read_bytes >= max_bytes {
                        return Ok(());
                    }
                }
                skipped_count = skipped_count.saturating_sub(extent.get_page_count());
            }
        }
        *scrub_page = 0;
        Ok(())
    }

    fn create_writer(
        &self,
        sources: Range<u32>,
        source_ids: Vec<SourceId>,
    ) -> io::Result<RunWriter> {
        let file = self.files.create_writer(&self.get_run_name(&sources), Placement::AnyVolume)?;
        Ok(RunWriter::new(file, sources, source_ids))
    }

    /// Commits a run, and removes those that it overlaps: merge inputs, or a damaged run.
    fn install_run(&self, writer: RunWriter) -> io::Result<()> {
        let sources = writer.sources.clone();
        writer.commit()?;
        let new_run = Arc::new(Run::open(&self.files, &self.cache, &self.get_run_name(&sources))?);
        let mut runs = self.runs.write();
        let (replaced_runs, mut kept_runs): (Vec<_>, Vec<_>) = (runs.iter().cloned())
            .partition(|run| run.sources.start < sources.end && sources.start < run.sources.end);
        kept_runs.push(new_run);
        kept_runs.sort_by_key(|run| run.sources.start);
        *runs = kept_runs.into();
        drop(runs);
        for run in replaced_runs.iter().filter(|run| run.sources != sources) {
            self.files.disk.remove_file(&self.get_run_name(&run.sources))?;
            self.files.add_removed_file(run.file.clone());
        }
        Ok(())
    }

    fn get_run_name(&self, sources: &Range<u32>) -> String {
        format!("{}/{:010}-{:010}{RUN_SUFFIX}", self.directory, sources.start, sources.end)
    }
}

/// Returns the names of the runs in `directory` that are within sources `0..source_count`.
pub(crate) fn list_run_files(
    files: &Files,
    directory: &str,
    source_count: u32,
) -> io::Result<Vec<(String, Placement)>> {
    let parse_end = |name: &str| name.strip_suffix(RUN_SUFFIX)?.split_once('-')?.1.parse().ok();
    let mut names = files.disk.list_files(directory)?;
    names.retain(|name| parse_end(name).is_some_and(|end: u32| end <= source_count));
    Ok(names.iter().map(|name| (format!("{directory}/{name}"), Placement::AnyVolume)).collect())
}

/// Returns how many sources, from the first, intact runs cover without a gap.
pub(crate) fn count_covered_sources(runs: &[Arc<Run>]) -> u32 {
    runs.iter().fold(0, |count, run| {
        if run.sources.start == count && !run.is_damaged() { run.sources.end } else { count }
    })
}

/// Finds adjacent, intact runs of equal span whose union is aligned to its own span.
fn find_merge_inputs(runs: &[Arc<Run>], source_count: u32) -> Option<&[Arc<Run>]> {
    runs.windows(MERGE_FAN_IN).rev().find(|inputs| {
        let (start, span) = (inputs[0].sources.start, inputs[0].sources.len() as u32);
        start.is_multiple_of(span * MERGE_FAN_IN as u32)
            && inputs.iter().zip(0..).all(|(run, index)| {
                run.sources == (start + index * span..start + (index + 1) * span)
                    && run.sources.end <= source_count
                    && !run.is_damaged()
            })
    })
}
