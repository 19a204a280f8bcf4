//! The byte stream that carries a state from the old module of an upgrade to the new one.

use std::io::{self, BufReader, BufWriter, Read, Write};

use crate::{Context, Process, Result, abi};

const BUFFER_BYTES: usize = 8 << 10;

struct HostSink;

impl Write for HostSink {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        // SAFETY: the host only reads the range, which is live for the call.
        unsafe { abi::write_state(bytes.as_ptr(), bytes.len()) };
        Ok(bytes.len())
    }

    /// Its empty write tells the host that an empty state is intended.
    fn flush(&mut self) -> io::Result<()> {
        self.write(&[]).map(drop)
    }
}

struct HostSource {
    offset: usize,
    size: usize,
}

impl Read for HostSource {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let length = buffer.len().min(self.size - self.offset);
        // SAFETY: the host writes `length` bytes, which `buffer` has.
        unsafe { abi::read_state(self.offset, buffer.as_mut_ptr(), length) };
        self.offset += length;
        Ok(length)
    }
}

/// Receives the state in [`Process::export_state`]. The bytes are outside the process's memory.
pub struct StateWriter(BufWriter<HostSink>);

impl StateWriter {
    pub fn write_bytes(&mut self, bytes: &[u8]) -> Result {
        Ok(self.0.write_all(bytes)?)
    }

    /// Writes `value` as MessagePack with field names, so that a later version can add fields.
    #[cfg(feature = "serde")]
    pub fn serialize(&mut self, value: &impl serde::Serialize) -> Result {
        Ok(rmp_serde::encode::write_named(&mut self.0, value)?)
    }
}

/// Supplies the state in [`Process::migrate`]. A migration that leaves bytes unread fails.
pub struct StateReader(BufReader<HostSource>);

impl StateReader {
    /// The number of unread bytes.
    pub fn remaining_bytes(&self) -> usize {
        self.0.buffer().len() + self.0.get_ref().size - self.0.get_ref().offset
    }

    /// Fills `buffer`.
    pub fn read_bytes(&mut self, buffer: &mut [u8]) -> Result {
        self.0.read_exact(buffer).map_err(|_| "the exported state is shorter than expected".into())
    }

    pub fn read_array<const LENGTH: usize>(&mut self) -> Result<[u8; LENGTH]> {
        let mut bytes = [0; LENGTH];
        self.read_bytes(&mut bytes).map(|()| bytes)
    }

    /// Reads a value of [`StateWriter::serialize`]. Mark a new field `#[serde(default)]`. With
    /// `#[serde(deny_unknown_fields)]`, a removed or misspelled field fails instead of losing data.
    #[cfg(feature = "serde")]
    pub fn deserialize<T: serde::de::DeserializeOwned>(&mut self) -> Result<T> {
        Ok(rmp_serde::from_read(&mut self.0)?)
    }

    /// Discards the unread bytes.
    pub fn skip_remainder(&mut self) {
        self.0 = BufReader::with_capacity(0, HostSource { offset: 0, size: 0 });
    }
}

#[inline(never)]
pub(crate) fn export_state(process: &impl Process) -> Result {
    let mut writer = StateWriter(BufWriter::with_capacity(BUFFER_BYTES, HostSink));
    process.export_state(&mut writer)?;
    Ok(writer.0.flush()?)
}

pub(crate) fn migrate_state<P: Process>(context: &Context, payload: &[u8]) -> Result<P> {
    let mut size = 0;
    // SAFETY: the host writes the four bytes of `size`.
    unsafe { abi::read_state_size(&mut size) };
    let source = HostSource { offset: 0, size: size as usize };
    let mut reader = StateReader(BufReader::with_capacity(BUFFER_BYTES, source));
    let process = P::migrate(context, &mut reader, payload)?;
    let unread_bytes = reader.remaining_bytes();
    crate::ensure!(unread_bytes == 0, "{unread_bytes} bytes of the exported state were not read");
    Ok(process)
}
