//! The snapshot and the row files of one lane on one node, and a backup that copies them meanwhile.
//!
//! Each block writes one of two rows, whose value is then that block's height and history. A row that no
//! snapshot has moved is in memory. [`crate::rows`] covers the schedulers' copies.

use stateright::{Model, Property};

/// Name of the property that the state machine reads the last value of each row.
pub const LOOKUPS_ARE_CURRENT: &str = "each lookup returns the current row";
/// Name of the property that a start finds every file of the stored snapshot. After an accepted loss of
/// blocks, nothing else has those rows.
pub const SNAPSHOT_HAS_ITS_FILES: &str = "only damage takes a file from the stored snapshot";
/// Name of the property that a backup with a snapshot has its files intact.
pub const BACKUP_HAS_ITS_FILES: &str = "a backup's snapshot has its files";

const ROW_COUNT: usize = 2;

/// A rule to remove from the protocol.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Mutation {
    /// A snapshot may have uncommitted blocks.
    UncommittedSnapshot,
    /// In a merge, the row of the older file counts.
    OlderRowWins,
    /// A snapshot keeps a file of the state machine that another snapshot has removed.
    RemovedFileIsKept,
    /// The merged files are removed before the snapshot is replaced.
    RemovalBeforeSnapshot,
    /// A row leaves memory although it has changed since the snapshot.
    ChangedRowIsEvicted,
    /// A start uses a snapshot of another history.
    NoRootCheck,
    /// A backup takes a snapshot although one of its files has gone.
    BackupSkipsMissingFile,
    /// A backup does not verify the files that it copies.
    BackupCopiesDamage,
}

/// The bounds of one check. The node crashes and voids blocks any number of times.
#[derive(Clone, Copy, Debug)]
pub struct RowFileModel {
    pub max_height: usize,
    /// Those that the node writes or takes from a peer. At most 8.
    pub max_snapshot_count: u8,
    /// Recoveries, rolled-back disks and damaged files.
    pub max_fault_count: u8,
    pub has_backup: bool,
    /// The removed rule, if any.
    pub mutation: Option<Mutation>,
}

/// A block's row, and the number of recoveries before it.
type Block = (usize, u8);
/// For each row, the height and the number of recoveries of the block that wrote it.
type Rows = [Option<(u8, u8)>; ROW_COUNT];
/// Ids with their rows, the latest first. An open file stays readable without its name.
type Files = Vec<(u8, Rows)>;

fn merge_rows(later: Rows, earlier: Rows) -> Rows {
    std::array::from_fn(|row| later[row].or(earlier[row]))
}

fn merge_files(rows: Rows, files: &[(u8, Rows)]) -> Rows {
    files.iter().fold(rows, |rows, file| merge_rows(rows, file.1))
}

fn apply_blocks(mut rows: Rows, blocks: &[Block], first_index: usize) -> Rows {
    for (index, (row, history)) in blocks.iter().enumerate().skip(first_index) {
        rows[*row] = Some((index as u8 + 1, *history));
    }
    rows
}

fn list_ids(files: &Files) -> u8 {
    files.iter().map(|file| 1 << file.0).sum()
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct Snapshot {
    /// They stand for its height and root.
    blocks: Vec<Block>,
    files: Files,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct Disk {
    snapshot: Snapshot,
    /// The ids of the files with a name.
    ids: u8,
    damaged_ids: u8,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Phase {
    HasFile,
    HasSnapshot,
    Finished,
}

/// One state of the lane, the node and the backup.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct State {
    blocks: Vec<Block>,
    committed_height: usize,
    resident: Rows,
    open_files: Files,
    /// The snapshot that is being written, with the rows that it adds.
    task: Option<(Snapshot, Rows, Phase)>,
    evictable: Rows,
    disk: Disk,
    /// What the disk may be rolled back to.
    saved_disk: Option<Disk>,
    /// The ids that the backup's snapshot names and that it has yet to copy.
    uncopied_ids: u8,
    snapshot_count: u8,
    fault_count: u8,
    /// History variable for the property.
    has_unusable_backup: bool,
}

/// One step of the model.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Action {
    AppendBlock(usize),
    CommitBlock,
    VoidBlock,
    /// Writes the resident rows to a file, which absorbs at least that many of the latest.
    WriteFile(usize),
    AdvanceTask,
    EvictRow(usize),
    /// The node stores the checked state of a peer, as a new validator, a standby or with an outline.
    StoreForeignSnapshot,
    Restart,
    /// A recovery keeps that many blocks, and the node restarts.
    Recover(usize),
    SaveDisk,
    /// The node fetches the later blocks again.
    RollBackDisk,
    DamageFile(u8),
    ReadSnapshotForBackup,
    CopyFile,
}

impl RowFileModel {
    fn has_mutation(&self, mutation: Mutation) -> bool {
        self.mutation == Some(mutation)
    }

    fn restart_node(&self, state: &mut State) {
        let Disk { snapshot, ids, damaged_ids } = &state.disk;
        let is_usable = list_ids(&snapshot.files) & (!ids | damaged_ids) == 0
            && (state.blocks.starts_with(&snapshot.blocks)
                || self.has_mutation(Mutation::NoRootCheck)
                    && snapshot.blocks.len() <= state.blocks.len());
        let start = if is_usable { snapshot.clone() } else { Snapshot::default() };
        state.resident = apply_blocks(Rows::default(), &state.blocks, start.blocks.len());
        (state.open_files, state.task, state.evictable) = (start.files, None, Rows::default());
    }

    fn write_file(&self, state: &mut State, min_merged_count: usize) -> Option<()> {
        let is_removed = |file: &(u8, Rows)| {
            state.disk.ids & 1 << file.0 == 0 && !self.has_mutation(Mutation::RemovedFileIsKept)
        };
        let required_count =
            state.open_files.iter().rposition(is_removed).map_or(0, |index| index + 1);
        let (merged, kept) =
            state.open_files.split_at_checked(min_merged_count.max(required_count))?;
        let rows = match self.has_mutation(Mutation::OlderRowWins) {
            true => merge_rows(merge_files(Rows::default(), merged), state.resident),
            false => merge_files(state.resident, merged),
        };
        let files = [&[(state.snapshot_count, rows)], kept].concat();
        state.disk.ids |= 1 << state.snapshot_count;
        if self.has_mutation(Mutation::RemovalBeforeSnapshot) {
            state.disk.ids &= list_ids(&files);
        }
        let snapshot = Snapshot { blocks: state.blocks.clone(), files };
        (state.task, state.evictable) =
            (Some((snapshot, state.resident, Phase::HasFile)), Rows::default());
        Some(())
    }

    fn advance_task(state: &mut State) -> Option<()> {
        let (snapshot, rows, phase) = state.task.as_mut()?;
        match phase {
            Phase::HasFile => {
                (state.disk.snapshot, *phase) = (snapshot.clone(), Phase::HasSnapshot)
            }
            Phase::HasSnapshot => {
                (state.disk.ids, *phase) =
                    (list_ids(&snapshot.files) & state.disk.ids, Phase::Finished)
            }
            Phase::Finished => {
                (state.open_files, state.evictable) = (snapshot.files.clone(), *rows);
                state.task = None;
            }
        }
        Some(())
    }

    /// A file that cannot be copied ends the attempt, and the next reads the snapshot again.
    fn copy_file(&self, state: &mut State) -> Option<()> {
        let bit = 1_u8.checked_shl(state.uncopied_ids.trailing_zeros())?;
        let (is_missing, is_damaged) =
            (state.disk.ids & bit == 0, state.disk.damaged_ids & bit != 0);
        state.has_unusable_backup |= is_missing
            && self.has_mutation(Mutation::BackupSkipsMissingFile)
            || !is_missing && is_damaged && self.has_mutation(Mutation::BackupCopiesDamage);
        state.uncopied_ids &= if is_missing || is_damaged { 0 } else { !bit };
        Some(())
    }
}

impl Model for RowFileModel {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        vec![State::default()]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        use Action::*;
        let is_committed = state.committed_height == state.blocks.len();
        actions.extend([AdvanceTask, Restart]);
        actions.extend((0..ROW_COUNT).map(EvictRow));
        match is_committed {
            true if state.blocks.len() == self.max_height => {}
            true => actions.extend((0..ROW_COUNT).map(AppendBlock)),
            false => actions.extend([CommitBlock, VoidBlock]),
        }
        if state.snapshot_count < self.max_snapshot_count {
            let is_writable = is_committed || self.has_mutation(Mutation::UncommittedSnapshot);
            if state.task.is_none() && state.resident != Rows::default() && is_writable {
                actions.extend((0..=state.open_files.len()).map(WriteFile));
            }
            // One lock covers all steps of a snapshot on the disk.
            if state.task.as_ref().is_none_or(|task| task.2 == Phase::Finished) {
                actions.push(StoreForeignSnapshot);
            }
        }
        if state.fault_count < self.max_fault_count {
            actions.extend((0..state.committed_height).map(Recover));
            actions.extend(state.disk.snapshot.files.iter().map(|file| DamageFile(file.0)));
            actions.push(if state.saved_disk.is_none() { SaveDisk } else { RollBackDisk });
        }
        actions.extend([ReadSnapshotForBackup, CopyFile].into_iter().filter(|_| self.has_backup));
    }

    fn next_state(&self, previous: &State, action: Action) -> Option<State> {
        let mut state = previous.clone();
        match action {
            Action::AppendBlock(row) => {
                state.blocks.push((row, state.fault_count));
                state.resident = apply_blocks(state.resident, &state.blocks, previous.blocks.len());
            }
            Action::CommitBlock => state.committed_height += 1,
            Action::VoidBlock => {
                let (row, _) = state.blocks.pop()?;
                state.resident[row] = apply_blocks(Rows::default(), &state.blocks, 0)[row];
            }
            Action::WriteFile(min_merged_count) => self.write_file(&mut state, min_merged_count)?,
            Action::AdvanceTask => Self::advance_task(&mut state)?,
            Action::EvictRow(row) => {
                let value = state.evictable[row].take()?;
                let ignores_change = self.has_mutation(Mutation::ChangedRowIsEvicted);
                state.resident[row].take_if(|current| *current == value || ignores_change);
            }
            Action::StoreForeignSnapshot => {
                let blocks = state.blocks[..state.committed_height].to_vec();
                let files = vec![(state.snapshot_count, apply_blocks(Rows::default(), &blocks, 0))];
                (state.disk.ids, state.disk.snapshot) =
                    (list_ids(&files), Snapshot { blocks, files });
            }
            Action::Restart => {}
            Action::Recover(height) => {
                state.blocks.truncate(height);
                state.committed_height = height;
            }
            Action::SaveDisk => state.saved_disk = Some(state.disk.clone()),
            Action::RollBackDisk => state.disk = state.saved_disk.take()?,
            Action::DamageFile(id) => state.disk.damaged_ids |= 1 << id,
            Action::ReadSnapshotForBackup => {
                state.uncopied_ids = list_ids(&state.disk.snapshot.files)
            }
            Action::CopyFile => self.copy_file(&mut state)?,
        }
        use Action::*;
        state.snapshot_count += u8::from(matches!(action, WriteFile(_) | StoreForeignSnapshot));
        state.fault_count += u8::from(matches!(action, Recover(_) | RollBackDisk | DamageFile(_)));
        state.disk.damaged_ids &= state.disk.ids;
        state.saved_disk.take_if(|_| state.fault_count == self.max_fault_count);
        // No lookup is answered from a damaged page, and the node rebuilds its state.
        if matches!(action, Restart | Recover(_) | RollBackDisk | DamageFile(_)) {
            self.restart_node(&mut state);
        }
        (state != *previous).then_some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(LOOKUPS_ARE_CURRENT, |_, state: &State| {
                merge_files(state.resident, &state.open_files)
                    == apply_blocks(Rows::default(), &state.blocks, 0)
            }),
            Property::always(SNAPSHOT_HAS_ITS_FILES, |_, state: &State| {
                list_ids(&state.disk.snapshot.files) & !state.disk.ids == 0
            }),
            Property::always(BACKUP_HAS_ITS_FILES, |_, state: &State| !state.has_unusable_backup),
            Property::sometimes("a row is read from the older of two files", |_, state: &State| {
                let [later, earlier] = state.open_files[..] else { return false };
                let rows = merge_rows(state.resident, later.1);
                merge_rows(rows, earlier.1) != rows
            }),
        ]
    }
}
